//! Which address a peer goes by.

use anyhow::{Context, Result, ensure};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};

/// Reserved for documentation, so they follow the default route.
const WORLD: [&str; 2] = ["192.0.2.1:9", "[2001:db8::1]:9"];

/// IPv4 comes first, so that all peers read a name such as `localhost` alike.
pub fn resolve(name: &str) -> Result<SocketAddr> {
    let addresses = name.to_socket_addrs().with_context(|| format!("cannot resolve {name}"))?;
    addresses.min_by_key(SocketAddr::is_ipv6).with_context(|| format!("{name} has no address"))
}

pub fn advertised(chosen: Option<&str>, join: &[String], bound: SocketAddr) -> Result<SocketAddr> {
    let address = match chosen {
        Some(name) => resolve(name)?,
        None if bound.ip().is_unspecified() => SocketAddr::new(outward(join, bound.ip()), bound.port()),
        None => bound,
    };
    ensure!(!address.ip().is_unspecified() && address.port() != 0, "no peer could reach {address}");
    Ok(address)
}

/// The local address that leads to the other peers. A machine's own name often resolves to loopback, so
/// loopback is chosen only if nothing else works, or if every contact is spelled that way.
fn outward(join: &[String], wildcard: IpAddr) -> IpAddr {
    let is_local = |name: &String| name.starts_with("127.") || name.starts_with("localhost:");
    // Connecting a UDP socket sends nothing.
    let route = |name: &str| {
        let probe = UdpSocket::bind((wildcard, 0)).ok()?;
        probe.connect(resolve(name).ok()?).ok()?;
        Some(probe.local_addr().ok()?.ip().to_canonical())
    };
    let world = WORLD.into_iter().filter(|_| join.is_empty() || !join.iter().all(is_local));
    let mut routes = join.iter().map(String::as_str).chain(world).filter_map(route);
    routes.find(|local| !local.is_loopback()).unwrap_or(Ipv4Addr::LOCALHOST.into())
}
