//! A revocation holds on every server.

use crate::proposals::proxy_link;
use crate::support::{Cluster, notes, server_names, until};
use forkwood_client::proto::forkwood_client::ForkwoodClient;
use forkwood_client::{AdminCommand, Client, ClientConfig};
use forkwood_disk::Simulator;
use forkwood_server::credentials::{Access, Revocations};
use forkwood_trees::{BlockNumber, Code, Read, Result};

async fn revoke(admin: &Client, name: &str) -> Result<()> {
    admin.administer(AdminCommand::Revoke(name.into())).await
}

async fn impatient(cluster: &Cluster, name: &str, role: Access) -> Client {
    let config = ClientConfig { retry_ms: 0, ..cluster.client_config(name, role) };
    Client::connect(&config).await.unwrap()
}

/// A server needs no peer for this.
async fn read_on(client: &Client, id: u64) -> Result<()> {
    client.on(id).read(BlockNumber(0), vec![Read::Roots]).await.remove(0).map(drop)
}

/// Fails if the server answers even once before that.
async fn until_refused(thief: &Client, id: u64) {
    until(async || read_on(thief, id).await.unwrap_err() == Revocations::refusal("thief")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_was_down_serves_nobody_until_it_has_the_revocations() {
    let mut cluster = Cluster::configured(1, 1, |_| {}).await;
    let (admin, thief) = (cluster.admin().await, impatient(&cluster, "thief", Access::Admin).await);
    read_on(&thief, 2).await.unwrap();
    cluster.stop(2).await;
    revoke(&admin, "thief").await.unwrap();
    cluster.stop(1).await;

    cluster.start(2);
    until(async || admin.status_of(2).await.is_ok_and(|it| it.revoked.is_empty())).await;
    until(async || read_on(&thief, 2).await.unwrap_err().message.contains("yet to catch up")).await;
    assert!(thief.on(2).fork(Some(BlockNumber(0))).await.is_err());
    assert!(thief.on(2).administer(AdminCommand::Drain(true)).await.is_err());

    cluster.start(1);
    until_refused(&thief, 2).await;
    read_on(&admin, 2).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_state_has_the_revocations() {
    let mut cluster = Cluster::configured(1, 1, |_| {}).await;
    let thief = impatient(&cluster, "thief", Access::Reader).await;
    cluster.stop(2).await;
    revoke(&cluster.admin().await, "THIEF").await.unwrap();
    std::fs::remove_dir_all(&cluster.configs[1].data_dir).unwrap();
    cluster.start(2);
    until_refused(&thief, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_fork_takes_nothing_after_the_revocation() {
    let cluster = Cluster::of(1).await;
    let thief = impatient(&cluster, "thief", Access::Committer).await;
    let (fork, admin) = (thief.fork(None).await.unwrap(), cluster.admin().await);
    fork.write(notes(1..4)).await.unwrap();
    revoke(&admin, "thief").await.unwrap();
    assert!(fork.sizes().await.unwrap_err().message.contains("is revoked"));
    assert!(fork.commit(Vec::new()).await.is_err());
    assert_eq!(admin.tip().await.unwrap().number, BlockNumber(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_on_a_server_that_cannot_apply_the_revocation_makes_no_block() {
    let mut cluster = Cluster::configured(1, 1, |_| {}).await;
    cluster.stop(2).await;
    let dir = cluster.configs[1].data_dir.clone();
    let disk = Simulator::new(&dir).unwrap();
    cluster.configs[1].disk = disk.disk();
    cluster.start(2);
    let (admin, thief) =
        (cluster.admin().await.on(1), cluster.client("thief", Access::Committer).await);
    until(async || admin.status_of(2).await.is_ok_and(|status| status.ready)).await;
    let fork = thief.on(2).fork(None).await.unwrap();
    let hang = disk.hang_under(&dir.join("layers"));
    // The follower gets stuck on a block, which is dropped again.
    let block = admin.fork(None).await.unwrap();
    block.write(notes(1..4)).await.unwrap();
    admin.rewind(block.commit(Vec::new()).await.unwrap().number, BlockNumber(0)).await.unwrap();
    revoke(&admin, "thief").await.unwrap();
    assert!(fork.commit(Vec::new()).await.is_err());
    assert_eq!(admin.tip().await.unwrap().number, BlockNumber(0));
    drop(hang);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_voter_that_is_left_running_serves_nobody_who_is_revoked_later() {
    let cluster = Cluster::of(3).await;
    let (admin, thief) = (cluster.admin().await, impatient(&cluster, "thief", Access::Admin).await);
    read_on(&thief, 3).await.unwrap();
    admin.administer(AdminCommand::RemoveServer(3)).await.unwrap();
    revoke(&admin.on(1), "thief").await.unwrap();
    let refusal = read_on(&thief, 3).await.unwrap_err();
    assert!(refusal.message.contains("not one of the cluster's voters"), "{refusal}");
    assert!(thief.on(3).fork(Some(BlockNumber(0))).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn what_one_config_of_an_earlier_release_revokes_holds_everywhere_and_outlasts_it() {
    let mut cluster = Cluster::configured(1, 1, |_| {}).await;
    let thief = impatient(&cluster, "thief", Access::Reader).await;
    cluster.stop(2).await;
    cluster.configs[1].revoked.insert("thief".to_owned().try_into().unwrap());
    cluster.start(2);
    let admin = cluster.admin().await;
    until(async || admin.status_of(2).await.is_ok_and(|it| it.ready)).await;
    cluster.configs[1].revoked.clear();
    for id in [1, 2] {
        cluster.stop(id).await;
    }
    for id in [1, 2] {
        cluster.start(id);
        until_refused(&thief, id).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slip_the_caller_itself_and_a_member_are_not_revoked() {
    let mut cluster = Cluster::configured(1, 2, |_| {}).await;
    cluster.stop(2).await;
    cluster.stop(3).await;
    cluster.configs[1].tls = cluster.configs[2].tls.clone();
    cluster.start(2);
    let admin = cluster.admin().await;
    until(async || admin.status_of(2).await.is_ok_and(|it| it.ready)).await;
    let assert_refused = async |name, words| {
        let refusal = revoke(&admin, name).await.unwrap_err();
        assert_eq!(refusal.code, Code::InvalidArgument);
        assert!(refusal.message.contains(words), "{refusal}");
    };
    assert_refused("v-17 ", "space at one end").await;
    assert_refused("v-17, v-18", "one whole name").await;
    assert_refused("Admin", "last admin").await;
    assert_refused("node-1", "admin remove 1").await;
    // A server that answers has the name that it shows.
    assert_refused("node-3", "admin remove 2").await;
    revoke(&admin, "node-2").await.unwrap();
    cluster.stop(2).await;
    // A silent one keeps the name that it showed last.
    assert_refused("node-3", "admin remove 2").await;
    admin.administer(AdminCommand::RemoveServer(2)).await.unwrap();
    assert_refused("node-3", "admin remove 3").await;
    admin.administer(AdminCommand::RemoveServer(3)).await.unwrap();
    revoke(&admin, "node-3").await.unwrap();
    assert_eq!(admin.status_of(1).await.unwrap().revoked, ["node-2", "node-3"]);
}

/// Removes a follower that runs on, and then revokes a client that has read from it.
async fn assert_a_removed_follower_serves_no_thief(is_cut_off: bool) {
    let mut cluster = Cluster::configured(1, 1, |_| {}).await;
    let link = proxy_link(&mut cluster, 1, 2).await;
    cluster.stop(1).await;
    cluster.start(1);
    let (admin, thief) =
        (cluster.admin().await, impatient(&cluster, "thief", Access::Reader).await);
    until(async || admin.on(2).tip().await.is_ok() && read_on(&thief, 2).await.is_ok()).await;
    let fork = thief.on(2).fork(Some(BlockNumber(0))).await.unwrap();
    let mut stub = ForkwoodClient::new(cluster.channel_to(2, "thief", Access::Reader).await);
    let mut tips = stub.watch_tip(tonic::Request::new(<_>::default())).await.unwrap().into_inner();
    link.set_paused(is_cut_off);
    admin.on(1).administer(AdminCommand::RemoveServer(2)).await.unwrap();
    link.set_paused(false);
    revoke(&admin.on(1), "thief").await.unwrap();
    let refused = until(async || read_on(&thief, 2).await.is_err());
    let patience = std::time::Duration::from_secs(10);
    tokio::time::timeout(patience, refused).await.expect("it serves the thief");
    let ended = async {
        until(async || fork.sizes().await.is_err()).await;
        while let Ok(Some(_)) = tips.message().await {}
    };
    tokio::time::timeout(4 * patience, ended).await.expect("what the thief had opened stays");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_follower_serves_nobody_who_is_revoked_later() {
    Box::pin(assert_a_removed_follower_serves_no_thief(false)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_was_out_of_reach_at_its_removal_serves_nobody_who_is_revoked_later() {
    Box::pin(assert_a_removed_follower_serves_no_thief(true)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_had_a_revoked_certificate_for_a_while_serves_again() {
    let mut cluster = Cluster::configured(1, 1, |_| {}).await;
    let admin = impatient(&cluster, "admin", Access::Admin).await;
    // Server 2 must not hear of that before it has taken the certificate.
    cluster.configs[0].revoked.insert("mistake".to_owned().try_into().unwrap());
    let (own, dir) = (cluster.configs[1].tls.clone().unwrap(), cluster.dir.path().to_owned());
    let authority = forkwood_cluster::Authority::open(&dir.join("authority")).unwrap();
    let host = cluster.configs[1].member().unwrap().address.rsplit_once(':').unwrap().0.to_owned();
    for (name, serves) in [("mistake", false), ("mended", true)] {
        let files = authority.issue(&dir, name, Access::Peer, &server_names(&host), 1);
        let files = files.unwrap();
        std::fs::copy(dir.join(files.cert), &own.cert).unwrap();
        std::fs::copy(dir.join(files.key), &own.key).unwrap();
        // Its old links would last, and it reads its files only now and then.
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        cluster.stop(1).await;
        cluster.start(1);
        until(async || read_on(&admin, 2).await.is_ok() == serves).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_cluster_at_a_dead_members_address_stops_no_server() {
    let mut cluster = Cluster::configured(1, 1, |_| {}).await;
    let link = proxy_link(&mut cluster, 2, 1).await;
    cluster.stop(2).await;
    cluster.start(2);
    let reader = impatient(&cluster, "reader", Access::Reader).await;
    until(async || read_on(&reader, 2).await.is_ok()).await;
    let fork = reader.on(2).fork(Some(BlockNumber(0))).await.unwrap();
    cluster.stop(1).await;
    let other = &mut cluster.configs[0];
    (other.cluster, other.data_dir) = ("other".into(), cluster.dir.path().join("other"));
    other.revoked.insert("node-2".to_owned().try_into().unwrap());
    let (dir, address) = (cluster.dir.path(), &other.member().unwrap().address);
    let names = [address.rsplit_once(':').unwrap().0.into(), forkwood_server::cluster_uri("other")];
    let authority = forkwood_cluster::Authority::open(&dir.join("authority")).unwrap();
    let files = authority.issue(dir, "other-1", Access::Peer, &names, 1).unwrap();
    other.tls = Some(files.beside(&dir.join("server.toml")));
    forkwood_server::found(other, &<_>::default(), 256, &|_| ()).unwrap();
    cluster.start(1);
    let config =
        ClientConfig { cluster: Some("other".into()), ..cluster.client_config("a", Access::Admin) };
    Client::connect(&config).await.unwrap().tip().await.unwrap();
    // A connection that is refused lasts a second.
    let many_refusals = link.connections_accepted() + 20;
    until(async || link.connections_accepted() > many_refusals).await;
    for _ in 0..50 {
        read_on(&reader, 2).await.unwrap();
        fork.sizes().await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

/// The leader gets no answer from the leaver, and stops as soon as that is no member.
async fn assert_a_removal_that_is_cut_short_ends_the_key(voters: u64) {
    let mut cluster = Cluster::configured(voters, 3 - voters, |_| {}).await;
    let mut links = Vec::new();
    for id in [1, 2] {
        links.push(proxy_link(&mut cluster, id as usize, 3).await);
        cluster.stop(id).await;
        cluster.start(id);
    }
    let admin = cluster.admin().await.on(1);
    let leaver = impatient(&cluster, "node-3", Access::Peer).await.on(1);
    until(async || leaver.tip().await.is_ok()).await;
    until(async || admin.administer(AdminCommand::HandOver(1)).await.is_ok()).await;
    links.iter().for_each(|link| link.set_paused(true));
    let is_out = until(async || admin.refresh_servers().await.is_ok_and(|all| all.len() == 2));
    let removal = async {
        admin.administer(AdminCommand::RemoveServer(3)).await.unwrap();
        std::future::pending().await
    };
    tokio::select! { () = is_out => {}, () = removal => {} }
    assert!(leaver.tip().await.is_err(), "the key of a server that is no member gets the tip");
    cluster.stop(1).await;
    cluster.start(1);
    until(async || admin.tip().await.is_ok()).await;
    assert_eq!(leaver.tip().await, Err(Revocations::refusal("node-3")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_followers_key_ends_with_its_membership() {
    Box::pin(assert_a_removal_that_is_cut_short_ends_the_key(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voters_key_ends_with_its_membership() {
    Box::pin(assert_a_removal_that_is_cut_short_ends_the_key(3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_takes_its_own_removal_reports_it() {
    let cluster = Cluster::configured(3, 1, |_| {}).await;
    let admin = cluster.admin().await;
    admin.administer(AdminCommand::HandOver(2)).await.unwrap();
    // A follower, a voter that follows, and the leader.
    for id in [4, 3, 2] {
        admin.on(id).administer(AdminCommand::RemoveServer(id)).await.unwrap();
    }
    admin.on(1).tip().await.unwrap();
    assert_eq!(admin.status_of(1).await.unwrap().revoked, ["node-2", "node-3", "node-4"]);
}
