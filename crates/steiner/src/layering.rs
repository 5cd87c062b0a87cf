//! A house rule, held against the source: imports go one way.

/// From the bottom up. A module may use itself and those before it.
#[rustfmt::skip]
const LAYERS: &[&str] = &[
    // Tools
    "tuning", "bits", "lists", "disjoint_sets", "partition", "share", "effort", "aside", "allowance",
    // Graphs, trees and files
    "graph", "hub", "frontier", "radius", "shortest", "bottlenecks", "heuristic", "bitmap", "lift", "origins", "format", "settings", "ladder",
    "start", "tasks",
    // Bounds, and their witnesses
    "evidence", "bound", "lp", "components",
    // The methods
    "nested", "part", "method", "exact", "separator", "virtual_edges", "branch", "blueprint", "probing", "reduce",
    // What runs them
    "schedule", "tiles", "kinds", "presolve", "plan", "instance", "ruled", "formats",
];

#[test]
fn imports_go_only_downward() {
    let solver = layering::Crate::read(env!("CARGO_MANIFEST_DIR"), LAYERS);
    solver.assert_all_listed();
    solver.assert_one_way();
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
