//! The API's port: TLS or plain HTTP, with limits that a stranger cannot use up.

use super::audit::{Audit, record_malformed};
use super::caller::Caller;
use super::state::State;
use super::tls::{CompanyCertificate, acceptor};
use super::{places, revoking, router};
use crate::access::Revocations;
use crate::lock;
use anyhow::{Context, Result};
use axum::{Extension, Router};
use futures_util::future::join_all;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use prometheus_client::metrics::gauge::Gauge;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

/// Well under the usual limit of 1,024 open files, so that the store always has some.
const MOST_CONNECTIONS: u64 = 768;
/// The most that one connection's buffers hold, and the part of the peer's memory that all may take.
const CONNECTION_BYTES: u64 = 256 << 10;
const MEMORY_FRACTION: u64 = 3;
/// A client that reads nothing of its reply for this long has gone.
#[cfg(target_os = "linux")]
const UNREAD: Duration = Duration::from_secs(30);
/// For the handshake, and for the head of each request.
const PATIENCE: Duration = Duration::from_secs(10);
const LAST_REQUESTS: Duration = Duration::from_secs(1);
/// The first byte of every TLS connection.
const TLS_HANDSHAKE: u8 = 0x16;

pub struct Server {
    listener: TcpListener,
    tls: TlsAcceptor,
    router: Router,
    connections: Gauge,
    most_connections: usize,
    revocations: Arc<Revocations>,
    audit: Arc<Audit>,
}

/// Counts a connection for as long as its task lives.
struct Counted(Gauge);

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl Server {
    pub async fn bind(api: &str, company: Option<CompanyCertificate>, state: Arc<State>) -> Result<Self> {
        let address = crate::address::resolve(api)?;
        let listener = inherited(address).map_or_else(|| listen(address), Ok);
        let listener = listener.with_context(|| format!("cannot serve the API on {api}"))?;
        let tls = acceptor(&state.fleet, company)?;
        tokio::spawn(state.audit.clone().keep_counting());
        tokio::spawn(revoking::serve(state.clone()));
        let affordable = state.memory.limit() / MEMORY_FRACTION / CONNECTION_BYTES;
        let most_connections = affordable.clamp(1, MOST_CONNECTIONS) as usize;
        let (connections, revocations) = (state.requests.connections.clone(), state.revocations.clone());
        let audit = state.audit.clone();
        Ok(Self { listener, tls, connections, most_connections, revocations, audit, router: router(state) })
    }

    pub fn address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// After `stop` it finishes the requests that it has. Later clients wait in the backlog of the socket that it returns.
    pub async fn serve(self, stop: impl Future) -> std::io::Result<OwnedFd> {
        let mut stop = pin!(stop);
        let mut open: Vec<(Arc<Caller>, JoinHandle<_>)> = Vec::new();
        loop {
            let accepted = tokio::select! {
                biased;
                _ = &mut stop => break,
                accepted = self.listener.accept() => accepted,
            };
            let Ok((socket, from)) = accepted else {
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            open.retain(|(_, task)| !task.is_finished());
            if open.len() >= self.most_connections {
                let tenants = Vec::from_iter(open.iter().map(|(caller, _)| caller.tenant(&self.revocations)));
                let (_, evicted) = open.remove(places::to_vacate(&tenants));
                evicted.abort();
                let _ = evicted.await;
            }
            let caller = Caller::at(from);
            self.connections.inc();
            let counted = Counted(self.connections.clone());
            let greeting = greet(socket, self.tls.clone(), self.router.clone(), caller.clone());
            let revoked = until_revoked(self.revocations.clone(), caller.clone());
            let (audit, must_end) = (self.audit.clone(), caller.must_end.clone());
            let task = tokio::spawn(async move {
                let _counted = counted;
                tokio::select! {
                    biased;
                    () = revoked => {}
                    () = must_end.notified() => {}
                    fault = greeting => {
                        fault.filter(hyper::Error::is_parse).inspect(|fault| record_malformed(&audit, from, fault));
                    }
                }
            });
            open.push((caller, task));
        }
        let _ = timeout(LAST_REQUESTS, join_all(open.into_iter().map(|(_, task)| task))).await;
        self.listener.into_std().map(OwnedFd::from)
    }
}

/// A download ends with its credential.
async fn until_revoked(revocations: Arc<Revocations>, caller: Arc<Caller>) {
    revocations.until(|| lock(&caller.served).iter().find_map(|&serial| revocations.holder(serial))).await;
}

/// A peer that starts itself again passes its socket on as standard input.
fn inherited(address: SocketAddr) -> Option<TcpListener> {
    let listener = std::net::TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned().ok()?);
    listener.local_addr().ok().filter(|&bound| bound == address)?;
    listener.set_nonblocking(true).and_then(|()| TcpListener::from_std(listener)).ok()
}

