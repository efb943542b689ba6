//! An identity ends with its authority, though rustls gives a trust anchor no dates.

use crate::{forecasts::scrape, own_authority::*, support::*};
use forkwood_client::TlsFiles;
use forkwood_server::credentials::Access;
use std::{
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio_rustls::rustls::{
    CertificateError::Expired, pki_types::UnixTime, server::danger::ClientCertVerifier,
};

fn read(file: &Path) -> String {
    fs::read_to_string(file).unwrap()
}

#[test]
fn a_chain_ends_with_its_anchor_whatever_else_is_trusted() {
    let dir = tempfile::tempdir().unwrap();
    let company = Company::new(dir.path().join("company"), DAY);
    let files = company.issue("Guest", "admin", &[], DAY * 9);
    let (chain, root) = (files.chain().unwrap(), read(&files.ca));
    let end = forkwood_proto::end_of(&chain[1]).unwrap();
    let at =
        |time: SystemTime| UnixTime::since_unix_epoch(time.duration_since(UNIX_EPOCH).unwrap());
    let anchor = company.intermediate.pem();
    for (ca, end) in [
        (anchor.clone(), end),
        (anchor.clone() + &root, end),
        (anchor + &company.renewed, end + DAY),
    ] {
        fs::write(&files.ca, ca).unwrap();
        let authorities = files.authorities().unwrap();
        let verify = |time| authorities.verify_client_cert(&chain[0], &chain[1..], at(time));
        assert_eq!(authorities.end_of_chain(&chain), Some(end));
        assert_eq!(verify(end).err(), None);
        assert_eq!(verify(end + Duration::from_secs(1)).err(), Some(Expired.into()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_server_nor_a_client_trusts_an_authority_that_has_ended() {
    let (cluster, company, config) = cluster_of_a_company(1).await;
    let (server, good) = (&config.servers[0], company.issue("Own", "admin", &[], DAY));
    connect(&config, good.clone()).await.unwrap();
    let greets = async |files: &TlsFiles| {
        greet(server, &Arc::new(files.for_client().unwrap())).await.is_some()
    };

    let [ended, live] = [("ended", Duration::ZERO), ("live", DAY)]
        .map(|(name, life)| Company::new(cluster.dir.path().join(name), life));
    let guest =
        |of: &Company| TlsFiles { ca: good.ca.clone(), ..of.issue("Guest", "admin", &[], DAY) };
    // Certificates count whole seconds.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let all = read(&good.ca) + &ended.intermediate.pem() + &live.intermediate.pem();
    fs::write(&good.ca, all).unwrap();
    until(async || greets(&guest(&live)).await).await;
    assert!(!greets(&guest(&ended)).await, "the server admits a client of an ended authority");

    let doubting = TlsFiles { ca: cluster.dir.path().join("own.crt"), ..good };
    for (anchor, is_trusted) in [(&company.renewed, true), (&company.ended, false)] {
        fs::write(&doubting.ca, anchor).unwrap();
        assert_eq!(greets(&doubting).await, is_trusted);
    }
}

/// Its calls would be refused at the old end, so it must be made to connect again before that.
#[tokio::test(flavor = "multi_thread")]
async fn a_client_outlasts_an_authority_that_is_renewed_in_time() {
    let cluster = Cluster::of(1).await;
    let config = cluster.client_config("own", Access::Admin);
    let ca = cluster.configs[0].tls.clone().unwrap().ca;
    let started = with_a_short_life(async |life| {
        let end = SystemTime::now() + life * 8;
        let other = Company::new(cluster.dir.path().join(format!("{life:?}")), life * 8);
        fs::write(&ca, read(&ca) + &other.intermediate.pem()).unwrap();
        let guest = TlsFiles { ca: ca.clone(), ..other.issue("Guest", "reader", &[], DAY) };
        // Without the intermediate, whose end the client would mind.
        fs::write(&guest.cert, read(&guest.cert).replace(&other.intermediate.pem(), "")).unwrap();
        let is_in = async || stay_connected(&config.servers[0], guest.clone()).await.is_some();
        until(async || is_in().await || SystemTime::now() > end).await;
        let client = connect(&config, guest).await.ok()?;
        // Only a call opens the connection that stays.
        client.tip().await.ok()?;
        fs::write(&ca, read(&ca) + &other.renewed).unwrap();
        (SystemTime::now() + Duration::from_secs(10) < end).then_some((client, end))
    });
    let (client, end) = started.await;
    until(async || SystemTime::now() > end + Duration::from_secs(1)).await;
    assert_eq!(client.tip().await.err(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_metric_of_expiry_covers_the_authorities() {
    let cluster = Cluster::of(1).await;
    let (_client, ca) = (cluster.admin().await, cluster.configs[0].tls.clone().unwrap().ca);
    let other = Company::new(cluster.dir.path().join("other"), DAY / 24);
    fs::write(&ca, read(&ca) + &other.intermediate.pem()).unwrap();
    let end = forkwood_proto::end_of(other.intermediate.der()).unwrap();
    let end_s = end.duration_since(UNIX_EPOCH).unwrap().as_secs() as f64;
    assert_eq!(scrape(&cluster, "certificate_expiry_timestamp_seconds").await, Some(end_s));
}
