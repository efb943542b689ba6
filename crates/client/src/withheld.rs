//! Ops that the client refuses by itself. A read stands in for each, so that the others keep their
//! places.

use forkwood_trees::{Answer, Code, Error, Op, Read, Result};
use std::borrow::Cow;

pub(crate) struct Withheld {
    places: Vec<usize>,
    why: Cow<'static, str>,
}

impl Withheld {
    pub fn among(ops: &mut [Op], is_refused: impl Fn(&Op) -> bool, why: &'static str) -> Self {
        let places = Vec::from_iter((0..ops.len()).filter(|&at| is_refused(&ops[at])));
        places.iter().for_each(|&at| ops[at] = Read::Sizes.into());
        Self { places, why: why.into() }
    }

    /// For a refusal that has been taken from the fork, but has yet to reach the caller.
    pub fn publishes(ops: &mut [Op], is_behind_refusal: bool) -> Self {
        let why = "the publish was called before an earlier change was refused";
        Self::among(ops, |op| is_behind_refusal && matches!(op, Op::Publish), why)
    }

    /// The same, where `refusal` says which that was.
    pub fn publishes_behind(ops: &mut [Op], refusal: Option<Error>) -> Self {
        let withheld = Self::publishes(ops, refusal.is_some());
        Self { why: refusal.map_or(withheld.why, |refusal| refusal.message.into()), ..withheld }
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// Turns the answers of the reads that stood in into refusals.
    pub fn refuse_in(&self, mut answers: Vec<Result<Answer>>) -> Vec<Result<Answer>> {
        for &at in &self.places {
            if let Some(answer @ Ok(_)) = answers.get_mut(at) {
                *answer = Err(Code::InvalidArgument.because(self.why.clone()));
            }
        }
        answers
    }
}

pub(crate) fn has_failed_change(ops: &[Op], answers: &[Result<Answer>]) -> bool {
    ops.iter().zip(answers).any(|(op, answer)| op.is_change() && answer.is_err())
}
