//! The settings that place one server in a spread base.

use super::{Cut, PartId, cut::MAX_PARTS};
use forkwood_trees::{BadSetting, Code, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// New servers take over whole parts, so a copy can grow to this many times its first holders.
const PARTS_PER_HOLDER: u16 = 4;

/// One server's place in a spread base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spread {
    /// How many parts the base is cut into. The same on every server, and fixed for good.
    pub parts: u16,
    /// How many copies there are: one for each voter's failure zone.
    pub copies: u16,
    /// This server's zone, from 1. It holds parts of that copy, and reads that copy first.
    pub copy: u16,
    /// The parts, from 1, that this server holds. It fetches those that it lacks. If two servers
    /// of one copy have a part, the one with the lower id gives it up.
    #[serde(default)]
    pub holds: BTreeSet<PartId>,
    /// Whether the cluster began with a whole base. Then this server may join while that is still
    /// so, and gives up a whole base of its own once the holders have every part.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub from_whole_base: bool,
}

impl Spread {
    /// The place of server `id` in a new cluster that has `holders` servers for each copy. From
    /// id 1 on, servers join the copies in turn, and those that are left over hold nothing.
    pub fn dealt(id: u64, copies: u16, holders: u16) -> Self {
        let turn = id.saturating_sub(1);
        let copies_wide = u64::from(copies.max(1));
        let parts = holders.saturating_mul(PARTS_PER_HOLDER);
        let holds =
            (1..=parts).filter(|part| u64::from((part - 1) % holders) == turn / copies_wide);
        let copy = (turn % copies_wide) as u16 + 1;
        let holds = holds.map(PartId::from).collect();
        Self { parts, copies, copy, holds, from_whole_base: false }
    }

    pub(crate) fn part_ids(&self) -> impl Iterator<Item = PartId> + use<> {
        Cut::dealt(self.parts).ids()
    }

    /// The `holders` that [`Spread::dealt`] was given.
    pub fn first_holders(&self) -> u16 {
        self.parts.div_ceil(PARTS_PER_HOLDER)
    }

    /// Checks these settings against a stored base with that many parts.
    pub(crate) fn check_fits(&self, parts: u16) -> Result<()> {
        self.validate()?;
        Err(Code::InvalidArgument.because(match parts {
            _ if parts == self.parts => return Ok(()),
            1 => "the base is whole, but the settings spread it; `forkwood grow` can do so".into(),
            _ => format!("the base has {parts} parts, but the settings say {}", self.parts),
        }))
    }

    /// Refuses a number of parts that is out of range, and a copy or a part that does not exist.
    pub fn validate(&self) -> Result<(), BadSetting> {
        let Self { parts, copies, copy, .. } = *self;
        let rule = format!("must be 2 to {MAX_PARTS}");
        BadSetting::unless((2..=MAX_PARTS).contains(&parts), "spread.parts", rule)?;
        let rule = format!("must be 1 to `copies`, which is {copies}");
        BadSetting::unless((1..=copies).contains(&copy), "spread.copy", rule)?;
        let all_exist = self.holds.iter().all(|part| (1..=parts.into()).contains(&part.0));
        BadSetting::unless(all_exist, "spread.holds", format!("must list parts from 1 to {parts}"))
    }
}
