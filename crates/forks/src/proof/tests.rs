//! A record may be stale when a fork reads it and sound again when the proof does. Sibling blocks
//! stand for the two moments.

use super::{Claim, shares};
use crate::adopt::TreeChange;
use crate::block::{Block, MultiProof};
use crate::digests::Digests;
use crate::drafts::Draft;
use crate::testing::TestChain;
use crate::view::View;
use forkwood_state::layer::write::TreeBody;
use forkwood_state::options::Options;
use forkwood_state::record::{self, NodeAt, group_leaves, leaf_bytes};
use forkwood_trees::{Code, Field, Item, TreeId, TreeKind, TreeState, Write};
use std::sync::Arc;

const TREE: TreeId = TreeId::PUBLIC_DATA;

fn set(slots: impl IntoIterator<Item = (u64, u64)>) -> Write {
    let item = |(slot, value): (u64, u64)| Item { key: (1000 + slot).into(), value: value.into() };
    Write::default().with(TREE, slots.into_iter().map(item))
}

async fn read(block: &Arc<Block>, positions: Vec<u64>) -> MultiProof {
    let groups = block.read_groups(TREE, positions).await.unwrap();
    block.read_multiproof(TREE, groups).await.unwrap()
}

struct Siblings(TestChain);

impl Siblings {
    fn new() -> Self {
        Self(TestChain::empty(Options::default()))
    }

    /// A child of genesis with every tenth slot up to 400, changed by `differ`.
    async fn block(&self, differ: impl Fn((u64, u64)) -> (u64, u64)) -> View {
        let mut view = self.0.start.clone();
        view.write(&set((0..40).map(|n| differ((10 * n, 7)))).into()).await.unwrap();
        self.0.commit(&self.0.start, view).await
    }
}

/// Whether a trail that was made on `used` passes with a multiproof of `real`.
async fn passes(mut used: View, real: &View, slot: u64) -> bool {
    for write in [set([(slot, 1)]), set([(395, 2)])] {
        used.write(&write.into()).await.unwrap();
        used.roots().await.unwrap();
    }
    let (cursor, block) = (&used.cursors[TREE.at()], &real.block);
    let proof = read(block, cursor.touched_groups(block).await).await;
    cursor.follows_from(block, &proof.verify(block, TREE).await.unwrap().into()).await
}

#[tokio::test]
async fn a_trail_passes_only_if_every_leaf_and_sibling_that_it_used_is_the_block_s() {
    let blocks = Siblings::new();
    let real = blocks.block(|slot| slot).await;
    let with = |old, new| blocks.block(move |slot| if slot == (old, 7) { new } else { slot });
    assert!(passes(with(100, (100, 7)).await, &real, 105).await);
    assert!(!passes(with(100, (100, 8)).await, &real, 105).await, "the low leaf's value");
    assert!(!passes(with(110, (110, 8)).await, &real, 105).await, "a neighbour");
    assert!(!passes(with(250, (250, 8)).await, &real, 105).await, "a distant sibling");
    assert!(passes(with(100, (100, 8)).await, &real, 100).await, "a value that is overwritten");
}

#[tokio::test]
async fn a_multiproof_with_any_field_changed_added_or_missing_is_refused() {
    let blocks = Siblings::new();
    let block = blocks.block(|slot| slot).await.block;
    let read = async || read(&block, vec![3, 33, 34, 42]).await;
    let (sound, wrong) = (read().await, Field::from(12_345));
    let leaves = sound.groups.leaves.len();
    let siblings = sound.siblings.len();
    assert!(sound.verify(&block, TREE).await.is_some());
    for change in 0..2 * leaves + siblings + 3 {
        let mut proof = read().await;
        let groups = Arc::make_mut(&mut proof.groups);
        let beside = Arc::make_mut(&mut proof.siblings);
        match change.checked_sub(2 * leaves) {
            None if change % 2 == 0 => groups.leaves[change / 2].value = wrong,
            None => groups.leaves[change / 2].next_key = wrong,
            Some(0) => beside.push(wrong),
            Some(1) => beside.truncate(siblings - 1),
            Some(2) => groups.positions[0] = 2,
            Some(sibling) => beside[sibling - 3] = wrong,
        }
        // So that the leaves are judged by the root alone.
        groups.hashes = block.hasher(TREE).leaves(&groups.leaves);
        assert!(proof.verify(&block, TREE).await.is_none(), "change {change}");
    }
}

