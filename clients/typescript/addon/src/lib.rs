//! The TypeScript client's addon. It only converts, and `../src/addon.ts` has its types.

mod convert;
pub mod verifier;

use napi::bindgen_prelude::{Buffer, Result};
use napi_derive::napi;

/// The sponge of two to five fields, laid end to end.
#[napi(catch_unwind)]
pub fn hash(fields: &[u8]) -> Result<Buffer> {
    let hash = match fields.as_chunks() {
        (&[a, b], []) => forkwood_hash::hash(&[a, b]),
        (&[a, b, c], []) => forkwood_hash::hash(&[a, b, c]),
        (&[a, b, c, d], []) => forkwood_hash::hash(&[a, b, c, d]),
        (&[a, b, c, d, e], []) => forkwood_hash::hash(&[a, b, c, d, e]),
        _ => return Err(convert::invalid("a hash takes two to five fields of 32 bytes")),
    };
    Ok(hash.to_vec().into())
}
