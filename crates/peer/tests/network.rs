//! The transport, over real sockets on loopback.

use gridwise_peer::FleetFile;
use gridwise_peer::access::{Authority, Kind, Revocations, Step};
use gridwise_peer::network::Network;
use protocol::{Bytes, Event, Lane};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;

const PATIENCE: Duration = Duration::from_secs(30);

/// Has a runtime of its own, so that dropping it is as sudden as a crash.
struct Node {
    runtime: Runtime,
    network: Arc<Network>,
    address: SocketAddr,
    events: mpsc::Receiver<Event>,
}

impl Node {
    fn at(fleet: &FleetFile, version: u8, address: &str) -> Self {
        let socket = UdpSocket::bind(address).unwrap();
        let address = socket.local_addr().unwrap();
        Self::advertising(fleet, version, socket, address)
    }

    fn advertising(fleet: &FleetFile, version: u8, socket: UdpSocket, address: SocketAddr) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (sender, events) = mpsc::channel(16);
        let network = runtime.block_on(async {
            Network::open(fleet, Revocations::open(fleet, None, false), version, socket, address, sender)
                .unwrap()
        });
        Self { runtime, network, address, events }
    }

    fn new(fleet: &FleetFile) -> Self {
        Self::at(fleet, 1, "127.0.0.1:0")
    }

    fn send(&self, to: SocketAddr, lane: Lane, message: &[u8]) {
        let _inside = self.runtime.enter();
        self.network.send(to, lane, message.into());
    }

    fn receive(&mut self) -> Bytes {
        match self.runtime.block_on(async { tokio::time::timeout(PATIENCE, self.events.recv()).await }) {
            Ok(Some(Event::Received(message))) => message,
            _ => panic!("no message came"),
        }
    }

    /// Waits for a refusal, and checks that a friend's message is still the first to arrive.
    fn refuses(&mut self, fleet: &FleetFile) {
        eventually(|| self.network.counters.handshakes_refused.swap(0, Ordering::Relaxed) > 0);
        let friend = Node::new(fleet);
        friend.send(self.address, Lane::Bulk, b"friend");
        assert_eq!(*self.receive(), *b"friend");
    }
}

fn fleet() -> FleetFile {
    keys(None).1
}

fn keys(id: Option<String>) -> (Authority, FleetFile) {
    let (authority, shared, _) = Authority::generate(id, vec!["a".into(), "b".into()], &[]).unwrap();
    (authority, shared)
}

