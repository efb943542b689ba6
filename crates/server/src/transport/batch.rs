//! One request's operations: decoded, held to the limits, and matched with their answers.

use crate::transport::writes::{self, Audience, Found, RecentWrites};
use forkwood_proto::wire::{self, Weight, WireOp};
use forkwood_trees::{Answer, Error, Op, Result, TreeId};

#[derive(Default)]
pub(crate) struct Batch {
    /// The operations that are fit to run.
    pub ops: Vec<Op>,
    /// The others, each with its place in the request.
    refusals: Vec<(usize, Error)>,
    weight: Weight,
    /// The size of the largest write that was named by digest, which the request's own size does
    /// not cover.
    known_write_bytes: usize,
    pub write_was_known: bool,
    /// The writes that only the reader who sent them may name, each with its place in `ops`. A
    /// builder's stay its own even if they are published by another, as they are part of its block.
    pub readers_writes: Vec<(usize, writes::Key)>,
}

impl Batch {
    /// Decodes a request, or gives `None` if it names a write that is not known.
    pub fn decode(
        encoded: &[&[u8]],
        writes: &RecentWrites,
        audience: Audience,
        needs_values: impl Fn(TreeId) -> bool,
    ) -> Option<Self> {
        let mut batch = Self { ops: Vec::with_capacity(encoded.len()), ..Self::default() };
        for (place, op) in encoded.iter().enumerate() {
            let pushed =
                match wire::require_values(op, &needs_values).and_then(|()| wire::decode_op(op)) {
                    Ok(WireOp::Op(op)) => batch.push(op),
                    Ok(WireOp::Write(write)) => {
                        writes.decode(write, audience).and_then(|found| batch.push_write(found))
                    }
                    Ok(WireOp::KnownWrite(digest)) => {
                        let found = writes.get(digest, audience)?;
                        batch.known_write_bytes =
                            batch.known_write_bytes.max(writes::memory_bytes(&found.write));
                        batch.push_write(found)
                    }
                    Err(error) => Err(error),
                };
            if let Err(error) = pushed {
                batch.refusals.push((place, error));
            }
        }
        Some(batch)
    }

    fn push_write(&mut self, Found { write, key, was_known }: Found) -> Result<()> {
        self.write_was_known = was_known;
        self.push(Op::Write(write))?;
        if let Some(key @ (_, Audience::Reader(_))) = key {
            self.readers_writes.push((self.ops.len() - 1, key));
        }
        Ok(())
    }

    pub fn of_one(op: Result<Op>) -> Self {
        let mut batch = Self::default();
        if let Err(error) = op.and_then(|op| batch.push(op)) {
            batch.refusals.push((0, error));
        }
        batch
    }

    fn push(&mut self, op: Op) -> Result<()> {
        // A write weighs only its bytes, which the framing has bounded, so its items stay unread.
        let is_write = matches!(op, Op::Write(_));
        let weight = self.weight + Weight::of(if is_write { &Op::Keep } else { &op });
        weight.check()?;
        self.weight = weight;
        self.ops.push(op);
        Ok(())
    }

    /// The memory that the ops themselves hold, beyond the few that a place covers. One of four
    /// bytes may decode to 64, or be refused with a sentence.
    pub fn waiting_bytes(&self) -> u64 {
        192 * (self.ops.len() + self.refusals.len()).saturating_sub(64) as u64
    }

    /// The memory that running and answering takes: the answers exist twice while being encoded.
    pub fn answers_bytes(&self) -> u64 {
        let answers = self.weight.answers_memory_bytes();
        (answers + 1024 * (1 + self.refusals.len()) + self.known_write_bytes) as u64
    }

    pub fn is_empty(&self) -> bool {
        self.ops.is_empty() && self.refusals.is_empty()
    }

    pub fn reads(&self) -> usize {
        self.ops.iter().filter(|op| matches!(op, Op::Read(_))).count()
    }

    /// Whether an op was refused before it could run. Any such op may have been a change.
    pub fn has_refusals(&self) -> bool {
        !self.refusals.is_empty()
    }

    /// Given the answers to `ops`, those to the whole request.
    pub fn with_refusals(self, mut answers: Vec<Result<Answer>>) -> Vec<Result<Answer>> {
        for (place, error) in self.refusals {
            answers.insert(place, Err(error));
        }
        answers
    }
}
