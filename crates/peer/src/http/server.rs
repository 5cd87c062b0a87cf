//! The API's port: TLS or plain HTTP, with limits that a stranger cannot use up.

use super::gate::Caller;
use super::{State, router};
use crate::Options;
use anyhow::{Context, Result};
use axum::{Extension, Router};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use protocol::PeerId;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

/// Well under the usual limit of 1,024 open files, so that the store always has some.
const MOST_CONNECTIONS: usize = 768;
/// For the handshake, and for the head of each request.
const PATIENCE: Duration = Duration::from_secs(10);
/// The first byte of every TLS connection.
const TLS_HANDSHAKE: u8 = 0x16;

pub struct Server {
    listener: TcpListener,
    tls: TlsAcceptor,
    router: Router,
}

impl Server {
    pub async fn bind(options: &Options, me: PeerId, state: Arc<State>) -> Result<Self> {
        let listener = TcpListener::bind(crate::process::resolve(&options.api)?).await;
        let listener = listener.with_context(|| format!("cannot serve the API on {}", options.api))?;

        let hosts = [&options.api].into_iter().chain(&options.advertise);
        let hosts = hosts.filter_map(|address| Some(address.rsplit_once(':')?.0.trim_matches(['[', ']'])));
        let names = [api::SERVER_NAME, "localhost", "127.0.0.1", "::1"].into_iter().chain(hosts);
        let names = names.map(str::to_owned).chain([me.address.ip().to_string()]).collect();
        let (certificate, key) = options.fleet.api_identity(names)?;
        let tls = rustls::ServerConfig::builder_with_provider(api::cryptography())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![certificate], key)?;
        Ok(Self { listener, tls: Arc::new(tls).into(), router: router(state) })
    }

    pub fn address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    pub async fn serve(self) {
        let mut open: Vec<(Arc<Caller>, JoinHandle<_>)> = Vec::new();
        loop {
            let Ok((socket, from)) = self.listener.accept().await else {
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            open.retain(|(_, task)| !task.is_finished());
            if open.len() >= MOST_CONNECTIONS {
                // The oldest stranger makes room, or else the oldest client, who will retry.
                let stranger =
                    open.iter().position(|(caller, _)| !caller.has_shown_token.load(Ordering::Relaxed));
                let (_, evicted) = open.remove(stranger.unwrap_or(0));
                evicted.abort();
                let _ = evicted.await;
            }
            let caller = Arc::new(Caller::default());
            caller.is_private.store(from.ip().to_canonical().is_loopback(), Ordering::Relaxed);
            let task = tokio::spawn(greet(socket, self.tls.clone(), self.router.clone(), caller.clone()));
            open.push((caller, task));
        }
    }
}

async fn greet(socket: TcpStream, tls: TlsAcceptor, router: Router, caller: Arc<Caller>) -> Option<()> {
    socket.set_nodelay(true).ok()?;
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
) -> Option<()> {
    let service = TowerToHyperService::new(Extension(caller).layer(router));
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(64 << 10);
    http.serve_connection(TokioIo::new(stream), service).await.ok()
}
