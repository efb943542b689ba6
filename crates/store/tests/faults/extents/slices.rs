//! A slice gives what the layers give, or else it is refused.

use super::{BARE, CUT_SLICE, Site, WHOLE, extent, growing};
use crate::history::{History, falsify};
use bytes::Bytes;
use forkwood_store::Condition;
use forkwood_store::base::Cut;
use forkwood_store::base::layout::{self, Column, Layout};
use forkwood_store::record::{NodeAt, Record};
use forkwood_trees::{BlockNumber, Code, ExtentId, Field, Item, TreeId, TreeKind, TreeState};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
struct Slice {
    block: BlockNumber,
    trees: Vec<TreeState>,
    extents: BTreeMap<ExtentId, Changed>,
}

#[derive(Serialize, Deserialize)]
struct Changed {
    groups: BTreeMap<u64, Vec<u8>>,
    path: Vec<Field>,
}

impl Slice {
    fn first_nullifiers(&mut self) -> &mut Changed {
        self.extents.get_mut(&extent(TreeId::NULLIFIERS, 0)).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn folding_slices_gives_the_files_that_layers_give_wherever_their_runs_end() {
    // One block begins each tile, and the next fills it with padding.
    let mut shared_tiles = History::new(45, 0, 0, 1, Field::from_noise).await;
    for note in (0..15).map(Field::from_noise) {
        shared_tiles.push_items(TreeId::NOTES, vec![note.into()]).await;
        shared_tiles.push_items(TreeId::NOTES, vec![Item::EMPTY; 63]).await;
    }
    for history in [growing(40, 30).await, History::padded(41, 400, 30, 16).await, shared_tiles] {
        let mut site = Site::with_copies(history, 24, &[11]).await;
        for end in [5, 6, 7, 19, 30] {
            site.run_to(end).await;
        }
        let header = site.history.reference.header(site.fleet.floor.fold_to).unwrap();
        for extent in site.all_extents() {
            let (tree, size) = (extent.tree, header.trees[extent.tree.at()].size);
            let kind = site.history.genesis.trees[tree.at()].kind;
            for (column, name) in
                [(Column::Leaves, "leaves"), (Column::Nodes, "nodes"), (Column::Short, "short")]
            {
                let whole = site.dirs[&WHOLE].path().join(format!("base/part-1/{tree}.{name}"));
                let [whole, own] = [whole, site.file(11, extent, name)].map(|path| {
                    // Only the checksums may differ, since each file has its own salt.
                    let mut bytes = std::fs::read(path).unwrap();
                    let records =
                        layout::stripes(size).flat_map(|it| layout::stripe_records(kind, it, size));
                    let spots = records.map(|it| Layout { tree, kind, cut: Cut::Whole }.locate(it));
                    for end in spots.filter(|spot| spot.column == column).map(|spot| spot.bytes.end)
                    {
                        bytes.get_mut(end - 4..end).unwrap_or_default().fill(0);
                    }
                    bytes
                });
                assert_eq!(whole.len(), own.len(), "{extent}, {name}");
                assert!(column == Column::Short || whole == own, "{extent}, {name}");
            }
        }
        site.check().await;
        assert_eq!([site.folded_leaves()], *site.end().await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slice_with_anything_wrong_or_left_out_is_refused_and_another_server_gives_it() {
    let spoilers: [fn(&mut Slice); 9] = [
        |it| it.first_nullifiers().groups.values_mut().next().unwrap()[20] ^= 1,
        |it| it.first_nullifiers().groups.values_mut().next().unwrap().truncate(100),
        |it| drop(it.first_nullifiers().groups.pop_first().unwrap()),
        |it| it.first_nullifiers().groups.clear(),
        |it| drop(it.first_nullifiers().groups.insert(1 << 10, vec![1; 4])),
        |it| it.first_nullifiers().path[0] = Field::from(7),
        |it| it.first_nullifiers().path.clear(),
        |it| drop(it.extents.pop_first()),
        |it| it.trees[TreeId::NULLIFIERS.at()].size = 5,
    ];
    let mut history = growing(42, 0).await;
    for number in 0..spoilers.len() as u64 + 2 {
        history.push_block(10 * number..10 * number + 6).await;
    }
    let mut site = Site::with_copies(history, 12, &[11]).await;
    site.run_to(2).await;
    for (spoil, end) in spoilers.into_iter().zip(3..) {
        let spoiled_by = |servers: Vec<u64>| {
            Some(Arc::new(move |server: forkwood_trees::ServerId, request: &[u8], reply: Bytes| {
                if request[0] != CUT_SLICE || !servers.contains(&server.0) {
                    return reply;
                }
                let mut slice = postcard::from_bytes(&reply).unwrap();
                spoil(&mut slice);
                postcard::to_stdvec(&slice).unwrap().into()
            }) as _)
        };
        site.commit_to(end).await;
        let (holder, disk) = (site.fleet.holder(11), site.fleet.disks[&11].1.clone());
        *site.fleet.net.tap.lock() = spoiled_by(vec![BARE, WHOLE]);
        let before = (disk.calls(), holder.extents());
        assert_eq!(holder.follow(site.fleet.floor).await.unwrap_err().code, Code::Corrupt);
        assert_eq!((disk.calls(), holder.extents()), before, "block {end} changed the holder");
        *site.fleet.net.tap.lock() = spoiled_by(vec![[BARE, WHOLE][end % 2]]);
        site.run_to(end).await;
        site.assert_serves_all(11);
    }
    site.check().await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sibling_that_is_wrong_under_a_sound_checksum_is_found_by_the_next_slice_and_mended() {
    let mut site = Site::with_copies(growing(43, 12).await, 13, &[11]).await;
    site.stop(WHOLE).await;
    site.run_to(6).await;
    let first = extent(TreeId::NULLIFIERS, 0);
    let layout = Layout { tree: first.tree, kind: TreeKind::IndexedSet, cut: Cut::Whole };
    for position in 256..512 {
        let place = layout.locate(Record::Node(NodeAt { level: 4, position })).bytes;
        falsify(&site.file(11, first, "leaves"), place, position << 6 | 4);
    }
    site.run_to(12).await;
    assert_eq!(site.state(11, first), Some((Condition::Serving, site.fleet.floor.fold_to)));
    let stats = site.fleet.holder(11).stats();
    assert_eq!((stats.repairs, stats.slices_refused), (256, 0));
    site.check().await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_gets_only_the_changes_of_its_own_extents() {
    let mut site = Site::with_copies(growing(44, 12).await, 12, &[11]).await;
    site.fleet.seed(12, &[extent(TreeId::NOTES, 0)]).await;
    site.fleet.seed(13, &[extent(TreeId::NULLIFIERS, 0)]).await;
    site.run_to(12).await;
    let [all, old_notes, some] = [11, 12, 13].map(|id| site.fleet.holder(id).stats().slice_bytes);
    assert!(old_notes < 400 && old_notes < some && some < all / 4, "{all}, {old_notes}, {some}");
    site.end().await;
}
