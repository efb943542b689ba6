//! Trying the servers in turn until one takes a call.

use crate::{
    connection::{Connection, Failure},
    proto,
    rules::{FailureKind, Retry},
    servers::{self, Link, Purpose},
    wire::verdict_or_unknown,
};
use forkwood_trees::{Code, Error};
use futures::future::select_all;
use std::{
    pin::Pin,
    sync::Arc,
    time::{Duration, Instant},
};

/// After this many servers have sent a call on, all may be behind, so it waits where it is.
const MOST_DETOURS: u64 = 5;
/// A server gives up waiting by itself after this.
const SERVER_TIMEOUT_MS: u64 = 5000;
const RUSH_DIAL_TIMEOUT_FACTOR: u32 = 4;

/// One try at one server.
#[derive(Clone)]
pub(crate) struct Turn {
    pub link: Arc<Link>,
    /// If set, a server that has been behind for this long refuses the call.
    max_lag_ms: Option<u64>,
    /// The timeout for dialling, in multiples of the client's liveness.
    dial_timeout_factor: u32,
    /// Whether the call says that it builds nothing.
    validates: bool,
}

impl Turn {
    pub fn patient(link: &Arc<Link>) -> Self {
        Self { link: link.clone(), max_lag_ms: None, dial_timeout_factor: 1, validates: false }
    }

    /// Each detour allows more lag, so that an election does not use them all up at once.
    pub fn after_detours(link: &Arc<Link>, detours: u64) -> Self {
        let ms = link.dialer.config.liveness_ms.saturating_mul(detours + 1);
        if detours < MOST_DETOURS { Self::allowing(link, ms) } else { Self::patient(link) }
    }

    pub fn allowing(link: &Arc<Link>, lag_ms: u64) -> Self {
        Self { max_lag_ms: (lag_ms < SERVER_TIMEOUT_MS).then_some(lag_ms), ..Self::patient(link) }
    }

    pub fn at_any_lag(self) -> Self {
        Self { max_lag_ms: None, ..self }
    }

    pub fn validating(self, validates: bool) -> Self {
        Self { validates, ..self }
    }

    pub fn may_be_sent_on(&self) -> bool {
        self.max_lag_ms.is_some()
    }

    pub async fn connection(&self) -> Result<Connection, Failure> {
        let connection = self.link.connection(self.dial_timeout_factor).await?;
        Ok(connection.with_max_lag(self.max_lag_ms).validating(self.validates))
    }

    /// Penalises the server as the rules say, and gives the kind of failure that they know it as.
    pub fn failed(&self, failure: &Failure) -> FailureKind {
        let kind = match failure.kind() {
            FailureKind::Refused(Code::Unavailable) if self.may_be_sent_on() => FailureKind::SentOn,
            kind => kind,
        };
        self.link.health.penalise(kind.rule().penalise);
        kind
    }
}

/// The end of a call that no server answered.
#[derive(Clone)]
pub(crate) struct Failed {
    pub error: Error,
    pub kind: FailureKind,
    /// Whether some server may have acted on the call all the same.
    pub may_have_happened: bool,
}

impl Failed {
    /// Takes into account that an earlier try may have been acted on.
    pub fn or_happened(self, earlier: bool) -> Self {
        Self { may_have_happened: self.may_have_happened || earlier, ..self }
    }

