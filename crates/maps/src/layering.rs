//! A house rule, held against the source: imports go one way.

/// From the bottom up. A module may use itself and those before it.
const LAYERS: &[&str] = &[
    "error", "hashing", "parallel", "budget", "earth", "amounts", "read", "join", "price", "roads", "model",
    "limits", "towns", "plan", "import", "variant", "curve", "generate",
];

#[test]
fn imports_go_only_downward() {
    let maps = layering::Crate::read(env!("CARGO_MANIFEST_DIR"), LAYERS);
    maps.assert_all_listed();
    maps.assert_one_way();
}

#[test]
fn no_imports_go_in_a_circle() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
