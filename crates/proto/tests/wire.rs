//! The hand-written encoding agrees with the code generated from the `.proto`, and no bytes can
//! make its decoders panic or expand.

use forkwood_proto::{proto, wire};
use forkwood_trees::*;
use forkwood_trees::{Proposal, ProposalId};
use prost::Message;
use rand::{Rng, SeedableRng, rngs::StdRng};
use wire::{Request, RequestBody, Response, ResponseBody, Weight, WireOp};

const PREFIX_BYTES: usize = 5;

struct Draw(StdRng);

impl Draw {
    fn below(&mut self, limit: usize) -> usize {
        self.0.random_range(0..limit)
    }

    fn number(&mut self) -> u64 {
        self.0.random::<u64>() >> 1 >> self.below(64)
    }

    fn field(&mut self) -> Field {
        let mut bytes: [u8; 32] = self.0.random();
        bytes[0] %= 0x30;
        if self.below(4) == 0 { Field::ZERO } else { Field::from_bytes(bytes).unwrap() }
    }

    fn many<T>(&mut self, one: impl Fn(&mut Self) -> T) -> Vec<T> {
        let limit = [1, 3, 5, 30][self.below(4)];
        (0..self.below(limit)).map(|_| one(self)).collect()
    }

    fn maybe(&mut self) -> Option<u64> {
        (self.below(3) > 0).then(|| self.number())
    }

    fn items(&mut self) -> Vec<Item> {
        match self.below(2) {
            0 => self.many(|d| d.field().into()),
            _ => self.many(|d| Item { key: d.field(), value: d.field() }),
        }
    }

    fn leaf(&mut self) -> Leaf {
        let (key, value, next_key) = (self.field(), self.field(), self.field());
        Leaf { key, value, next_key, next_index: LeafIndex(self.number()) }
    }

    fn witnesses(&mut self) -> Vec<Witness> {
        self.many(|d| Witness {
            index: LeafIndex(d.number()),
            leaf: d.leaf(),
            path: d.many(Self::field),
        })
    }

    fn op(&mut self) -> Op {
        let (tree, index) = (TreeId(self.0.random()), LeafIndex(self.number()));
        let batch = WitnessKind::Batch { subtree_height: self.below(3) as u8 };
        match self.below(21) {
            0 => Read::Roots.into(),
            1 => Read::Sizes.into(),
            2 => Read::Leaf { tree, index }.into(),
            3 => Read::Path { tree, index }.into(),
            4 => Read::LowLeaf { tree, key: self.field() }.into(),
            5 => Read::Find { tree, values: self.many(Self::field), from: index }.into(),
            6 => Read::LeafBlock { tree, indices: self.many(|d| LeafIndex(d.number())) }.into(),
            7 => Write { trees: self.many(|d| (tree, d.items())) }.into(),
            8 => Op::Insert { tree, items: self.items(), witness: WitnessKind::Sequential },
            9 => Op::Insert { tree, items: self.items(), witness: batch },
            10 => Op::Checkpoint,
            11 => Op::Revert,
            12 => Read::Get { tree, keys: self.many(Self::field), paths: self.0.random() }.into(),
            13 => Read::Values { tree, keys: self.many(Self::field) }.into(),
            14 => {
                let keys = SharedKeys::Listed(self.many(Self::field).into());
                Read::SharedValues { tree, keys }.into()
            }
            15 => {
                let keys = SharedKeys::Named(KeysDigest::of(&self.many(Self::field)));
                Read::SharedValues { tree, keys }.into()
            }
            16 => Op::Publish,
            17 => {
                Op::Match(vec![TreeDigest { tree, steps: self.number(), hash: self.0.random() }; 3])
            }
            18 => Read::Multiproof { tree, keys: self.many(Self::field) }.into(),
            19 => {
                let (keys, salt) = (KeysDigest::of(&self.many(Self::field)), Salt(self.0.random()));
                Read::Fingerprints { tree, keys, salt: salt.into() }.into()
            }
            _ => Op::Keep,
        }
    }

