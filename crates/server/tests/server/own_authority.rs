//! An operator's own authority: a root, an intermediate, and other keys and names than ours.

use crate::support::*;
use forkwood_client::{AdminCommand, Client, ClientConfig, TlsFiles};
use forkwood_server::{ServerConfig, credentials::Access};
use forkwood_trees::*;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth},
    IsCa, KeyPair,
};
use std::{
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{TlsConnector, client::TlsStream, rustls};

pub const DAY: Duration = Duration::from_secs(24 * 3600);

pub struct Company {
    dir: PathBuf,
    pub intermediate: CertifiedIssuer<'static, KeyPair>,
    /// The same intermediate, for a further day.
    pub renewed: String,
    /// And one that ended yesterday.
    pub ended: String,
}

fn named(name: &str, hosts: &[String]) -> CertificateParams {
    let mut params = CertificateParams::new(hosts).unwrap();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::OrganizationName, "Example Ltd");
    params.distinguished_name.push(DnType::CommonName, name);
    params
}

impl Company {
    /// `life` is that of the intermediate certificate.
    pub fn new(dir: PathBuf, life: Duration) -> Self {
        let authority = |name| {
            let mut params = named(name, &[]);
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            (params, KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap())
        };
        let ((root, root_key), (mut params, key)) = (authority("Root"), authority("Databases"));
        params.not_after = (SystemTime::now() + life).into();
        let root = CertifiedIssuer::self_signed(root, root_key).unwrap();
        fs::create_dir(&dir).unwrap();
        fs::write(dir.join("root.crt"), root.pem()).unwrap();
        let [renewed, ended] =
            [params.not_after + DAY, (SystemTime::now() - DAY).into()].map(|end| {
                let mut twin = params.clone();
                twin.not_after = end;
                twin.signed_by(&key, &root).unwrap().pem()
            });
        Self {
            dir,
            renewed,
            ended,
            intermediate: CertifiedIssuer::signed_by(params, key, &root).unwrap(),
        }
    }

    pub fn issue(&self, name: &str, unit: &str, hosts: &[String], life: Duration) -> TlsFiles {
        let mut params = named(name, hosts);
        params.distinguished_name.push(DnType::OrganizationalUnitName, unit);
        params.extended_key_usages = vec![ClientAuth, ServerAuth];
        if unit == "peer" {
            let uri = forkwood_server::cluster_uri("test").parse().unwrap();
            params.subject_alt_names.push(rcgen::SanType::URI(uri));
        }
        params.not_after = (SystemTime::now() + life).into();
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
        let leaf = params.signed_by(&key, &self.intermediate).unwrap();
        let file = |end| self.dir.join(format!("{name}.{end}"));
        fs::write(file("crt"), leaf.pem() + &self.intermediate.pem()).unwrap();
        fs::write(file("key"), key.serialize_pem()).unwrap();
        TlsFiles { ca: self.dir.join("root.crt"), cert: file("crt"), key: file("key") }
    }
}

/// Restarts a cluster under the company's authority. Also gives a client's settings from before.
pub async fn cluster_of_a_company(servers: u64) -> (Cluster, Company, ClientConfig) {
    move_to_a_company(Cluster::of(servers).await).await
}

async fn move_to_a_company(mut cluster: Cluster) -> (Cluster, Company, ClientConfig) {
    let servers = cluster.configs.len() as u64;
    let company = Company::new(cluster.dir.path().join("company"), DAY * 365);
    for id in 1..=servers {
        cluster.stop(id).await;
        let config = &mut cluster.configs[id as usize - 1];
        config.tls = Some(company.issue(&format!("db {id}"), "peer", &[host_of(config)], DAY));
    }
    (1..=servers).for_each(|id| cluster.start(id));
    let old = cluster.client_config("old", Access::Admin);
    (cluster, company, old)
}

fn host_of(server: &ServerConfig) -> String {
    server.member().unwrap().address.rsplit_once(':').unwrap().0.to_owned()
}

