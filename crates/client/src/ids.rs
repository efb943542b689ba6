//! The random ids that no two clients may share.

use rand::{Rng, TryRngCore, rngs::OsRng};

/// It comes from the operating system, since a forked process inherits its thread's generator.
pub(crate) fn fresh_id() -> u128 {
    OsRng.unwrap_err().random()
}
