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
    io::ErrorKind,
    net::{Ipv4Addr, SocketAddr},
};
use support::*;
use tokio::{io::AsyncWriteExt, net::TcpSocket};

/// Six times as many callers as have their handshakes at once, who send the first `bytes` of their
/// hello and no more. Then a client connects. Gives whether each caller has had no answer by then.
async fn strangers_ahead_of_a_client(from: Ipv4Addr, bytes: usize) -> Vec<bool> {
    let maximum = getrlimit(Nofile).maximum;
    setrlimit(Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let limits = Limits { memory_bytes: Some(2 << 30), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let mut config = cluster.client_config("a", Access::Admin);
    config.via.clear();
    let server: SocketAddr = config.servers[0].parse().unwrap();
    let (tls, mut hello) = (config.tls.as_ref().unwrap().for_client().unwrap(), Vec::new());
    let tls = tokio_rustls::rustls::ClientConnection::new(tls.into(), server.ip().into());
    tls.unwrap().write_tls(&mut hello).unwrap();
    let mut strangers = Vec::new();
    for _ in 0..6 * 128 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((from, 0).into()).unwrap();
        let mut tcp = socket.connect(server).await.unwrap();
        tcp.write_all(&hello[..bytes.min(hello.len())]).await.unwrap();
        strangers.push(tcp.into_std().unwrap());
    }
    Client::connect(&config).await.unwrap();
    let waits = |tcp: &std::net::TcpStream| {
        tcp.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    strangers.iter().map(waits).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn callers_that_do_not_finish_their_hello_keep_nobody_waiting() {
    for bytes in [0, 3, 100] {
        let waiting = strangers_ahead_of_a_client(Ipv4Addr::LOCALHOST, bytes).await;
        assert!(waiting[600], "the client got in only once the strangers had had their time");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn handshakes_that_stall_keep_no_other_address_waiting() {
    let waiting = strangers_ahead_of_a_client(Ipv4Addr::new(127, 0, 0, 2), usize::MAX).await;
    assert!(waiting.contains(&true), "the client got in only after all the strangers");
}

/// Until it has shown a certificate, nothing tells the client from the strangers.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "only after all the strangers"]
async fn handshakes_that_stall_keep_nobody_at_their_own_address_waiting() {
    let waiting = strangers_ahead_of_a_client(Ipv4Addr::LOCALHOST, usize::MAX).await;
    assert!(waiting.contains(&true), "the client got in only after all the strangers");
}
