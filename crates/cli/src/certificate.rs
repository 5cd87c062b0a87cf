//! Certificate files: writing one from a local search or from a fleet, and checking one.

use crate::progress::Line;
use anyhow::{Context, Result, ensure};
use api::{Client, Collection, Decimal, Edge, ErrorKind};
use proof::Proved;
use search::Archive;
use std::fs::File;
use std::io::{BufReader, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;
use steiner::format::{Amount, Tolls};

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
    path: PathBuf,
    fragments: File,
    pub archive: Archive,
}

impl Draft {
    pub fn new(path: &Path, fragments: File, limit: u64) -> Result<Self> {
        Ok(Self { path: path.to_owned(), archive: Archive::new(fragments.try_clone()?, limit), fragments })
    }

    pub fn finish(&self, preamble: Option<Vec<u8>>) -> Result<()> {
        self.archive.trouble().map_or(Ok(()), Err)?;
        let preamble = preamble.context("the search did not finish")?;
        let mut output = File::create(&self.path).with_context(|| self.path.display().to_string())?;
        output.write_all(&preamble)?;
        (&self.fragments).seek(SeekFrom::Start(self.archive.start()))?;
        std::io::copy(&mut &self.fragments, &mut output)?;
        // The saved run is deleted next. A pipe or a device cannot be synced.
        if output.metadata()?.is_file() {
            output.sync_all()?;
        }
        Ok(())
    }
}

/// Each peer's certificate is its own, so if the peer fails, another starts afresh.
pub async fn download(client: &Client, job: &str, path: &Path, line: &Line) -> Result<()> {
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

async fn download_from(peer: &Client, job: &str, path: &Path, line: &Line) -> Result<()> {
    let length = loop {
        let collection = peer.collect_certificate(job).await?;
        line.update(collection.to_string());
        match collection {
            Collection::Ready { bytes } => break bytes,
            _ => tokio::time::sleep(POLL_EVERY).await,
        }
    };
    let mut output = File::create(path).with_context(|| path.display().to_string())?;
    let mut offset = 0;
    while offset < length {
        let chunk = peer.certificate_from(job, offset).await?;
        ensure!(!chunk.is_empty(), "the peer's certificate is cut short");
        output.write_all(&chunk)?;
        offset += chunk.len() as u64;
    }
    Ok(())
}

/// Checks that the tree is optimal, or with no tree that there is none. Only the checker's own code decides.
/// With `decimals`, that and the tree's cost are for costs rounded down to so many.
pub fn check(
    file: &[u8],
    tolls: &Tolls,
    decimals: Option<u32>,
    tree: Option<(&Decimal, &[Edge])>,
    certificate: File,
    threads: usize,
) -> Result<()> {
    let instance = proof::Instance::parse_rounded(file, decimals)?;
    let mut claimed = Proved::Infeasible;
    if let Some((stated, edges)) = tree {
        let ends = edges.iter().map(|&(from, to, _)| Some([instance.vertex(from)?, instance.vertex(to)?]));
        let ends = ends.collect::<Option<Vec<_>>>().context("the tree has a vertex that the file has not")?;
        let with_tolls = Amount::parse(stated.as_str()).context("the cost is no number")?.plus(tolls.total());
        let cost = instance.parse_cost(&with_tolls.to_string())?;
        // A tree that is cheaper in the file's own numbers is shown in place of the one that meets the bound.
        let amounts: Vec<_> = edges.iter().filter_map(|(.., cost)| Amount::parse(cost.as_str())).collect();
        let is_bound = decimals.is_some() && Amount::parse(stated.as_str()) < Some(amounts.iter().sum());
        ensure!(
            instance.cost_of(&ends)? == cost || is_bound,
            "by the checker's reading of the file, the tree does not cost {stated}"
        );
        claimed = Proved::Optimum(cost);
    }
    let proved =
        proof::check(&instance, &mut BufReader::new(certificate), threads).context("the certificate")?;
    ensure!(proved == claimed, "the certificate is sound, and shows that the answer is not the optimum");
    Ok(())
}
