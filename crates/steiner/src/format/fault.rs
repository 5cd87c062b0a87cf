//! What can be wrong with a file.

/// The caller adds the file's name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}{fault}", if *line == 0 { String::new() } else { format!("line {line}: ") })]
pub struct ParseError {
    /// Counts from 1. It is 0 in a file that is in pieces, which has no lines.
    pub line: usize,
    pub fault: Fault,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("expected {expected}, found {found}")]
    Unexpected { expected: &'static str, found: String },
    #[error("the file is truncated: a section has no END")]
    Truncated,
    #[error("the file is truncated: Gridwise wrote it, and it has no EOF")]
    NoEof,
    #[error(transparent)]
    Pieces(pieces::Error),
    #[error("{0} is missing")]
    Missing(&'static str),
    #[error("{0} appears twice")]
    Repeated(&'static str),
    #[error("{declared} {what} were declared, but {found} are listed")]
    WrongCount { what: &'static str, declared: u64, found: u64 },
    #[error("the Routes section lists {lengths} lengths, but there are {edges} edges")]
    WrongLengths { edges: usize, lengths: usize },
    #[error("vertex {0} is protected, but has no T, TP or RootP line")]
    ProtectsNoSite(u64),
    #[error("vertex {vertex} is not {what}")]
    IsNot { vertex: u64, what: &'static str },
    #[error("{0} cannot be asked for together")]
    Together(&'static str),
    #[error("too many {what}: the limit is {limit}")]
    TooLarge { what: &'static str, limit: u64 },
    #[error("vertex {vertex} is out of range: the vertices are 1 to {vertices}")]
    OutOfRange { vertex: u64, vertices: u64 },
    #[error("the cost is negative")]
    NegativeCost,
    #[error("the prize is negative")]
    NegativePrize,
    #[error("the root {vertex} is unknown: the vertices are 1 to {vertices}")]
    UnknownRoot { vertex: u64, vertices: u64 },
    #[error("this vertex's prize is given twice")]
    TwoPrizes,
    #[error("a root cannot be a group, since cable leaves it")]
    RootIsGroup,
    #[error("this edge joins two groups, and no cable passes through either")]
    EdgeBetweenGroups,
    #[error("cost overflow: a tree costs 2^60 or more, and this is its dearest cost. Use a larger unit")]
    Overflow,
    #[error(
        "cost overflow: with the toll that each group and prize adds, a tree costs 2^60 or more, \
         and this is the file's dearest cost. Use a larger unit"
    )]
    TollsOverflow,
    #[error(
        "cost overflow: counted in {places} decimal places, as this cost needs, a tree costs 2^60 or more. \
         `--round {fitting}` would fit, and so would `--round auto`"
    )]
    TooFine { places: u32, fitting: u32 },
    #[error(
        "unsupported variant: only undirected Steiner trees are solved, with or without prizes, and this file has {0}"
    )]
    Variant(&'static str),
}
