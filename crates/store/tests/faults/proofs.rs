//! Records that pass their checksums, and are not the block's, never reach the chain.
//!
//! The damage is made of *twins*: two blocks with one number that set the same slots to different
//! values. Their layers have the same shape, so any run of one's bytes fits into the other. The
//! store takes the mixture in as sound, which leaves the proof as the only guard.

use crate::history::{quick_options, replace_base};
use crate::net::{Net, eventually};
use bytes::Bytes;
use forkwood_store::{Command, Fork, LayerSource, NoPeers, Store};
use forkwood_store::{layer::Layer, record::Masked, record::Record};
use forkwood_trees::{
    AttemptId, BlockNumber, Code, Field, Genesis, Item, Op, Read, ServerId, TreeId, WitnessKind,
    Write,
};
use futures::future::BoxFuture;
use std::ops::Range;
use tempfile::{TempDir, tempdir};

const SLOTS: u64 = 64;
const FIRST: BlockNumber = BlockNumber(1);
const SECOND: BlockNumber = BlockNumber(2);

pub struct Offer(pub Bytes);

impl LayerSource for Offer {
    fn pull(&self, _: BlockNumber) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async { Some(self.0.clone()) })
    }
}

pub fn new_store() -> (Store, TempDir) {
    let dir = tempdir().unwrap();
    let options = quick_options(dir.path());
    Store::create(dir.path(), &Genesis::default(), 8, &options, &|_| ()).unwrap();
    (Store::open(dir.path(), options).unwrap(), dir)
}

fn set(slots: impl IntoIterator<Item = u64>, value: u64) -> Write {
    let item = |slot: u64| Item { key: Field::from(1000 + slot), value: Field::from(value) };
    Write::default().with(TreeId::PUBLIC_DATA, slots.into_iter().map(item))
}

pub async fn written(store: &Store, write: Write) -> Fork {
    let mut fork = store.fork(None).unwrap();
    fork.run_one(write).await.unwrap();
    fork
}

/// Commits `write`, and returns the command and the layer.
async fn commit(store: &Store, write: Write) -> (Command, Bytes) {
    let attempt = AttemptId(rand::random());
    let proposal = written(store, write).await.propose(attempt, vec![]).await.unwrap();
    let command = Command::Commit(proposal);
    let header = store.apply(vec![1], &command, &NoPeers).await.unwrap().unwrap();
    (command, store.layer_bytes(header.number).unwrap())
}

/// The layer `own`, with those groups and nodes of `twin` that are `stale`, under checksums that
/// hold there.
pub fn disguised_where(twin: &Bytes, own: &Bytes, stale: impl Fn(Record) -> bool) -> Bytes {
    fn records(layer: &Layer) -> impl Iterator<Item = (Record, Masked<'_>)> {
        let groups = layer.groups(TreeId::PUBLIC_DATA).map(Result::unwrap);
        let nodes = layer.nodes(TreeId::PUBLIC_DATA).map(Result::unwrap);
        groups
            .map(|(at, it)| (Record::Group(at), it))
            .chain(nodes.map(|(at, it)| (Record::Node(at), it)))
    }
    assert_eq!(twin.len(), own.len());
    let mut bytes = own.to_vec();
    let layers = [twin, own].map(|body| Layer::parse(body.clone()).unwrap());
    for ((_, new), (_, old)) in
        records(&layers[0]).zip(records(&layers[1])).filter(|it| stale(it.0.0))
    {
        let place =
            &mut bytes[old.bytes.as_ptr().addr() - own.as_ptr().addr()..][..old.bytes.len()];
        place.copy_from_slice(&new.to_portable());
        old.mask.apply(place);
    }
    bytes.into()
}

/// The records of a layer's body.
fn records_of(layer: &[u8]) -> Range<usize> {
    16 + u32::from_le_bytes(layer[12..16].try_into().unwrap()) as usize..layer.len()
}

