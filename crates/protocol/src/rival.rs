//! The losing sides of four trade-offs, chosen by `GRIDWISE_RIVAL` so that one build can run them all.

use std::sync::LazyLock;

static RIVAL: LazyLock<String> = LazyLock::new(|| std::env::var("GRIDWISE_RIVAL").unwrap_or_default());

/// `flat-stealing`, `retrying`, `own-codes` or `lazy-solutions`.
pub fn is(name: &str) -> bool {
    *RIVAL == name
}
