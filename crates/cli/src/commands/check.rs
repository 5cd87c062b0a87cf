use crate::exit::Exit;
use crate::input::{Input, Threads};
use crate::{certificate, show};
use anyhow::{Context, Result, bail, ensure};
use api::{Decimal, Edge, Status};
use peer::loader::Loaded;
use std::fs::File;
use std::path::{Path, PathBuf};
use steiner::{Instance, Settings};

/// Check that an answer is a tree of the file, joins its terminals and costs what it says
///
/// With a certificate, check too that no tree costs less.
#[derive(clap::Args)]
pub struct Args {
    /// The instance
    file: PathBuf,

    /// What `solve`, `submit` or `result` printed with --json. Of several answers, the one with the file's name
    #[arg(value_name = "ANSWER.json")]
    answer: PathBuf,

    /// What `solve` or `result` wrote with --certificate
    #[arg(long, value_name = "PROOF")]
    certificate: Option<PathBuf>,

    #[command(flatten)]
    threads: Threads,
}

/// The part of an answer that can be checked. Another solver's answer may have no more.
#[derive(serde::Deserialize)]
struct Claim {
    name: Option<String>,
    status: Option<Status>,
    cost: Option<Decimal>,
    lower_bound: Option<Decimal>,
    edges: Option<Vec<Edge>>,
}

pub fn run(args: Args) -> Result<Exit> {
    let Input { loaded: Loaded::Steiner(instance), bytes, name } =
        Input::read(&args.file, Settings::default())?
    else {
        bail!("{}: a synthetic tree has no edges to check", args.file.display());
    };
    let claim = read_claim(&args.answer, &name).with_context(|| args.answer.display().to_string())?;
    let open = |path: &PathBuf| File::open(path).with_context(|| path.display().to_string());
    let proof = args.certificate.as_ref().map(open).transpose()?;
    let verdict = judge(&instance, &claim).and_then(|finding| {
        let Some(proof) = proof else { return Ok(finding) };
        let tree = claim.cost.as_ref().zip(claim.edges.as_deref());
        certificate::check(&bytes, tree, proof, args.threads.count())?;
        Ok(format!(
            "{finding}, and the certificate proves {}",
            if tree.is_some() { "it optimal" } else { "it" }
        ))
    });
    match verdict {
        Ok(finding) => {
            show::line(format!("valid: {finding}"))?;
            Ok(Exit::Done)
        }
        Err(fault) => {
            eprintln!("wrong: {fault:#}");
            Ok(Exit::CheckFailed)
        }
    }
}

fn read_claim(path: &Path, name: &str) -> Result<Claim> {
    let text = std::fs::read(path)?;
    let mut claims: Vec<Claim> =
        serde_json::Deserializer::from_slice(&text).into_iter().collect::<Result<_, _>>()?;
    if claims.len() > 1 {
        claims.retain(|claim| claim.name.as_deref() == Some(name));
    }
    ensure!(claims.len() == 1, "expected one answer for `{name}`, found {}", claims.len());
    Ok(claims.remove(0))
}

fn judge(instance: &Instance, claim: &Claim) -> Result<String> {
    if claim.status == Some(Status::Infeasible) {
        ensure!(!instance.is_feasible(), "the answer says infeasible, but the terminals can be joined");
        ensure!(claim.cost.is_none(), "the answer says infeasible, but has a cost");
        return Ok("the terminals cannot be joined".into());
    }
    let (Some(stated), Some(edges)) = (&claim.cost, &claim.edges) else { bail!("the answer has no tree") };
    let units = |cost: &Decimal| {
        instance.parse_cost(cost.as_str()).with_context(|| format!("nothing in the file can cost {cost}"))
    };
    let edges =
        edges.iter().map(|(from, to, cost)| Ok((*from, *to, units(cost)?))).collect::<Result<Vec<_>>>()?;
    let cost = units(stated)?;
    instance.check(&edges, cost)?;
    if let Some(bound) = &claim.lower_bound {
        ensure!(units(bound)? <= cost, "the lower bound {bound} is above the cost {stated}");
        let is_closed = units(bound)? == cost;
        ensure!(
            is_closed || claim.status != Some(Status::Optimal),
            "it says optimal, with a lower bound of {bound}"
        );
    }
    Ok(format!("a tree of {} edges joins every terminal at a cost of {stated}", edges.len()))
}
