//! Changing the chain: by the commands of a replicated log, or by direct calls.

pub(crate) mod apply;
mod embedded;
mod kept;

pub(crate) use apply::Prepared;
pub(crate) use embedded::DroppedRewinds;
