//! Trying the servers in turn until one takes a call.

use crate::{
    connection::{Connection, Failure},
    servers::{self, Link, Purpose},
};
use forkwood_trees::{Code, Error};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// After this many servers have sent a call on, all may be behind, so it waits where it is.
const MOST_DETOURS: u64 = 5;
/// A server gives up waiting by itself after this.
const SERVER_PATIENCE_MS: u64 = 5000;
const RUSH_DIAL_PATIENCE: u32 = 4;

/// One try at one server.
#[derive(Clone)]
pub(crate) struct Turn {
    pub link: Arc<Link>,
    /// If set, a server that has been behind for this long refuses the call.
    max_lag_ms: Option<u64>,
    /// In multiples of the client's liveness.
    dial_patience: u32,
}

impl Turn {
    pub fn patient(link: &Arc<Link>) -> Self {
        Self { link: link.clone(), max_lag_ms: None, dial_patience: 1 }
    }

    /// Each detour allows more lag, so that an election does not use them all up at once.
    pub fn after_detours(link: &Arc<Link>, detours: u64) -> Self {
        let ms = link.dialer.config.liveness_ms.saturating_mul(detours + 1);
        let max_lag_ms = (detours < MOST_DETOURS && ms < SERVER_PATIENCE_MS).then_some(ms);
        Self { max_lag_ms, ..Self::patient(link) }
    }

    pub async fn connection(&self) -> Result<Connection, Failure> {
        Ok(self.link.connection(self.dial_patience).await?.with_max_lag(self.max_lag_ms))
    }

    /// Shuns the server, and says whether it only sent the call on. Asking such a server again
    /// costs one round trip, and after an election all of them are soon well.
    pub fn failed(&self, failure: &Failure) -> bool {
        let declined = matches!(failure, Failure::Refused(Error { code: Code::Unavailable, .. }));
        let sent_on = declined && self.max_lag_ms.is_some();
        if sent_on {
            self.link.shun_briefly();
        } else {
            self.link.shun();
        }
        sent_on
    }
}

/// A call's error, and whether some server may have acted on the call all the same.
pub(crate) struct Failed(pub Error, pub bool);

/// Goes round the servers until `patience` runs out, but never ends on a round in which one might
/// have answered had the call waited.
pub(crate) async fn first_answer<T, F: Future<Output = Result<T, Failure>>>(
    links: impl Fn() -> Vec<Arc<Link>>,
    purpose: Purpose,
    patience: Duration,
    call: impl Fn(Turn) -> F,
) -> Result<T, Failed> {
    let started = Instant::now();
    let mut failed = Failed(Code::Unavailable.because("the cluster has no such server"), false);
    let (mut pause_ms, mut detours, mut dial_patience) = (20, 0, 1);
    loop {
        let mut links = links();
        servers::rank(&mut links, purpose);
        let may_move_on = links.len() > 1 && purpose != Purpose::Admin;
        let (mut worth_repeating, detours_before) = (false, detours);
        let mut reached_none = true;
        for link in &links {
            let turn = match may_move_on {
                true => Turn::after_detours(link, detours),
                false => Turn::patient(link),
            };
            let failure = match call(Turn { dial_patience, ..turn.clone() }).await {
                Ok(answer) => {
                    link.forgive();
                    return Ok(answer);
                }
                Err(failure) => failure,
            };
            reached_none &= matches!(failure, Failure::NotSent { .. });
            // One server's bad certificate must not hide that the others are worth trying later.
            let is_distrusted = matches!(failure, Failure::Distrusted(_));
            if !(is_distrusted && worth_repeating) {
                failed.0 = failure.clone().into();
            }
            failed.1 |= matches!(failure, Failure::Cut { .. });
            failed.1 |= failed.0.code == Code::OutcomeUnknown;
            match failed.0.code {
                Code::Unavailable | Code::Overloaded | Code::OutcomeUnknown => {
                    worth_repeating = true
                }
                Code::Corrupt | Code::Storage => {}
                _ if is_distrusted => {}
                _ => return Err(failed),
            }
            detours += u64::from(turn.failed(&failure));
        }
        if !worth_repeating || (started.elapsed() >= patience && detours == detours_before) {
            return Err(failed);
        }
        tokio::time::sleep(Duration::from_millis(rand::random_range(pause_ms / 2..pause_ms))).await;
        pause_ms = (pause_ms * 2).min(400);
        // In a rush of connections every server seems silent, and to dial again loses one's place
        // in its queue. While any server answers, a silent one is not worth the wait.
        dial_patience = if reached_none { RUSH_DIAL_PATIENCE } else { 1 };
    }
}