fn eventually(mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_reply_uses_the_connection_of_the_question() {
    let fleet = fleet();
    let (mut asker, mut other) = (Node::new(&fleet), Node::new(&fleet));
    asker.send(other.address, Lane::Urgent, b"question");
    assert_eq!(*other.receive(), *b"question");
    other.send(asker.address, Lane::Gossip, b"reply");
    assert_eq!(*asker.receive(), *b"reply");
    assert_eq!(asker.network.counters.connections.load(Ordering::Relaxed), 1);
}

#[test]
fn an_urgent_message_overtakes_a_file() {
    let fleet = fleet();
    let (sender, mut receiver) = (Node::new(&fleet), Node::new(&fleet));
    let piece: Vec<u8> = (0..1 << 20).map(|index: u32| (index % 251) as u8).collect();
    let (network, to, copy) = (sender.network.clone(), receiver.address, Bytes::from(&piece[..]));
    sender.runtime.spawn(async move {
        (0..16).for_each(|_| network.send(to, Lane::Bulk, copy.clone()));
        network.send(to, Lane::Urgent, b"solution"[..].into());
    });
    assert!(*receiver.receive() == *b"solution");
    (0..16).for_each(|_| assert!(*receiver.receive() == *piece));
}

#[test]
fn a_link_that_is_behind_skips_to_the_latest_solution_and_lets_a_vote_pass() {
    let fleet = fleet();
    let (sender, mut receiver) = (Node::new(&fleet), Node::new(&fleet));
    let (network, to) = (sender.network.clone(), receiver.address);
    let topic = protocol::Topic::Solution { job: protocol::Digest([0; 16]), part: 0 };
    sender.runtime.spawn(async move {
        (1..=50).for_each(|tree| network.send_on(Some(topic), to, Lane::Urgent, vec![tree; 150_000].into()));
        network.send(to, Lane::Urgent, [0].into());
    });
    let received = [(); 3].map(|()| receiver.receive()[0]);
    assert_eq!(received, [0, 1, 50]);
}

#[test]
fn a_vote_passes_trees_that_fill_their_lane_and_all_the_room() {
    let fleet = fleet();
    let (sender, mut receiver) = (Node::new(&fleet), Node::new(&fleet));
    let (network, to, tree) = (sender.network.clone(), receiver.address, Bytes::from(vec![1; 1 << 20]));
    sender.runtime.spawn(async move {
        (0..600).for_each(|_| network.send(to, Lane::Urgent, tree.clone()));
        network.send(to, Lane::Urgent, [0].into());
    });
    assert_eq!(receiver.receive()[0], 0);
}

#[test]
fn the_first_message_to_a_restarted_peer_arrives() {
    let fleet = fleet();
    let (sender, mut receiver) = (Node::new(&fleet), Node::at(&fleet, 1, "127.77.0.1:0"));
    let address = receiver.address;
    for boot in 0..5 {
        sender.send(address, Lane::Urgent, &[boot]);
        // A message that the last boot had not acknowledged may come again.
        while *receiver.receive() != [boot] {}
        drop(receiver);
        receiver = Node::at(&fleet, 1, &address.to_string());
    }
}

/// A peer that advertises another address cannot reset the old connection, which only falls silent.
#[test]
fn a_silent_connection_is_replaced() {
    let fleet = fleet();
    let (sender, mut receiver) = (Node::new(&fleet), Node::at(&fleet, 1, "127.77.0.2:0"));
    let address = receiver.address;
    sender.send(address, Lane::Urgent, b"before");
    receiver.receive();
    drop(receiver);
    let elsewhere = "127.0.0.1:1".parse().unwrap();
    let mut receiver = Node::advertising(&fleet, 1, UdpSocket::bind(address).unwrap(), elsewhere);
    eventually(|| {
        sender.send(address, Lane::Urgent, b"after");
        receiver.events.try_recv().is_ok()
    });
}

#[test]
fn messages_to_a_dead_peer_are_dropped_and_hold_up_nobody() {
    let fleet = fleet();
    let (sender, mut receiver) = (Node::new(&fleet), Node::new(&fleet));
    let dead = UdpSocket::bind("127.0.0.1:0").unwrap();
    (0..10_000).for_each(|_| sender.send(dead.local_addr().unwrap(), Lane::Urgent, b"anyone?"));
    sender.send(receiver.address, Lane::Urgent, b"alive");
    assert_eq!(*receiver.receive(), *b"alive");
    eventually(|| sender.network.counters.messages_dropped.load(Ordering::Relaxed) == 10_000);
}

#[test]
fn a_backlog_for_a_live_peer_is_dropped_and_not_delivered_ever_later() {
    let fleet = fleet();
    let (sender, not_listening) = (Node::new(&fleet), Node::new(&fleet));
    (0..2000).for_each(|_| sender.send(not_listening.address, Lane::Urgent, b"soon stale"));
    eventually(|| sender.network.counters.messages_dropped.load(Ordering::Relaxed) >= 1000);
}

#[test]
fn another_fleet_version_or_list_of_sites_is_refused() {
    let ours = fleet();
    let mut reordered = ours.clone();
    reordered.sites.reverse();
    for (theirs, version) in [
        (fleet(), 1),
        (ours.clone(), 0),
        (ours.clone(), 2),
        (reordered, 1),
        (keys(Some(ours.id.clone())).1, 1),
    ] {
        let (stranger, mut peer) = (Node::at(&theirs, version, "127.0.0.1:0"), Node::new(&ours));
        stranger.send(peer.address, Lane::Urgent, b"stranger");
        peer.refuses(&ours);
    }
}

#[test]
fn no_message_overtakes_a_revocation() {
    let (mut authority, fleet) = keys(None);
    let (sender, mut receiver) = (Node::new(&fleet), Node::new(&fleet));
    for count in 1..20 {
        authority.add_user(&format!("user{count}"), api::Role::Reader, None).unwrap();
        sender
            .network
            .revocations
            .learn(&authority.revoke(Kind::User, &format!("user{count}"), Step::Short).unwrap()[0]);
        sender.send(receiver.address, Lane::Urgent, b"news");
        assert_eq!(*receiver.receive(), *b"news");
        assert_eq!(receiver.network.revocations.count(), count);
    }
}

#[test]
fn a_message_that_has_waited_since_before_a_revocation_is_no_news() {
    let (mut authority, fleet) = keys(None);
    let (sender, socket) = (Node::new(&fleet), UdpSocket::bind("127.0.0.1:0").unwrap());
    let address = socket.local_addr().unwrap();
    sender.send(address, Lane::Urgent, b"before");
    sender.network.revocations.learn(&authority.revoke(Kind::User, "ann", Step::Short).unwrap()[0]);
    let mut receiver = Node::advertising(&fleet, 1, socket, address);
    eventually(|| receiver.network.counters.connections.load(Ordering::Relaxed) > 0);
    eventually(|| {
        sender.network.counters.messages_dropped.load(Ordering::Relaxed) > 0 || !receiver.events.is_empty()
    });
    sender.send(address, Lane::Urgent, b"after");
    assert_eq!(*receiver.receive(), *b"after");
}

/// The stolen machine runs no check of its own: it never hears of its revocation.
#[test]
fn a_revoked_machine_is_cut_off_in_both_directions_by_a_peer_that_only_heard_of_it() {
    let mut authority = keys(None).0;
    let [told, mut other, mut stolen] = ["told", "other", "stolen"]
        .map(|name| Node::new(&authority.add_machine(name, Some("a"), Vec::new()).unwrap()));
    for node in [&told, &stolen] {
        node.send(other.address, Lane::Urgent, b"hello");
        other.receive();
    }
    told.network.revocations.learn(&authority.revoke(Kind::Machine, "stolen", Step::Short).unwrap()[0]);
    eventually(|| stolen.network.counters.connections.load(Ordering::Relaxed) == 0);
    other.send(stolen.address, Lane::Urgent, b"secret");
    stolen.send(other.address, Lane::Urgent, b"lie");
    eventually(|| other.network.counters.messages_dropped.load(Ordering::Relaxed) > 0);
    told.send(other.address, Lane::Bulk, b"friend");
    assert_eq!(*other.receive(), *b"friend");
    assert!(stolen.events.try_recv().is_err());
}

/// An attacker does not check whom it calls, so here the callee alone has to refuse.
#[test]
fn a_caller_without_the_secret_is_refused() {
    let fleet = fleet();
    let forged = rcgen::generate_simple_self_signed(["peer.gridwise".to_owned()]).unwrap();
    for shows_certificate in [false, true] {
        let tls = rustls::ClientConfig::builder_with_provider(api::cryptography());
        let tls = tls.with_safe_default_protocol_versions().unwrap().dangerous();
        let tls = tls.with_custom_certificate_verifier(Arc::new(Gullible));
        let key = PrivateKeyDer::Pkcs8(forged.signing_key.serialize_der().into());
        let mut tls = match shows_certificate {
            true => tls.with_client_auth_cert(vec![forged.cert.der().clone()], key).unwrap(),
            false => tls.with_no_client_auth(),
        };
        tls.alpn_protocols = vec![b"gridwise/1".to_vec()];
        let tls = quinn::crypto::rustls::QuicClientConfig::try_from(tls).unwrap();

        let mut peer = Node::new(&fleet);
        peer.runtime.block_on(async {
            let endpoint = quinn::Endpoint::client("127.0.0.1:0".parse().unwrap()).unwrap();
            let dial =
                endpoint.connect_with(quinn::ClientConfig::new(Arc::new(tls)), peer.address, "peer.gridwise");
            let Ok(connection) = dial.unwrap().await else { return };
            if let Ok(mut stream) = connection.open_uni().await {
                let _ = stream.write_all(b"stranger").await;
            }
            tokio::time::timeout(PATIENCE, connection.closed()).await.expect("the stranger was let in");
        });
        peer.refuses(&fleet);
    }
}

#[derive(Debug)]
struct Gullible;

type Verified<T> = Result<T, rustls::Error>;

impl ServerCertVerifier for Gullible {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Verified<ServerCertVerified> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Verified<HandshakeSignatureValid> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Verified<HandshakeSignatureValid> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}
