use crate::exit::Exit;
use crate::input::{self, Input, Threads};
use crate::show;
use anyhow::{Context, Result, bail, ensure};
use api::{Decimal, Edge, Rounded, Status};
use peer::loader::Loaded;
use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;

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
    peer::Allocator::use_huge_pages();
    // The solver's reader only names what is wrong with a file. All numbers are the checker's.
    let (bytes, name) = (Input::text(&args.file)?, Input::name_of(&args.file));
    let ensure_graph = || match Loaded::parse(&bytes, input::any_rounding())? {
        Loaded::Steiner(_) => Ok(()),
        _ => bail!("a synthetic tree has no edges to check"),
    };
    let check = || {
        let (_, bytes) = steiner::format::start::split(&bytes);
        let read = || input::read_answer(&std::fs::read(&args.answer)?, &name, |claim: &Claim| &claim.name);
        let claim = read().with_context(|| args.answer.display().to_string())?;
        let open = |path: &PathBuf| File::open(path).with_context(|| path.display().to_string());
        let proof = args.certificate.as_ref().map(open).transpose()?;
        let proof = proof.map(|proof| (BufReader::new(proof), args.threads.count()));
        anyhow::Ok(match claim.status {
            Some(Status::Infeasible) => judge_infeasible(bytes, &claim, proof),
            _ => judge(bytes, &claim, proof),
        })
    };
    let (graph, checked) = rayon::join(ensure_graph, check);
    graph.with_context(|| args.file.display().to_string())?;
    let (verdict, message) = checked?.unwrap_or_else(|fault| (Outcome::Wrong, format!("{fault:#}")));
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

/// With the threads to check it on.
type Proof = (BufReader<File>, usize);

fn judge_infeasible(file: &[u8], claim: &Claim, proof: Option<Proof>) -> Result<(Outcome, String)> {
    let instance = proof::Instance::parse_rounded(file, Some(0))?;
    ensure!(!instance.is_feasible(), "the answer says infeasible, but the terminals can be joined");
    ensure!(claim.cost.is_none(), "the answer says infeasible, but has a cost");
    let shown = "the terminals cannot be joined";
    let Some((mut proof, threads)) = proof else { return Ok((Outcome::Infeasible, shown.into())) };
    proof::check(&instance, &mut proof, threads).context("the certificate")?;
    Ok((Outcome::Infeasible, format!("{shown}, and the certificate proves it")))
}

fn judge(file: &[u8], claim: &Claim, proof: Option<Proof>) -> Result<(Outcome, String)> {
    let (Some(cost), Some(edges)) = (&claim.cost, &claim.edges) else { bail!("the answer has no tree") };
    let answer = proof::Answer {
        edges: edges.iter().map(|(from, to, cost)| ([*from, *to], cost.as_str())).collect(),
        cost: cost.as_str(),
        lower_bound: claim.lower_bound.as_ref().map(Decimal::as_str),
        says_optimal: claim.status == Some(Status::Optimal),
        rounded: claim.rounded.as_ref().map(|rounded| proof::Rounded {
            decimals: rounded.decimals,
            cost: rounded.cost.as_ref().map(Decimal::as_str),
            tree: rounded.tree.as_deref(),
        }),
    };
    let count = edges.len();
    let shown = match answer.check(file)? {
        None => format!("a tree of {count} edges joins every terminal at a cost of {cost}"),
        Some(0) => format!("a plan of {count} edges serves every site at a cost of {cost}"),
        Some(left) => {
            format!("a plan of {count} edges, with the prizes of the sites left out ({left}), costs {cost}")
        }
    };
    let Some((mut proof, threads)) = proof else {
        let unchecked = "Optimality was not checked, nor the lower bound: that takes a --certificate";
        return Ok((Outcome::Feasible, format!("{shown}. {unchecked}")));
    };
    let is_exact = answer.check_optimal(file, &mut proof, threads)?;
    Ok(match answer.rounded.as_ref().filter(|_| !is_exact) {
        None => (Outcome::Optimal, format!("{shown}, and the certificate proves it optimal")),
        Some(proof::Rounded { decimals, .. }) => {
            let proved = format!("as good as an optimum of the rounded costs ({decimals} decimals)");
            let bound = format!("no tree costs less than {}", answer.optimum());
            (
                Outcome::OptimalRounded,
                format!("{shown}, and the certificate proves it {proved}, and that {bound}"),
            )
        }
    })
}
