//! The requests and responses of `Fork` and `Read`, which number their ops and answers alike.

use super::{
    MAX_OPS,
    answers::{answer_bytes, decode_answer, encode_answer},
    convert::id_from_bytes,
    framing::PREFIX_BYTES,
    ops::{encode_op, small},
    protobuf::{Value, Writer, list, malformed, parse, parse_exactly},
};
use crate::proto::{self, sealed::Sealed, verdict::Verdict};
use bytes::Bytes;
use forkwood_trees::{
    Answer, AttemptId, BlockNumber, ChainVersion, ExpectedRoot, ExpectedRoots, ForkId, Header, Op,
    Parent, Proposal, ProposalId, Result, TreeId,
};

/// About what a `Timing` takes.
const TIMING_BYTES: usize = 48;

/// Builds one message behind its gRPC prefix.
struct Encoder(Writer);

impl Encoder {
    fn new(bytes: usize) -> Self {
        let mut buffer = Vec::with_capacity(bytes + 32);
        buffer.extend_from_slice(&[0; PREFIX_BYTES]);
        Self(Writer(buffer))
    }

    fn finish(self) -> Vec<u8> {
        let mut buffer = self.0.0;
        let length = (buffer.len() - PREFIX_BYTES) as u32;
        buffer[1..PREFIX_BYTES].copy_from_slice(&length.to_be_bytes());
        buffer
    }
}

/// A `ForkRequest` of about this many bytes behind its gRPC prefix.
pub fn encode_ops(seq: u64, acked: u64, ops: &[Op], bytes: usize, by_digest: bool) -> Bytes {
    let mut encoder = Encoder::new(bytes);
    encoder.0.uint(1, seq);
    if acked > 0 {
        encoder.0.uint(2, acked);
    }
    ops.iter().for_each(|op| encoder.0.nested(5, |w| encode_op(w, op, by_digest)));
    encoder.finish().into()
}

/// A `ReadRequest` of about this many bytes behind its gRPC prefix.
pub fn encode_reads(at: Parent, reads: &[Op], bytes: usize) -> Bytes {
    let mut encoder = Encoder::new(bytes);
    match at {
        Parent::Block(block) => encoder.0.uint(1, block.0),
        Parent::Proposal(id) => encoder.0.bytes(8, &id.0.to_be_bytes()),
    }
    reads.iter().for_each(|read| encoder.0.nested(5, |w| encode_op(w, read, false)));
    encoder.finish().into()
}

/// A generated message behind its gRPC prefix.
pub fn frame(message: &impl prost::Message) -> Bytes {
    let mut encoder = Encoder::new(message.encoded_len());
    message.encode(&mut encoder.0.0).expect("a Vec grows as needed");
    encoder.finish().into()
}

/// A `ForkRequest`, or a `ReadRequest` with its block number as `seq`.
#[derive(Debug)]
pub struct Request<T> {
    /// The request's number on its fork. An `open`, a `resume` and a keep-alive need none.
    pub seq: Option<u64>,
    /// The last response that the client has, or 0 for none.
    pub acked: u64,
    /// What a `ReadRequest` reads in place of a block.
    pub proposal: Option<ProposalId>,
    /// What the client asks for.
    pub body: RequestBody<T>,
}

/// What a request asks for. `T` is whatever the receiver decodes the ops into.
#[derive(Debug)]
pub enum RequestBody<T> {
    /// Starts a fork, as the first request of a stream.
    Open {
        /// The fork's base, or `None` for the tip.
        parent: Option<Parent>,
        /// A server that is at least this busy answers [`ResponseBody::Busy`] and opens nothing.
        too_busy_percent: Option<u64>,
        /// A random id that a `Resume` must repeat, so that no other process can take the fork.
        resume_token: Option<u128>,
        /// Whether responses with answers say where their time went.
        is_timed: bool,
    },
    /// Goes on with a fork whose stream broke, as the first request of a new stream.
    Resume {
        /// The id that [`ResponseBody::Opened`] gave.
        fork: ForkId,
        /// The token that the fork was opened with.
        resume_token: Option<u128>,
        /// The fork is to be closed instead, without running what it has been sent.
        close: bool,
    },
    /// Operations to run in order. With none, the request only renews the lease.
    Ops(T),
    /// Makes the writes since the fork's base a proposal.
    Seal,
    /// Publishes the fork, unless the client has yet to hear of a refused change.
    Publish,
    /// Offers the fork as the next block.
    Commit {
        /// The id under which the verdict can be asked for again.
        attempt: AttemptId,
        /// What the committer asks for.
        terms: CommitTerms,
    },
}

/// What a committer gives with a commit. Each attempt at it has the same.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CommitTerms {
    /// The committer's own bytes, for the block's header.
    pub metadata: Vec<u8>,
    /// The commit is refused unless the fork has these roots.
    pub roots: ExpectedRoots,
    /// The commit is refused unless the chain has this version.
    pub if_version: Option<ChainVersion>,
}

