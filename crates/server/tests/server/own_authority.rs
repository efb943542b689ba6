//! An operator's own authority: a root, an intermediate, and other keys and names than ours.

use crate::support::*;
use forkwood_client::{Client, ClientConfig, TlsFiles};
use forkwood_trees::*;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth},
    IsCa, KeyPair,
};
use std::{
    fs,
    path::PathBuf,
    time::{Duration, SystemTime},
};

const DAY: Duration = Duration::from_secs(24 * 3600);

struct Company {
    dir: PathBuf,
    intermediate: CertifiedIssuer<'static, KeyPair>,
}

fn named(name: &str, hosts: &[String]) -> CertificateParams {
    let mut params = CertificateParams::new(hosts).unwrap();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::OrganizationName, "Example Ltd");
    params.distinguished_name.push(DnType::CommonName, name);
    params
}

impl Company {
    fn new(dir: PathBuf) -> Self {
        let authority = |name| {
            let mut params = named(name, &[]);
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            (params, KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap())
        };
        let ((root, root_key), (params, key)) = (authority("Root"), authority("Databases"));
        let root = CertifiedIssuer::self_signed(root, root_key).unwrap();
        fs::create_dir(&dir).unwrap();
        fs::write(dir.join("root.crt"), root.pem()).unwrap();
        Self { dir, intermediate: CertifiedIssuer::signed_by(params, key, &root).unwrap() }
    }

    fn issue(&self, name: &str, unit: &str, hosts: &[String], life: Duration) -> TlsFiles {
        let mut params = named(name, hosts);
        params.distinguished_name.push(DnType::OrganizationalUnitName, unit);
        params.extended_key_usages = vec![ClientAuth, ServerAuth];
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
async fn cluster_of_a_company(servers: u64) -> (Cluster, Company, ClientConfig) {
    let mut cluster = Cluster::of(servers).await;
    let company = Company::new(cluster.dir.path().join("company"));
    for id in 1..=servers {
        cluster.stop(id).await;
        let config = &mut cluster.configs[id as usize - 1];
        let host = config.member().unwrap().address.rsplit_once(':').unwrap().0.to_owned();
        config.tls = Some(company.issue(&format!("db {id}"), "peer", &[host], DAY));
    }
    (1..=servers).for_each(|id| cluster.start(id));
    let old = cluster.client_config("old", forkwood_server::credentials::Access::Admin);
    (cluster, company, old)
}

async fn connect(config: &ClientConfig, tls: TlsFiles) -> Result<Client> {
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
