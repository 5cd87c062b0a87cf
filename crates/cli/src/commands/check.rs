use crate::exit::Exit;
use crate::input::{self, Input, Threads};
use crate::{certificate, show};
use anyhow::{Context, Result, bail, ensure};
use api::{Decimal, Edge, Rounded, Status};
use peer::loader::Loaded;
use std::fs::File;
use std::path::PathBuf;
use steiner::Instance;
use steiner::format::Amount;

/// Check that an answer is a tree of the file, joins its terminals and costs what it says
///
/// Only a certificate shows that no tree costs less. Without one, `optimal` and the lower bound are not checked.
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

    /// Print the finding as JSON
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct Finding {
    verdict: Outcome,
    /// False unless nothing that the answer claims is left to its word.
    optimality_checked: bool,
    message: String,
}

/// What was shown, whatever the answer's status says.
#[derive(Clone, Copy, PartialEq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Optimal,
    OptimalRounded,
    Infeasible,
    Feasible,
    Wrong,
}

/// The part of an answer that can be checked. Another solver's answer may have no more.
#[derive(serde::Deserialize)]
struct Claim {
    name: Option<String>,
    status: Option<Status>,
    cost: Option<Decimal>,
    lower_bound: Option<Decimal>,
    edges: Option<Vec<Edge>>,
    rounded: Option<Rounded>,
}

pub fn run(args: Args) -> Result<Exit> {
    let Input { loaded: Loaded::Steiner(instance), bytes, name, .. } =
        Input::read(&args.file, input::any_rounding())?
    else {
        bail!("{}: a synthetic tree has no edges to check", args.file.display());
    };
    let claim = input::read_answer(&args.answer, &name, |claim: &Claim| &claim.name)
        .with_context(|| args.answer.display().to_string())?;
    let open = |path: &PathBuf| File::open(path).with_context(|| path.display().to_string());
    let proof = args.certificate.as_ref().map(open).transpose()?;
    // After rounding a certificate proves the lower bound, which need not be the tree's cost.
    let decimals = claim.rounded.as_ref().map(|rounded| rounded.decimals);
    let bound = claim.lower_bound.as_ref().filter(|_| decimals.is_some()).or(claim.cost.as_ref());
    let tree = bound.zip(claim.cost.as_ref()).zip(claim.edges.as_deref());
    let tree = tree.map(|((optimum, cost), edges)| certificate::Stated { edges, cost, optimum });
    let checked = judge(&instance, &claim).and_then(|shown| {
        let Some(proof) = proof else {
            let unchecked = "Optimality was not checked, nor the lower bound: that takes a --certificate";
            return Ok(match tree {
                Some(_) => (Outcome::Feasible, format!("{shown}. {unchecked}")),
                None => (Outcome::Infeasible, shown),
            });
        };
        certificate::check(&bytes, &instance, decimals, tree, proof, args.threads.count())?;
        if let Some((stated, optimum)) =
            claim.rounded.as_ref().and_then(|rounded| rounded.cost.as_ref()).zip(bound)
        {
            let [stated, optimum] = [stated, optimum].map(|cost| Amount::parse(cost.as_str()));
            ensure!(stated == optimum, "the rounded cost is not the optimum of the rounded costs");
        }
        let (verdict, proved) = match tree {
            Some(_) if bound == claim.cost.as_ref() => (Outcome::Optimal, "it optimal".into()),
            Some(tree) => (
                Outcome::OptimalRounded,
                format!(
                    "it as good as an optimum of the rounded costs, and that no tree costs less than {}",
                    tree.optimum
                ),
            ),
            None => (Outcome::Infeasible, "it".into()),
        };
        Ok((verdict, format!("{shown}, and the certificate proves {proved}")))
    });
    let (verdict, message) = checked.unwrap_or_else(|fault| (Outcome::Wrong, format!("{fault:#}")));
    match verdict {
        Outcome::Wrong => eprintln!("wrong: {message}"),
        _ if args.json => {}
        Outcome::Feasible => show::line(format!("valid tree: {message}"))?,
        Outcome::Optimal | Outcome::OptimalRounded | Outcome::Infeasible => {
            show::line(format!("valid: {message}"))?
        }
    }
    if args.json {
        let optimality_checked = !matches!(verdict, Outcome::Feasible | Outcome::Wrong);
        show::json(&Finding { verdict, optimality_checked, message })?;
    }
    Ok(if verdict == Outcome::Wrong { Exit::CheckFailed } else { Exit::Done })
}

fn judge(instance: &Instance, claim: &Claim) -> Result<String> {
    if claim.status == Some(Status::Infeasible) {
        ensure!(!instance.is_feasible(), "the answer says infeasible, but the terminals can be joined");
        ensure!(claim.cost.is_none(), "the answer says infeasible, but has a cost");
        return Ok("the terminals cannot be joined".into());
    }
    let (Some(stated), Some(edges)) = (&claim.cost, &claim.edges) else { bail!("the answer has no tree") };
    let amount = |cost: &Decimal| {
        Amount::parse(cost.as_str()).with_context(|| format!("nothing in the file can cost {cost}"))
    };
    let edges =
        edges.iter().map(|(from, to, cost)| Ok((*from, *to, amount(cost)?))).collect::<Result<Vec<_>>>()?;
    let cost = amount(stated)?;
    instance.check(&edges, &cost)?;
    if let Some(bound) = &claim.lower_bound {
        ensure!(amount(bound)? <= cost, "the lower bound {bound} is above the cost {stated}");
        let is_closed = amount(bound)? == cost;
        ensure!(
            is_closed || claim.status != Some(Status::Optimal),
            "it says optimal, with a lower bound of {bound}"
        );
    }
    let count = edges.len();
    Ok(match instance.forgone(&edges).len() {
        _ if instance.sites().are_plain() => {
            format!("a tree of {count} edges joins every terminal at a cost of {stated}")
        }
        0 => format!("a plan of {count} edges serves every site at a cost of {stated}"),
        left => {
            format!("a plan of {count} edges, with the prizes of the sites left out ({left}), costs {stated}")
        }
    })
}
