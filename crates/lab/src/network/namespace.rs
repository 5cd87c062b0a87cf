//! A site's network namespace, whose only way out is a wire that the relay listens on.
//!
//! Both ends of a veth pair stay inside the namespace. The site routes through `uplink`; the other end, `wire`,
//! has no address and only a packet socket. Every uplink has the same hardware address and ARP is off, so a frame
//! can be passed from one site's wire to another's as it is.

use anyhow::{Context, Result, ensure};
use nix::libc;
use nix::sched::{CloneFlags, unshare};
use nix::sys::socket::{self, AddressFamily, SockFlag, SockProtocol, SockType, sockopt};
use nix::sys::time::TimeVal;
use std::fs::{self, File};
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::process::Command;

/// Frames on a wire start with the kernel's offload header, which carries unfinished checksums across.
pub const OFFLOAD_HEADER: usize = 10;

/// The third byte of the IPv4 destination, behind the offload and Ethernet headers.
const DESTINATION_SITE: usize = OFFLOAD_HEADER + 14 + 18;

/// From the range that RFC 2544 sets aside for benchmarks.
pub fn address(site: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, site as u8, 1)
}

pub fn destination(frame: &[u8]) -> Option<usize> {
    frame.get(DESTINATION_SITE).map(|&site| site.into())
}

/// Lets this process make network namespaces without being root, by entering a user namespace.
/// The kernel allows that only while the process has a single thread.
pub fn gain_rights() -> Result<()> {
    if has_rights() {
        return Ok(());
    }
    let (user, group) = (nix::unistd::geteuid(), nix::unistd::getegid());
    let enter = || -> io::Result<()> {
        unshare(CloneFlags::CLONE_NEWUSER)?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
        fs::write("/proc/self/gid_map", format!("0 {group} 1"))
    };
    enter().context(super::NO_NAMESPACES)
}

fn has_rights() -> bool {
    const NET_ADMIN_NET_RAW_SYS_ADMIN: u64 = 1 << 12 | 1 << 13 | 1 << 21;
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let held =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("CapEff:")?.trim(), 16).ok());
    held.is_some_and(|held| held & NET_ADMIN_NET_RAW_SYS_ADMIN == NET_ADMIN_NET_RAW_SYS_ADMIN)
}

/// Moves the calling thread into a new namespace for the site, and returns the site's wire.
pub fn enter(site: usize) -> Result<File> {
    unshare(CloneFlags::CLONE_NEWNET).context("making a network namespace")?;
    ip("link set lo up")?;
    // One segment at a time, or the kernel would hand the relay 64 KiB frames.
    ip("link add name uplink address 02:00:00:00:00:01 gso_max_segs 1 type veth peer name wire")?;
    ip("link set wire arp off up")?;
    ip("link set uplink arp off up")?;
    ip(&format!("address add {}/16 dev uplink", address(site)))?;
    open_wire().context("opening a packet socket")
}

fn ip(arguments: &str) -> Result<()> {
    // An ordinary user's path often lacks the administrator's folders.
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    let output =
        Command::new("ip").env("PATH", path).args(arguments.split(' ')).output().context("running `ip`")?;
    ensure!(output.status.success(), "`ip {arguments}`: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

fn open_wire() -> Result<File> {
    let wire =
        socket::socket(AddressFamily::Packet, SockType::Raw, SockFlag::SOCK_CLOEXEC, SockProtocol::EthIp)?;
    let mut interfaces = nix::ifaddrs::getifaddrs()?.filter(|interface| interface.interface_name == "wire");
    let address = interfaces.find_map(|interface| interface.address?.as_link_addr().copied());
    keep_offload_headers(&wire)?;
    socket::bind(wire.as_raw_fd(), &address.context("the wire has no hardware address")?)?;
    socket::setsockopt(&wire, sockopt::RcvBuf, &(4 << 20))?;
    socket::setsockopt(&wire, sockopt::SndBuf, &(4 << 20))?;
    // Reads give up now and then, so that the relay can notice that it should stop.
    socket::setsockopt(&wire, sockopt::ReceiveTimeout, &TimeVal::new(0, 200_000))?;
    Ok(wire.into())
}

#[allow(unsafe_code, reason = "no safe wrapper knows this socket option")]
fn keep_offload_headers(wire: &OwnedFd) -> nix::Result<()> {
    const PACKET_VNET_HDR: libc::c_int = 15;
    let on: libc::c_int = 1;
    let length = size_of_val(&on) as libc::socklen_t;
    // SAFETY: the pointer and the length describe `on`, which outlives the call.
    let result = unsafe {
        libc::setsockopt(wire.as_raw_fd(), libc::SOL_PACKET, PACKET_VNET_HDR, (&raw const on).cast(), length)
    };
    nix::errno::Errno::result(result).map(drop)
}

pub const NO_NAMESPACES: &str = "cannot shape links, since this machine does not allow the network namespaces that \
    it takes (allow unprivileged user namespaces and install iproute2, or run unshaped)";
