//! The requests and responses of `Fork` and `Read`, which number their ops and answers alike.

use super::{
    MAX_OPS,
    answers::{answer_bytes, decode_answer, encode_answer},
    convert::id_from_bytes,
    framing::PREFIX_BYTES,
    ops::{encode_op, small},
    protobuf::{Value, Writer, list, malformed, parse, parse_exactly},
};
use crate::proto::{self, verdict::Verdict};
use bytes::Bytes;
use forkwood_trees::{
    Answer, AttemptId, BlockNumber, ExpectedRoots, ForkId, Header, Op, Result, TreeId,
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

/// A `ForkRequest` of about this many bytes behind its gRPC prefix, or with a block number as `seq`
/// and no `acked`, a `ReadRequest`.
pub fn encode_ops(seq: u64, acked: u64, ops: &[Op], bytes: usize, by_digest: bool) -> Bytes {
    let mut encoder = Encoder::new(bytes);
    encoder.0.uint(1, seq);
    if acked > 0 {
        encoder.0.uint(2, acked);
    }
    ops.iter().for_each(|op| encoder.0.nested(5, |w| encode_op(w, op, by_digest)));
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
    pub seq: Option<u64>,
    pub acked: u64,
    pub body: RequestBody<T>,
}

#[derive(Debug)]
pub enum RequestBody<T> {
    Open {
        block: Option<BlockNumber>,
        too_busy_percent: Option<u64>,
        resume_token: Option<u128>,
        is_timed: bool,
    },
    Resume {
        fork: ForkId,
        resume_token: Option<u128>,
    },
    Ops(T),
    Commit {
        attempt: AttemptId,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    },
}

impl<T> Request<T> {
    /// Hands the ops to `decode_ops` still encoded, and only once they are known to be few enough.
    pub fn decode(message: &[u8], decode_ops: impl FnOnce(&[&[u8]]) -> T) -> Result<Self> {
        let [seq, acked, open, resume, ops, commit] = parse_exactly(message)?;
        if [open, resume, ops, commit].iter().filter(|value| value.is_present()).count() > 1 {
            return Err(malformed("a request holds one of open, resume, ops and commit"));
        }
        let body = if open.is_present() {
            let [block, too_busy_percent, token, timed] = parse_exactly(open.bytes()?)?;
            RequestBody::Open {
                block: optional_uint(block)?.map(BlockNumber),
                too_busy_percent: optional_uint(too_busy_percent)?,
                resume_token: optional_id(token)?,
                is_timed: timed.uint()? != 0,
            }
        } else if resume.is_present() {
            let [fork, token] = parse_exactly(resume.bytes()?)?;
            let fork = ForkId(id_from_bytes(fork.bytes()?)?);
            RequestBody::Resume { fork, resume_token: optional_id(token)? }
        } else if commit.is_present() {
            decode_commit(commit.bytes()?)?
        } else {
            RequestBody::Ops(decode_ops(&list(message, 5, MAX_OPS, Ok)?))
        };
        Ok(Self { seq: optional_uint(seq)?, acked: acked.uint()?, body })
    }
}

fn optional_uint(value: Value) -> Result<Option<u64>> {
    value.is_present().then(|| value.uint()).transpose()
}

fn optional_id(value: Value) -> Result<Option<u128>> {
    Some(value.bytes()?).filter(|id| !id.is_empty()).map(id_from_bytes).transpose()
}

fn decode_commit<T>(message: &[u8]) -> Result<RequestBody<T>> {
    let [attempt, metadata, _] = parse_exactly(message)?;
    let roots = list(message, 3, usize::from(u8::MAX) + 1, |expected| {
        let [tree, root] = parse_exactly(expected)?;
        Ok((TreeId(small(tree, "tree")?), root.field()?))
    })?;
    Ok(RequestBody::Commit {
        attempt: AttemptId(id_from_bytes(attempt.bytes()?)?),
        metadata: metadata.bytes()?.to_vec(),
        roots: ExpectedRoots(roots),
    })
}

/// A `ForkResponse`, or with no `seq` a `ReadResponse`.
#[derive(Debug, PartialEq, Eq)]
pub struct Response {
    pub seq: u64,
    pub body: ResponseBody,
}

#[derive(Debug, PartialEq, Eq)]
pub enum ResponseBody {
    Opened { fork: ForkId, base: Header, is_crowded: bool },
    Answers { answers: Vec<Result<Answer>>, write_was_known: bool },
    Verdict(Result<Header>),
    Resend,
    Busy { load_percent: u64 },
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
        self.encode_with(None)
    }

    pub fn encode_with(&self, timing: Option<&proto::Timing>) -> Vec<u8> {
        let mut encoder = Encoder::new(self.bytes() + timing.map_or(0, |_| TIMING_BYTES));
        let w = &mut encoder.0;
        if self.seq > 0 {
            w.uint(1, self.seq);
        }
        match &self.body {
            ResponseBody::Opened { fork, base, is_crowded } => {
                let fork = fork.0.to_be_bytes().into();
                w.message(
                    2,
                    &proto::Opened { fork, base: Some(base.into()), crowded: *is_crowded },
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
            ResponseBody::Resend => w.uint(5, 1),
            ResponseBody::Busy { load_percent } => w.uint(7, *load_percent),
        }
        if let Some(timing) = timing {
            w.message(8, timing);
        }
        encoder.finish()
    }

    /// All zero if the response has none, and `None` for a `resend`, which ends no request.
    pub fn decode_timing(message: &[u8]) -> Result<Option<proto::Timing>> {
        let [_, _, _, _, resend, _, _, timing] = parse(message)?;
        (resend.uint()? == 0).then(|| timing.message()).transpose()
    }

    pub fn decode(message: &[u8]) -> Result<Self> {
        let [seq, opened, _, verdict, resend, write_was_known, busy] = parse(message)?;
        let body = if opened.is_present() {
            let proto::Opened { fork, base, crowded } = opened.message()?;
            let base = base.ok_or_else(|| malformed("a fork needs a base"))?.try_into()?;
            ResponseBody::Opened { fork: ForkId(id_from_bytes(&fork)?), base, is_crowded: crowded }
        } else if verdict.is_present() {
            ResponseBody::Verdict(match verdict.message::<proto::Verdict>()?.verdict {
                Some(Verdict::Block(header)) => Ok(header.try_into()?),
                Some(Verdict::Error(error)) => Err(error.into()),
                None => return Err(malformed("empty verdict")),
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
