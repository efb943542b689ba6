//! When the cluster was under faults, from the notes in a history.

use crate::history::{Call, Calm, Event};
use forkwood_trees::ServerId;

/// A client's connections, and its opinion of each server, recover for this long after a fault.
const AFTERMATH_US: u64 = 2_000_000;

struct Span {
    from_us: u64,
    to_us: u64,
    /// The server whose disk was harmed.
    disk: Option<ServerId>,
    fills_a_disk: bool,
}

pub struct Disturbances<'a> {
    spans: Vec<Span>,
    /// With their times, in order.
    calms: Vec<(u64, &'a Calm)>,
}

impl<'a> Disturbances<'a> {
    pub fn gather(events: &'a [Event]) -> Self {
        let (mut spans, mut calms) = (Vec::new(), Vec::new());
        let mut open: Vec<Span> = Vec::new();
        for event in events {
            let span =
                Span { from_us: event.sent_us, to_us: u64::MAX, disk: None, fills_a_disk: false };
            match &event.call {
                &Call::Disturbed { disk } => open.push(Span { disk, ..span }),
                Call::DiskFull {} => open.push(Span { fills_a_disk: true, ..span }),
                Call::Stall {} => spans.push(Span { to_us: event.got_us + AFTERMATH_US, ..span }),
                Call::Calm(calm) => {
                    let to_us = event.sent_us + AFTERMATH_US;
                    spans.extend(open.drain(..).map(|span| Span { to_us, ..span }));
                    calms.push((event.sent_us, calm));
                }
                _ => {}
            }
        }
        spans.append(&mut open);
        Self { spans, calms }
    }

    /// The newest note of calm at that time. Before the first, the faults are not known.
    pub fn calm_before(&self, at_us: u64) -> Option<&'a Calm> {
        let earlier = self.calms.partition_point(|&(since_us, _)| since_us <= at_us);
        earlier.checked_sub(1).map(|last| self.calms[last].1)
    }

    /// Whether any fault can have acted between `from_us` and the end of `event`.
    pub fn any(&self, from_us: u64, event: &Event) -> bool {
        let Some(calm) = self.calm_before(from_us) else { return true };
        let is_no_member = event.server.is_some_and(|server| !calm.servers.contains(&server));
        is_no_member || self.between(from_us, event.got_us).next().is_some()
    }

    /// Whether the event's server can have read a harmed disk in that time.
    pub fn own_disk(&self, from_us: u64, event: &Event) -> bool {
        let Some(calm) = self.calm_before(from_us) else { return true };
        let mut harmed = self.between(from_us, event.got_us).filter_map(|span| span.disk);
        harmed.any(|disk| calm.spread || event.server.is_none_or(|server| server == disk))
    }

    /// Whether any fault came before the event's end.
    pub fn has_harmed_before(&self, event: &Event) -> bool {
        self.calm_before(event.sent_us).is_none() || self.between(0, event.got_us).next().is_some()
    }

    pub fn any_disk(&self, from_us: u64, event: &Event) -> bool {
        let hits_a_disk = |span: &Span| span.disk.is_some() || span.fills_a_disk;
        self.calm_before(from_us).is_none() || self.between(from_us, event.got_us).any(hits_a_disk)
    }

    pub fn calm_calls(&self, events: &[Event]) -> u64 {
        let calls = events.iter().filter(|event| event.ending().is_some());
        calls.filter(|event| !self.any(event.sent_us, event)).count() as u64
    }

    fn between(&self, from_us: u64, to_us: u64) -> impl Iterator<Item = &Span> {
        self.spans.iter().filter(move |span| span.from_us <= to_us && from_us <= span.to_us)
    }
}
