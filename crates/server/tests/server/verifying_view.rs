//! A verifying view runs a validator's code with no trust in any server, and catches one that lies.

use crate::support::*;
use forkwood_client::proto::forkwood_server::{Forkwood, ForkwoodServer};
use forkwood_client::{Client, ClientConfig, ExecutorView, KeyList, ViewOptions, proto};
use forkwood_server::credentials::Access;
use forkwood_trees::*;
use forkwood_witness::{PartialState, Replay};
use futures::StreamExt;
use tonic::{Request, Response, Status, codegen::BoxStream, transport::server::TcpIncoming};

const SET: TreeId = TreeId::NULLIFIERS;
const MAP: TreeId = TreeId::PUBLIC_DATA;

fn key(n: u64) -> Field {
    Field::from_noise(n)
}

/// Spends the nullifiers 0 to 9, and gives slot `n` the value `key(100 + n)`.
async fn fill(client: &Client) -> Header {
    let view = ExecutorView::open(client, None).await.unwrap();
    for n in 0..10 {
        view.insert(SET, key(n)).and(view.put(MAP, key(n), key(100 + n))).unwrap();
    }
    view.commit(vec![]).await.unwrap()
}

/// Its writes depend on what it reads. Half of its transactions are double spends.
async fn execute(view: &ExecutorView) -> Result<Vec<TreeState>> {
    for n in 5..15 {
        let balance = view.get(MAP, key(n - 5)).await?.unwrap_or_default();
        view.checkpoint()?;
        view.put(MAP, balance, key(n))?;
        view.append(TreeId::NOTES, balance)?;
        if view.get(SET, key(n)).await?.is_some() {
            view.revert()?;
        } else {
            view.insert(SET, key(n)).and(view.keep())?;
        }
    }
    view.roots().await
}

/// The base, the published roots, and every key that the block touched.
async fn propose(client: &Client) -> (Header, Vec<TreeState>, KeyList, ExecutorView) {
    let base = fill(client).await;
    let builder = ExecutorView::open(client, None).await.unwrap();
    execute(&builder).await.unwrap();
    let keys = builder.publish_keys();
    (base, builder.publish().await.unwrap(), keys, builder)
}

#[tokio::test(flavor = "multi_thread")]
async fn it_gives_the_builders_roots_and_a_forks_insertion_witnesses_with_no_fork() {
    let cluster = Cluster::of(1).await;
    let (client, admin) = (cluster.client("a", Access::Committer).await, cluster.admin().await);
    let (base, trees, keys, _builder) = propose(&client).await;
    let forks = counter(&admin, 1, "forks_opened").await;
    let open = || ExecutorView::open_verifying(&client, base.clone(), trees.clone(), &keys);
    let view = open().await.unwrap();
    assert_eq!(execute(&view).await.unwrap(), trees);
    assert_eq!(view.tree_state(SET).await.unwrap(), trees[SET.at()]);
    assert_eq!(view.commit(vec![]).await.unwrap_err().code, Code::InvalidArgument);
    assert_eq!(counter(&admin, 1, "forks_opened").await, forks);

    let insert =
        |n| Op::Insert { tree: SET, items: vec![key(n).into()], witness: WitnessKind::Sequential };
    let (ops, fork) = (Vec::from_iter((9..15).map(insert)), client.fork(None).await.unwrap());
    assert_eq!(open().await.unwrap().submit(ops.clone()).await, fork.submit(ops).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_executor_that_ignores_a_lacking_key_or_a_refused_write_gets_no_roots() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("a", Access::Committer).await;
    let (base, trees, keys, _builder) = propose(&client).await;
    let open = || ExecutorView::open_verifying(&client, base.clone(), trees.clone(), &keys);
    let view = open().await.unwrap();
    assert_eq!(view.get(MAP, Field::from(3)).await.unwrap_err().code, Code::Unavailable);
    assert_eq!(view.roots().await.unwrap_err().code, Code::Unavailable);
    let view = open().await.unwrap();
    assert_eq!(view.insert(SET, key(5)).unwrap_err().code, Code::DuplicateKey);
    assert_eq!(view.roots().await.unwrap_err().code, Code::DuplicateKey);
}

#[tokio::test(flavor = "multi_thread")]
async fn its_branch_reverts_and_fails_by_itself() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("a", Access::Committer).await;
    let (base, trees, keys, _builder) = propose(&client).await;
    let view = ExecutorView::open_verifying(&client, base, trees.clone(), &keys).await.unwrap();
    view.checkpoint().and(view.checkpoint()).unwrap();
    execute(&view).await.unwrap();
    let branch = view.branch().unwrap();
    assert_eq!(branch.revert_to(3).unwrap_err().code, Code::NoCheckpoint);
    branch.revert_to(0).unwrap();
    assert_eq!(branch.roots().await.unwrap(), view.base().trees);
    assert_eq!(branch.get(MAP, Field::from(3)).await.unwrap_err().code, Code::Unavailable);
    assert_eq!(branch.branch().err().unwrap().code, Code::Unavailable);
    assert_eq!((view.depth(), view.roots().await.unwrap()), (2, trees));
}

