//! Deals a new cluster's holders to zones and copies.

use anyhow::{Result, ensure};
use forkwood_control::{FirstHolders, Settings, Site};
use forkwood_server::{Member, Role};
use forkwood_store::ClusterVersion;
use forkwood_trees::ExtentLevel;

/// Most clusters have this many zones, whatever their number of copies.
pub const USUAL_ZONES: u8 = 3;

/// How a new cluster spreads its base.
#[derive(Clone, Copy, Debug)]
pub struct Dealing {
    /// Above 1, each voter holds too, with this many servers less one: the first followers.
    pub parts: u64,
    /// By default one for each voter that holds. Otherwise at least three, and as far as there are
    /// holders, enough to outlast as many failures as the voters do.
    pub copies: Option<u8>,
    /// By default three, or one for each copy if three does not divide the copies that were asked for.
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
        let (count, voters) = (holders.len(), u8::try_from(voters)?);
        let most =
            if count == 0 { voters } else { voters.min(count.try_into().unwrap_or(u8::MAX)) };
        // An even number outlasts no more failures than the odd one below it.
        let covering = default.copies.max(most.saturating_sub(1) | 1);
        let asked = self.copies.or((parts > 1).then_some(voters));
        let copies = asked.unwrap_or(covering);
        ensure!(
            count == 0 || count >= copies.into(),
            "{copies} copies need {copies} holders, not {count}; add some, or give --copies"
        );
        let usual = asked.filter(|it| !it.is_multiple_of(USUAL_ZONES)).unwrap_or(USUAL_ZONES);
        let zones = (1..=self.zones.unwrap_or(usual)).cycle();
        let site = |(it, zone): (&Member, u8)| {
            (it.id, Site { zone: zone.to_string(), address: it.address.clone() })
        };
        let width = count.div_ceil(copies.into()).max(1).try_into()?;
        Ok(FirstHolders {
            version: Some(ClusterVersion::NEWEST.0),
            extent_level: self.extent_level,
            settings: Settings { copies, width, ..default },
            holders: holders.into_iter().zip(zones).map(site).collect(),
            ..FirstHolders::default()
        })
    }
}

#[test]
fn the_copies_outlast_as_many_failures_as_the_voters_unless_fewer_are_asked_for() {
    let dealt = |voters, holders, copies| {
        let role = |id| if id <= voters { Role::Voter } else { Role::Holder };
        let member = |id| Member {
            id: forkwood_trees::ServerId(id),
            address: id.to_string(),
            role: role(id),
        };
        let dealing = Dealing { parts: 1, copies, zones: None, extent_level: ExtentLevel::MIN };
        let first = dealing.deal(&Vec::from_iter((1..=voters + holders).map(member))).unwrap();
        (first.settings.copies, first.holders.into_values().map(|it| it.zone).max())
    };
    for (voters, holders, copies) in
        [(1, 3, 3), (3, 9, 3), (4, 9, 3), (5, 4, 3), (5, 6, 5), (7, 6, 5)]
    {
        assert_eq!(dealt(voters, holders, None), (copies, Some("3".into())));
    }
    assert_eq!((dealt(5, 0, None).0, dealt(5, 6, Some(3)).0), (5, 3));
}
