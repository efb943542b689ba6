//! A view's branches each give what a plain model gives, and share what they fetch.

use crate::support::*;
use forkwood_client::{Client, ExecutorView, KeyList, ReplayableFork, ViewOptions};
use forkwood_server::credentials::Access;
use forkwood_trees::*;
use futures::future::{BoxFuture, FutureExt, try_join_all};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::{collections::HashMap, ops::Range};

const SET: TreeId = TreeId::NULLIFIERS;
const MAP: TreeId = TreeId::PUBLIC_DATA;
/// Few enough that keys come again. Genesis has none of them.
const KEYS: Range<u64> = 1000..1060;
const MOST_VIEWS: usize = 6;

/// A view as the list of all writes since genesis. Its branch is its clone.
#[derive(Clone, Default)]
struct Model {
    writes: Vec<(TreeId, Item)>,
    checkpoints: Vec<usize>,
    /// The proposals under it, oldest first.
    sealed: Vec<ProposalId>,
}

impl Model {
    fn get(&self, tree: TreeId, key: Field) -> Option<Field> {
        let newest = self.writes.iter().rfind(|(its, item)| (*its, item.key) == (tree, key));
        newest.map(|(_, item)| item.value)
    }

    fn revert_to(&mut self, depth: usize) -> Result<(), Code> {
        let reverted = self.checkpoints.get(depth..).ok_or(Code::NoCheckpoint)?;
        self.writes.truncate(reverted.first().copied().unwrap_or(usize::MAX));
        self.checkpoints.truncate(depth);
        Ok(())
    }

    async fn roots(&self, client: &Client) -> Vec<TreeState> {
        let fork = client.fork(Some(BlockNumber(0))).await.unwrap();
        let one = |&(tree, item): &(TreeId, Item)| Write::default().with(tree, [item]).into();
        Result::<Vec<_>>::from_iter(fork.submit(self.writes.iter().map(one).collect()).await)
            .unwrap();
        fork.roots().await.unwrap()
    }
}

/// A view and its branches, each with its model.
struct Family {
    views: Vec<(ExecutorView, Model)>,
    /// Calls that have been made, and that check their answers when they are waited for.
    in_flight: Vec<BoxFuture<'static, ()>>,
    random: StdRng,
    /// On a server that does not fail.
    judge: Client,
    /// A proposal that is not published would be lost with its server.
    may_seal: bool,
}

impl Family {
    /// Makes the call now, and waits for it some steps later.
    async fn start(&mut self, call: impl Future<Output = ()> + Send + 'static) {
        let mut call = call.boxed();
        if futures::poll!(&mut call).is_pending() {
            self.in_flight.push(call);
        }
    }

    async fn land(&mut self) {
        futures::future::join_all(self.in_flight.drain(..)).await;
    }

    async fn step(&mut self) {
        let (random, count) = (&mut self.random, self.views.len());
        let (at, key) = (random.random_range(0..count), Field::from(random.random_range(KEYS)));
        let (tree, value) =
            (if random.random() { SET } else { MAP }, random.random::<u64>().into());
        let (view, model) = (self.views[at].0.clone(), &mut self.views[at].1);
        assert_eq!(view.depth() as usize, model.checkpoints.len());
        match random.random_range(0..30) {
            0..7 => {
                let expected = Ok(model.get(tree, key));
                self.start(async move { assert_eq!(view.get(tree, key).await, expected) }).await;
            }
            7..11 => {
                view.put(MAP, key, value).unwrap();
                model.writes.push((MAP, Item { key, value }));
            }
            11 => {
                view.append(TreeId::NOTES, value).unwrap();
                view.insert(SET, value).unwrap();
                model.writes.extend([(TreeId::NOTES, value.into()), (SET, value.into())]);
            }
            12 => {
                let (items, witness) = (vec![key.into()], WitnessKind::Sequential);
                let answer = view.submit(vec![Op::Insert { tree: SET, items, witness }]).await;
                let refusal = answer[0].as_ref().err().map(|error| error.code);
                assert_eq!(refusal, model.get(SET, key).map(|_| Code::DuplicateKey));
                model.writes.extend(refusal.is_none().then_some((SET, key.into())));
            }
            13..16 => {
                view.checkpoint().unwrap();
                model.checkpoints.push(model.writes.len());
            }
            16 => assert_eq!(view.keep().is_ok(), model.checkpoints.pop().is_some()),
            17 | 18 => {
                let depth = random.random_range(0..model.checkpoints.len() + 2);
                let reverted = view.revert_to(depth as u32).map_err(|error| error.code);
                assert_eq!(reverted, model.revert_to(depth));
            }
            19 => {
                let (model, judge) = (model.clone(), self.judge.clone());
                let may_publish = model.checkpoints.is_empty() && model.sealed.is_empty();
                let roots = if may_publish { view.publish().boxed() } else { view.roots().boxed() };
                self.start(async move { assert_eq!(roots.await, Ok(model.roots(&judge).await)) })
                    .await;
            }
            20 => {
                let keys = (0..20).map(|_| Field::from(random.random_range(KEYS))).collect();
                self.start(async move { view.load(&KeyList(vec![(tree, keys)])).await }).await;
            }
            21 => {
                let keys = [key, random.random_range(KEYS).into()];
                self.start(async move { _ = view.dry_run(&keys, scribble).await.unwrap() }).await;
            }
            22..25 if count < MOST_VIEWS => {
                let branch = (view.branch().unwrap(), model.clone());
                self.views.push(branch);
            }
            22..27 if count > 1 => drop(self.views.swap_remove(at)),
            27 if self.may_seal && model.checkpoints.is_empty() => {
                // The branch is made while the seal is under way.
                let (sealed, branch) = (view.seal(), view.branch().unwrap());
                let sealed = sealed.await.unwrap();
                assert_eq!(sealed.trees, model.roots(&self.judge).await);
                model.sealed.push(sealed.id);
                let model = model.clone();
                self.views.push((branch, model));
            }
            _ => self.land().await,
        }
    }
}

