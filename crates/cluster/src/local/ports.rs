//! Finds loopback ports that are still free when a server starts, or starts again.

use socket2::{Domain, Socket, Type};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};

/// Below the ports that systems give to outgoing connections.
const PORTS: std::ops::Range<u16> = 12_000..32_000;
const TRIES: usize = 200;

pub fn free_address() -> io::Result<SocketAddr> {
    let try_one = || reserve((Ipv4Addr::LOCALHOST, rand::random_range(PORTS)).into());
    (1..TRIES).find_map(|_| try_one().ok()).map_or_else(try_one, Ok)
}

/// Leaves a closed connection on the port. For a minute that makes this function pass over it, in
/// any process, but does not stop a server, which listens with `SO_REUSEADDR`.
fn reserve(address: SocketAddr) -> io::Result<SocketAddr> {
    let listener = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    listener.bind(&address.into())?;
    listener.set_reuse_address(true)?;
    listener.listen(1)?;
    let _closes_last = TcpStream::connect(address)?;
    drop(listener.accept()?);
    Ok(address)
}
