//! Which certificate the API shows: the machine's own, or a company's.

use crate::{FleetFile, lock};
use anyhow::{Context, Result};
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio_rustls::TlsAcceptor;

/// So that a renewed certificate needs no restart.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Two files in PEM. The first holds the chain, with the server's own certificate first.
#[derive(Clone)]
pub struct CompanyCertificate {
    pub chain: PathBuf,
    pub key: PathBuf,
}

#[derive(Debug)]
struct Choice {
    own: Arc<CertifiedKey>,
    company: Mutex<Option<Arc<CertifiedKey>>>,
}

pub fn acceptor(fleet: &FleetFile, company: Option<CompanyCertificate>) -> Result<TlsAcceptor> {
    let (certificate, key) = fleet.identity()?;
    let own = CertifiedKey::from_der(vec![certificate], key, &api::cryptography())?.into();
    let choice =
        Arc::new(Choice { own, company: company.as_ref().map(CompanyCertificate::read).transpose()?.into() });
    if let Some(company) = company {
        tokio::spawn(company.follow(choice.clone()));
    }
    let tls = rustls::ServerConfig::builder_with_provider(api::cryptography())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(choice);
    Ok(Arc::new(tls).into())
}

impl ResolvesServerCert for Choice {
    /// Gridwise's own clients ask for a name that a company's certificate will hardly have.
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let will_do = |company: &Arc<CertifiedKey>| {
            hello.server_name() != Some(api::SERVER_NAME) || has_our_name(company).is_some()
        };
        Some(lock(&self.company).clone().filter(will_do).unwrap_or_else(|| self.own.clone()))
    }
}

fn has_our_name(key: &CertifiedKey) -> Option<()> {
    let certificate = ParsedCertificate::try_from(key.end_entity_cert().ok()?).ok()?;
    verify_server_name(&certificate, &api::SERVER_NAME.try_into().ok()?).ok()
}

impl CompanyCertificate {
    fn read(&self) -> Result<Arc<CertifiedKey>> {
        // The parser would hide the system's error, by which the exit code goes.
        let read = |path: &PathBuf| std::fs::read(path).with_context(|| path.display().to_string());
        let chain: Result<_, _> = CertificateDer::pem_slice_iter(&read(&self.chain)?).collect();
        let chain = chain.with_context(|| self.chain.display().to_string())?;
        // The parser's own errors may quote the key.
        let key = PrivateKeyDer::from_pem_slice(&read(&self.key)?).ok();
        let key = key.with_context(|| format!("{}: cannot read a private key in PEM", self.key.display()))?;
        let pair = CertifiedKey::from_der(chain, key, &api::cryptography());
        Ok(pair
            .with_context(|| {
                format!("{} is not a certificate for {}", self.chain.display(), self.key.display())
            })?
            .into())
    }

    /// The last good pair stays in use while the files are half replaced, or damaged.
    async fn follow(self, choice: Arc<Choice>) {
        let mut was_good = true;
        loop {
            tokio::time::sleep(READ_AGAIN_AFTER).await;
            let files = self.clone();
            let Ok(outcome) = tokio::task::spawn_blocking(move || files.read()).await else { continue };
            match &outcome {
                Ok(pair) => *lock(&choice.company) = Some(pair.clone()),
                Err(error) if was_good => tracing::warn!("keeping the API's last certificate: {error:#}"),
                Err(_) => {}
            }
            was_good = outcome.is_ok();
        }
    }
}
