//! Listening sockets, for clients and for the monitor.

use crate::ServerConfig;
use forkwood_trees::{Code, Result};
use std::{net::SocketAddr, time::Duration};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream, lookup_host},
    time::sleep,
};

pub(crate) async fn bind(address: &str, config: &ServerConfig) -> Result<TcpListener> {
    let cannot = |why| Code::InvalidArgument.because(format!("cannot listen on {address}: {why}"));
    let resolved = lookup_host(address).await.map_err(|error| cannot(error.to_string()))?.next();
    let resolved = resolved.ok_or_else(|| cannot("it names no address".into()))?;
    if config.tls.is_none() && !resolved.ip().is_loopback() {
        return Err(cannot("beyond loopback, a server needs a [tls] section".into()));
    }
    listen(resolved).map_err(|error| cannot(error.to_string()))
}

pub(crate) async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            // Such as having no file descriptor left, which time may cure.
            Err(error) => tracing::warn!("cannot accept a connection: {error}"),
        }
        sleep(Duration::from_millis(100)).await;
    }
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    // All validators may connect in the same instant.
    socket.listen(4096)
}
