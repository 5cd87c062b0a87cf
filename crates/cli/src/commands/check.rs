use crate::exit::Exit;
use crate::input::{self, Input, Threads};
use crate::show;
use anyhow::{Context, Result, bail, ensure};
use api::{Decimal, Edge, Rounded, RoundedEdge, Start, Status};
use peer::loader::Loaded;
use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use steiner::format::Amount;

/// Another solver may print its gap to six decimals.
const GAP_SLACK: f64 = 1e-6;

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
    Unchecked,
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
    gap: Option<f64>,
    start: Option<Start>,
    instance: Option<String>,
}

pub fn run(args: Args) -> Result<Exit> {
    peer::Allocator::use_huge_pages();
    // The solver's reader only names what is wrong with a file. All numbers are the checker's.
    let (bytes, name) = (Input::text(&args.file)?, Input::name_of(&args.file));
    let read = || match maps::Form::of(&bytes) {
        maps::Form::Pieces => Loaded::read(&bytes),
        maps::Form::Stp => Loaded::parse_accepted(&bytes, input::any_rounding())
            .and_then(|own| own.ensure_whole().map(|()| own)),
    };
    let warn = |own: &Loaded| {
        own.file().iter().flat_map(|own| own.doubts()).for_each(|own| eprintln!("warning: {own}"))
    };
    let hash = || match read().inspect(warn)?.hash() {
        Some(hash) => Ok(hash),
        _ => bail!("a synthetic tree has no edges to check"),
    };
    let check = || {
        let (_, bytes) = steiner::format::start::split(&bytes);
        let read = || {
            input::read_answer(&maps::plain_json(std::fs::read(&args.answer)?), &name, |claim: &Claim| {
                &claim.name
            })
        };
        let claim = read().with_context(|| args.answer.display().to_string())?;
        let open = |path: &PathBuf| File::open(path).with_context(|| path.display().to_string());
        let proof = args.certificate.as_ref().map(open).transpose()?;
        let proof = proof.map(|proof| (BufReader::new(proof), args.threads.count()));
        let judged = match claim.status {
            Some(Status::Infeasible) => judge_infeasible(bytes, &claim, proof),
            _ => judge(bytes, &claim, proof),
        };
        anyhow::Ok((judged.and_then(|found| claim.ensure_consistent().map(|()| found)), claim.instance))
    };
    // The checker takes a country piece by piece, and the solver's reader would hold all of it.
    let (hash, checked) = match maps::plan::Country::hash_of(&bytes) {
        Some(own) => {
            let (is_whole, checked) = rayon::join(|| maps::plan::Country::is_whole(&bytes), check);
            let fault = checked.as_ref().ok().and_then(|own| own.0.as_ref().err());
            let is_sound = is_whole && fault.is_none_or(|fault| !fault.to_string().starts_with("the file: "));
            (if is_sound { Ok(own) } else { hash() }, checked)
        }
        None => rayon::join(hash, check),
    };
    let (hash, (judged, named)) = (hash.with_context(|| args.file.display().to_string())?, checked?);
    let (verdict, mut message) = judged.unwrap_or_else(|fault| (Outcome::Wrong, format!("{fault:#}")));
    // Other line endings are enough for that, and take nothing from what was shown of this file.
    if named.is_some_and(|named| named != hash) {
        message += ". The answer's `instance` is the hash of another file, or of another version of this one";
    }
    match verdict {
        Outcome::Wrong => eprintln!("wrong: {message}"),
        Outcome::Unchecked => bail!(message),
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

impl Claim {
    /// Holds its other figures against its cost and its bound.
    fn ensure_consistent(&self) -> Result<()> {
        let amount = |stated: Option<&Decimal>| Amount::parse(stated?.as_str());
        let (cost, bound) = (amount(self.cost.as_ref()), amount(self.lower_bound.as_ref()));
        let rounded = self.rounded.as_ref().and_then(|rounded| rounded.cost.as_ref());
        if self.status == Some(Status::Infeasible) {
            let has_tree = self.edges.iter().flatten().next().is_some()
                || self.rounded.as_ref().is_some_and(|own| own.tree.is_some());
            ensure!(!has_tree && self.start.is_none(), "the answer says infeasible, but has a tree");
            ensure!(
                rounded.is_none() && self.gap.is_none(),
                "the answer says infeasible, but has a cost or a gap"
            );
        }
        ensure!(
            self.status != Some(Status::OptimalRounded) || self.rounded.is_some(),
            "it says optimal_rounded, but not how the costs were rounded"
        );
        let Some(cost) = cost else { return Ok(()) };
        if let Some(gap) = self.gap {
            let bound = bound.as_ref().or((self.status == Some(Status::Optimal)).then_some(&cost));
            let right = cost.share_above(bound.context("it has a gap, but no lower bound")?);
            ensure!((gap - right).abs() <= GAP_SLACK, "the gap is {right}, not {gap}");
        }
        let is_between = |rounded: Amount| rounded <= cost && bound.is_none_or(|bound| bound <= rounded);
        ensure!(
            rounded.is_none() || amount(rounded).is_some_and(is_between),
            "the rounded cost is not between the lower bound and the cost"
        );
        ensure!(
            self.start.as_ref().is_none_or(|start| amount(Some(&start.cost)) >= Some(cost)),
            "the tree costs more than its start"
        );
        Ok(())
    }
}

/// With the threads to check it on.
type Proof = (BufReader<File>, usize);

fn judge_infeasible(file: &[u8], claim: &Claim, proof: Option<Proof>) -> Result<(Outcome, String)> {
    let instance = proof::Instance::parse_rounded(file, Some(0))?;
    ensure!(claim.cost.is_none(), "the answer says infeasible, but has a cost");
    if instance.is_feasible() {
        ensure!(instance.has_capacities(), "the answer says infeasible, but the terminals can be joined");
        let shown = "no plan keeps the capacities";
        let Some((mut proof, threads)) = proof else {
            return Ok((Outcome::Unchecked, format!("only a --certificate can show that {shown}")));
        };
        let instance = proof::Instance::parse_rounded(file, claim.rounded.as_ref().map(|own| own.decimals))?;
        let proved = proof::check(&instance, &mut proof, threads).context("the certificate")?;
        ensure!(
            proved == proof::Proved::Infeasible,
            "the answer says infeasible, but the certificate has a plan"
        );
        return Ok((Outcome::Infeasible, format!("{shown}, and the certificate proves it")));
    }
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
            tree: rounded.tree.as_ref().map(|tree| {
                tree.iter()
                    .map(|RoundedEdge(from, to, cost)| ([*from, *to], cost.as_ref().map(Decimal::as_str)))
                    .collect()
            }),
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
