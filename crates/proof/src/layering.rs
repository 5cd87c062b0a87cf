//! A house rule, held against the source: imports go one way.

/// From the bottom up. A module may use itself and those before it.
const LAYERS: &[&str] = &[
    "units",
    "rejection",
    "stop",
    "sets",
    "meter",
    "fingerprint",
    "graph",
    "outline",
    "sites",
    "terms",
    "network",
    "trenches",
    "listing",
    "text",
    "pieces",
    "instance",
    "tolls",
    "prices",
    "piecewise",
    "receipts",
    "format",
    "areas",
    "allowance",
    "exchanges",
    "frame",
    "routes",
    "rings",
    "leaves",
    "argument",
    "search",
    "probing",
    "reduce",
    "nesting",
    "check",
    "answer",
];

#[test]
fn imports_go_only_downward() {
    let checker = layering::Crate::read(env!("CARGO_MANIFEST_DIR"), LAYERS);
    checker.assert_all_listed();
    checker.assert_one_way();
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
