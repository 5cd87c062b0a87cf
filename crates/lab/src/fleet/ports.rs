//! Ports that stay a peer's own while it is down, even with several labs on one machine.

use anyhow::{Context, Result};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};

/// Below the range that the kernel gives to outgoing connections.
const PORTS: std::ops::Range<u16> = 17_400..32_000;

pub struct Ports {
    /// TCP.
    pub api: u16,
    /// UDP.
    pub listen: u16,
    /// The API's port number in UDP, which no peer needs. Whoever holds it owns both ports.
    _claim: UdpSocket,
}

impl Ports {
    pub fn claim(count: usize) -> Result<Vec<Self>> {
        let mut free = PORTS.step_by(2).filter_map(Self::claim_at);
        (0..count).map(|_| free.next().context("no ports are left for another peer")).collect()
    }

    fn claim_at(api: u16) -> Option<Self> {
        let claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, api)).ok()?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, api)).ok()?;
        UdpSocket::bind((Ipv4Addr::LOCALHOST, api + 1)).ok()?;
        Some(Self { api, listen: api + 1, _claim: claim })
    }
}