/// With a backlog that takes a burst of clients. One that overflows it loses a second.
fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(1024)
}

/// Returns what the HTTP library hung up for.
async fn greet(
    socket: TcpStream,
    tls: TlsAcceptor,
    router: Router,
    caller: Arc<Caller>,
) -> Option<hyper::Error> {
    socket.set_nodelay(true).ok()?;
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(UNREAD));
    let mut first = [0];
    timeout(PATIENCE, socket.peek(&mut first)).await.ok()?.ok()?;
    if first != [TLS_HANDSHAKE] {
        return converse(socket, router, caller).await;
    }
    let stream = timeout(PATIENCE, tls.accept(socket)).await.ok()?.ok()?;
    caller.is_private.store(true, Ordering::Relaxed);
    converse(stream, router, caller).await
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    caller: Arc<Caller>,
) -> Option<hyper::Error> {
    let service = TowerToHyperService::new(Extension(caller).layer(router));
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(64 << 10);
    // Or it would copy a reply, which would then no longer count as unsent.
    http.writev(true);
    http.serve_connection(TokioIo::new(stream), service).await.err()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::access::Authority;
    use crate::network::Network;
    use crate::proofs::{Desk, Shelf};
    use protocol::PeerId;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::{broadcast, mpsc};

    #[tokio::test]
    async fn plain_http_is_for_loopback_only() {
        let fleet = Authority::generate(None, vec!["a".into()], &[]).unwrap().1;
        let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let me = PeerId { site: 0, address: listener.local_addr().unwrap() };
        let (socket, data) =
            (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
        let network = Network::open(
            &fleet,
            Revocations::open(&fleet, None, false),
            0,
            socket,
            me.address,
            mpsc::channel(1).0,
        )
        .unwrap();
        let desk = Desk::new(me, Arc::new(Shelf::open(data.path(), 0)), network.clone(), 1);
        let library = Arc::new(crate::library::Library::new(crate::memory::Memory::new(u64::MAX)));
        let state = State::new(crate::http::state::Wiring {
            fleet: fleet.clone(),
            me,
            questions: mpsc::channel(1).0,
            endings: broadcast::channel(1).0,
            touch: tokio::sync::watch::channel(Default::default()).1,
            network,
            library,
            desk,
            audit: None,
            stopwatch: Default::default(),
            allow_synthetic: false,
            machines: crate::machines::Machines::open(data.path()),
            news: crate::http::News::open(data.path(), Duration::ZERO),
        });
        for (from, status) in
            [("127.0.0.9:1", "200"), ("[::ffff:127.0.0.1]:1", "200"), ("192.0.2.1:1", "401")]
        {
            let mut client = TcpStream::connect(me.address).await.unwrap();
            client.write_all(b"GET /openapi.json HTTP/1.0\r\n\r\n").await.unwrap();
            let (socket, _) = listener.accept().await.unwrap();
            let (tls, caller) = (acceptor(&fleet, None).unwrap(), Caller::at(from.parse().unwrap()));
            tokio::spawn(greet(socket, tls, router(state.clone()), caller));
            let mut reply = String::new();
            client.read_to_string(&mut reply).await.unwrap();
            assert_eq!(&reply[9..12], status, "from {from}");
        }
    }
}