/// Answers every request for a witness with its own bytes.
struct Planted {
    description: proto::Description,
    witness: Vec<u8>,
}

#[tonic::async_trait]
impl Forkwood for Planted {
    async fn describe(
        &self,
        _: Request<proto::Empty>,
    ) -> Result<Response<proto::Description>, Status> {
        Ok(Response::new(self.description.clone()))
    }

    async fn get_witness(
        &self,
        _: Request<proto::WitnessRequest>,
    ) -> Result<Response<BoxStream<proto::WitnessPiece>>, Status> {
        let piece = proto::WitnessPiece { bytes: self.witness.clone(), ..Default::default() };
        Ok(Response::new(futures::stream::iter([Ok(piece)]).boxed()))
    }
}

/// A client of planted servers, one for each witness.
async fn client_of_planted(witnesses: &[&[u8]]) -> Client {
    let listeners =
        witnesses.iter().map(|_| TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap());
    let listeners = Vec::from_iter(listeners);
    let server = |(listener, id): (&TcpIncoming, u64)| proto::Server {
        id,
        address: listener.local_addr().unwrap().to_string(),
        voter: true,
    };
    let servers = Vec::from_iter(listeners.iter().zip(1..).map(server));
    for ((listener, witness), server_id) in listeners.into_iter().zip(witnesses).zip(1..) {
        let (servers, genesis_toml) = (servers.clone(), Genesis::default().to_toml());
        let description = proto::Description { server_id, servers, genesis_toml, ..<_>::default() };
        let service = ForkwoodServer::new(Planted { description, witness: witness.to_vec() });
        tokio::spawn(tonic::transport::Server::builder().serve_with_incoming(service, listener));
    }
    let servers = servers.into_iter().map(|server| server.address).collect();
    Client::connect(&ClientConfig { servers, ..ClientConfig::default() }).await.unwrap()
}