pub async fn connect(config: &ClientConfig, tls: TlsFiles) -> Result<Client> {
    Client::connect(&ClientConfig { tls: Some(tls), ..config.clone() }).await
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_replicate_and_roles_hold_under_it() {
    let (_cluster, company, old) = cluster_of_a_company(3).await;
    let holder = |name, unit| connect(&old, company.issue(name, unit, &[], DAY));
    let sequencer = holder("Block Builder", "committer").await.unwrap();
    let fork = sequencer.fork(None).await.unwrap();
    fork.write(notes(1..9)).await.unwrap();
    let block = fork.commit(vec![]).await.unwrap();

    let reader = holder("Explorer", "reader").await.unwrap();
    for id in 1..=3 {
        until(async || reader.on(id).tip().await.is_ok_and(|tip| tip == block)).await;
    }
    let refusal = reader.fork(None).await.unwrap().commit(vec![]).await.unwrap_err();
    assert_eq!(refusal.code, Code::PermissionDenied);
    assert_eq!(holder("Printer", "Facilities").await.err().unwrap().code, Code::PermissionDenied);
    let of_the_old_authority =
        TlsFiles { ca: company.dir.join("root.crt"), ..old.tls.clone().unwrap() };
    assert!(connect(&ClientConfig { retry_ms: 0, ..old }, of_the_old_authority).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_that_runs_out_stops_working_on_a_connection_that_is_open() {
    let (_cluster, company, config) = cluster_of_a_company(1).await;
    // However slow the machine, one of these lives is long enough to open a fork.
    let mut life = Duration::from_secs(1);
    let (client, fork) = loop {
        life *= 2;
        assert!(life < Duration::from_secs(120), "no fork ever opened");
        if let Ok(client) = connect(&config, company.issue("Temp", "committer", &[], life)).await
            && let Ok(fork) = client.fork(None).await
        {
            break (client, fork);
        }
    };
    until(async || client.tip().await.is_err_and(|e| e.message.contains("expired"))).await;
    assert_eq!(fork.commit(vec![]).await.unwrap_err().code, Code::PermissionDenied);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_has_renewed_in_time_is_not_refused_at_the_old_certificate_s_end() {
    let (_cluster, company, config) = cluster_of_a_company(1).await;
    let renewed = with_a_short_life(async |life| {
        let end = SystemTime::now() + life * 6;
        let tls = company.issue("Temp", "committer", &[], life * 6);
        let client = connect(&config, tls).await.ok()?;
        let fork = client.fork(None).await.ok()?;
        company.issue("Temp", "committer", &[], DAY);
        (SystemTime::now() + Duration::from_secs(8) < end).then_some((client, fork, end))
    });
    let (client, fork, end) = renewed.await;
    until(async || SystemTime::now() > end).await;
    client.tip().await.unwrap();
    fork.commit(vec![]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn another_identitys_certificate_in_a_clients_files_ends_none_of_its_forks() {
    let (_cluster, company, config) = cluster_of_a_company(1).await;
    let [own, other] = [("Own", Duration::from_secs(59)), ("Other", DAY)]
        .map(|(name, life)| company.issue(name, "committer", &[], life));
    let client = connect(&config, own.clone()).await.unwrap();
    let fork = client.fork(None).await.unwrap();
    fs::copy(other.cert, own.cert).unwrap();
    fs::copy(other.key, own.key).unwrap();
    // Twice as long as the files take to be noticed.
    tokio::time::sleep(Duration::from_secs(4)).await;
    fork.commit(vec![]).await.unwrap();
}

/// Gives a connection on which the server has spoken HTTP/2, unless it refuses the certificate.
pub async fn greet(server: &str, tls: &Arc<rustls::ClientConfig>) -> Option<TlsStream<TcpStream>> {
    let tcp = TcpStream::connect(server).await.ok()?;
    let name = tcp.peer_addr().ok()?.ip().into();
    let mut socket = TlsConnector::from(tls.clone()).connect(name, tcp).await.ok()?;
    socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.ok()?;
    socket.read_u8().await.ok().map(|_| socket)
}

/// Answers the server's pings, so that only the certificate can end the connection.
pub async fn stay_connected(server: &str, tls: TlsFiles) -> Option<tokio::task::JoinHandle<()>> {
    let tcp = TcpStream::connect(server).await.ok()?;
    let name = tcp.peer_addr().ok()?.ip().into();
    let tls = TlsConnector::from(Arc::new(tls.for_client().unwrap()));
    let (calls, mut connection) =
        h2::client::handshake(tls.connect(name, tcp).await.ok()?).await.ok()?;
    let mut pings = connection.ping_pong().unwrap();
    let open = tokio::spawn(async move { drop((connection.await, calls)) });
    pings.ping(h2::Ping::opaque()).await.ok().map(|_| open)
}

/// However slow the machine, one of these lives is long enough for `start`.
pub async fn with_a_short_life<T>(mut start: impl AsyncFnMut(Duration) -> Option<T>) -> T {
    for life in [2, 4, 8, 16, 32, 64].map(Duration::from_secs) {
        if let Some(started) = start(life).await {
            return started;
        }
    }
    panic!("no certificate lived long enough");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_ends_after_the_certificate_of_either_end() {
    let (mut cluster, company, config) = move_to_a_company(Cluster::of(1).await).await;
    let server = &config.servers[0];
    let lasting = async || {
        let tls = company.issue("Lasting", "reader", &[], DAY);
        connect(&config, tls.clone()).await.ok()?;
        stay_connected(server, tls).await
    };
    let stays = lasting().await.unwrap();
    for role in ["reader", "peer"] {
        let start =
            async |life| stay_connected(server, company.issue("Temp", role, &[], life)).await;
        let open = with_a_short_life(start).await;
        until(async || open.is_finished()).await;
    }
    assert!(!stays.is_finished());

    let open = with_a_short_life(async |life| {
        cluster.stop(1).await;
        let host = host_of(&cluster.configs[0]);
        cluster.configs[0].tls = Some(company.issue("db 1", "peer", &[host], life));
        cluster.start(1);
        lasting().await
    });
    let open = open.await;
    until(async || open.is_finished()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_revokes_the_name_in_the_certificate_once_no_member_shares_it() {
    let (mut cluster, company, config) =
        move_to_a_company(Cluster::configured(1, 2, |_| {}).await).await;
    cluster.stop(3).await;
    cluster.configs[2].tls = cluster.configs[1].tls.clone();
    cluster.start(3);
    let admin = connect(&config, company.issue("Operator", "admin", &[], DAY)).await.unwrap();
    for id in [2, 3] {
        until(async || admin.status_of(id).await.is_ok_and(|it| it.ready)).await;
    }
    let remove = async |id| {
        admin.on(1).administer(AdminCommand::RemoveServer(id)).await.unwrap();
        admin.status_of(1).await.unwrap().revoked
    };
    assert!(remove(2).await.is_empty());
    cluster.stop(3).await;
    assert_eq!(remove(3).await, ["db 2"]);
}

/// Has the first server trust one more authority, and connects as an identity of that.
async fn guest_of(
    cluster: &Cluster,
    role: &str,
    life: Duration,
) -> Option<tokio::task::JoinHandle<()>> {
    let end = SystemTime::now() + life;
    let other = Company::new(cluster.dir.path().join(format!("{role} {life:?}")), life);
    let (server, ca) = (&cluster.configs[0], cluster.configs[0].tls.clone().unwrap().ca);
    let both = [&ca, &other.dir.join("root.crt")].map(|file| fs::read(file).unwrap());
    fs::write(&ca, both.concat()).unwrap();
    let (tls, mut open) = (TlsFiles { ca, ..other.issue("Guest", role, &[], DAY) }, None);
    until(async || {
        open = stay_connected(&server.members[0].address, tls.clone()).await;
        open.is_some() || SystemTime::now() > end
    })
    .await;
    open
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_ends_when_its_authority_is_no_longer_trusted() {
    let cluster = Cluster::of(1).await;
    let ca = cluster.configs[0].tls.clone().unwrap().ca;
    let (own, config) = (fs::read(&ca).unwrap(), cluster.client_config("own", Access::Admin));
    let stays = stay_connected(&config.servers[0], config.tls.unwrap()).await.unwrap();
    for role in ["admin", "peer"] {
        let open = guest_of(&cluster, role, DAY).await.unwrap();
        fs::write(&ca, &own).unwrap();
        until(async || open.is_finished()).await;
    }
    assert!(!stays.is_finished());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_ends_after_its_intermediate_certificate() {
    let cluster = Cluster::of(1).await;
    let open = with_a_short_life(async |life| guest_of(&cluster, "admin", life).await).await;
    until(async || open.is_finished()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_with_a_renewed_intermediate_outlasts_the_old_one() {
    let cluster = Cluster::of(1).await;
    let (config, ca) =
        (cluster.client_config("own", Access::Admin), cluster.configs[0].tls.clone().unwrap().ca);
    let started = with_a_short_life(async |life| {
        let end = SystemTime::now() + life * 8;
        let other = Company::new(cluster.dir.path().join(format!("{life:?}")), life * 8);
        let read = |file: &PathBuf| fs::read_to_string(file).unwrap();
        fs::write(&ca, read(&ca) + &read(&other.dir.join("root.crt"))).unwrap();
        let [both, late] = ["Both", "Late"]
            .map(|name| TlsFiles { ca: ca.clone(), ..other.issue(name, "reader", &[], DAY) });
        fs::write(&both.cert, read(&both.cert) + &other.renewed).unwrap();
        until(async || stay_connected(&config.servers[0], both.clone()).await.is_some()).await;
        let clients =
            [connect(&config, both).await.ok()?, connect(&config, late.clone()).await.ok()?];
        fs::write(&late.cert, read(&late.cert).replace(&other.intermediate.pem(), &other.renewed))
            .unwrap();
        (SystemTime::now() + Duration::from_secs(8) < end).then_some((clients, end))
    });
    let ([both, late], end) = started.await;
    until(async || SystemTime::now() > end + Duration::from_secs(1)).await;
    assert_eq!((both.tip().await.err(), late.tip().await.err()), (None, None));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_file_takes_the_place_of_no_good_certificate() {
    let (cluster, company, config) = cluster_of_a_company(1).await;
    let reader = company.issue("Explorer", "reader", &[], DAY);
    connect(&config, reader.clone()).await.unwrap();
    let tls = Arc::new(reader.for_client().unwrap());
    let expired = company.issue("Old", "peer", &[host_of(&cluster.configs[0])], Duration::ZERO);
    // Certificates count whole seconds.
    tokio::time::sleep(Duration::from_secs(2)).await;
    for files in [reader, cluster.configs[0].tls.clone().unwrap()] {
        fs::copy(&expired.cert, files.cert).unwrap();
        fs::copy(&expired.key, files.key).unwrap();
    }
    // Twice as long as the files take to be noticed.
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(greet(&config.servers[0], &tls).await.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewed_server_replaces_its_links_to_peers_one_by_one_before_the_old_end() {
    let (mut cluster, company, config) = cluster_of_a_company(1).await;
    let host = [host_of(&cluster.configs[0])];
    let reader = company.issue("Explorer", "reader", &[], DAY);
    connect(&config, reader.clone()).await.unwrap();
    let started = with_a_short_life(async |life| {
        cluster.stop(1).await;
        let end = SystemTime::now() + life * 15;
        cluster.configs[0].tls = Some(company.issue("db 1", "peer", &host, life * 15));
        cluster.start(1);
        connect(&config, reader.clone()).await.ok()?;
        let client = stay_connected(&config.servers[0], reader.clone()).await?;
        let (peer, mut links) = (company.issue("db 2", "peer", &[], DAY), Vec::new());
        for _ in 0..40 {
            links.push(stay_connected(&config.servers[0], peer.clone()).await?);
        }
        (SystemTime::now() + Duration::from_secs(20) < end).then_some((client, links, end))
    });
    let (client, links, end) = started.await;
    let open = || links.iter().filter(|link| !link.is_finished()).count();
    assert_eq!(open(), links.len(), "a new link would end as soon");
    company.issue("db 1", "peer", &host, DAY);
    until(async || open() < links.len()).await;
    assert!(SystemTime::now() < end && open() > 0, "all were cut together");
    assert!(!client.is_finished());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_certificate_cannot_come_back_by_resuming_its_session() {
    let (_cluster, company, config) = cluster_of_a_company(1).await;
    connect(&config, company.issue("Explorer", "reader", &[], DAY)).await.unwrap();
    let tls = with_a_short_life(async |life| {
        let mut tls = company.issue("Temp", "peer", &[], life).for_client().unwrap();
        tls.resumption = rustls::client::Resumption::default();
        let tls = Arc::new(tls);
        greet(&config.servers[0], &tls).await.map(|_| tls)
    });
    let tls = tls.await;
    until(async || greet(&config.servers[0], &tls).await.is_none()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_pass_over_a_server_whose_certificate_has_run_out() {
    let (mut cluster, company, config) = cluster_of_a_company(3).await;
    let reader = company.issue("Explorer", "reader", &[], DAY);
    connect(&config, reader.clone()).await.unwrap().tip().await.unwrap();
    cluster.stop(1).await;
    let host = host_of(&cluster.configs[0]);
    cluster.configs[0].tls = Some(company.issue("db 1", "peer", &[host], Duration::ZERO));
    cluster.start(1);
    let ask_it = async || connect(&config, reader.clone()).await?.on(1).tip().await;
    until(async || ask_it().await.is_err_and(|error| error.code == Code::PermissionDenied)).await;
    // Each client has its own random order of the servers.
    for _ in 0..30 {
        connect(&config, reader.clone()).await.unwrap().tip().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_is_locked_out_does_not_take_that_for_a_verdict() {
    let mut cluster = Cluster::of(3).await;
    let (client, zero) = (cluster.admin().await, BlockNumber(0));
    let (first, fork) = (client.on(1), client.on(1).fork(None).await.unwrap());
    cluster.stop(2).await;
    cluster.stop(3).await;
    let (committed, rewound) = tokio::join!(fork.commit(vec![]), first.rewind(zero, zero));
    assert_eq!([committed, rewound].map(|it| it.unwrap_err().code), [Code::OutcomeUnknown; 2]);

    cluster.start(2);
    cluster.start(3);
    until(async || first.tip().await.is_ok()).await;
    let _servers = move_to_a_company(cluster).await;
    until(async || client.tip().await.is_err_and(|e| e.code == Code::PermissionDenied)).await;
    let (committed, rewound) = tokio::join!(fork.commit(vec![]), client.rewind(zero, zero));
    assert_eq!([committed, rewound].map(|it| it.unwrap_err().code), [Code::OutcomeUnknown; 2]);
    assert_eq!(client.finalize(zero).await.unwrap_err().code, Code::PermissionDenied);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_that_is_resumed_under_a_renewed_certificate_commits_after_the_old_ones_end() {
    let (cluster, company, config) = cluster_of_a_company(1).await;
    let (fork, end) = with_a_short_life(async |life| {
        let client = connect(&config, company.issue("Temp", "committer", &[], life)).await.ok()?;
        let end = tokio::time::Instant::now() + life;
        let fork = client.fork(None).await.ok()?;
        company.issue("Temp", "committer", &[], DAY);
        // The client reads its files again after a second.
        tokio::time::sleep(Duration::from_millis(1100)).await;
        cluster.proxy(1).cut();
        fork.write(notes(1..4)).await.ok().map(|_| (fork, end))
    })
    .await;
    tokio::time::sleep_until(end + Duration::from_secs(1)).await;
    assert_eq!(fork.commit(vec![]).await.unwrap().trees[0].size, 3);
}
