//! The bytes of all that stores and holders say to each other. Those of a published block's content
//! are with the tests of the extents.

use super::mirroring::News;
use crate::proposals::keepers::Whereabouts;
use bytes::Bytes;
use forkwood_forks::publish::PublicationId;
use forkwood_golden::Golden;
use forkwood_state::base::query::{Query, Reply};
use forkwood_state::inventory::{Inventory, Stock};
use forkwood_state::piece::{Packed, pack_leaf};
use forkwood_transfer::donors::{Holdings, Relayed};
use forkwood_transfer::peers::Request;
use forkwood_transfer::peers::copy::{ArchiveRequest, CopyRequest, LentSpan, Rest, Start};
use forkwood_transfer::peers::publication::Offer;
use forkwood_transfer::slice::Slice;
use forkwood_trees::{BlockNumber, Genesis, Header, Leaf, LeafIndex, Read, TreeKind};

#[test]
fn messages() {
    let mut golden = Golden::default();
    let of = "Request";
    golden.requests::<Request>(of);
    golden.raw_reply(of, "ReadParts Read Layer LayerInSpareTime Slice ProposalSteps Order Check");
    golden.raw_reply(of, "Copy Archive");
    golden.reply::<()>(of, "Suspect Announce KeepProposal RelaySuspect Keys PinBases Hail");
    golden.reply::<bool>(of, "HasOrder ReadHistory");
    golden.reply::<u128>(of, "OwnLayer");
    golden.reply::<Holdings>(of, "Holdings");
    golden.reply::<Packed>(of, "Piece");
    golden.reply::<Relayed>(of, "RelayPiece");
    golden.reply::<Offer>(of, "Offer");
    golden.reply::<Whereabouts>(of, "FindProposal");
    golden.reply::<Option<Header>>(of, "FinalHeader");
    golden.reply::<Slice>(of, "CutSlice");
    golden.reply::<Inventory>(of, "Inventory");
    golden.reply::<Stock>(of, "Lasting");

    let of = "CopyRequest";
    golden.requests::<CopyRequest>(of);
    golden.reply::<Start>(of, "Start");
    golden.reply::<Option<Vec<(BlockNumber, u64)>>>(of, "FoldedLayers");
    golden.reply::<Rest>(of, "Rest");
    golden.reply::<Bytes>(of, "File");
    golden.reply::<()>(of, "Return");
    golden.reply::<bool>(of, "HasPassed");
    golden.reply::<Header>(of, "Pin");
    golden.reply::<Genesis>(of, "Genesis");
    golden.reply::<Option<Bytes>>(of, "Order");

    let of = "ArchiveRequest";
    golden.requests::<ArchiveRequest>(of);
    golden.reply::<Vec<LentSpan>>(of, "Spans");
    golden.reply::<Bytes>(of, "BaseFile");

    // These travel as bytes within others.
    golden.message::<(Query, Reply, Vec<Read>, News, PublicationId)>();
    let [key, value, next_key] = [1, 2, 3].map(|number: u64| number.into());
    let leaf = Leaf { key, value, next_key, next_index: LeafIndex(4) };
    for kind in [TreeKind::AppendOnly, TreeKind::IndexedSet, TreeKind::IndexedMap] {
        let mut row = Vec::new();
        for leaf in [None, Some(&Leaf::EMPTY), Some(&leaf)] {
            pack_leaf(leaf, kind, &mut row);
        }
        golden.bytes(&format!("packed leaves of {kind:?}"), &row);
    }

    golden.covers_crate("store", "");
    // These never leave a server's disk.
    golden.covers_crate("transfer", "Crown Progress PartProgress");
    // It is with a published block's content.
    golden.covers_crate("forks", "Digests");
    golden.check("golden/messages.txt");
}