impl<T> Request<T> {
    /// Hands the ops to `decode_ops` still encoded, and only once they are known to be few enough.
    pub fn decode(message: &[u8], decode_ops: impl FnOnce(&[&[u8]]) -> T) -> Result<Self> {
        let [seq, acked, open, resume, ops, commit, seal, proposal, publish] =
            parse_exactly(message)?;
        let bodies = [open, resume, ops, commit, seal, publish];
        if bodies.iter().filter(|value| value.is_present()).count() > 1 {
            return Err(malformed(
                "a request holds one of open, resume, ops, commit, seal and publish",
            ));
        }
        let body = if open.is_present() {
            let [block, too_busy_percent, token, timed, proposal] = parse_exactly(open.bytes()?)?;
            let parent = match (optional_uint(block)?, optional_id(proposal)?) {
                (Some(_), Some(_)) => return Err(malformed("open takes a block or a proposal")),
                (Some(block), None) => Some(BlockNumber(block).into()),
                (None, proposal) => proposal.map(|id| ProposalId(id).into()),
            };
            RequestBody::Open {
                parent,
                too_busy_percent: optional_uint(too_busy_percent)?,
                resume_token: optional_id(token)?,
                is_timed: timed.uint()? != 0,
            }
        } else if resume.is_present() {
            let [fork, token, close] = parse_exactly(resume.bytes()?)?;
            let fork = ForkId(id_from_bytes(fork.bytes()?)?);
            RequestBody::Resume {
                fork,
                resume_token: optional_id(token)?,
                close: close.uint()? != 0,
            }
        } else if commit.is_present() {
            decode_commit(commit.bytes()?)?
        } else if publish.is_present() {
            let [] = parse_exactly(publish.bytes()?)?;
            RequestBody::Publish
        } else if seal.is_present() {
            parse_exactly::<0>(seal.bytes()?).map(|_| RequestBody::Seal)?
        } else {
            RequestBody::Ops(decode_ops(&list(message, 5, MAX_OPS, Ok)?))
        };
        let proposal = optional_id(proposal)?.map(ProposalId);
        Ok(Self { seq: optional_uint(seq)?, acked: acked.uint()?, proposal, body })
    }
}

fn optional_uint(value: Value) -> Result<Option<u64>> {
    value.is_present().then(|| value.uint()).transpose()
}

fn optional_id(value: Value) -> Result<Option<u128>> {
    Some(value.bytes()?).filter(|id| !id.is_empty()).map(id_from_bytes).transpose()
}

fn decode_commit<T>(message: &[u8]) -> Result<RequestBody<T>> {
    let [attempt, metadata, _, if_version] = parse_exactly(message)?;
    let roots = list(message, 3, usize::from(u8::MAX) + 1, |expected| {
        let [tree, root, size] = parse_exactly(expected)?;
        let tree = TreeId(small(tree, "tree")?);
        Ok(ExpectedRoot { tree, root: root.field()?, size: optional_uint(size)? })
    })?;
    Ok(RequestBody::Commit {
        attempt: AttemptId(id_from_bytes(attempt.bytes()?)?),
        terms: CommitTerms {
            metadata: metadata.bytes()?.to_vec(),
            roots: ExpectedRoots(roots),
            if_version: optional_uint(if_version)?.map(ChainVersion),
        },
    })
}

/// A `ForkResponse`, or with no `seq` a `ReadResponse`.
#[derive(Debug, PartialEq, Eq)]
pub struct Response {
    /// The request that this answers. In `Opened`, the last request that has run.
    pub seq: u64,
    /// What the server says.
    pub body: ResponseBody,
}

/// What a server says to one request.
#[derive(Debug, PartialEq, Eq)]
pub enum ResponseBody {
    /// The fork is open, or has resumed.
    Opened {
        /// The id with which a new stream can resume the fork.
        fork: ForkId,
        /// The block that the fork was made from.
        base: Header,
        /// The server has well over its share of clients, so later forks should go elsewhere.
        is_crowded: bool,
        /// The proposal that the fork builds on.
        proposal: Option<Proposal>,
    },
    /// The request's ops have run.
    Answers {
        /// One answer for each op, in order.
        answers: Vec<Result<Answer>>,
        /// The server had seen the request's last write before, so it may well know the next.
        write_was_known: bool,
    },
    /// The new block, or why the commit did not make one.
    Verdict(Result<Header>),
    /// The new proposal, or why the seal did not make one.
    Sealed(Result<Proposal>),
    /// The server lacks a write that was named by its digest, so nothing ran. The client sends this
    /// request and all later ones again, with whole writes.
    Resend,
    /// The server is too busy by the client's own limit, and has opened no fork.
    Busy {
        /// The server's busy forks for every 100 cores.
        load_percent: u64,
    },
}

