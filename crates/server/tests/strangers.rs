//! Callers without a certificate. They take many descriptors, so these have a process of their own.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/proxy.rs"]
mod proxy;
#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/support.rs"]
mod support;

use forkwood_client::Client;
use forkwood_server::{Limits, credentials::Access};
use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
use std::{
    io::{ErrorKind, Read},
    net::{Ipv4Addr, SocketAddr, TcpStream},
};
use support::*;
use tokio::{io::AsyncWriteExt, net::TcpSocket};

async fn small_server() -> Cluster {
    let maximum = getrlimit(Nofile).maximum;
    setrlimit(Nofile, Rlimit { current: maximum, maximum }).unwrap();
    Cluster::with_limits(1, Limits { memory_bytes: Some(2 << 30), ..Limits::default() }).await
}

/// Callers who send `bytes` and no more. `from` gives each one's address, counted from the client's.
async fn strangers(to: SocketAddr, from: fn(u32) -> u32, bytes: &[u8]) -> Vec<TcpStream> {
    let mut strangers = Vec::new();
    for number in 0..6 * 128 {
        let socket = TcpSocket::new_v4().unwrap();
        let address = Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + from(number));
        socket.bind((address, 0).into()).unwrap();
        let mut tcp = socket.connect(to).await.unwrap();
        let _or_it_was_turned_out = tcp.write_all(bytes).await;
        strangers.push(tcp.into_std().unwrap());
    }
    strangers
}

fn count_open(strangers: &[TcpStream]) -> usize {
    let is_open = |mut tcp: &TcpStream| {
        tcp.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    strangers.iter().filter(|tcp| is_open(tcp)).count()
}

/// Strangers send the first `bytes` of their hello, and then a client connects.
async fn assert_a_client_passes_strangers(from: fn(u32) -> u32, bytes: usize) {
    let cluster = small_server().await;
    let mut config = cluster.client_config("a", Access::Admin);
    config.via.clear();
    let server: SocketAddr = config.servers[0].parse().unwrap();
    let (tls, mut hello) = (config.tls.as_ref().unwrap().for_client().unwrap(), Vec::new());
    let tls = tokio_rustls::rustls::ClientConnection::new(tls.into(), server.ip().into());
    tls.unwrap().write_tls(&mut hello).unwrap();
    let strangers = strangers(server, from, &hello[..bytes.min(hello.len())]).await;
    Client::connect(&config).await.unwrap();
    let gone = strangers.len() - count_open(&strangers);
    assert_eq!(gone, 0, "the client got in only once strangers had had their time");
}

#[tokio::test(flavor = "multi_thread")]
async fn callers_that_do_not_finish_their_hello_keep_nobody_waiting() {
    for bytes in [0, 3, 100] {
        assert_a_client_passes_strangers(|_| 0, bytes).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn handshakes_that_stall_keep_no_other_address_waiting() {
    assert_a_client_passes_strangers(|_| 1, usize::MAX).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn handshakes_that_stall_keep_nobody_at_their_own_address_waiting() {
    assert_a_client_passes_strangers(|_| 0, usize::MAX).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn handshakes_that_stall_at_many_addresses_keep_nobody_waiting() {
    assert_a_client_passes_strangers(|number| 1 + number, usize::MAX).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn handshakes_that_stall_are_kept_only_as_far_as_their_bytes_fit() {
    let cluster = small_server().await;
    let server = cluster.configs[0].members[0].address.parse().unwrap();
    // Three records of a hello that would take four. Each caller then holds over 48 kB.
    let mut hello = vec![0; 3 * 16_000];
    hello[..4].copy_from_slice(&[1, 0, 0xf0, 0]);
    let record = |part| [&[22, 3, 1][..], &16_000_u16.to_be_bytes(), part].concat();
    let records = Vec::from_iter(hello.chunks(16_000).flat_map(record));
    let strangers = strangers(server, |number| number, &records).await;
    cluster.direct_client().await;
    assert!(count_open(&strangers) < 500, "they take over 24 MB");
}

#[tokio::test(flavor = "multi_thread")]
async fn strangers_keep_no_probe_from_the_monitor() {
    let cluster = small_server().await;
    let monitor = cluster.admin().await.status_of(1).await.unwrap().monitor.parse().unwrap();
    let strangers = strangers(monitor, |number| 1 + u32::from(number > 0), &[]).await;
    assert!(monitor_page(&cluster, "live").await.ends_with("alive\n"));
    // The first is alone at its address, so only its timeout ends it.
    assert_eq!(count_open(&strangers[..1]), 1, "the probe has waited out the strangers' time");
}