    /// What the caller of a change is told.
    pub fn for_a_change(self) -> Error {
        if self.may_have_happened { verdict_or_unknown(self.error) } else { self.error }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Round {
    First,
    /// No server has taken the call.
    Again,
}

/// The tries of one call that are under way. There is a second only while the first's server is
/// silent: in a rush of connections all seem so, and more dials would make that worse.
struct Tries<F>(Vec<(Turn, Pin<Box<F>>)>);

impl<F: Future> Tries<F> {
    /// The first try to end, or `None` when it is time to start one.
    async fn next(&mut self, may_race: bool) -> Option<(Turn, F::Output)> {
        let first = self.0.first()?.0.link.clone();
        let may_race = may_race && self.0.len() == 1;
        let (outcome, place, _) = tokio::select! {
            biased;
            ended = select_all(self.0.iter_mut().map(|(_, call)| call)) => ended,
            () = first.health.falls_silent(), if may_race => return None,
        };
        Some((self.0.remove(place).0, outcome))
    }
}

/// Goes round the servers until `timeout` runs out, but never ends on a round in which one might
/// have answered had the call waited. Once it has waited in vain and its time is up, it only asks
/// the rest of that round whether they are in touch with a leader.
pub(crate) async fn first_answer<T, F: Future<Output = Result<T, Failure>>>(
    links: impl Fn(Round) -> Vec<Arc<Link>>,
    purpose: Purpose,
    timeout: Duration,
    call: impl Fn(Turn) -> F,
) -> Result<T, Failed> {
    let started = Instant::now();
    let error = Code::Unavailable.because("the cluster has no such server");
    let mut failed =
        Failed { kind: FailureKind::Refused(error.code), error, may_have_happened: false };
    let (mut pause_ms, mut detours, mut dial_timeout_factor) = (20, 0, 1);
    let mut round = Round::First;
    loop {
        let (mut links, round_began) = (links(round), started.elapsed());
        round = Round::Again;
        servers::rank(&mut links, purpose);
        let may_move_on = links.len() > 1 && purpose != Purpose::Admin;
        let (mut worth_repeating, detours_before) = (false, detours);
        let (mut reached_none, mut has_waited) = (true, false);
        let (mut untried, mut tries) = (links.iter(), Tries(Vec::new()));
        loop {
            let Some(ended) = tries.next(may_move_on && untried.len() > 0).await else {
                let Some(link) = untried.next() else { break };
                let turn = match may_move_on {
                    true => Turn::after_detours(link, if has_waited { 0 } else { detours }),
                    false if has_waited => Turn::after_detours(link, 0),
                    false => Turn::patient(link),
                };
                tries.0.push((turn.clone(), Box::pin(call(Turn { dial_timeout_factor, ..turn }))));
                continue;
            };
            let (turn, failure) = match ended {
                (turn, Ok(answer)) => {
                    turn.link.health.forgive();
                    return Ok(answer);
                }
                (turn, Err(failure)) => (turn, failure),
            };
            let kind = turn.failed(&failure);
            let rule = kind.rule();
            let is_unreached = matches!(kind, FailureKind::NotSent | FailureKind::Down);
            reached_none &= is_unreached;
            detours += u64::from(kind == FailureKind::SentOn);
            failed.may_have_happened |= rule.may_have_happened;
            // One server's own fault must not hide that the others are worth trying later.
            // Nor must a dead server hide from an operator why the live ones refuse.
            let says_why = !is_unreached && kind != FailureKind::SentOn;
            let is_news = purpose != Purpose::Admin || reached_none || says_why;
            if is_news && (rule.retry != Retry::Elsewhere || !worth_repeating) {
                (failed.error, failed.kind) = (failure.into(), kind);
            }
            if let FailureKind::Refused(code @ (Code::Unavailable | Code::OutcomeUnknown)) = kind
                && started.elapsed() >= timeout.max(Duration::from_millis(SERVER_TIMEOUT_MS))
            {
                // A command waits at its first server, which may be the only one that is cut off.
                if (detours > 0 || purpose == Purpose::Admin) && turn.max_lag_ms.is_none() {
                    has_waited = true;
                } else if code == Code::OutcomeUnknown {
                    // This server has waited for a majority for as long as any would.
                    return Err(failed);
                }
            }
            match rule.retry {
                Retry::Never => {
                    failed.may_have_happened |= !tries.0.is_empty();
                    return Err(failed);
                }
                Retry::Elsewhere => {}
                Retry::Later => worth_repeating = true,
            }
        }
        let spent = match purpose {
            // The outage may have begun as the server's wait for an event ended, and be over since
            // this round began.
            Purpose::Follow => round_began.saturating_sub(proto::EventsRequest::WAIT),
            _ => started.elapsed(),
        };
        let is_over = spent >= timeout && (has_waited || detours == detours_before);
        if !worth_repeating || is_over {
            return Err(failed);
        }
        tokio::time::sleep(Duration::from_millis(rand::random_range(pause_ms / 2..pause_ms))).await;
        pause_ms = (pause_ms * 2).min(400);
        // In a rush of connections every server seems silent, and to dial again loses one's place
        // in its queue. While any server answers, a silent one is not worth the wait.
        dial_timeout_factor = if reached_none { RUSH_DIAL_TIMEOUT_FACTOR } else { 1 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientConfig, Server, connection::Dialer};
    use parking_lot::Mutex;

    /// Of 9 servers, all are cut off but the one that is asked in this place. Gives whether the call
    /// was answered, and for each try whether it waited.
    async fn ask(code: Code, well: Option<usize>) -> (bool, Vec<bool>) {
        let dialer = Dialer::new(&ClientConfig::default()).unwrap();
        let link = |id| Link::new(Server { id, ..Server::default() }, dialer.clone());
        let (links, waited) = (Vec::from_iter((1..=9).map(link)), Mutex::new(Vec::new()));
        let call = async |turn: Turn| {
            waited.lock().push(turn.max_lag_ms.is_none());
            if Some(waited.lock().len()) == well {
                return Ok(());
            }
            if turn.max_lag_ms.is_some() {
                return Err(Failure::Refused(Code::Unavailable.because("it is behind")));
            }
            tokio::time::sleep(Duration::from_millis(SERVER_TIMEOUT_MS)).await;
            Err(Failure::Refused(code.because("it has found no leader")))
        };
        let answer = first_answer(|_| links.clone(), Purpose::Call, Duration::ZERO, call).await;
        (answer.is_ok(), waited.into_inner())
    }

    #[tokio::test]
    async fn an_operator_is_told_a_live_servers_refusal_and_not_that_a_later_one_is_down() {
        let dialer = Dialer::new(&ClientConfig::default()).unwrap();
        let links = [1, 2].map(|id| Link::new(Server { id, ..Server::default() }, dialer.clone()));
        let no_leader = Code::Unavailable.because("it has found no leader");
        let first = Mutex::new(Some(Failure::Refused(no_leader.clone())));
        let call =
            async |_| Err::<(), _>(first.lock().take().unwrap_or(Failure::Down("dead".into())));
        let answer = first_answer(|_| links.to_vec(), Purpose::Admin, Duration::ZERO, call).await;
        assert_eq!(answer.map_err(|failed| failed.error), Err(no_leader));
    }

    #[tokio::test]
    async fn a_command_waits_once_for_a_leader_and_twice_for_a_slow_change() {
        let dialer = Dialer::new(&ClientConfig::default()).unwrap();
        let link = |id| Link::new(Server { id, ..Server::default() }, dialer.clone());
        let links = Vec::from_iter((1..=9).map(link));
        for (code, most_waits) in [(Code::Unavailable, 1), (Code::OutcomeUnknown, 2)] {
            let (waits, reason) = (Mutex::new(0), code.because("it has waited in vain"));
            let call = async |turn: Turn| {
                if turn.may_be_sent_on() && code == Code::Unavailable {
                    return Err(Failure::Refused(code.because("it is behind")));
                }
                *waits.lock() += 1;
                tokio::time::sleep(Duration::from_millis(SERVER_TIMEOUT_MS)).await;
                Err::<(), _>(Failure::Refused(reason.clone()))
            };
            let answer =
                first_answer(|_| links.clone(), Purpose::Admin, Duration::ZERO, call).await;
            assert_eq!(answer.map_err(|failed| failed.error), Err(reason));
            assert_eq!(waits.into_inner(), most_waits);
        }
    }

    #[tokio::test]
    async fn once_a_server_has_waited_in_vain_the_rest_are_asked_without_waiting() {
        let only_the_sixth = Vec::from_iter((1..=9).map(|place| place == 6));
        let cases = [Code::Unavailable, Code::OutcomeUnknown].map(async |code| {
            let (none_is_well, last_is_well) = tokio::join!(ask(code, None), ask(code, Some(9)));
            assert_eq!(none_is_well, (false, only_the_sixth.clone()));
            assert_eq!(last_is_well, (true, only_the_sixth.clone()));
        });
        futures::future::join_all(cases).await;
    }
}
