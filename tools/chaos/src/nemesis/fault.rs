//! The kinds of fault.

use crate::damage::Damage;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    Kill,
    KillAll,
    /// Kills a server again while it recovers.
    KillTwice,
    /// SIGTERM.
    Stop,
    Pause,
    /// Clients reach both sides.
    Partition,
    /// Cuts servers off from the clients too.
    Isolate,
    /// Some servers are heard and hear nothing, or the reverse.
    OneWay,
    /// Some servers can be called and cannot call, or the reverse.
    OneWayCalls,
    /// Each pair of servers may or may not be in touch.
    RandomLinks,
    SlowLinks,
    BreakConnections,
    /// Requests arrive, and the connection breaks before the replies do.
    DropReplies,
    EmptyDisk,
    RollBackDisk,
    /// This and the next five are a [`Damage`], shortly before a restart.
    FlipBit,
    LostWrite,
    MisdirectedWrite,
    OlderFile,
    MixedFiles,
    MissingFile,
    HandOver,
    ReplaceVoter,
    /// A change of the voters meets a partition, kills or a lost disk.
    CutChangeShort,
    /// Voters restart while others are silent, and an operator says that those are lost.
    AdminLost,
    /// A server gets a small share of the time.
    SlowServer,
    /// Some servers' links pass only small packets, to clients too.
    LoseFullPackets,
    /// The open connections of some servers to one peer fall silent, and new ones work.
    DeadConnections,
    SlowDisk,
    FullDisk,
    HungDisk,
    /// A voter is destroyed. Some time later an operator removes it, and adds another.
    LoseVoter,
    /// A voter and the servers beside it fall silent at once, and the rest must go on.
    LoseZone,
    /// A server that only holds is destroyed, and nobody tells the cluster.
    LoseHolder,
    AddHolder,
    RetireHolder,
    SetCopies,
    SetWidth,
    /// Limits change while some servers are dead.
    SetLimits,
    /// A server starts without one of its layers, and must fetch it.
    LoseLayer,
}

impl Fault {
    /// Those that a run draws from unless it is told otherwise.
    pub const ALL: &[Self] =
        <Self as strum::VariantArray>::VARIANTS.split_at(Self::LoseLayer as usize).0;

    /// Those that show their effects within two seconds.
    pub const BRIEF: &[Self] = Self::ALL.split_at(Self::SlowServer as usize).0;

    /// The guarantees cover the loss of a minority of disks, so none is lost while another
    /// server is still catching up. Nor can the rest be required to go on then.
    pub(super) fn needs_a_whole_cluster(self) -> bool {
        let awaits_blocks =
            self.needs_a_simulated_disk() || matches!(self, Self::LoseZone | Self::SetLimits);
        self.loses_data() || self.moves_extents() || awaits_blocks
    }

    pub(super) fn moves_extents(self) -> bool {
        let sets = matches!(self, Self::SetCopies | Self::SetWidth);
        sets || matches!(self, Self::LoseHolder | Self::AddHolder | Self::RetireHolder)
    }

    pub(super) fn loses_data(self) -> bool {
        let changes_voters =
            matches!(self, Self::ReplaceVoter | Self::CutChangeShort | Self::LoseVoter);
        let loses_a_disk = matches!(self, Self::EmptyDisk | Self::RollBackDisk | Self::AdminLost);
        changes_voters || loses_a_disk || self.damage().is_some()
    }

    pub(super) fn needs_a_simulated_disk(self) -> bool {
        matches!(self, Self::SlowDisk | Self::FullDisk | Self::HungDisk)
    }

    /// Whether it is there to trip timers.
    pub(super) fn is_always_long(self) -> bool {
        matches!(self, Self::HungDisk | Self::LoseZone)
    }

    pub(super) fn damage(self) -> Option<Damage> {
        Some(match self {
            Self::FlipBit => Damage::FlipBit,
            Self::LostWrite => Damage::LostWrite,
            Self::MisdirectedWrite => Damage::MisdirectedWrite,
            Self::OlderFile => Damage::OlderFile,
            Self::MixedFiles => Damage::MixedFiles,
            Self::MissingFile | Self::LoseLayer => Damage::MissingFile,
            _ => return None,
        })
    }
}
