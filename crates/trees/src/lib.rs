//! Forkwood's vocabulary: trees, leaves, operations, answers, errors and proofs. No I/O.
//!
//! The store, the server and the clients all speak in these types, and a client can check a
//! proof with this crate alone.

#![warn(missing_docs)]

mod block;
mod digest;
mod error;
mod events;
mod expected_roots;
mod extent;
mod field;
mod fingerprint;
mod genesis;
mod genesis_form;
mod get;
mod hash_function;
mod hasher;
mod hold;
mod ids;
mod leaf;
pub mod multiproof;
mod ops;
mod proof;
mod proposal;
mod rules;
pub mod seed;
mod settings;
mod witness_request;

pub use block::{Header, HeaderKey, MAX_METADATA_BYTES, TreeState};
pub use digest::{ForkHasher, StepsHasher};
pub use error::{Code, Error, Result};
pub use events::{
    ChainEvent, ChangesPage, EventCursor, EventKind, EventsFrom, EventsPage, TreeChanges,
};
pub use expected_roots::{ExpectedRoot, ExpectedRoots};
pub use extent::{ExtentId, ExtentLevel};
pub use field::Field;
pub use fingerprint::{Fingerprint, Salt};
pub use forkwood_hash::Kernel as HashKernel;
pub use genesis::{Genesis, MAX_TREE_SIZE, Seed, TreeKind, TreeSpec};
pub use get::{Entry, KeysDigest, SharedKeys, Values};
pub use hash_function::HashFunction;
pub use hasher::TreeHasher;
pub use hold::{ChainMarks, ChainVersion, HeadHold};
pub use ids::{
    AttemptId, BlockNumber, ForkId, Height, LeafIndex, ProposalId, RunId, ServerId, TreeId,
};
pub use leaf::{Item, Leaf};
pub use multiproof::{Multiproof, ProvedLeaves};
pub use ops::{
    Answer, BatchWitness, LowLeaf, Op, Read, SequentialWitness, TreeDigest, WitnessKind, Write,
};
pub use proof::Witness;
pub use proposal::{Denial, Denials, MAX_PROPOSAL_DEPTH, Parent, Proposal, SPARE_COPIES};
pub use rules::{MAX_INSERT_ITEMS, batch_order};
pub use settings::{BadSetting, parse_settings, without_surplus};
pub use witness_request::{MAX_WITNESS_KEYS, WitnessOf, WitnessRequest};
