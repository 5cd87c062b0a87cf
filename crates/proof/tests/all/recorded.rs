//! Peers of neighbouring releases make one proof together, so what the last release wrote must go on passing.
//!
//! It made each with `solve --certificate`, without presolve and with one bound.

use gridwise_proof::{Instance, Proved, check};
use std::fs;

#[test]
fn the_fragments_of_the_last_release_still_pass() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/recorded");
    let instance = Instance::parse(&fs::read(format!("{folder}/cover.stp")).unwrap()).unwrap();
    for bound in ["cut-lp", "flow-bound", "parent-bound", "star-bound", "cover-bound"] {
        let proof = fs::read(format!("{folder}/{bound}-0.2.proof")).unwrap();
        assert_eq!(check(&instance, &mut &proof[..], 1), Ok(Proved::Optimum(2636)), "{bound}");
    }
}