/// The witness with `lie` in place of each `truth`, and a checksum to match.
fn with_lie(witness: &[u8], truth: Field, lie: Field) -> Vec<u8> {
    let mut body = witness[..witness.len() - 32].to_vec();
    let places =
        Vec::from_iter((0..body.len()).filter(|at| body[*at..].starts_with(truth.as_bytes())));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| body[at..][..32].copy_from_slice(lie.as_bytes()));
    [&body[..], blake3::hash(&body).as_bytes()].concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_lies_about_one_value_one_absence_or_one_root_is_caught() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("a", Access::Committer).await;
    let (base, trees, keys, _builder) = propose(&client).await;
    let of = WitnessOf::Published { base: base.number.into(), trees: trees.clone() };
    let request = WitnessRequest { of: of.clone(), reads: keys.0.clone(), with_writes: true };
    let truth = client.witness(&request).await.unwrap();
    let mut just_below = key(7).to_bytes();
    just_below[31] = just_below[31].checked_sub(1).unwrap();
    let lies = [
        with_lie(&truth, key(102), key(999)),
        // The links then pass over a nullifier that is spent.
        with_lie(&truth, key(7), Field::from_bytes(just_below).unwrap()),
        with_lie(&truth, base.trees[SET.at()].root, key(999)),
        // It is true, but says nothing of the spent nullifiers.
        client.witness(&of.into()).await.unwrap(),
    ];
    let validate = async |witnesses: &[&[u8]]| {
        let client = client_of_planted(witnesses).await;
        execute(&ExecutorView::open_verifying(&client, base.clone(), trees.clone(), &keys).await?)
            .await
    };
    for lie in &lies {
        assert_eq!(validate(&[lie]).await.unwrap_err().code, Code::Corrupt);
    }
    let [a, b, c, d] = &lies;
    assert_eq!(validate(&[a, b, &truth, c, d]).await.unwrap(), trees);

    // A false last root misleads no validator, which works out its own, and fails a replay.
    let lie = with_lie(&truth, trees[MAP.at()].root, key(999));
    assert_eq!(validate(&[&lie]).await.unwrap(), trees);
    let replay = Replay::start(&lie, client.genesis(), &base.trees).unwrap();
    assert_eq!(replay.finish().unwrap_err().code, Code::Corrupt);

    drop((client, cluster));
    let state = PartialState::verify(&truth, &Genesis::default(), &base.trees).unwrap();
    assert_eq!(execute(&ExecutorView::verifying(state, base)).await.unwrap(), trees);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dry_run_lists_no_key_whatever_it_calls() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("a", Access::Committer).await;
    let builder = ExecutorView::open(&client, None).await.unwrap();
    builder.get(MAP, key(0)).await.unwrap();
    let try_out = async |view: ExecutorView, n: &u64| {
        let (tree, slot) = (MAP, key(*n));
        view.checkpoint().and(view.put(MAP, key(100 + n), slot)).unwrap();
        let ops = vec![
            Write::default().with(MAP, [Item { key: slot, value: slot }]).into(),
            Write::default().with(SET, [slot]).into(),
            Read::LowLeaf { tree, key: slot }.into(),
            Read::Values { tree, keys: vec![slot] }.into(),
            Read::Get { tree, keys: vec![slot], paths: true }.into(),
            Read::Find { tree, values: vec![slot], from: LeafIndex(0) }.into(),
        ];
        view.submit(ops).await;
        _ = (view.get(MAP, key(200 + n)).await, view.tree_state(SET).await);
        assert_eq!(view.publish_keys(), KeyList::default());
    };
    builder.dry_run(&[1, 2, 3], try_out).await.unwrap();
    assert_eq!(builder.keys_read(), KeyList(vec![(MAP, [key(0)].into())]));
}

