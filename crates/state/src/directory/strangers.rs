//! Telling a user's `orders/` from a store's. One from before release 0.4.0 may lie beside a user's.

use super::entries;
use crate::names::ORDER_MAGIC;
use forkwood_trees::Result;
use std::{fs::File, io::Read, path::Path};

/// Whether `orders` has files, and none that a store may have written. Damage may have left a
/// server's with nothing but their names, and it must still start to repair them.
pub(super) fn are_a_strangers(orders: &Path, is_a_servers: bool) -> Result<bool> {
    let may_be_own = |name: &String| {
        let (stem, path) = (name.trim_end_matches(".tmp"), orders.join(name));
        stem.parse().is_ok_and(|block: u64| block.to_string() == stem)
            && !path.is_dir()
            && (is_a_servers || may_begin_as_an_order(&path))
    };
    let names = entries(orders)?;
    Ok(!names.is_empty() && !names.iter().any(may_be_own))
}

/// A crash leaves zeros or too few bytes, and a flipped bit one wrong byte.
fn may_begin_as_an_order(path: &Path) -> bool {
    let mut head = [0; ORDER_MAGIC.len()];
    let _zeros_say_nothing = File::open(path).and_then(|mut file| file.read(&mut head));
    head.iter().zip(ORDER_MAGIC).filter(|&(&found, right)| found != 0 && found != right).count()
        <= 1
}
