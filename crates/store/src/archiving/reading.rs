//! Reading a whole history at full speed. Damage counts only once it has been met, and the scrub
//! takes days, so this comes before anyone relies on a history.

use crate::{Inner, Store};
use forkwood_sched::rest;
use forkwood_state::archive::Held;
use forkwood_state::scrub::Throttle;
use forkwood_trees::{Code, Error, Result};
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(crate) struct Reading {
    /// Whether a whole pass has been asked for, and has yet to end.
    is_due: bool,
    /// `None` before the first pass has ended. What a pass read first is as old at its end as the
    /// pass was long, so it does for as long again, and a command that is repeated finds it done.
    fresh_until: Option<Instant>,
    failure: Option<Error>,
}

impl Store {
    /// Has the history read, unless that is under way or has just ended.
    pub(crate) fn begin_to_read_history(&self) {
        if let Some(archived) = &self.inner.archived {
            let mut reading = archived.reading.lock();
            reading.is_due |= reading.fresh_until.is_none_or(|it| it < Instant::now());
        }
    }

    /// Whether that has ended. It fails if there is no use in waiting.
    pub(crate) fn has_read_history(&self) -> Result<bool> {
        let Some(archived) = &self.inner.archived else { return Ok(true) };
        let Reading { is_due, failure, .. } = archived.reading.lock().clone();
        let hang = self.inner.forest.options.disk.hang();
        match hang.map(|why| Code::Unavailable.because(why)).or(failure) {
            Some(error) => Err(error),
            None => Ok(!is_due && self.inner.doubt_of_history().is_none()),
        }
    }
}

impl Inner {
    /// Why the history cannot be counted on, whatever is known of its damage.
    pub(crate) fn doubt_of_history(&self) -> Option<String> {
        let archived = self.archived.as_ref()?;
        let oldest = self.chain.read().oldest().number;
        // In this order, since a comparison leaves blocks to be read.
        let awaits = archived.archive.growing().is_some_and(|it| it.awaits_comparison(oldest));
        let Reading { fresh_until, failure, .. } = archived.reading.lock().clone();
        let why = failure.map_or(String::new(), |it| format!(": {}", it.message));
        (awaits || fresh_until.is_none() || self.has_unread_history())
            .then(|| format!("it has yet to read its history again{why}"))
    }

    fn has_unread_history(&self) -> bool {
        let tip = self.chain.read().tip().number;
        let mut spans = self.archived.iter().flat_map(|it| it.archive.spans());
        spans.any(|span| !span.is_read()) || self.orders.has_unread(tip)
    }

    /// Makes a whole pass if one is due, and after that reads what comes to count later. A member's
    /// first is due, since it does not know what has happened to its disk while it was stopped.
    pub(crate) fn read_history(&self, open: &AtomicBool) {
        let Some(archived) = &self.archived else { return };
        let Reading { is_due, fresh_until, .. } = *archived.reading.lock();
        let is_whole = is_due || fresh_until.is_none() && self.forest.options.announces;
        if !is_whole && (fresh_until.is_none() || !self.has_unread_history()) {
            return archived.reading.lock().failure = None;
        }
        let (began, mut bytes) = (Instant::now(), 0);
        let read = self.read_orders_and_spans(is_whole, &mut |read| {
            bytes += read;
            rest(Duration::ZERO, open)
        });
        let took = began.elapsed();
        archived.reading.lock().failure = read.clone().err();
        match read {
            Err(_) => drop(rest(RETRY_PAUSE, open)),
            Ok(()) if is_whole => {
                tracing::info!(bytes, ?took, "read the whole history");
                let fresh_until = Some(Instant::now() + took);
                *archived.reading.lock() = Reading { fresh_until, ..Reading::default() };
            }
            Ok(()) => tracing::info!(bytes, ?took, "read more of the history"),
        }
    }

    fn read_orders_and_spans(&self, is_whole: bool, go_on: Throttle) -> Result<()> {
        let orders = match is_whole {
            true => self.orders.scrub(&self.chain, go_on),
            false => self.orders.scrub_unread(&self.chain, go_on),
        };
        // An order that cannot be read is noted, as damage is.
        if self.orders.faulty().is_empty() { orders.map(drop) } else { go_on(0) }?;
        self.for_each_span(go_on, |held @ Held { span, .. }, go_on| {
            let last = match span.resume_reading().filter(|_| !is_whole) {
                None => self.scrub_span(held, go_on)?,
                Some(_) if span.is_read() => return Ok(()),
                Some(after) => self.scrub_blocks(held, after, go_on)?,
            };
            span.note_read(last);
            Ok(())
        })
    }
}