#[tokio::test(flavor = "multi_thread")]
async fn any_op_may_follow_a_blind_put_that_is_reverted() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("a", Access::Committer).await;
    let filler = ExecutorView::open(&client, None).await.unwrap();
    (0..5000).try_for_each(|n| filler.put(MAP, key(n), key(n))).unwrap();
    let base = filler.commit(vec![]).await.unwrap();
    let slot = Item { key: key(4000), value: key(1) };
    let ops = [
        Some(Write::default().with(MAP, [slot]).into()),
        Some(Op::Insert {
            tree: SET,
            items: vec![key(1).into()],
            witness: WitnessKind::Sequential,
        }),
        Some(Read::Get { tree: MAP, keys: vec![key(3000)], paths: true }.into()),
        Some(Read::Roots.into()),
        None,
    ];
    for op in ops {
        let execute = async |view: &ExecutorView| {
            let mut answers = vec![Ok(Answer::Roots(vec![view.tree_state(SET).await?]))];
            for blind in [1000, 2000] {
                view.checkpoint().and(view.put(MAP, key(blind), key(1)))?;
                match &op {
                    Some(op) => answers.extend(view.submit(vec![op.clone()]).await),
                    // The builder knows this without its fork.
                    None => answers.push(Ok(Answer::Roots(vec![view.tree_state(SET).await?]))),
                }
                view.revert()?;
            }
            view.append(TreeId::NOTES, key(1)).map(|()| answers)
        };
        let builder = ExecutorView::open(&client, None).await.unwrap();
        let answers = execute(&builder).await.unwrap();
        let (keys, trees) = (builder.keys_read(), builder.publish().await.unwrap());
        let view = ExecutorView::open_verifying(&client, base.clone(), trees.clone(), &keys).await;
        let view = view.unwrap();
        assert_eq!(execute(&view).await, Ok(answers));
        assert_eq!(view.roots().await, Ok(trees));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reverted_write_of_a_key_outside_the_field_leaves_the_block_verifiable() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("a", Access::Committer).await;
    let base = fill(&client).await;
    let execute = async |view: &ExecutorView| {
        view.checkpoint()?;
        let write = Write::default().with(SET, [key(20), Field::new([0xff; 32])]);
        let refusal = view.submit(vec![write.into()]).await.remove(0).unwrap_err();
        assert_eq!(refusal.code, Code::InvalidArgument);
        view.roots().await?;
        view.revert().and(view.append(TreeId::NOTES, key(1)))
    };
    let builder = ExecutorView::open(&client, None).await.unwrap();
    execute(&builder).await.unwrap();
    let (keys, trees) = (builder.keys_read(), builder.publish().await.unwrap());
    let view = ExecutorView::open_verifying(&client, base, trees.clone(), &keys).await.unwrap();
    execute(&view).await.unwrap();
    assert_eq!(view.roots().await, Ok(trees));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_has_each_key_once() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("a", Access::Committer).await;
    let base = fill(&client).await;
    let options = ViewOptions { cached_keys: 20, ..<_>::default() };
    let mut view = ExecutorView::at(&client, base, options).unwrap();
    for n in 0..20 {
        // Each key is listed before its value is cached, after that, and again by a branch.
        for slot in (0..=n).map(key) {
            let read = || vec![Read::Values { tree: MAP, keys: vec![slot] }.into()];
            view.submit(read()).await.remove(0).unwrap();
            view = view.branch().unwrap();
            view.submit(read()).await.remove(0).unwrap();
            view.get(MAP, slot).await.unwrap();
        }
        // These turn the cache over.
        let sibling = view.branch().unwrap();
        for other in 0..15 {
            sibling.get(MAP, key(1000 + 15 * n + other)).await.unwrap();
        }
        assert_eq!(view.keys_read(), KeyList(vec![(MAP, (0..=n).map(key).collect())]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_may_revert_any_number_of_blind_puts() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("a", Access::Committer).await;
    let base = fill(&client).await;
    let execute = async |view: &ExecutorView| {
        view.checkpoint()?;
        (0..20_000).try_for_each(|n| view.put(MAP, key(n), key(1)))?;
        let mut seen = Vec::new();
        for (value, end) in [(2, ExecutorView::keep as fn(&_) -> _), (3, ExecutorView::revert)] {
            view.checkpoint().and(view.put(MAP, key(5), key(value))).and(end(view))?;
            seen.push(view.get(MAP, key(5)).await?);
        }
        view.revert().and(view.append(TreeId::NOTES, key(1)))?;
        Ok::<_, Error>((seen, view.roots().await?))
    };
    let builder = ExecutorView::open(&client, None).await.unwrap();
    let built = execute(&builder).await.unwrap();
    let (keys, trees) = (builder.keys_read(), builder.publish().await.unwrap());
    assert_eq!((keys.key_count(), &built.0), (0, &vec![Some(key(2)); 2]));
    let view = ExecutorView::open_verifying(&client, base, trees, &keys).await.unwrap();
    assert_eq!(execute(&view).await, Ok(built));
    assert_eq!(view.get(MAP, key(5)).await.unwrap_err().code, Code::Unavailable);
}
