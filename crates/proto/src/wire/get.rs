//! The encoding of `Get` and of its answers.

use super::ops::small;
use super::protobuf::{Writer, malformed, parse, parse_exactly};
use forkwood_trees::{Answer, Field, KeysDigest, Read, Result, Salt, SharedKeys, TreeId, Values};

// The values of `Get.Form`.
const LEAVES: u64 = 0;
const PATHS: u64 = 1;
const VALUES: u64 = 2;
const SHARED_VALUES: u64 = 3;
const MULTIPROOF: u64 = 4;
const FINGERPRINTS: u64 = 5;

pub(super) fn decode_get(message: &[u8]) -> Result<Read> {
    let [tree, keys, form, known, salt] = parse_exactly(message)?;
    let tree = TreeId(small(tree, "tree")?);
    let keys = keys.fields()?;
    let form = form.uint()?;
    if salt.is_present() != (form == FINGERPRINTS) || salt.is_present() && !known.is_present() {
        return Err(malformed("FINGERPRINTS needs `known_keys`, and only it has a `salt`"));
    }
    if known.is_present() {
        if !matches!(form, SHARED_VALUES | FINGERPRINTS) || !keys.is_empty() {
            return Err(malformed("`known_keys` replaces `keys`, and only in SHARED_VALUES"));
        }
        let [hash, count] = parse_exactly(known.bytes()?)?;
        let digest = KeysDigest {
            hash: hash.bytes()?.try_into().map_err(|_| malformed("a digest takes 32 bytes"))?,
            count: count.uint()?.try_into().map_err(|_| malformed("too many keys"))?,
        };
        if form == FINGERPRINTS {
            return Ok(Read::Fingerprints {
                tree,
                keys: digest,
                salt: decode_salt(salt.bytes()?)?.into(),
            });
        }
        return Ok(Read::SharedValues { tree, keys: SharedKeys::Named(digest) });
    }
    Ok(match form {
        LEAVES | PATHS => Read::Get { tree, keys, paths: form == PATHS },
        MULTIPROOF => Read::Multiproof { tree, keys },
        VALUES => Read::Values { tree, keys },
        SHARED_VALUES => Read::SharedValues { tree, keys: SharedKeys::Listed(keys.into()) },
        _ => return Err(malformed("unknown form of `get`")),
    })
}

fn decode_salt(bytes: &[u8]) -> Result<Salt> {
    let factors = match bytes.as_chunks() {
        (factors, []) => <[_; 8]>::try_from(factors).ok(),
        _ => None,
    };
    Ok(Salt(factors.ok_or_else(|| malformed("a salt takes 128 bytes"))?.map(u128::from_be_bytes)))
}

pub(super) fn encode_get(w: &mut Writer, keys: &[Field], paths: bool) {
    encode_keys(w, keys, if paths { PATHS } else { LEAVES });
}

pub(super) fn encode_get_values(w: &mut Writer, keys: &[Field]) {
    encode_keys(w, keys, VALUES);
}

pub(super) fn encode_get_multiproof(w: &mut Writer, keys: &[Field]) {
    encode_keys(w, keys, MULTIPROOF);
}

pub(super) fn encode_get_shared(w: &mut Writer, keys: &SharedKeys) {
    match keys {
        SharedKeys::Listed(keys) => encode_keys(w, keys, SHARED_VALUES),
        SharedKeys::Named(digest) => encode_known(w, digest, SHARED_VALUES),
    }
}

pub(super) fn encode_get_fingerprints(w: &mut Writer, keys: &KeysDigest, salt: &Salt) {
    encode_known(w, keys, FINGERPRINTS);
    w.bytes(5, salt.0.map(u128::to_be_bytes).as_flattened());
}

fn encode_known(w: &mut Writer, KeysDigest { hash, count }: &KeysDigest, form: u64) {
    w.uint(3, form);
    w.nested(4, |w| {
        w.bytes(1, hash);
        w.uint(2, (*count).into());
    });
}

fn encode_keys(w: &mut Writer, keys: &[Field], form: u64) {
    w.fields(2, keys.iter());
    w.uint(3, form);
}

pub(super) fn encode_values(w: &mut Writer, values: &Values) {
    w.start(1, values.len());
    let flags = w.0.len();
    w.0.extend(values.iter().map(|value| u8::from(value.is_some())));
    let present = || values.iter().flatten();
    if present().any(|value| !value.is_zero()) {
        w.start(2, 32 * w.0[flags..].iter().map(|flag| usize::from(*flag)).sum::<usize>());
        present().for_each(|value| w.0.extend_from_slice(value.as_bytes()));
    }
}

pub(super) fn decode_values(message: &[u8]) -> Result<Answer> {
    let [present, values, keys_unknown] = parse(message)?;
    if keys_unknown.uint()? != 0 {
        return Ok(Answer::KeysUnknown);
    }
    let (present, values) = (present.bytes()?, values.fields()?);
    let count = present.iter().filter(|is_present| **is_present != 0).count();
    if present.len() > super::MAX_LOOKUPS || !(values.is_empty() || values.len() == count) {
        return Err(malformed("`Values` needs one value for each key that is present, or none"));
    }
    let mut values = values.into_iter();
    let value = |is_present: &u8| (*is_present != 0).then(|| values.next().unwrap_or_default());
    Ok(Answer::Values(present.iter().map(value).collect()))
}
