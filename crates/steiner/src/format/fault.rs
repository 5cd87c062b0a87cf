//! What can be wrong with a file.

/// The caller adds the file's name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {fault}")]
pub struct ParseError {
    /// Counts from 1.
    pub line: usize,
    pub fault: Fault,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("expected {expected}, found {found}")]
    Unexpected { expected: &'static str, found: String },
    #[error("the file is truncated: a section has no END")]
    Truncated,
    #[error("{0} is missing")]
    Missing(&'static str),
    #[error("{0} appears twice")]
    Repeated(&'static str),
    #[error("{declared} {what} were declared, but {found} are listed")]
    WrongCount { what: &'static str, declared: u64, found: u64 },
    #[error("too many {what}: the limit is {limit}")]
    TooLarge { what: &'static str, limit: u64 },
    #[error("vertex {vertex} is out of range: the vertices are 1 to {vertices}")]
    OutOfRange { vertex: u64, vertices: u64 },
    #[error("the cost is negative")]
    NegativeCost,
    #[error("cost overflow: a tree costs 2^60 or more, and this is its dearest edge. Use a larger unit")]
    Overflow,
    #[error(
        "cost overflow: counted in {places} decimal places, as this cost needs, a tree costs 2^60 or more. \
         `--round {fitting}` would fit, and so would `--round auto`"
    )]
    TooFine { places: u32, fitting: u32 },
    #[error("unsupported variant: only plain undirected Steiner trees are solved, and this file has {0}")]
    Variant(&'static str),
}