/// `commit`, as if its origin had proved `layer`.
pub fn with_digest_of(commit: &Command, layer: &[u8]) -> Command {
    let Command::Commit(mut proposal) = commit.clone() else { unreachable!() };
    let digest = xxhash_rust::xxh3::xxh3_128(&layer[records_of(layer)]).to_le_bytes();
    proposal.steps = [&proposal.steps[..4], &digest, &proposal.steps[20..]].concat().into();
    Command::Commit(proposal)
}

struct Twins {
    sound: Store,
    command: Command,
    layers: [Bytes; 2],
    _dir: TempDir,
}

impl Twins {
    async fn new() -> Self {
        let ((sound, _dir), (other, _other_dir)) = (new_store(), new_store());
        let slots = || (0..SLOTS).map(|slot| 2 * slot);
        let (command, layer) = commit(&sound, set(slots(), 7)).await;
        let twin = disguised_where(&commit(&other, set(slots(), 100)).await.1, &layer, |_| true);
        let layers = [layer, twin];
        Self { sound, command, layers, _dir }
    }

    /// The records of the first block's layer.
    fn records(&self) -> Range<usize> {
        records_of(&self.layers[0])
    }

    fn mixture(&self, stale: Range<usize>) -> Bytes {
        let [own, twin] = &self.layers;
        [&own[..stale.start], &twin[stale.clone()], &own[stale.end..]].concat().into()
    }

