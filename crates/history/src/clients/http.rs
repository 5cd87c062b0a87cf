//! The HTTP API of `docs/reference/api.md`, always over TLS.

use crate::{Job, Reply, Request};
use anyhow::Context;
use serde::Deserialize;
use std::collections::HashMap;
use std::net::ToSocketAddrs;
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::unversioned::resolver::{ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};
use ureq::{Agent, RequestBuilder};

/// Every peer's certificate is valid for this name.
const ROOT: &str = "https://gridwise/v1";
/// A submission gets a second more for each so many bytes, since its file has to cross a slow link.
const UPLOAD_BYTES_PER_SECOND: usize = 200_000;

#[derive(Deserialize)]
struct Credential {
    token: String,
    authority: String,
}

pub struct Http {
    authorization: String,
    config: Config,
    timeout: Duration,
    /// One pool of connections for each address, since all addresses share one name.
    pools: Mutex<HashMap<String, Agent>>,
}

impl Http {
    pub fn new(client_file: &Path, timeout: Duration) -> anyhow::Result<Self> {
        let place = || format!("reading {}", client_file.display());
        let text = std::fs::read_to_string(client_file).with_context(place)?;
        // The parser's own error would quote the token's line.
        let credential: Credential = toml::from_str(&text).ok().with_context(place)?;
        let authority = Certificate::from_pem(credential.authority.as_bytes()).with_context(place)?;
        #[allow(
            deprecated,
            reason = "the peers use ring, and a second provider would be built for this alone"
        )]
        let provider = rustls::crypto::ring::default_provider();
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(provider.into())
            .root_certs(RootCerts::new_with_certs(&[authority]))
            .build();
        let config = Config::builder().tls_config(tls).proxy(None).http_status_as_error(false).build();
        let authorization = format!("Bearer {}", credential.token);
        Ok(Self { authorization, config, timeout, pools: Mutex::default() })
    }

    /// One attempt, with no retry.
    pub fn send(&self, address: &str, job: Option<&Job>, request: &Request) -> Reply {
        self.try_send(address, job, request).unwrap_or_else(|error| Reply::Error(error.to_string()))
    }

    fn try_send(&self, address: &str, job: Option<&Job>, request: &Request) -> anyhow::Result<Reply> {
        let pool = self.pool(address);
        let seen = request.seen().map(|cost| ("seen", cost.to_string()));
        let get = |route: &str| self.prepare(pool.get(format!("{ROOT}/{route}")), 0);
        let post = |route: &str, bytes| self.prepare(pool.post(format!("{ROOT}/{route}")), bytes);
        let mut response = match request {
            Request::Ticket => post("tickets", 0).send_empty(),
            Request::List => get("jobs").call(),
            Request::Export { id } => get(&format!("jobs/{id}/export")).call(),
            Request::Forget { id } => self.prepare(pool.delete(format!("{ROOT}/jobs/{id}")), 0).call(),
            Request::Cancel { id, .. } => {
                post(&format!("jobs/{id}/cancel"), 0).query_pairs(seen).send_empty()
            }
            Request::Resume { id } => post(&format!("jobs/{id}/resume"), 0).send_empty(),
            Request::Read { id, edges, .. } => {
                get(&format!("jobs/{id}")).query("edges", edges.to_string()).query_pairs(seen).call()
            }
            Request::Submit { ticket } => {
                let job = job.context("a submission needs its job")?;
                let call = post("jobs", job.file.len()).query("ticket", ticket).query("name", &job.name);
                call.query_pairs(job.parameters.clone()).send(job.file.as_bytes())
            }
        }?;
        let body = match request {
            Request::Export { .. } if response.status().is_success() => {
                response.body_mut().read_to_vec()?.len().to_string()
            }
            _ => response.body_mut().read_to_string()?,
        };
        Ok(Reply::Http { code: response.status().as_u16(), body })
    }

    fn prepare<Body>(&self, call: RequestBuilder<Body>, upload_bytes: usize) -> RequestBuilder<Body> {
        let timeout = self.timeout + Duration::from_secs((upload_bytes / UPLOAD_BYTES_PER_SECOND) as u64);
        call.header("Authorization", &self.authorization).config().timeout_global(Some(timeout)).build()
    }

    fn pool(&self, address: &str) -> Agent {
        let open = || Agent::with_parts(self.config.clone(), DefaultConnector::new(), Pinned(address.into()));
        let mut pools = self.pools.lock().unwrap_or_else(PoisonError::into_inner);
        pools.entry(address.into()).or_insert_with(open).clone()
    }
}

/// Resolves any name to one peer's address.
#[derive(Debug)]
struct Pinned(String);

impl Resolver for Pinned {
    fn resolve(&self, _: &Uri, _: &Config, _: NextTimeout) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let mut addresses = self.empty();
        addresses.push(self.0.to_socket_addrs()?.next().ok_or(ureq::Error::HostNotFound)?);
        Ok(addresses)
    }
}
