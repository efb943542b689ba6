//! Publishing a fork. Like a seal, a publish goes right behind the requests before it, and its
//! server refuses it behind any refusal that had not arrived when it started.

use super::{Pipeline, Reply, Unanswered};
use forkwood_trees::{Code, Error, Op};
use smallvec::smallvec;

impl Pipeline {
    pub(super) async fn start_publish(&mut self, first_unheard: u64, reply: Reply) {
        if let Some(refusal) = self.refusals.overtaken(first_unheard, "the publish was called") {
            return drop(reply.send(self.refusals.report_all(vec![Err(refusal)])));
        }
        let request = Unanswered::new(vec![Op::Publish], 0, smallvec![(1, reply)]);
        self.unanswered.push_back(Unanswered { publish_acked: Some(self.acked), ..request });
        self.send(self.unanswered.len() - 1).await;
    }
}

/// The answer to an op of a fork which is now `lost`. A publish outlasts its fork, so if one
/// `was_sent` and not answered, neither that nor its repeat is called failed.
pub(crate) fn after_loss(op: &Op, lost: &Error, was_sent: bool) -> Error {
    match op {
        Op::Publish if was_sent => Code::OutcomeUnknown.because(lost.message.clone()),
        _ => lost.clone(),
    }
}
