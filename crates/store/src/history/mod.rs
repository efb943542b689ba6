//! What has happened to the chain: its events, each block's changes and witness, and their files.

mod chain_file;
mod changes;
mod events;
mod indexing;
mod inventory;
pub(crate) mod orders;
mod witnesses;

pub use chain_file::ChainCheck;
pub use changes::CHANGES_PAGE_LEAVES;
pub use events::EVENTS_PER_PAGE;
