//! Telling a user's `orders/` from a store's. One from before release 0.4.0 may lie beside a user's.

use super::entries;
use crate::names::ORDER_MAGIC;
use forkwood_trees::Result;
use std::{fs::File, io::Read, path::Path};

/// Whether `orders` has something that no store writes, and nothing that only a store does.
pub(super) fn are_a_strangers(orders: &Path, is_a_servers: bool) -> Result<bool> {
    let mut has_a_strangers = false;
    for name in entries(orders)? {
        let (stem, path) = (name.trim_end_matches(".tmp"), orders.join(&name));
        if !stem.parse().is_ok_and(|block: u64| block.to_string() == stem)
            || forkwood_disk::is_dir(&path)?
        {
            has_a_strangers = true;
            continue;
        }
        let mut head = [0; ORDER_MAGIC.len()];
        let _zeros_say_nothing = File::open(path).and_then(|mut file| file.read(&mut head));
        if head == ORDER_MAGIC {
            return Ok(false);
        }
        // A crash leaves zeros or too few bytes, and a flipped bit one wrong byte. A server must start
        // after any damage, to repair it.
        let wrong = head.iter().zip(ORDER_MAGIC).filter(|&(&it, right)| it != 0 && it != right);
        has_a_strangers |= wrong.count() > 1 && !is_a_servers;
    }
    Ok(has_a_strangers)
}
