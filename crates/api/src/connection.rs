//! One request to one peer, over TLS connections that are kept for the next.

use crate::distrust::Distrust;
use crate::pulse::{Latest, Pulse, Stage};
use crate::uplink::Uplinks;
use crate::{Credential, CredentialError, Error, ErrorKind, REVOKED_MACHINES, SERVER_NAME, Subject, lock};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http_body_util::combinators::BoxBody;
use http_body_util::{BodyExt, Limited, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{AUTHORIZATION, CONTENT_ENCODING, CONTENT_LENGTH, ETAG, HOST, HeaderValue};
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use socket2::{SockRef, TcpKeepalive};
use std::collections::HashSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

/// Well under the time after which a peer closes an idle connection.
const KEEP_IDLE: Duration = Duration::from_secs(5);
const CONNECT_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// A machine that has lost power and is back answers probes, and ends an old connection only if something is sent on that.
/// Linux waits for the interval, 75 s by default, even after a question that was answered.
const ASK_IF_OPEN_EVERY: Duration = Duration::from_secs(5);

/// The first to take their turns may stall too, while the line drains of the others.
const RETRIES_ON_A_SLOW_LINE: usize = 3;
/// A peer waits ten seconds for a request, of which a kept connection may have spent `KEEP_IDLE`.
const LEAST_TIME_TO_STALL: Duration = Duration::from_secs(5);
const PIECE_BYTES: usize = 64 << 10;

/// For a list of revoked machines.
const MOST_LIST_BYTES: usize = 16 << 20;
const WAIT_FOR_LIST: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Call {
    pub method: Method,
    pub target: String,
    pub body: Bytes,
    pub headers: Vec<(&'static str, String)>,
    /// As an [`Upload`](crate::Upload).
    pub is_packed: bool,
    /// How long a healthy peer may take, apart from round trips.
    pub expected: Duration,
}

impl Call {
    pub fn new(method: Method, target: String) -> Self {
        Self {
            method,
            target,
            body: Bytes::new(),
            headers: Vec::new(),
            is_packed: false,
            expected: Duration::ZERO,
        }
    }
}

/// One that succeeded, and whose body has yet to be read.
pub struct Reply {
    body: Incoming,
    connection: Connection,
    /// A peer that refuses an upload hangs up, and a slow line brings that news late.
    is_reusable: bool,
    /// It has only the range that was asked for.
    pub is_partial: bool,
    /// Of the whole, if that may differ from one request to the next.
    pub tag: Option<String>,
}

impl Reply {
    /// `None` once all of it has come. One that breaks off gives an error.
    pub async fn piece(&mut self) -> Result<Option<Bytes>, Error> {
        let frame = self.body.frame().await.transpose().map_err(unreachable)?;
        Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
    }
}

pub struct Connections {
    /// All calls share these, or the probes of a batch would fill a slow line.
    pub answered: Latest,
    pub probed: Latest,
    uplinks: Uplinks,
    tls: TlsConnector,
    authorization: HeaderValue,
    distrust: Mutex<Distrust>,
    /// The lists of revoked machines that have been fetched, as each peer announced them.
    fetched: Mutex<HashSet<(String, HeaderValue)>>,
    idle: Mutex<Vec<(Instant, Connection)>>,
}

struct Connection {
    peer: String,
    /// `None` for a company's certificate.
    machine: Option<Subject>,
    sender: SendRequest<BoxBody<Bytes, Infallible>>,
}

impl Connections {
    pub fn new(credential: &Credential, notes: Option<PathBuf>) -> Result<Self, CredentialError> {
        let damaged =
            |part: &str| CredentialError::Wrong(format!("the client credential's {part} is damaged"));
        let tls = trusting(&credential.authority).ok_or_else(|| damaged("authority"))?;
        let mut authorization =
            HeaderValue::try_from(format!("Bearer {}", credential.token)).map_err(|_| damaged("token"))?;
        authorization.set_sensitive(true);
        let distrust = Distrust::new(credential, notes).into();
        Ok(Self {
            answered: Latest::default(),
            probed: Latest::default(),
            uplinks: Uplinks::default(),
            tls,
            authorization,
            distrust,
            fetched: Mutex::default(),
            idle: Mutex::default(),
        })
    }

    pub async fn send(&self, peer: &str, call: &Call, pulse: Pulse) -> Result<Bytes, Error> {
        let send = || self.send_once(peer, call, &pulse);
        if call.body.is_empty() {
            return send().await;
        }
        let mut retries = 0..RETRIES_ON_A_SLOW_LINE;
        loop {
            pulse.beat(Stage::Queued);
            let turn = self.uplinks.turn(peer).await;
            pulse.beat(Stage::Asking);
            let (began, outcome) = (Instant::now(), send().await);
            // A peer that hangs up on unread bytes resets the connection, and its reason may be lost with that.
            let broke_off = pulse.stage().0 == Stage::Asking && began.elapsed() > LEAST_TIME_TO_STALL;
            let has_stalled =
                outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::TooSlow || broke_off);
            if has_stalled {
                self.uplinks.on_stall(peer, turn);
            } else if outcome.is_ok() {
                turn.on_success(call.body.len(), began.elapsed());
            }
            if !has_stalled || retries.next().is_none() {
                return outcome;
            }
        }
    }

    pub async fn send_once(&self, peer: &str, call: &Call, pulse: &Pulse) -> Result<Bytes, Error> {
        self.read(self.begin(peer, call, pulse.clone()).await?, pulse).await
    }

    pub async fn begin(&self, peer: &str, call: &Call, pulse: Pulse) -> Result<Reply, Error> {
        let mut request = Request::builder().method(&call.method).uri(&call.target);
        request = request.header(HOST, SERVER_NAME).header(AUTHORIZATION, &self.authorization);
        if call.is_packed {
            request = request.header(CONTENT_ENCODING, crate::Upload::ENCODING);
        }
        let request =
            call.headers.iter().fold(request, |request, (name, value)| request.header(*name, value));
        let request = request.header(CONTENT_LENGTH, call.body.len());
        let request = request.body(in_pieces(call.body.clone(), pulse.clone()));
        let request = request.map_err(|error| ErrorKind::BadInput.because(error))?;

        let mut connection = self.open(peer).await?;
        let (head, body) = connection.sender.send_request(request).await.map_err(unreachable)?.into_parts();
        pulse.beat(Stage::Replying);
        if let Some(list) = head.headers.get(REVOKED_MACHINES).map(|list| (peer.to_owned(), list.clone()))
            && !lock(&self.fetched).contains(&list)
        {
            self.fetch_revoked_machines(peer).await;
        }
        // A new connection to the same address may reach a peer that is not cut off.
        let is_reusable = head.status != StatusCode::SERVICE_UNAVAILABLE
            && (head.status.is_success() || call.body.is_empty());
        let tag = head.headers.get(ETAG).and_then(|tag| Some(tag.to_str().ok()?.to_owned()));
        let reply = Reply {
            body,
            connection,
            is_reusable,
            tag,
            is_partial: head.status == StatusCode::PARTIAL_CONTENT,
        };
        if head.status.is_success() {
            self.answered.note(peer);
            return Ok(reply);
        }
        Err(serde_json::from_slice(&self.read(reply, &pulse).await?)
            .unwrap_or_else(|_| unreachable(head.status)))
    }

    async fn read(&self, mut reply: Reply, pulse: &Pulse) -> Result<Bytes, Error> {
        let mut whole = Vec::new();
        while let Some(piece) = reply.piece().await? {
            pulse.beat(Stage::Replying);
            whole.extend_from_slice(&piece);
        }
        if reply.is_reusable {
            self.keep(reply.connection);
        }
        Ok(whole.into())
    }

    /// It shows no token.
    pub async fn fetch_revoked_machines(&self, peer: &str) {
        let fetch = async {
            let request =
                Request::get("/v1/revocations").header(HOST, SERVER_NAME).body(BoxBody::default()).ok()?;
            let mut connection = self.open(peer).await.ok()?;
            let (head, body) = connection.sender.send_request(request).await.ok()?.into_parts();
            let body = Limited::new(body, MOST_LIST_BYTES).collect().await.ok()?.to_bytes();
            self.keep(connection);
            lock(&self.distrust).learn(&serde_json::from_slice(&body).ok()?);
            Some(lock(&self.fetched).insert((peer.to_owned(), head.headers.get(REVOKED_MACHINES)?.clone())))
        };
        let _ = timeout(WAIT_FOR_LIST, fetch).await;
    }

    fn keep(&self, connection: Connection) {
        lock(&self.idle).push((Instant::now(), connection));
    }

    fn take_idle(&self, peer: &str) -> Option<Connection> {
        let mut idle = lock(&self.idle);
        idle.retain(|(since, one)| since.elapsed() < KEEP_IDLE && !one.sender.is_closed());
        // The last that was used, so that calls in a row stay with one of the peers behind an address.
        let index = idle.iter().rposition(|(_, one)| one.peer == peer && one.sender.is_ready())?;
        Some(idle.swap_remove(index).1)
    }

    async fn open(&self, peer: &str) -> Result<Connection, Error> {
        let connection = match self.take_idle(peer) {
            Some(connection) => connection,
            None => self.connect(peer).await?,
        };
        if connection.machine.as_ref().is_some_and(|machine| lock(&self.distrust).covers(machine)) {
            return Err(ErrorKind::Unauthorized.because("that machine is revoked"));
        }
        Ok(connection)
    }

    /// A frozen peer's machine still accepts connections. Another costs a slow line little, unlike another request.
    async fn connect(&self, peer: &str) -> Result<Connection, Error> {
        let (mut handshakes, mut wait) = (FuturesUnordered::new(), CONNECT_AGAIN_AFTER);
        loop {
            handshakes.push(self.shake_hands(peer));
            if let Ok(Some(outcome)) = timeout(wait, handshakes.next()).await {
                return outcome;
            }
            wait *= 2;
        }
    }

    async fn shake_hands(&self, peer: &str) -> Result<Connection, Error> {
        let socket = TcpStream::connect(peer).await.map_err(unreachable)?;
        socket.set_nodelay(true).map_err(unreachable)?;
        keep_asking_if_open(SockRef::from(&socket)).map_err(unreachable)?;
        let name = ServerName::try_from(SERVER_NAME).map_err(unreachable)?;
        let stream = self.tls.connect(name, socket).await.map_err(|error| {
            match error.get_ref().and_then(|inner| inner.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(_)) => {
                    ErrorKind::Unauthorized.because("its certificate is not of this credential's fleet")
                }
                _ => unreachable(error),
            }
        })?;
        let machine = stream.get_ref().1.peer_certificates().and_then(|chain| Subject::of(chain.first()?));
        let (sender, connection) = handshake(TokioIo::new(stream)).await.map_err(unreachable)?;
        tokio::spawn(connection);
        Ok(Connection { peer: peer.to_owned(), machine, sender })
    }
}