#[tokio::test]
async fn a_large_multiproof_has_the_block_s_nodes_and_a_change_anywhere_is_refused() {
    let chain = TestChain::seeded(100_000, Options::default());
    let block = chain.start.block.clone();
    let (hasher, last) = (block.hasher(TREE), block.size(TREE) / 4);
    let scattered = Vec::from_iter((0..last).filter(|group| group * group % 23 == 2).chain([last]));
    let crowded = (0..2000).step_by(9).chain(2000..2500).chain((2500..last).step_by(301)).collect();

    for positions in [scattered, crowded] {
        let sound = read(&block, positions.clone()).await;
        let proved = sound.clone().verify(&block, TREE).await.unwrap();
        let path = |group: &u64| {
            let index = 4 * group;
            (0..15).map(move |level| NodeAt { level, position: index >> level ^ 1 })
        };
        let wants: Vec<NodeAt> = positions.iter().flat_map(path).collect();
        let found = wants.iter().map(|&at| proved.node(hasher, at).unwrap());
        assert_eq!(Vec::from_iter(found), block.nodes(TREE, &wants).await.unwrap());
        let untouched = (0..last).find(|group| !positions.contains(group)).unwrap();
        assert_eq!(proved.node(hasher, NodeAt { level: 0, position: 4 * untouched }), None);

        for tenth in 0..10 {
            let (mut with_leaf, mut with_sibling) = (sound.clone(), sound.clone());
            let groups = Arc::make_mut(&mut with_leaf.groups);
            groups.leaves[4 * positions.len() * tenth / 10].value = 12_345.into();
            groups.hashes = hasher.leaves(&groups.leaves);
            Arc::make_mut(&mut with_sibling.siblings)[sound.siblings.len() * tenth / 10] = 1.into();
            assert!(with_leaf.verify(&block, TREE).await.is_none());
            assert!(with_sibling.verify(&block, TREE).await.is_none());
        }
    }
}

/// Updates, one that changes nothing, new keys and padding.
async fn scattered_block(chain: &TestChain) -> View {
    let mut view = chain.start.clone();
    view.write(&set((0..600).map(|n| (10 * n, 7))).into()).await.unwrap();
    let mut view = chain.commit(&chain.start, view).await;
    let keys = |first: u64| (first..first + 200).map(Field::from_noise);
    let padded = keys(0).chain([Field::ZERO; 70]).chain(keys(200));
    let slots = (0..600).step_by(7).map(|n| (10 * n + n % 2, 7 + n % 3));
    let write = set(slots).with(TreeId::NULLIFIERS, padded).with(TreeId::NOTES, keys(400));
    view.write(&write.into()).await.unwrap();
    view
}

#[tokio::test]
async fn the_checks_of_any_number_of_shares_find_the_very_layer_that_the_origin_makes() {
    let chain = TestChain::seeded(20_000, Options::default());
    let mut view = scattered_block(&chain).await;
    let (trees, block) = (view.roots().await.unwrap(), &view.block);
    for count in [1, 2, 7, 60, 900] {
        let claims = shares(block, &view.cursors, count).await.concat();
        for (cursor, &state) in view.cursors.iter().zip(&trees) {
            let (mut starts, mut found) = (Vec::new(), Vec::<Digests>::new());
            for claim in claims.iter().filter(|claim| claim.tree == cursor.tree) {
                starts.push(claim.leaves[0].0);
                found.push(claim.check(block, state).await.unwrap().unwrap().digests);
            }
            let old = cursor.read_touched(block, None).await.unwrap().read;
            let change = TreeChange::new(block, cursor, state, old).await;
            assert_eq!(change.body_of_claims(starts, state, None).await.1, found, "{count} shares");
        }
    }
}

#[tokio::test]
async fn a_claim_with_any_leaf_border_or_root_changed_is_refused() {
    let chain = TestChain::seeded(20_000, Options::default());
    let mut view = scattered_block(&chain).await;
    let (trees, wrong) = (view.roots().await.unwrap(), Field::from(12_345));
    for sound in shares(&view.block, &view.cursors, 5).await.concat() {
        let state = trees[sound.tree.at()];
        let holds =
            async |claim: &Claim, state| claim.check(&view.block, state).await.unwrap().is_some();
        assert!(holds(&sound, state).await);
        assert!(!holds(&sound, forkwood_trees::TreeState { root: wrong, ..state }).await);
        for at in 0..sound.borders.len() {
            let mut claim = sound.clone();
            claim.borders[at].1 = wrong;
            assert!(!holds(&claim, state).await);
        }
        for at in (0..sound.leaves.len()).step_by(31) {
            let mut claim = sound.clone();
            claim.leaves[at].1.key = wrong;
            assert!(!holds(&claim, state).await);
        }
    }
}

