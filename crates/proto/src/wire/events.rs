//! Pages of events and of changes as generated messages, and back.

use super::protobuf::{field_from_bytes, malformed};
use crate::proto::{self, chain_event::Kind, events_request::From as Start};
use forkwood_trees::{
    BlockNumber, ChainEvent, ChangesPage, Error, EventCursor, EventKind, EventsFrom, EventsPage,
    Field, Leaf, LeafIndex, Result,
};

const KINDS: [(EventKind, Kind); 3] = [
    (EventKind::Committed, Kind::Committed),
    (EventKind::Rewound, Kind::Rewound),
    (EventKind::Finalized, Kind::Finalized),
];

impl proto::EventsRequest {
    /// After this long without an event the reply is empty, so that a server which is cut off
    /// cannot pass for a quiet chain.
    pub const WAIT: std::time::Duration = std::time::Duration::from_secs(2);
}

impl From<EventsFrom> for proto::EventsRequest {
    fn from(from: EventsFrom) -> Self {
        let from = match from {
            EventsFrom::Now => None,
            EventsFrom::Cursor(cursor) => Some(Start::Cursor(cursor.0)),
            EventsFrom::AfterBlock(block) => Some(Start::AfterBlock(block.0)),
        };
        Self { from }
    }
}

impl From<proto::EventsRequest> for EventsFrom {
    fn from(request: proto::EventsRequest) -> Self {
        match request.from {
            None => Self::Now,
            Some(Start::Cursor(cursor)) => Self::Cursor(EventCursor(cursor)),
            Some(Start::AfterBlock(block)) => Self::AfterBlock(BlockNumber(block)),
        }
    }
}

impl From<EventsPage> for proto::EventsPage {
    fn from(page: EventsPage) -> Self {
        let event = |event: &ChainEvent| proto::ChainEvent {
            kind: KINDS.iter().find(|row| row.0 == event.kind).expect("each has a row").1.into(),
            block: Some((&event.block).into()),
            cursor: event.cursor.0,
        };
        Self { events: page.events.iter().map(event).collect(), next: page.next.0 }
    }
}

impl TryFrom<proto::EventsPage> for EventsPage {
    type Error = Error;

    fn try_from(page: proto::EventsPage) -> Result<Self> {
        let event = |event: proto::ChainEvent| {
            let kind = KINDS.iter().find(|row| row.1 == event.kind());
            Ok(ChainEvent {
                kind: kind.ok_or_else(|| malformed("an event is of an unknown kind"))?.0,
                block: event.block.ok_or_else(|| malformed("an event has no block"))?.try_into()?,
                cursor: EventCursor(event.cursor),
            })
        };
        let events = page.events.into_iter().map(event).collect::<Result<_>>()?;
        Ok(Self { events, next: EventCursor(page.next) })
    }
}

impl From<ChangesPage> for proto::ChangesPage {
    fn from(ChangesPage { leaves, next }: ChangesPage) -> Self {
        let packed = |part: fn(&Leaf) -> Field| {
            let mut bytes = Vec::new();
            if leaves.iter().any(|(_, leaf)| part(leaf) != Field::ZERO) {
                bytes.reserve_exact(32 * leaves.len());
                leaves.iter().for_each(|(_, leaf)| bytes.extend(part(leaf).to_bytes()));
            }
            bytes
        };
        Self {
            indices: leaves.iter().map(|(index, _)| index.0).collect(),
            keys: packed(|leaf| leaf.key),
            values: packed(|leaf| leaf.value),
            next_keys: packed(|leaf| leaf.next_key),
            next_indices: leaves.iter().map(|(_, leaf)| leaf.next_index.0).collect(),
            next: next.map(|index| index.0),
        }
    }
}

impl TryFrom<proto::ChangesPage> for ChangesPage {
    type Error = Error;

    fn try_from(page: proto::ChangesPage) -> Result<Self> {
        let count = page.indices.len();
        let fits = |packed: &[u8]| packed.is_empty() || packed.len() == 32 * count;
        let lists = [&page.keys, &page.values, &page.next_keys];
        if page.next_indices.len() != count || !lists.iter().all(|list| fits(list)) {
            return Err(malformed("the lists of a page of changes differ in length"));
        }
        let leaf = |at: usize| {
            let field =
                |list: &[u8]| field_from_bytes(list.get(32 * at..32 * at + 32).unwrap_or(&[]));
            let leaf = Leaf {
                key: field(&page.keys)?,
                value: field(&page.values)?,
                next_key: field(&page.next_keys)?,
                next_index: LeafIndex(page.next_indices[at]),
            };
            Ok((LeafIndex(page.indices[at]), leaf))
        };
        let leaves = (0..count).map(leaf).collect::<Result<_>>()?;
        Ok(Self { leaves, next: page.next.map(LeafIndex) })
    }
}
