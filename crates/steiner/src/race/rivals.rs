//! Other schedulers, to time beside the one in use. `GRIDWISE_SCHEDULER` names one.

pub(super) fn is(name: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("GRIDWISE_SCHEDULER").unwrap_or_default());
    *CHOSEN == name
}