fn scribble(view: ExecutorView, &key: &Field) -> BoxFuture<'static, Result<()>> {
    async move { view.put(MAP, key, view.get(MAP, key).await?.map_or(key, |_| Field::ZERO)) }
        .boxed()
}

#[tokio::test(flavor = "multi_thread")]
async fn any_calls_on_any_branches_give_what_a_model_gives_whatever_fails() {
    let mut cluster = Cluster::configured(1, 2, |_| {}).await;
    let client = cluster.admin().await;
    let (mut tip, mut killed, mut seals) = (Model::default(), 0, 0);
    for seed in 0..16 {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let options = ViewOptions {
            cached_keys: [1, 8, 1000][random.random_range(0..3)],
            items_per_write: [1, 7, 1000][random.random_range(0..3)],
            ..ViewOptions::default()
        };
        // Server 1 is the only voter. The others fail.
        let mut config = cluster.client_config(&format!("builder-{seed}"), Access::Committer);
        config.prefer = Some(client.servers()[1 + seed as usize % 2].address.clone());
        config.resume_ms = 300;
        let builder = Client::connect(&config).await.unwrap();
        let fork = ReplayableFork::open(&builder, None).await.unwrap();
        let (server, may_seal) = (fork.server(), seed % 4 != 3);
        let kill_at = (!may_seal && server != 1).then(|| random.random_range(0..300));
        let views = vec![(ExecutorView::of(&builder, fork, options), tip)];
        let mut family = Family { views, in_flight: vec![], random, judge: client.on(1), may_seal };
        for step in 0..300 {
            family.step().await;
            if kill_at == Some(step) {
                cluster.stop(server).await;
                killed += 1;
            } else if !may_seal && family.random.random_range(0..50) == 0 {
                cluster.proxy(server).cut();
            }
        }
        family.land().await;
        for (view, model) in &family.views {
            assert_eq!(view.roots().await, Ok(model.roots(&family.judge).await));
        }
        let (chosen, mut model) = family.views.pop().unwrap();
        for id in model.sealed.drain(..) {
            seals += 1;
            builder.commit_proposal(id, Vec::new()).await.unwrap();
        }
        let block = chosen.commit(Vec::new()).await.unwrap();
        assert_eq!(block.trees, model.roots(&family.judge).await);
        for (view, _) in family.views.iter().filter(|(_, model)| model.sealed.is_empty()) {
            assert_eq!(view.commit(Vec::new()).await.unwrap_err().code, Code::StaleBase);
        }
        tip = Model { writes: model.writes, ..Model::default() };
        if kill_at.is_some() {
            cluster.start(server);
            until(async || client.status_of(server).await.is_ok_and(|it| it.ready)).await;
        }
    }
    assert!(killed >= 2 && seals >= 5, "only {killed} servers lost and {seals} seals");
}

/// Reads a slot, and then the one that it names.
async fn follow(view: ExecutorView, &slot: &u64) -> Result<()> {
    let named = view.get(MAP, slot.into()).await?.unwrap_or_default();
    let value = view.get(MAP, named).await?.unwrap_or_default();
    view.put(MAP, named, slot.into())?;
    view.append(TreeId::NOTES, value)
}