impl Response {
    /// A close guess at the encoded size.
    pub fn bytes(&self) -> usize {
        match &self.body {
            ResponseBody::Answers { answers, .. } => answers.iter().map(answer_bytes).sum(),
            _ => 0,
        }
    }

    /// The message behind its gRPC prefix.
    pub fn encode(&self) -> Vec<u8> {
        self.encode_with(None, false)
    }

    /// [`Response::encode`], with the time that the request took if that is given, and with
    /// whether the server is draining.
    pub fn encode_with(&self, timing: Option<&proto::Timing>, is_draining: bool) -> Vec<u8> {
        let mut encoder = Encoder::new(self.bytes() + timing.map_or(0, |_| TIMING_BYTES));
        let w = &mut encoder.0;
        if self.seq > 0 {
            w.uint(1, self.seq);
        }
        match &self.body {
            ResponseBody::Opened { fork, base, is_crowded, proposal } => {
                let proposal = proposal.as_ref().map(Into::into);
                let fork = fork.0.to_be_bytes().into();
                w.message(
                    2,
                    &proto::Opened {
                        fork,
                        base: Some(base.into()),
                        crowded: *is_crowded,
                        proposal,
                    },
                );
            }
            ResponseBody::Answers { answers, write_was_known } => {
                answers.iter().for_each(|answer| w.nested(3, |w| encode_answer(w, answer)));
                if *write_was_known {
                    w.uint(6, 1);
                }
            }
            ResponseBody::Verdict(verdict) => {
                let verdict = match verdict {
                    Ok(header) => Verdict::Block(header.into()),
                    Err(error) => Verdict::Error(error.into()),
                };
                w.message(4, &proto::Verdict { verdict: Some(verdict) });
            }
            ResponseBody::Sealed(sealed) => {
                let sealed = match sealed {
                    Ok(proposal) => Sealed::Proposal(proposal.into()),
                    Err(error) => Sealed::Error(error.into()),
                };
                w.message(9, &proto::Sealed { sealed: Some(sealed) });
            }
            ResponseBody::Resend => w.uint(5, 1),
            ResponseBody::Busy { load_percent } => w.uint(7, *load_percent),
        }
        if let Some(timing) = timing {
            w.message(8, timing);
        }
        if is_draining {
            w.uint(10, 1);
        }
        encoder.finish()
    }

    /// Whether the server that sent this message is draining.
    pub fn decode_draining(message: &[u8]) -> Result<bool> {
        let [.., draining] = parse::<10>(message)?;
        Ok(draining.uint()? != 0)
    }

    /// All zero if the response has none, and `None` for a `resend`, which ends no request.
    pub fn decode_timing(message: &[u8]) -> Result<Option<proto::Timing>> {
        let [_, _, _, _, resend, _, _, timing] = parse(message)?;
        (resend.uint()? == 0).then(|| timing.message()).transpose()
    }

    /// Reads a message without its gRPC prefix. [`Response::decode_timing`] reads its timing.
    pub fn decode(message: &[u8]) -> Result<Self> {
        let [seq, opened, _, verdict, resend, write_was_known, busy, _, sealed] = parse(message)?;
        let body = if opened.is_present() {
            let proto::Opened { fork, base, crowded, proposal } = opened.message()?;
            let base = base.ok_or_else(|| malformed("a fork needs a base"))?.try_into()?;
            let proposal = proposal.map(TryInto::try_into).transpose()?;
            ResponseBody::Opened {
                fork: ForkId(id_from_bytes(&fork)?),
                base,
                is_crowded: crowded,
                proposal,
            }
        } else if verdict.is_present() {
            ResponseBody::Verdict(match verdict.message::<proto::Verdict>()?.verdict {
                Some(Verdict::Block(header)) => Ok(header.try_into()?),
                Some(Verdict::Error(error)) => Err(error.into()),
                None => return Err(malformed("empty verdict")),
            })
        } else if sealed.is_present() {
            ResponseBody::Sealed(match sealed.message::<proto::Sealed>()?.sealed {
                Some(Sealed::Proposal(proposal)) => Ok(proposal.try_into()?),
                Some(Sealed::Error(error)) => Err(error.into()),
                None => return Err(malformed("empty answer to a seal")),
            })
        } else if busy.uint()? != 0 {
            ResponseBody::Busy { load_percent: busy.uint()? }
        } else if resend.uint()? != 0 {
            ResponseBody::Resend
        } else {
            let answers = list(message, 3, MAX_OPS, decode_answer)?;
            ResponseBody::Answers { answers, write_was_known: write_was_known.uint()? != 0 }
        };
        Ok(Self { seq: seq.uint()?, body })
    }
}
