//! Deals a new cluster's holders to zones and copies.

use anyhow::{Result, ensure};
use forkwood_control::{FirstHolders, Settings, Site};
use forkwood_server::{Member, Role};
use forkwood_trees::ExtentLevel;

/// Most clusters have this many zones, whatever their number of copies.
pub const USUAL_ZONES: u8 = 3;

/// How a new cluster spreads its base.
#[derive(Clone, Copy, Debug)]
pub struct Dealing {
    /// Above 1, each voter holds too, with this many servers less one: the first followers.
    pub parts: u64,
    /// By default one for each voter that holds, and else three.
    pub copies: Option<u8>,
    /// By default three if that divides the copies, and else one for each copy.
    pub zones: Option<u8>,
    pub extent_level: ExtentLevel,
}

impl Dealing {
    /// The holders among `members` go to the zones in turn, and the state is spread over them all.
    pub fn deal(self, members: &[Member]) -> Result<FirstHolders> {
        let with = |role| members.iter().filter(move |it| it.role == role);
        let (voters, followers) = (with(Role::Voter).count(), with(Role::Follower).count());
        let (parts, default) = (self.parts as usize, Settings::default());
        let needed = voters * (parts - 1);
        ensure!(followers >= needed, "{parts} parts need {needed} followers, not {followers}");
        let both = with(Role::Voter).filter(|_| parts > 1).chain(with(Role::Follower).take(needed));
        let holders = Vec::from_iter(both.chain(with(Role::Holder)));
        let usual_copies = if parts > 1 { voters.try_into()? } else { default.copies };
        let (count, copies) = (holders.len(), self.copies.unwrap_or(usual_copies));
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
            cluster: None,
            extent_level: self.extent_level,
            settings: Settings { copies, width, ..default },
            holders: holders.into_iter().zip(zones).map(site).collect(),
        })
    }
}