/// A view with a block's writes on top of a block that has leaves, and its roots.
async fn written(blocks: &Siblings) -> (View, Vec<TreeState>) {
    let mut view = blocks.block(|slot| slot).await;
    view.write(&set([(20, 1), (105, 2), (390, 3)]).into()).await.unwrap();
    let roots = view.roots().await.unwrap();
    (view, roots)
}

#[tokio::test]
async fn a_root_that_the_layer_does_not_hash_to_is_never_confirmed() {
    let blocks = Siblings::new();
    let (view, mut roots) = written(&blocks).await;
    view.clone().prove_and_confirm(&roots).await.unwrap();
    roots[TREE.at()].root = 1.into();
    let refusal = view.clone().prove_and_confirm(&roots).await.map(drop).unwrap_err();
    assert_eq!(refusal.code, Code::Corrupt);
    assert!(view.revoked().is_some());
}

#[tokio::test]
async fn a_bit_that_flips_in_any_record_before_its_checksum_is_found_by_the_second_hashing() {
    let (blocks, kind) = (Siblings::new(), TreeKind::IndexedMap);
    let (view, roots) = written(&blocks).await;
    let bodies = view.clone().prove(&roots).await.unwrap().bodies;
    let (body, tree) = (&bodies[TREE.at()], TreeId(0));
    let layer = body.to_layer().unwrap();
    let groups = Vec::from_iter(layer.groups(tree).flatten().map(|it| it.1.to_portable()));
    let nodes = Vec::from_iter(layer.nodes(tree).flatten().map(|it| record::field(it.1.bytes)));
    let in_groups = groups.len() * group_leaves(kind) * leaf_bytes(kind) / 8;
    let in_keys = layer.key_count(tree);
    // The last changes nothing.
    for flip in 0..=in_groups + nodes.len() + in_keys {
        let (mut groups, mut nodes, mut keys) =
            (groups.clone(), nodes.clone(), layer.keys(tree).unwrap());
        if flip < in_groups {
            let (group, word) = (flip % groups.len(), flip / groups.len());
            groups[group][8 * word + 7] ^= 1;
            record::seal_group(body.positions[group], &mut groups[group]);
        } else if let Some(node) = nodes.get_mut(flip - in_groups) {
            *node = 1.into();
        } else if let Some(key) = keys.get_mut(flip - in_groups - nodes.len()) {
            key.0 = 1.into();
        }
        let mut nodes = nodes.into_iter();
        let rows = |rows: &[Vec<u64>]| {
            rows.iter().map(|row| nodes.by_ref().take(row.len()).collect()).collect()
        };
        let ((size, state), groups) = (body.transition(), vec![groups.concat().into()]);
        let mut bodies = bodies.clone();
        bodies[TREE.at()] =
            TreeBody::new(kind, size, state, body.positions.clone(), groups, rows, keys);
        let draft = Draft::new(bodies).await;
        let is_sound = draft.digest == view.draft(&roots).await.unwrap().digest;
        let confirmed = view.confirm(&draft, vec![None; roots.len()]).await;
        assert_eq!(confirmed.is_ok(), is_sound, "flip {flip}");
    }
}

#[tokio::test]
async fn no_fork_is_given_a_root_that_differs_from_the_published_one_before_that_is_settled() {
    for is_vouched in [false, true] {
        let blocks = Siblings::new();
        let (builder, roots) = written(&blocks).await;
        let block = &builder.block;
        let end = builder.cursors[TREE.at()].copy_to_publish(block).await;
        if is_vouched {
            end.vouch_for(1.into())
        } else {
            end.announce_root(1.into())
        }
        let mut validator = builder.clone();
        validator.cursors[TREE.at()] = end.clone();
        let found = validator.roots().await.map_err(|error| error.code);
        assert_eq!(found, if is_vouched { Err(Code::Corrupt) } else { Ok(roots) });
        assert_eq!(end.proved().is_some(), !is_vouched);
        assert_eq!(validator.revoked().is_some(), is_vouched);
    }
}
