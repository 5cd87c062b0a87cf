//! Measures each link from the ends, with ordinary sockets inside the sites.

use super::{Link, Network};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::net::UdpSocket;
use std::time::{Duration, Instant};
use std::{fmt, thread};

const PINGS: usize = 5;
const FLOOD: Duration = Duration::from_millis(600);
const PAYLOAD: usize = 1400;
/// Ethernet, IPv4 and UDP.
const HEADERS: usize = 42;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measured {
    pub from: usize,
    pub to: usize,
    /// The median of a few.
    pub round_trip_ms: f64,
    /// What arrived of a flood at twice the link's rate, headers included.
    pub mbit: f64,
}

impl Measured {
    pub fn name(&self) -> String {
        format!("{} to {}", scenario::site_name(self.from), scenario::site_name(self.to))
    }
}

impl fmt::Display for Measured {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { round_trip_ms, mbit, .. } = self;
        write!(
            formatter,
            "the link from {} has a round trip of {round_trip_ms:.1} ms and carries {mbit:.1} Mbit/s",
            self.name()
        )
    }
}

/// Times and floods every link. It takes two seconds, and should not compete with peers.
pub fn measure(network: &Network) -> Result<Vec<Measured>> {
    let round_trips = on_every_link(network, |_, near, far| round_trip_ms(near, far))?;
    let rates = on_every_link(network, mbit)?;
    let measured = network.links().iter().zip(round_trips).zip(rates);
    Ok(measured
        .map(|((link, round_trip_ms), mbit)| Measured { from: link.from, to: link.to, round_trip_ms, mbit })
        .collect())
}

fn on_every_link(
    network: &Network,
    probe: fn(&Link, &UdpSocket, &UdpSocket) -> Result<f64>,
) -> Result<Vec<f64>> {
    let socket_in = |site: usize, link: &Link| -> Result<UdpSocket> {
        let address = network.sites[site].address;
        let socket = network.sites[site].inside(move || UdpSocket::bind((address, 0)))??;
        socket.set_read_timeout(Some(Duration::from_millis(500 + u64::from(link.shape.round_trip_ms))))?;
        nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::RcvBuf, &(4 << 20))?;
        Ok(socket)
    };
    let measure = |link: &Link| {
        let (near, far) = (socket_in(link.from, link)?, socket_in(link.to, link)?);
        near.connect(far.local_addr()?)?;
        far.connect(near.local_addr()?)?;
        probe(link, &near, &far)
            .with_context(|| format!("measuring the link from {} to {}", link.from, link.to))
    };
    thread::scope(|scope| {
        let probes: Vec<_> = network.links().iter().map(|link| scope.spawn(|| measure(link))).collect();
        probes.into_iter().map(|probe| probe.join().expect("a probe panicked")).collect()
    })
}

fn round_trip_ms(near: &UdpSocket, far: &UdpSocket) -> Result<f64> {
    let ping = |_| {
        let sent = Instant::now();
        near.send(&[0]).and_then(|_| far.recv(&mut [0])).ok()?;
        far.send(&[0]).and_then(|_| near.recv(&mut [0])).ok()?;
        Some(sent.elapsed())
    };
    let mut times: Vec<_> = (0..PINGS).filter_map(ping).collect();
    times.sort();
    Ok(times.get(times.len() / 2).context("no ping came back")?.as_secs_f64() * 1e3)
}

fn mbit(link: &Link, near: &UdpSocket, far: &UdpSocket) -> Result<f64> {
    let frame_mbit = ((PAYLOAD + HEADERS) * 8) as f64 / 1e6;
    let frames_a_second = 2.0 * f64::from(link.shape.mbit.get()) / frame_mbit;
    let arrivals: Vec<Instant> = thread::scope(|scope| {
        scope.spawn(|| {
            let (start, mut sent) = (Instant::now(), 0.0);
            while start.elapsed() < FLOOD {
                while sent < start.elapsed().min(FLOOD).as_secs_f64() * frames_a_second {
                    near.send(&[0; PAYLOAD]).ok();
                    sent += 1.0;
                }
                thread::sleep(Duration::from_millis(1));
            }
        });
        std::iter::from_fn(|| far.recv(&mut [0; PAYLOAD]).ok().map(|_| Instant::now())).collect()
    });
    ensure!(arrivals.len() > 1, "nothing of a flood arrived");
    let gaps = arrivals.len() - 1;
    Ok(gaps as f64 * frame_mbit / (arrivals[gaps] - arrivals[0]).as_secs_f64())
}
