//! Which address a peer goes by.

use crate::contacts;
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
    let world = WORLD.into_iter().filter(|_| join.is_empty() || !join.iter().all(is_local));
    route(join.iter().map(String::as_str).chain(world), wildcard).unwrap_or(Ipv4Addr::LOCALHOST.into())
}

/// The local address that leads to the first of these that is on another machine.
fn route<'a>(names: impl Iterator<Item = &'a str>, wildcard: IpAddr) -> Option<IpAddr> {
    // Connecting a UDP socket sends nothing.
    let local = |name: &str| {
        let probe = UdpSocket::bind((wildcard, 0)).ok()?;
        probe.connect(resolve(name).ok()?).ok()?;
        Some(probe.local_addr().ok()?.ip().to_canonical())
    };
    names.filter_map(local).find(|local| !local.is_loopback())
}

/// While no contact resolves, the address that a peer goes by is a guess. This returns if one shows it to be wrong.
pub async fn until_corrected(chosen: Option<String>, join: Vec<String>, bound: IpAddr, guess: IpAddr) {
    for pause in contacts::pauses().take_while(|_| chosen.is_none() && bound.is_unspecified()) {
        let join = join.clone();
        match tokio::task::spawn_blocking(move || route(join.iter().map(String::as_str), bound)).await {
            Ok(Some(address)) if address == guess => break,
            Ok(Some(address)) => return tracing::warn!(%address, "--join leads out by another address"),
            _ => tokio::time::sleep(pause).await,
        }
    }
    std::future::pending().await
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[tokio::test]
    async fn a_guess_gives_way_to_the_route_to_a_contact() {
        let (wildcard, loopback) = (Ipv4Addr::UNSPECIFIED.into(), Ipv4Addr::LOCALHOST.into());
        let join = || vec![WORLD[0].to_string()];
        let stands = async |chosen, guess| {
            let corrected = until_corrected(chosen, join(), wildcard, guess);
            tokio::time::timeout(Duration::from_millis(100), corrected).await.is_err()
        };
        assert!(stands(Some("localhost:1".into()), loopback).await);
        match route(WORLD.into_iter().take(1), wildcard) {
            Some(right) => {
                assert!(stands(None, right).await);
                until_corrected(None, join(), wildcard, loopback).await;
            }
            None => assert!(stands(None, loopback).await),
        }
    }
}
