//! A builder's lists of values bring what its writes will need, for as long as that pays.

use super::Site;
use crate::history::History;
use crate::net::eventually;
use forkwood_store::{Fork, Options, Owner, Share, Store};
use forkwood_trees::{Field, Op, Read, TreeId, Write};
use std::ops::Range;

const TREE: TreeId = TreeId::NULLIFIERS;

async fn site() -> Site {
    let mut site = Site::spread(History::new(65, 30_000, 8, 500, Field::from_noise).await).await;
    site.run_to(8).await;
    site
}

fn keys(numbers: Range<u64>) -> Vec<Field> {
    numbers.map(|n| Field::from_noise(5_000_000 + n)).collect()
}

/// One client of the server that holds no extent.
struct Client<'a> {
    store: &'a Store,
    reference: &'a Store,
    share: Share,
}

impl<'a> Client<'a> {
    fn of(site: &'a Site) -> Self {
        Self { store: &site.stores[&7], reference: &site.history.reference, share: <_>::default() }
    }

    fn fork(&self, owner: Owner) -> Fork {
        let mut fork = self.store.fork(None).unwrap();
        fork.set_owner(owner).unwrap();
        fork.expect_reads_on(&self.share);
        fork
    }

    fn builder(&self) -> Fork {
        self.fork(Owner::Builder("builder".into()))
    }

    /// Gives the bytes that are kept afterwards.
    async fn read(&self, numbers: Range<u64>) -> u64 {
        let (tip, reads) =
            (self.store.tip().number, [Read::Values { tree: TREE, keys: keys(numbers) }]);
        let got = self.store.snapshot(tip).unwrap().read_as(&self.share, reads.to_vec()).await;
        assert_eq!(got, self.reference.snapshot(tip).unwrap().read(&reads).await);
        self.kept_bytes()
    }

    /// Writes and hashes a block, and gives whether that searched for any key.
    async fn write(&self, site: &Site, fork: &mut Fork, numbers: Range<u64>) -> bool {
        let ops = vec![Op::from(Write::default().with(TREE, keys(numbers))), Read::Roots.into()];
        let expected = self.reference.fork(None).unwrap().run(&ops).await;
        let before = site.sum(|it| it.keys_searched);
        assert_eq!(fork.run_as(&self.share, ops).await, expected);
        site.sum(|it| it.keys_searched) > before
    }

    fn kept_bytes(&self) -> u64 {
        let kept = self.store.kept_work().into_iter().filter(|it| it.committer == "builder");
        kept.flat_map(|work| work.holdings).map(|holding| holding.bytes).sum()
    }
}

/// With one copy left, no hedged search can end late and be counted.
async fn site_of_one_copy() -> Site {
    let mut site = site().await;
    for id in [2, 3, 5, 6] {
        site.stop(id).await;
    }
    site
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_builder_has_read_is_not_searched_for_again_but_only_for_that_client() {
    let site = site_of_one_copy().await;
    let (client, other) = (Client::of(&site), Client::of(&site));
    let (mut fork, mut others) = (client.builder(), other.fork(Owner::Builder("other".into())));
    let idle_bytes = client.store.fork_bytes();
    assert!(client.read(0..3000).await > 3000 * 500);
    assert_eq!(client.store.fork_bytes(), idle_bytes + client.kept_bytes());
    assert!(other.write(&site, &mut others, 0..3000).await);
    assert!(!client.write(&site, &mut fork, 0..3000).await);
    assert_eq!(client.kept_bytes(), 0);
    drop((fork, others));
    eventually("all is freed", async || client.store.fork_bytes() == idle_bytes).await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_paths_come_for_a_reader_or_while_a_builder_writes_little_of_what_it_reads() {
    let site = site().await;
    let client = Client::of(&site);
    assert_eq!(client.read(0..2000).await, 0, "it has no fork");
    let reader = client.fork(Owner::Reader("builder".into()));
    assert_eq!(client.read(0..2000).await, 0);

    // A block that is given up teaches nothing.
    let given_up = client.builder();
    assert!(client.read(0..2000).await > 0);
    drop((given_up, reader));
    assert_eq!(client.kept_bytes(), 0);

    let mut had_paths = Vec::new();
    for (first, written) in (0..).step_by(2000).zip([100, 100, 100, 2000, 2000]) {
        let mut fork = client.builder();
        had_paths.push(client.read(first..first + 2000).await > 0);
        client.write(&site, &mut fork, first..first + written).await;
    }
    assert_eq!(had_paths, [true, false, false, false, true]);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_next_block_s_paths_outlast_the_seal_that_they_have_overtaken() {
    let site = site_of_one_copy().await;
    let client = Client::of(&site);
    let mut fork = client.builder();
    client.read(0..1000).await;
    let both = client.read(1000..2000).await;
    assert!(!client.write(&site, &mut fork, 0..1000).await);
    fork.seal_as(&client.share).await.unwrap();
    assert_eq!(client.kept_bytes(), both / 2);

    let before = site.sum(|it| it.keys_searched);
    let ops = |numbers| vec![Write::default().with(TREE, keys(numbers)).into(), Read::Roots.into()];
    let expected = client.reference.fork(None).unwrap().run(&ops(0..2000)).await;
    assert_eq!(fork.run_as(&client.share, ops(1000..2000)).await, expected);
    assert_eq!((site.sum(|it| it.keys_searched), client.kept_bytes()), (before, 0));
    drop(fork);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paths_take_only_spare_memory_and_give_way_to_a_write() {
    let mut site = site().await;
    site.restart_with(7, Options { forks_budget_bytes: 16 << 20, ..site.options(7) }).await;
    let client = Client::of(&site);
    let mut fork = client.builder();
    assert_eq!(client.read(0..7000).await, 0);
    assert!(client.read(0..6000).await > 7 << 20);
    client.write(&site, &mut fork, 10_000..15_500).await;
    assert_eq!(client.kept_bytes(), 0);
    drop(fork);

    let client = Client::of(&site);
    let mut fork = client.builder();
    eventually("there is room again", async || client.read(0..1000).await > 0).await;
    client.store.kept_work().iter().for_each(|work| client.store.drop_kept(work));
    assert_eq!(client.kept_bytes(), 0);
    client.write(&site, &mut fork, 0..1000).await;
    drop(fork);
    site.end().await;
}
