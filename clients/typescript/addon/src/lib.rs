//! The TypeScript client's addon. It only converts, and `../src/addon.ts` has its types.

mod convert;
pub mod verifier;

use forkwood_trees::{Field, HashFunction};
use napi::bindgen_prelude::{Buffer, Result};
use napi_derive::napi;

/// The named hash of two to five fields, laid end to end.
#[napi(catch_unwind)]
pub fn hash(name: String, fields: &[u8]) -> Result<Buffer> {
    let function: HashFunction = name.parse().map_err(convert::thrown)?;
    Ok(convert::bytes(match fields.as_chunks() {
        (&[a, b], []) => function.hash([a, b].map(Field::new)),
        (&[a, b, c], []) => function.hash([a, b, c].map(Field::new)),
        (&[a, b, c, d], []) => function.hash([a, b, c, d].map(Field::new)),
        (&[a, b, c, d, e], []) => function.hash([a, b, c, d, e].map(Field::new)),
        _ => return Err(convert::invalid("a hash takes two to five fields of 32 bytes")),
    }))
}
