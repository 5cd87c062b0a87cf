//! Certificate files: writing one from a local search or from a fleet.

use crate::output::Destination;
use crate::progress::Line;
use anyhow::{Context, Result};
use api::{Client, Collection, ErrorKind};
use search::Archive;
use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::time::Duration;

const POLL_EVERY: Duration = Duration::from_millis(100);
/// How many peers may fail in the midst of a collection before it is given up.
const ATTEMPTS: usize = 5;

#[derive(clap::Args)]
pub struct ProofLimit {
    /// The most disk that proofs may take, such as 500M or 2T. Outgrowing it never costs an answer
    #[arg(long, value_name = "SIZE", env = "GRIDWISE_PROOF_LIMIT", default_value = "32G", value_parser = size)]
    pub proof_limit: u64,
}

pub fn size(text: &str) -> Result<u64, &'static str> {
    let (number, unit) =
        text.split_at(text.find(|letter: char| letter.is_alphabetic()).unwrap_or(text.len()));
    // 8G, 8Gi, 8GB and 8GiB are all the same.
    let unit = unit.trim_end_matches(['b', 'B']).trim_end_matches('i');
    let power = ["", "K", "M", "G", "T"].iter().position(|known| known.eq_ignore_ascii_case(unit));
    let bytes = number
        .parse::<u64>()
        .ok()
        .zip(power)
        .and_then(|(number, power)| number.checked_mul(1 << (10 * power)));
    bytes.ok_or("expected a number of bytes, such as 500M or 2T")
}

/// A certificate in the making. Its start is known only at the end, so the fragments wait in another file.
pub struct Draft {
    path: Destination,
    fragments: File,
    pub archive: Archive,
}

impl Draft {
    pub fn new(path: &Destination, fragments: File, limit: u64) -> Result<Self> {
        Ok(Self { path: path.clone(), archive: Archive::new(fragments.try_clone()?, limit), fragments })
    }

    pub fn finish(&self, preamble: Option<Vec<u8>>) -> Result<()> {
        self.archive.trouble().map_or(Ok(()), Err)?;
        let preamble = preamble.context("the search did not finish")?;
        crate::output::write(&self.path, |out| {
            out.write_all(&preamble)?;
            (&self.fragments).seek(SeekFrom::Start(self.archive.start()))?;
            std::io::copy(&mut &self.fragments, out).map(drop)
        })
    }
}

/// Each peer's certificate is its own, so if the peer fails, another starts afresh.
pub async fn download(client: &Client, job: &str, path: &Destination, line: &Line) -> Result<()> {
    let mut attempts = 1..ATTEMPTS;
    loop {
        client.collect_certificate(job).await?;
        let outcome = download_from(&client.last_peer_only(), job, path, line).await;
        let kind = outcome
            .as_ref()
            .err()
            .and_then(|error| error.downcast_ref::<api::Error>())
            .map(|error| error.kind);
        if kind != Some(ErrorKind::Unavailable) || attempts.next().is_none() {
            return outcome;
        }
    }
}

async fn download_from(peer: &Client, job: &str, path: &Destination, line: &Line) -> Result<()> {
    loop {
        let collection = peer.collect_certificate(job).await?;
        line.update(collection.to_string());
        match collection {
            Collection::Ready { .. } => break,
            _ => tokio::time::sleep(POLL_EVERY).await,
        }
    }
    let output = crate::output::Output::create(path)?;
    let mut download = peer.certificate(job).await?;
    while let Some(piece) = download.piece().await? {
        output.file().write_all(&piece)?;
    }
    output.finish()
}