    fn answer(&mut self) -> Result<Answer> {
        Ok(match self.below(18) {
            0 => Answer::Roots(self.many(|d| TreeState { root: d.field(), size: d.number() })),
            1 => Answer::Sizes(self.many(Self::number)),
            2 => Answer::Leaf(Some(self.leaf())),
            3 => Answer::Leaf(None),
            4 => Answer::Path(self.many(Self::field)),
            5 => Answer::LowLeaf(LowLeaf {
                index: LeafIndex(self.number()),
                present: self.0.random(),
            }),
            6 => Answer::Find(self.many(|d| d.maybe().map(LeafIndex))),
            7 => Answer::LeafBlock(self.many(|d| d.maybe().map(BlockNumber))),
            8 => Answer::Written,
            9 => Answer::Sequential(SequentialWitness {
                low_leaves: self.witnesses(),
                insertions: self.witnesses(),
            }),
            10 => Answer::Batch(BatchWitness {
                low_leaves: self.witnesses(),
                sorted_leaves: self.items(),
                sorted_indices: self.many(Self::number),
                subtree_path: self.many(Self::field),
            }),
            11 => Answer::Depth(self.below(3) as u32),
            12 => {
                let entry = |Witness { index, leaf, path }| Entry {
                    index,
                    present: index.0 % 2 == 0,
                    leaf,
                    path,
                };
                Answer::Get(self.witnesses().into_iter().map(entry).collect())
            }
            13 => Answer::Values(self.many(|d| d.maybe().map(|_| d.field())).into()),
            14 => Answer::KeysUnknown,
            15 => Answer::Multiproof(forkwood_trees::Multiproof {
                size: self.number(),
                leaves: self.many(|d| (LeafIndex(d.number()), d.leaf())),
                siblings: self.many(Self::field),
            }),
            16 => Answer::Fingerprints(self.many(|d| d.0.random()).into()),
            _ => return Err(Code::DuplicateKey.because("twice")),
        })
    }

    fn response(&mut self) -> Response {
        let header = Header {
            number: BlockNumber(self.number()),
            parent: BlockNumber(self.number()),
            height: Height(self.number()),
            trees: self.many(|d| TreeState { root: d.field(), size: d.number() }),
            metadata: self.many(|d| d.0.random()),
        };
        let proposal = Proposal::committed(ProposalId(self.0.random()), &header);
        let child = Proposal { parent: proposal.id.into(), block: None, ..proposal.clone() };
        let body = match self.below(15) {
            0 => ResponseBody::Opened {
                fork: ForkId(self.0.random()),
                base: header,
                is_crowded: self.0.random(),
                proposal: self.0.random::<bool>().then_some(proposal),
            },
            1 => ResponseBody::Verdict(Ok(header)),
            2 => ResponseBody::Verdict(Err(Code::StaleBase.because("late"))),
            3 => ResponseBody::Resend,
            4 => ResponseBody::Busy { load_percent: 1 + self.number() },
            5 => ResponseBody::Sealed(Ok(child)),
            6 => ResponseBody::Sealed(Err(Code::InvalidArgument.because("too deep"))),
            _ => ResponseBody::Answers {
                answers: self.many(Self::answer),
                write_was_known: self.0.random(),
            },
        };
        Response { seq: self.number(), body }
    }

    fn damage(&mut self, bytes: &mut Vec<u8>) {
        for _ in 0..=self.below(3) {
            let at = self.below(bytes.len() + 1);
            match self.below(4) {
                0 => bytes.truncate(at),
                1 => bytes.insert(at, self.0.random()),
                2 => drop(bytes.splice(at..at, [0xff; 9])),
                _ => bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 1 << self.below(8)),
            }
        }
    }
}

fn draws(count: u64) -> impl Iterator<Item = Draw> {
    (0..count).map(|seed| Draw(StdRng::seed_from_u64(seed)))
}

fn decode_ops(message: &[u8]) -> Result<Vec<Op>> {
    let decode = |op: &&[u8]| match wire::decode_op(op)? {
        WireOp::Op(op) => Ok(op),
        WireOp::Write(write) => Ok(wire::decode_write(write)?.into()),
        WireOp::KnownWrite(_) => Err(Code::Unavailable.because("a digest")),
    };
    match Request::decode(message, |ops| ops.iter().map(decode).collect())?.body {
        RequestBody::Ops(ops) => ops,
        _ => Ok(Vec::new()),
    }
}

#[test]
fn ops_survive_a_trip_through_generated_code() {
    for mut draw in draws(2000) {
        let ops = draw.many(Draw::op);
        let encoded = wire::encode_ops(7, 6, &ops, 0, false);
        let bound: usize = ops.iter().map(|op| Weight::of(op).request_bytes).sum();
        assert!(encoded.len() <= bound + PREFIX_BYTES + 4);
        let generated = proto::ForkRequest::decode(&encoded[PREFIX_BYTES..]).unwrap();
        assert_eq!((generated.seq, generated.acked), (7, 6));
        assert_eq!(decode_ops(&encoded[PREFIX_BYTES..]).unwrap(), ops);
        assert_eq!(decode_ops(&generated.encode_to_vec()).unwrap(), ops);
    }
}

