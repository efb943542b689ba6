//! Taking a call about a proposal to a server that has it, and knowing when none has.
//!
//! Until a proposal is published only its *home* has it: the server that sealed it, which its id
//! names. Any other server calls it `fork_not_found`. That is passed on only once the home is lost
//! as a fork's server would be: nothing listens there, or it is out of reach for `resume_ms`.

use crate::{
    Client,
    client::Freshness,
    connection::Failure,
    rules::{FailureKind, Retry},
    servers::{Link, Purpose},
    turns::{Failed, Turn, first_answer},
};
use forkwood_trees::{Code, ProposalId, ServerId};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

const RETRY_PAUSE_MS: std::ops::Range<u64> = 50..200;

/// Where a call about a proposal goes first.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Start {
    /// Unless that has lately failed.
    AtHome,
    /// Wherever a call about a block would, so that a published proposal's readers spread out.
    Anywhere,
}

impl Client {
    /// [`Client::on_first`] for a call about a proposal, which must be safe to repeat.
    pub(crate) async fn on_holder<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        id: ProposalId,
        start: Start,
        purpose: Purpose,
        call: impl Fn(Turn) -> F,
    ) -> Result<T, Failed> {
        let (mut homes, mut failed) = (self.homes_of(id), None::<Failed>);
        if homes.is_empty() {
            match self.on_first(purpose, &call).await {
                Err(lacks)
                    if lacks.error.code == Code::ForkNotFound && !self.names_its_server() =>
                {
                    failed = Some(lacks);
                }
                settled => return settled,
            }
            // Its home may have joined since the list was fetched.
            let _keeps_the_old_list =
                self.refresh_servers_within(Duration::ZERO, Freshness::InTouch).await;
            homes = self.homes_of(id);
        }
        for home in homes {
            let later = match self.search(home, start, purpose, &call).await {
                Ok(answer) => return Ok(answer),
                Err(later) => later,
            };
            let earlier = failed.take().unwrap_or_else(|| later.clone());
            let may_have_happened = earlier.may_have_happened || later.may_have_happened;
            let lacks_it = later.error.code == Code::ForkNotFound;
            if !lacks_it && later.kind.rule().retry == Retry::Never {
                return Err(later.or_happened(may_have_happened));
            }
            // It is lost only if each of them lacks it.
            failed = Some(if lacks_it { earlier } else { later }.or_happened(may_have_happened));
        }
        Err(failed.expect("some server has been asked"))
    }

    /// The listed servers that may have sealed the proposal, if this handle has a choice. Its id
    /// holds only a part of a server's, so there can be several.
    pub(crate) fn homes_of(&self, id: ProposalId) -> Vec<Arc<Link>> {
        let mut links = self.links();
        let has_choice = links.len() > 1;
        links.retain(|link| has_choice && id.may_be_from(ServerId(link.server.id)));
        links
    }

    /// Asks the home and the others by turns.
    async fn search<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        home: Arc<Link>,
        start: Start,
        purpose: Purpose,
        call: impl Fn(Turn) -> F,
    ) -> Result<T, Failed> {
        let dialer = &self.cluster.dialer;
        let [retry, resume] =
            [dialer.config.retry_ms, dialer.config.resume_ms].map(Duration::from_millis);
        let began = Instant::now();
        let mut asks_home = start == Start::AtHome && !home.health.is_penalised();
        let mut takes_home_in_turn = start == Start::Anywhere;
        let (mut at_home, mut elsewhere) = (None::<Failed>, None::<Failed>);
        let (mut may_have_happened, mut out_of_reach) = (false, Duration::ZERO);
        loop {
            let started = Instant::now();
            if asks_home && at_home.is_some() {
                tokio::time::sleep(Duration::from_millis(rand::random_range(RETRY_PAUSE_MS))).await;
            }
            let mut links = if asks_home { vec![home.clone()] } else { self.links() };
            links
                .retain(|link| asks_home || takes_home_in_turn || link.server.id != home.server.id);
            takes_home_in_turn = false;
            let failed = match first_answer(|_| links.clone(), purpose, Duration::ZERO, &call).await
            {
                Ok(answer) => return Ok(answer),
                Err(failed) => failed.or_happened(may_have_happened),
            };
            may_have_happened = failed.may_have_happened;
            let is_hearsay = !asks_home && failed.error.code == Code::ForkNotFound;
            // The others may have the verdict of a home that is cut off, but not in this call's
            // time. The home is penalised, so the next call asks them first.
            let has_waited_in_vain =
                failed.error.code == Code::OutcomeUnknown && began.elapsed() >= retry;
            if (failed.kind.rule().retry == Retry::Never && !is_hearsay) || has_waited_in_vain {
                return Err(failed);
            }
            *if asks_home { &mut at_home } else { &mut elsewhere } = Some(failed);
            asks_home = !asks_home;

            let kind = at_home.as_ref().map(|failed| failed.kind);
            let is_silent = matches!(kind, Some(FailureKind::NotSent | FailureKind::Cut));
            out_of_reach = match is_silent {
                true => out_of_reach + dialer.unless_paused(started.elapsed()),
                false => Duration::ZERO,
            };
            let (Some(own), Some(other)) = (&at_home, &elsewhere) else { continue };
            let is_lost = own.kind == FailureKind::Down || out_of_reach > resume;
            let others_lack_it = other.error.code == Code::ForkNotFound;
            let is_late = began.elapsed() >= retry;
            let last_word = match (is_lost, others_lack_it) {
                // Not on an answer from before the home's end, when it may have handed it on.
                (true, true) => asks_home.then_some(other),
                (true, false) => is_late.then_some(other),
                (false, true) if is_silent => None,
                (false, true) if own.kind.rule().retry != Retry::Later => Some(own),
                // Not on an answer that the others' has overtaken.
                (false, true) => (is_late && !asks_home).then_some(own),
                (false, false) => is_late.then_some(other),
            };
            if let Some(failed) = last_word {
                return Err(failed.clone().or_happened(may_have_happened));
            }
        }
    }
}
