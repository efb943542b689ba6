//! Builds the histories that the tests check.

use forkwood_chaos::{
    check::{Promise, Report, check},
    history::{Call, Calm, Event, Got, metadata_of},
    model::View,
};
use forkwood_trees::{
    Answer, BlockNumber, Code, Field, Genesis, Header, Height, Op, Read, Result, ServerId, TreeId,
    Write,
};
use std::time::Duration;

/// A history of empty blocks, whose calls follow one another a second apart.
pub struct Story {
    pub events: Vec<Event>,
    pub headers: Vec<Header>,
    pub host: u32,
}

impl Story {
    pub fn new() -> Self {
        let genesis = Genesis::default();
        let leaves: Vec<_> = genesis.trees.iter().map(|tree| tree.prefilled_leaves()).collect();
        let trees = View::new(&genesis, &leaves).roots();
        let (number, parent, height, metadata) = Default::default();
        let header = Header { number, parent, height, trees, metadata };
        let mut story = Self { events: Vec::new(), headers: vec![header.clone()], host: 0 };
        story.then(Call::Start { genesis, history_blocks: 3, header, leaves: Some(leaves) });
        story
    }

    pub fn then(&mut self, call: Call) -> &mut Self {
        let sent_us = self.events.len() as u64 * 1_000_000;
        self.events.push(Event {
            host: self.host,
            sent_us,
            got_us: sent_us + 9,
            server: None,
            abandoned: false,
            call,
        });
        self
    }

    pub fn fork(&mut self, base: u64) -> u64 {
        let (fork, header) = (self.events.len() as u64, self.headers[base as usize].clone());
        self.then(Call::Fork {
            fork,
            block: Some(header.number),
            got: Ok((fork.to_string(), header)),
        });
        fork
    }

    pub fn next_block(&mut self, base: u64, attempt: u64) -> Header {
        let parent = self.headers[base as usize].clone();
        let (number, height) =
            (BlockNumber(self.headers.len() as u64), Height(parent.height.0 + 1));
        let metadata = metadata_of(attempt);
        self.headers.push(Header { number, parent: parent.number, height, metadata, ..parent });
        self.headers[number.0 as usize].clone()
    }

    pub fn commit(&mut self, base: u64) -> &mut Self {
        let fork = self.fork(base);
        let got = Ok(self.next_block(base, fork));
        self.then(Call::Commit { fork, turn: 9, attempt: fork, got })
    }

    pub fn rewind(&mut self, from: u64, to: u64) -> &mut Self {
        let (attempt, got) = (self.events.len() as u64, Ok(self.headers[to as usize].clone()));
        self.then(Call::Rewind { attempt, from: BlockNumber(from), to: BlockNumber(to), got })
    }

    pub fn tip(&mut self, block: usize) -> &mut Self {
        self.then(Call::Tip { got: Ok(self.headers[block].clone()) })
    }

    pub fn read_fails(&mut self, block: u64, code: Code) -> &mut Self {
        let (block, reads) = (BlockNumber(block), vec![Read::Sizes]);
        self.then(Call::Read { block, reads, got: vec![refused(code)] })
    }

    pub fn op(
        &mut self,
        fork: u64,
        turn: u32,
        op: impl Into<Op>,
        got: Result<Answer>,
    ) -> &mut Self {
        self.then(Call::Ops { fork, turn, ops: vec![op.into()], got: vec![got.map(Got::from)] })
    }

    pub fn calm(&mut self) -> &mut Self {
        self.then(Call::Calm(Calm {
            servers: vec![ServerId(1), ServerId(2)],
            lease_ms: 20_000,
            pin_ms: 60_000,
            other_pins_ms: vec![(ServerId(2), 5_000)],
            spread: false,
        }))
    }

    pub fn wait(&mut self, seconds: usize) -> &mut Self {
        for _ in 0..seconds {
            self.then(Call::Fault { kind: "none".into(), detail: String::new() });
        }
        self
    }

    /// Names the server of the last call.
    pub fn on(&mut self, server: u64) -> &mut Self {
        self.events.last_mut().expect("a story has a start").server = Some(ServerId(server));
        self
    }

    pub fn report(&self, clock_error_s: u64) -> Report {
        check(&self.events, Duration::from_secs(clock_error_s)).expect("a story has a start")
    }

    pub fn broken(&self) -> Vec<Promise> {
        let promises = self.report(0).violations.into_iter().map(|violation| violation.promise);
        // Many stories are about one fork, and commit nothing.
        promises.filter(|&promise| promise != Promise::Coverage).collect()
    }
}

pub fn refused<T>(code: Code) -> Result<T> {
    Err(code.because("so the story goes"))
}

pub fn one_note() -> Write {
    Write::default().with(TreeId::NOTES, [Field::from(7)])
}
