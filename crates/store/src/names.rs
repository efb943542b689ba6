//! The names in a store's volumes that an archive must know too, since `layers/` may be moved there.

/// The name under which a copy is made: in the data directory, in `base/` and in `layers/`.
pub(crate) const INCOMING: &str = "incoming";
/// Begins the name of an empty file that ties a volume to its data directory.
pub(crate) const TIE: &str = "store-id-";
/// The root of a new volume has it.
pub(crate) const LOST_AND_FOUND: &str = "lost+found";

pub(crate) fn is_tie(name: &str) -> bool {
    name.starts_with(TIE)
}

/// Whether a store's `layers/` may have this name: a layer, a draft of one, or one of the above.
pub(crate) fn is_among_layers(name: &str) -> bool {
    let stem = name.split('.').next().unwrap_or_default();
    stem.parse::<u64>().is_ok() || is_tie(name) || [INCOMING, LOST_AND_FOUND].contains(&name)
}