#[test]
fn responses_survive_a_trip_through_generated_code() {
    for mut draw in draws(2000) {
        let response = draw.response();
        let encoded = &response.encode()[PREFIX_BYTES..];
        let generated = proto::ForkResponse::decode(encoded).unwrap();
        assert_eq!(Response::decode(encoded).unwrap(), response);
        assert_eq!(Response::decode(&generated.encode_to_vec()).unwrap(), response);
    }
}

#[test]
fn damaged_requests_are_refused_or_hold_no_more_than_their_bytes() {
    let mut refused = 0;
    for mut draw in draws(50_000) {
        let ops = draw.many(Draw::op);
        let mut bytes = wire::encode_ops(1, 0, &ops, 0, draw.0.random())[PREFIX_BYTES..].to_vec();
        draw.damage(&mut bytes);
        match decode_ops(&bytes) {
            Err(_) => refused += 1,
            Ok(ops) => {
                let again = wire::encode_ops(1, 0, &ops, 0, false);
                assert!(again.len() <= 2 * bytes.len() + 64 * ops.len() + 16);
                assert_eq!(decode_ops(&again[PREFIX_BYTES..]).unwrap(), ops);
            }
        }
    }
    assert!((10_000..50_000).contains(&refused), "{refused} were refused");
}

#[test]
fn damaged_responses_are_refused_or_well_formed() {
    for mut draw in draws(20_000) {
        let mut bytes = draw.response().encode()[PREFIX_BYTES..].to_vec();
        draw.damage(&mut bytes);
        if let Ok(response) = Response::decode(&bytes) {
            assert_eq!(Response::decode(&response.encode()[PREFIX_BYTES..]).unwrap(), response);
        }
    }
}

#[test]
fn a_flood_of_empty_ops_is_refused_before_any_is_decoded() {
    let flood = [5 << 3 | 2, 0].repeat(1 << 20);
    let error = Request::decode(&flood, |_| panic!("decoded")).map(drop).unwrap_err();
    assert_eq!(error.code, Code::InvalidArgument);
}

#[test]
fn a_digest_is_the_hash_of_the_write_as_it_is_sent() {
    let ops = [Write::default().with(TreeId::NOTES, (1..40).map(Field::from)).into()];
    let first_op = |by_digest, check: &dyn Fn(WireOp) -> [u8; 32]| {
        let encoded = wire::encode_ops(1, 0, &ops, 0, by_digest);
        let request = Request::decode(&encoded[PREFIX_BYTES..], |ops| {
            check(wire::decode_op(ops[0]).unwrap())
        });
        let RequestBody::Ops(digest) = request.unwrap().body else { panic!("not ops") };
        digest
    };
    let hashed = first_op(false, &|op| match op {
        WireOp::Write(write) => blake3::hash(write).into(),
        other => panic!("{other:?}"),
    });
    let named = first_op(true, &|op| match op {
        WireOp::KnownWrite(digest) => digest,
        other => panic!("{other:?}"),
    });
    assert_eq!(hashed, named);
}

#[test]
fn a_request_with_an_unknown_field_at_any_depth_is_refused() {
    let nest = |tag: u8, body: &[u8]| [&[tag << 3 | 2, body.len() as u8], body].concat();
    let unknown = [15 << 3, 1];
    let op = |tag, body: &[u8]| nest(5, &nest(tag, body));
    let attempt = nest(1, &[7; 16]);
    let mut requests = vec![
        unknown.to_vec(),
        nest(3, &unknown),
        nest(4, &[&attempt[..], &unknown].concat()),
        nest(6, &[&attempt[..], &unknown].concat()),
        op(8, &nest(1, &unknown)),
        op(9, &nest(1, &unknown)),
        // Only `Find` has a third field.
        op(3, &[3 << 3, 1]),
    ];
    requests.extend((1..=12).chain([14]).map(|tag| op(tag, &unknown)));
    for request in requests {
        let refusal = decode_ops(&request).unwrap_err();
        assert!(refusal.message.contains("does not know"), "{request:?}: {refusal}");
    }
}
