//! Keeps a fork that lacks one of its script's changes from being published, sealed or committed. A
//! script is written before any of its answers is known, so it believes every change applied.

use forkwood_trees::{Answer, Code, Error, Result};
use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::sync::OnceLock;
use tokio::sync::watch;

type Answers = BoxFuture<'static, Vec<Result<Answer>>>;

#[derive(Default)]
pub struct Refusals {
    /// With this, nothing is noted and so nothing is held back.
    pub keep_going: bool,
    /// By name, and so also for a fork that could not be made.
    forks: Mutex<HashMap<String, watch::Sender<Changes>>>,
    /// The names whose `fork` was refused. A change for one of those has not gone astray.
    unmade: Mutex<HashSet<String>>,
    first_held_back: OnceLock<(u64, Error)>,
}

#[derive(Default)]
struct Changes {
    unanswered_batches: usize,
    first_refused: Option<(u64, Error)>,
}

impl Changes {
    fn note(&mut self, line: u64, error: &Error) {
        if self.first_refused.as_ref().is_none_or(|(first, _)| line < *first) {
            self.first_refused = Some((line, error.clone()));
        }
    }
}

impl Refusals {
    pub fn new(keep_going: bool) -> Self {
        Self { keep_going, ..Self::default() }
    }

    /// The name is free, or is a new fork's.
    pub fn forget(&self, fork: &str) {
        self.forks.lock().remove(fork);
        self.unmade.lock().remove(fork);
    }

    pub fn note_unmade(&self, fork: &str) {
        if !self.keep_going {
            self.unmade.lock().insert(fork.into());
        }
    }

    pub fn is_unmade(&self, fork: &str) -> bool {
        self.unmade.lock().contains(fork)
    }

    pub fn note(&self, fork: &str, line: u64, error: &Error) {
        if let Some(changes) = self.changes_of(fork) {
            changes.send_modify(|changes| changes.note(line, error));
        }
    }

    /// Notes the refusals among `answers` as they come, however slowly they are printed. `lines` has
    /// the number of each op that is a change.
    pub fn watch(&self, fork: &str, lines: Vec<Option<u64>>, answers: Answers) -> Answers {
        let has_changes = lines.iter().any(Option::is_some);
        let Some(changes) = has_changes.then(|| self.changes_of(fork)).flatten() else {
            return answers;
        };
        changes.send_modify(|changes| changes.unanswered_batches += 1);
        let watching = tokio::spawn(answers.inspect(move |answers| {
            changes.send_modify(|changes| {
                changes.unanswered_batches -= 1;
                for answered in lines.into_iter().zip(answers) {
                    if let (Some(line), Err(error)) = answered {
                        changes.note(line, error);
                    }
                }
            });
        }));
        watching.map(|answers| answers.expect("the task is never aborted")).boxed()
    }

    /// Waits for the fork's changes, and refuses the request at `line` if one was refused.
    pub async fn check(&self, fork: &str, line: u64) -> Result<()> {
        let changes = self.forks.lock().get(fork).map(watch::Sender::subscribe);
        let Some(mut changes) = changes else { return Ok(()) };
        let answered = changes.wait_for(|changes| changes.unanswered_batches == 0).await;
        let answered = answered.expect("only a later line can forget the fork");
        let Some((refused, cause)) = &answered.first_refused else { return Ok(()) };
        let is_lost = cause.code == Code::ForkNotFound;
        let error = if is_lost { cause.code } else { Code::InvalidArgument }.because(format!(
            "the fork {fork:?} is not as the script meant it, since line {refused} was refused \
             ({}). To go on with such a fork, give --keep-going",
            cause.message
        ));
        self.first_held_back.get_or_init(|| (line, error.clone()));
        Err(error)
    }

    /// The first line that [`Refusals::check`] has refused.
    pub fn first_held_back(&self) -> Option<&(u64, Error)> {
        self.first_held_back.get()
    }

    fn changes_of(&self, fork: &str) -> Option<watch::Sender<Changes>> {
        (!self.keep_going).then(|| self.forks.lock().entry(fork.into()).or_default().clone())
    }
}