    /// A store whose first block has the twin's bytes at `stale`.
    async fn damaged(&self, stale: Range<usize>) -> (Store, TempDir) {
        let ((store, dir), layer) = (new_store(), self.mixture(stale));
        let command = with_digest_of(&self.command, &layer);
        store.apply(vec![1], &command, &Offer(layer)).await.unwrap().unwrap();
        assert_eq!(store.stats().blocks_pulled, 1);
        (store, dir)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_from_stale_records_fails_or_is_the_right_block() {
    let twins = Twins::new().await;
    // An update, and a new slot after an old one.
    let next = || set([20, 81], 5);
    let (Command::Commit(right), right_layer) = commit(&twins.sound, next()).await else {
        unreachable!()
    };
    let (records, mut disproved, mut committed) = (twins.records(), 0, 0);
    for start in records.clone().step_by(records.len() / 24) {
        let (store, _dir) = twins.damaged(start..records.end.min(start + 1500)).await;
        let (mut fork, bystander) = (store.fork(None).unwrap(), store.fork(None).unwrap());
        // A record that the edge of the stale run has cut fails its checksum.
        if fork.run_one(next()).await.is_err() {
            continue;
        }
        match fork.propose(AttemptId(2), vec![]).await {
            Ok(proposal) => {
                assert_eq!((&proposal.trees, &proposal.steps), (&right.trees, &right.steps));
                store.apply(vec![2], &Command::Commit(proposal), &NoPeers).await.unwrap().unwrap();
                assert!(store.layer_bytes(SECOND) == Some(right_layer.clone()));
                committed += 1;
            }
            Err(error) if store.stats().proofs_failed > 0 => {
                assert_eq!(error.code, Code::ForkNotFound);
                assert_eq!(bystander.lost().unwrap().code, Code::ForkNotFound);
                assert_eq!(store.tip().number, FIRST);
                store.fork(None).unwrap().run_one(Read::Sizes).await.unwrap();
                disproved += 1;
            }
            Err(_) => {}
        }
    }
    assert!(disproved >= 3 && committed >= 3, "{disproved} disproved, {committed} committed");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sub_blocks_on_stale_records_fail_or_make_the_right_block() {
    let twins = Twins::new().await;
    let (right, _) = commit(&twins.sound, set([20, 81, 120], 5)).await;
    for squashes in [false, true] {
        let (records, mut disproved, mut committed) = (twins.records(), 0, 0);
        for start in records.clone().step_by(records.len() / 24) {
            let (store, _dir) = twins.damaged(start..records.end.min(start + 1500)).await;
            let offered = async {
                let (mut fork, mut last) = (store.fork(None)?, None);
                for slot in [20, 81, 120] {
                    fork.run_one(set([slot], 5)).await?;
                    match squashes {
                        true => last = Some(fork.seal().await?.id),
                        false => fork.publish().await?,
                    }
                }
                match last {
                    Some(id) => {
                        store.proposal(id).await?.squash_command(AttemptId(2), vec![]).await
                    }
                    None => fork.commit_command(AttemptId(2), vec![]).await,
                }
            };
            if let Ok(command) = offered.await {
                let [offered, right] = [&command, &right].map(|it| it.candidate().unwrap());
                assert_eq!((&offered.trees, &offered.steps), (&right.trees, &right.steps));
                committed += 1;
            }
            disproved += store.stats().proofs_failed.min(1);
        }
        assert!(disproved >= 3 && committed >= 3, "{disproved} disproved, {committed} committed");
    }
}

#[tokio::test]
async fn a_pulled_layer_that_is_not_the_proved_one_is_hashed_again() {
    let twins = Twins::new().await;
    let (store, _dir) = new_store();
    // Every record is the twin's, and passes its checksum.
    let offer = Offer(twins.mixture(twins.records()));
    store.apply(vec![1], &twins.command, &offer).await.unwrap().unwrap();
    assert_eq!((store.stats().blocks_pulled, store.stats().blocks_rehashed), (0, 1));
    assert!(store.layer_bytes(FIRST) == Some(twins.layers[0].clone()));
}

#[tokio::test]
async fn a_server_with_stale_records_keeps_them_out_of_the_layers_of_others_blocks() {
    let twins = Twins::new().await;
    let (store, _dir) = twins.damaged(twins.records()).await;
    let (command, layer) = commit(&twins.sound, set([0], 5)).await;

    let failure = store.apply(vec![2], &command, &NoPeers).await.unwrap_err();
    assert_eq!((failure.code, store.stats().proofs_failed), (Code::Corrupt, 1));
    assert_eq!(store.tip().number, FIRST);
    store.apply(vec![2], &command, &Offer(layer.clone())).await.unwrap().unwrap();
    assert!(store.layer_bytes(SECOND) == Some(layer));
}

#[tokio::test]
async fn a_proposal_without_a_digest_is_proved_by_each_server() {
    let twins = Twins::new().await;
    let Command::Commit(mut proposal) = twins.command.clone() else { unreachable!() };
    proposal.steps = proposal.steps.slice(20..);
    let (store, _dir) = new_store();
    let offer = Offer(twins.mixture(twins.records()));
    store.apply(vec![1], &Command::Commit(proposal), &offer).await.unwrap().unwrap();
    assert!(store.layer_bytes(FIRST) == Some(twins.layers[0].clone()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_published_block_is_run_and_followed_without_reading_the_base() {
    let (twins, net) = (Twins::new().await, Net::default());
    let (damaged, _dir) = twins.damaged(twins.records()).await;
    net.join(ServerId(1), &twins.sound);
    net.join(ServerId(2), &damaged);
    let mut builder = written(&twins.sound, set([20, 81, 3], 5)).await;
    builder.publish().await.unwrap();
    eventually("it has been run", async || damaged.stats().previews == 1).await;

    let mut reference = twins.sound.fork(None).unwrap();
    let mut validator = damaged.fork(None).unwrap();
    for slot in [20, 81, 3] {
        let ops = [set([slot], 5).into(), Read::Roots.into()];
        assert_eq!(validator.run(&ops).await, reference.run(&ops).await);
    }
    let command = Command::Commit(builder.propose(AttemptId(2), vec![]).await.unwrap());
    for store in [&twins.sound, &damaged] {
        store.apply(vec![2], &command, &NoPeers).await.unwrap().unwrap();
    }
    assert!(damaged.layer_bytes(SECOND) == twins.sound.layer_bytes(SECOND));
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_damaged_server_publishes_is_followed_nowhere() {
    let (twins, net) = (Twins::new().await, Net::default());
    let (damaged, _dir) = twins.damaged(twins.records()).await;
    let next = || set([20, 81], 5);
    let roots = written(&twins.sound, next()).await.run_one(Read::Roots).await;
    net.join(ServerId(1), &twins.sound);
    net.join(ServerId(2), &damaged);
    let mut builder = written(&damaged, next()).await;
    let _may_be_lost_already = builder.publish().await;
    eventually("the builder is lost", async || builder.lost().is_some()).await;
    assert_eq!(builder.propose(AttemptId(2), vec![]).await.unwrap_err().code, Code::ForkNotFound);

    assert_eq!(written(&twins.sound, next()).await.run_one(Read::Roots).await, roots);
    net.dissolve().await;
    assert_eq!((twins.sound.stats().previews, twins.sound.stats().proofs_failed), (0, 0));
    assert_eq!(damaged.stats().proofs_failed, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_publication_that_was_run_on_stale_records_gives_the_proved_layer_or_none() {
    let records = Twins::new().await.records();
    for start in records.clone().step_by(records.len() / 24) {
        let (twins, net) = (Twins::new().await, Net::default());
        let (damaged, _dir) = twins.damaged(start..records.end.min(start + 1500)).await;
        net.join(ServerId(1), &twins.sound);
        net.join(ServerId(2), &damaged);
        // This is the twin's value, so a stale group gives the right root and looks unchanged.
        let mut builder = written(&twins.sound, set([20], 100)).await;
        builder.publish().await.unwrap();
        eventually("it has been run", async || damaged.stats().previews == 1).await;

        let command = Command::Commit(builder.propose(AttemptId(2), vec![]).await.unwrap());
        twins.sound.apply(vec![2], &command, &NoPeers).await.unwrap().unwrap();
        let layer = twins.sound.layer_bytes(SECOND).unwrap();
        damaged.apply(vec![2], &command, &Offer(layer.clone())).await.unwrap().unwrap();
        assert!(damaged.layer_bytes(SECOND) == Some(layer), "stale from byte {start}");
        net.dissolve().await;
    }
}

#[tokio::test]
async fn a_sound_store_proves_a_fork_that_has_reverted_padding() {
    let (store, _dir) = new_store();
    store.commit(&mut written(&store, set(0..13, 1)).await, vec![]).await.unwrap();
    let mut fork = written(&store, set([0, 8], 7)).await;
    let sizes = written(&store, set([0, 8], 7)).await.run_one(Read::Sizes).await.unwrap();
    // A batch insert of a slot that is present pads one position.
    let items = vec![Item { key: Field::from(3), value: Field::from(9) }];
    let witness = WitnessKind::Batch { subtree_height: 0 };
    let tried =
        [Op::Checkpoint, Op::Insert { tree: TreeId::PUBLIC_DATA, items, witness }, Op::Revert];
    assert!(fork.run(&tried).await.iter().all(Result::is_ok));
    assert_eq!(fork.run_one(Read::Sizes).await.unwrap(), sizes);
    assert_eq!(store.commit(&mut fork, vec![]).await.unwrap().number, SECOND);
    assert_eq!(store.stats().proofs_failed, 0);
}

#[tokio::test]
async fn a_store_does_not_open_on_the_base_of_its_twin() {
    let mut dirs = Vec::new();
    for value in [1, 2] {
        let (store, dir) = new_store();
        for _ in 0..10 {
            store.commit(&mut written(&store, set(0..8, value)).await, vec![]).await.unwrap();
        }
        store.prune().await.unwrap();
        dirs.push(dir);
    }
    let [own, twin] = [0, 1].map(|at| dirs[at].path().join("base"));
    replace_base(&own, &twin);
    let opened = Store::open(dirs[0].path(), quick_options(dirs[0].path()));
    assert_eq!(opened.err().map(|error| error.code), Some(Code::Corrupt));
}
