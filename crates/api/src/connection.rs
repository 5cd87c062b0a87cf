//! One request to one peer, over TLS connections that are kept for the next.

use crate::{Credential, CredentialError, Error, ErrorKind, SERVER_NAME, Serial};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{AUTHORIZATION, CONTENT_ENCODING, HOST, HeaderValue};
use hyper::{Method, Request};
use hyper_util::rt::TokioIo;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

/// Well under the time after which a peer closes an idle connection.
const KEEP_IDLE: Duration = Duration::from_secs(5);

pub struct Call {
    pub method: Method,
    pub target: String,
    pub body: Bytes,
    /// With zstd.
    pub is_packed: bool,
    /// How long a healthy peer may take, apart from round trips.
    pub expected: Duration,
}

pub struct Connections {
    tls: TlsConnector,
    authorization: HeaderValue,
    distrusted: Vec<Serial>,
    idle: Mutex<Vec<Idle>>,
}

struct Idle {
    peer: String,
    since: Instant,
    sender: SendRequest<Full<Bytes>>,
}

impl Connections {
    pub fn new(credential: &Credential) -> Result<Self, CredentialError> {
        let damaged = |part: &str| CredentialError(format!("the client credential's {part} is damaged"));
        let tls = trusting(&credential.authority).ok_or_else(|| damaged("authority"))?;
        let mut authorization =
            HeaderValue::try_from(format!("Bearer {}", credential.token)).map_err(|_| damaged("token"))?;
        authorization.set_sensitive(true);
        Ok(Self { tls, authorization, distrusted: credential.distrusted.clone(), idle: Mutex::default() })
    }

    pub async fn send(&self, peer: &str, call: &Call) -> Result<Bytes, Error> {
        let mut request = Request::builder().method(&call.method).uri(&call.target);
        request = request.header(HOST, SERVER_NAME).header(AUTHORIZATION, &self.authorization);
        if call.is_packed {
            request = request.header(CONTENT_ENCODING, "zstd");
        }
        let request = request.body(Full::new(call.body.clone()));
        let request = request.map_err(|error| ErrorKind::BadInput.because(error))?;

        let mut sender = match self.take_idle(peer) {
            Some(sender) => sender,
            None => self.connect(peer).await?,
        };
        let (head, body) = sender.send_request(request).await.map_err(unreachable)?.into_parts();
        let body = body.collect().await.map_err(unreachable)?.to_bytes();
        self.idle().push(Idle { peer: peer.to_owned(), since: Instant::now(), sender });
        if head.status.is_success() {
            return Ok(body);
        }
        Err(serde_json::from_slice(&body).unwrap_or_else(|_| unreachable(head.status)))
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Idle>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn take_idle(&self, peer: &str) -> Option<SendRequest<Full<Bytes>>> {
        let mut idle = self.idle();
        idle.retain(|idle| idle.since.elapsed() < KEEP_IDLE && !idle.sender.is_closed());
        let index = idle.iter().position(|idle| idle.peer == peer && idle.sender.is_ready())?;
        Some(idle.swap_remove(index).sender)
    }

    async fn connect(&self, peer: &str) -> Result<SendRequest<Full<Bytes>>, Error> {
        let socket = TcpStream::connect(peer).await.map_err(unreachable)?;
        socket.set_nodelay(true).map_err(unreachable)?;
        let name = ServerName::try_from(SERVER_NAME).map_err(unreachable)?;
        let stream = self.tls.connect(name, socket).await.map_err(|error| {
            match error.get_ref().and_then(|inner| inner.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(_)) => {
                    ErrorKind::Unauthorized.because("its certificate is not of this credential's fleet")
                }
                _ => unreachable(error),
            }
        })?;
        let serial =
            stream.get_ref().1.peer_certificates().and_then(|chain| Serial::of_certificate(chain.first()?));
        if serial.is_some_and(|serial| self.distrusted.contains(&serial)) {
            return Err(ErrorKind::Unauthorized.because("that machine is revoked"));
        }
        let (sender, connection) = handshake(TokioIo::new(stream)).await.map_err(unreachable)?;
        tokio::spawn(connection);
        Ok(sender)
    }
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
