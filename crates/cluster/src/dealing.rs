//! Deals a new cluster's holders to zones and copies.

use anyhow::{Result, ensure};
use forkwood_control::{FirstHolders, Settings, Site};
use forkwood_server::Member;
use forkwood_trees::ExtentLevel;

/// Most clusters have this many zones, whatever their number of copies.
pub const USUAL_ZONES: u8 = 3;

/// How a new cluster spreads its base.
#[derive(Clone, Copy, Debug, Default)]
pub struct Dealing {
    /// By default, three.
    pub copies: Option<u8>,
    /// By default three if that divides the copies, and else one for each copy.
    pub zones: Option<u8>,
    pub extent_level: ExtentLevel,
}

impl Dealing {
    /// The `holders` go to the zones in turn, and the state is spread over all of them.
    pub fn deal<'a>(self, holders: impl IntoIterator<Item = &'a Member>) -> Result<FirstHolders> {
        let (holders, default) = (Vec::from_iter(holders), Settings::default());
        let (count, copies) = (holders.len(), self.copies.unwrap_or(default.copies));
        ensure!(
            count == 0 || count >= copies.into(),
            "{copies} copies need {copies} holders, not {count}; add some, or give --copies"
        );
        let usual = if copies.is_multiple_of(USUAL_ZONES) { USUAL_ZONES } else { copies };
        let zones = (1..=self.zones.unwrap_or(usual)).cycle();
        let site = |(it, zone): (&Member, u8)| {
            (it.id, Site { zone: zone.to_string(), address: it.address.clone() })
        };
        let width = count.div_ceil(copies.into()).max(1).try_into()?;
        Ok(FirstHolders {
            extent_level: self.extent_level,
            settings: Settings { copies, width, ..default },
            holders: holders.into_iter().zip(zones).map(site).collect(),
        })
    }
}
