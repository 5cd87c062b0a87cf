//! What follows when the checker rejects a step: a local reduction is left out, and other work is done again without
//! the technique that took the step (rule 13).
//!
//! A rejection is a bug all the same. So a build with assertions on, as every test is, fails instead.

use crate::graph::Graph;
use crate::{Settings, Technique};
use search::Failure;
use std::io::Write;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

/// Returns the first of the `suspects` that is in use, to do without it on this graph. If none is, the job fails.
pub(crate) fn blame(
    failure: Failure,
    suspects: impl IntoIterator<Item = Technique>,
    graph: &Graph,
    settings: Settings,
) -> Result<Technique, Failure> {
    let culprit = suspects.into_iter().find(|&technique| settings.uses(technique));
    let Some(culprit) = culprit.filter(|_| settings.survives_rejections()) else { return Err(failure) };
    let off: Vec<_> = Technique::ALL.iter().filter(|&&other| !settings.uses(other)).collect();
    report(
        format_args!("{failure}. That work is being done again without `{culprit}`, as well as {off:?}"),
        || graph.clone(),
    );
    Ok(culprit)
}

/// One bug can spoil many steps, so ever fewer of them get a warning.
pub(super) fn report(what: std::fmt::Arguments, graph: impl FnOnce() -> Graph) {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    let count = COUNT.fetch_add(1, Ordering::Relaxed) + 1;
    if count.is_power_of_two() {
        let graph = keep(&graph()).map_or_else(|error| error.to_string(), |path| path.display().to_string());
        tracing::warn!(
            count,
            version = env!("CARGO_PKG_VERSION"),
            graph,
            "{what}. Please report this, with the graph"
        );
    }
}

/// Threads make presolve differ from run to run, so the job's own file may never lead to this graph again.
fn keep(graph: &Graph) -> std::io::Result<PathBuf> {
    let mut builder = tempfile::Builder::new();
    let file = builder.prefix("gridwise-rejected-").suffix(".stp").disable_cleanup(!cfg!(test)).tempfile()?;
    write_stp(graph, &mut std::io::BufWriter::new(file.as_file()))?;
    Ok(file.path().to_owned())
}

pub(super) fn write_stp(graph: &Graph, out: &mut impl Write) -> std::io::Result<()> {
    writeln!(out, "SECTION Graph\nNodes {}\nEdges {}", graph.vertex_count(), graph.edges().len())?;
    for edge in graph.edges() {
        writeln!(out, "E {} {} {}", edge.ends[0] + 1, edge.ends[1] + 1, edge.cost)?;
    }
    writeln!(out, "END\nSECTION Terminals\nTerminals {}", graph.terminals().len())?;
    graph.terminals().iter().try_for_each(|terminal| writeln!(out, "T {}", terminal + 1))?;
    writeln!(out, "END\nEOF")?;
    out.flush()
}