#[tokio::test(flavor = "multi_thread")]
async fn eight_orderings_fetch_each_key_once_and_send_no_write_until_one_is_chosen() {
    let cluster = Cluster::of(1).await;
    let (client, observer) = (cluster.admin().await, cluster.direct_client().await);
    let filler = ExecutorView::open(&client, None).await.unwrap();
    (1000..5000).for_each(|slot| filler.put(MAP, slot.into(), (slot + 9000).into()).unwrap());
    filler.commit(Vec::new()).await.unwrap();

    let mut uploaded = HashMap::new();
    for orderings in [1, 8] {
        let view = ExecutorView::open(&client, None).await.unwrap();
        let (writes, bytes) =
            (counter(&observer, 1, "writes").await, cluster.proxy(1).uploaded_bytes());
        let tries = (0..orderings).map(|seed| {
            let (branch, mut slots) = (view.branch().unwrap(), Vec::from_iter(1000..5000));
            slots.shuffle(&mut StdRng::seed_from_u64(seed));
            async move {
                branch.dry_run(&slots, follow).await?;
                for slot in &slots {
                    follow(branch.clone(), slot).await?;
                }
                Ok::<_, Error>(branch)
            }
        });
        let branches = try_join_all(tries).await.unwrap();
        uploaded.insert(orderings, cluster.proxy(1).uploaded_bytes() - bytes);
        // A dry run's first pass also reads the key zero.
        assert_eq!(branches.iter().map(|it| it.fetches().keys).sum::<u64>(), 8001);
        assert_eq!(counter(&observer, 1, "writes").await, writes);
        assert_eq!(branches[0].publish().await.unwrap()[TreeId::NOTES.at()].size, 4000);
    }
    assert!(uploaded[&8] * 10 < uploaded[&1] * 12, "{uploaded:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_list_has_the_reads_from_before_the_branch_and_none_of_a_sibling() {
    let cluster = Cluster::of(1).await;
    let view = ExecutorView::open(&cluster.admin().await, None).await.unwrap();
    view.get(MAP, 1000.into()).await.unwrap();
    let [first, second] = [(); 2].map(|()| view.branch().unwrap());
    for (reader, key) in [(&first, 1001), (&first, 1002), (&second, 1002), (&view, 1003)] {
        reader.get(MAP, key.into()).await.unwrap();
    }
    let list = |keys: &[u64]| KeyList(vec![(MAP, keys.iter().copied().map(Field::from).collect())]);
    assert_eq!(first.keys_read(), list(&[1000, 1001, 1002]));
    assert_eq!(second.keys_read(), list(&[1000, 1002]));
    assert_eq!(view.keys_read(), list(&[1000, 1003]));
    assert_eq!(second.fetches().round_trips, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_write_ends_only_the_views_that_have_it() {
    let cluster = Cluster::of(1).await;
    let (client, spent) = (cluster.admin().await, Field::from(5));
    for items_per_write in [1, 1000] {
        let options = ViewOptions { items_per_write, ..ViewOptions::default() };
        let view = ExecutorView::at(&client, client.tip().await.unwrap(), options).unwrap();
        let before = view.branch().unwrap();
        view.insert(SET, spent).unwrap();
        let after = async { view.branch()?.branch()?.commit(Vec::new()).await };
        assert_eq!(after.await.unwrap_err().code, Code::DuplicateKey);
        assert_eq!(view.roots().await.unwrap_err().code, Code::DuplicateKey);
        assert_eq!(view.branch().err().unwrap().code, Code::DuplicateKey);
        assert_eq!(before.commit(Vec::new()).await.unwrap().trees, view.base().trees);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_false_header_nor_a_dry_run_gives_a_branch_that_works() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let view = ExecutorView::open(&client, None).await.unwrap();
    let header = Header { metadata: vec![7], ..view.base().clone() };
    let on_false = ExecutorView::at(&client, header, ViewOptions::default()).unwrap();
    let roots = async { on_false.branch()?.roots().await };
    assert_eq!(roots.await.unwrap_err().code, Code::InvalidArgument);

    let branch = async |scratch: ExecutorView, (): &()| {
        assert_eq!(scratch.branch().err().unwrap().code, Code::InvalidArgument);
    };
    view.dry_run(&[()], branch).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_is_branched_outside_the_runtime_while_its_list_of_servers_is_old() {
    let mut cluster = Cluster::configured(1, 1, |_| {}).await;
    // The voter then knows nothing of the follower's load, and such a list lasts only a second.
    cluster.stop(2).await;
    cluster.stop(1).await;
    cluster.start(1);
    let config = cluster.client_config("builder", Access::Committer);
    until(async || async { Client::connect(&config).await?.fork(None).await }.await.is_ok()).await;
    let view = ExecutorView::open(&Client::connect(&config).await.unwrap(), None).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    let branch = std::thread::spawn(move || view.branch()).join().unwrap().unwrap();
    assert_eq!(branch.commit(Vec::new()).await.unwrap().number, BlockNumber(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sibling_that_turns_the_cache_over_takes_no_key_from_a_list() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let options = ViewOptions { cached_keys: 4, ..<_>::default() };
    let view = ExecutorView::at(&client, client.tip().await.unwrap(), options).unwrap();
    let sibling = view.branch().unwrap();
    view.get(MAP, Field::from(5000)).await.unwrap();
    for key in KEYS {
        sibling.get(MAP, key.into()).await.unwrap();
    }
    assert_eq!(view.keys_read(), KeyList(vec![(MAP, [Field::from(5000)].into())]));
}