fn in_pieces(mut body: Bytes, pulse: Pulse) -> BoxBody<Bytes, Infallible> {
    let pieces = (0..body.len().div_ceil(PIECE_BYTES)).map(move |_| {
        pulse.beat(Stage::Asking);
        Ok(Frame::data(body.split_to(body.len().min(PIECE_BYTES))))
    });
    BoxBody::new(StreamBody::new(futures_util::stream::iter(pieces)))
}

/// For every TLS and QUIC connection of a fleet.
#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, but it builds in seconds with only a C compiler"
)]
pub fn cryptography() -> Arc<rustls::crypto::CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    // Left to itself a handshake uses P-384, which cost more than all the rest of the protocol.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(rustls::crypto::CryptoProvider { kx_groups, ..default_provider() })
}

/// `None` unless the text holds certificates in PEM, all of them sound.
pub fn roots(authorities: &str) -> Option<rustls::RootCertStore> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(authorities.as_bytes()) {
        roots.add(certificate.ok()?).ok()?;
    }
    (!roots.is_empty()).then_some(roots)
}

fn trusting(authority: &str) -> Option<TlsConnector> {
    let config = rustls::ClientConfig::builder_with_provider(cryptography())
        .with_safe_default_protocol_versions()
        .ok()?
        .with_root_certificates(roots(authority)?)
        .with_no_client_auth();
    Some(Arc::new(config).into())
}

fn unreachable(cause: impl ToString) -> Error {
    ErrorKind::Unavailable.because(cause)
}

fn keep_asking_if_open(socket: SockRef) -> std::io::Result<()> {
    socket
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(ASK_IF_OPEN_EVERY).with_interval(ASK_IF_OPEN_EVERY))
}

/// Only a machine that loses power shows the rest (journal/bugs/submit-waited-for-a-machine-that-had-rebooted.md).
#[test]
fn a_silent_connection_is_asked_about_again_and_again() {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    keep_asking_if_open(SockRef::from(&socket)).unwrap();
    let times = [socket.tcp_keepalive_time(), socket.tcp_keepalive_interval()].map(Result::unwrap);
    assert!(socket.keepalive().unwrap() && times == [ASK_IF_OPEN_EVERY; 2]);
}
