//! A note that counts its cases, and shows the first few.

const MOST_EXAMPLES: usize = 5;

/// How many cases there are, and the first few.
pub fn list(title: &str, cases: impl ExactSizeIterator<Item = String>) -> Option<String> {
    let count = cases.len();
    let such_as = if count > MOST_EXAMPLES { "such as " } else { "" };
    let examples = cases.take(MOST_EXAMPLES).collect::<Vec<_>>().join("; ");
    (count > 0).then(|| format!("{title}: {count} ({such_as}{examples})."))
}
