//! How an instance is stored.

/// From so many edges on, which is about 200,000 premises, a text takes seconds to read.
pub const LEAST_EDGES_IN_PIECES: usize = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// SteinLib's text, which other solvers read too.
    Stp,
    Pieces,
}

impl Form {
    pub fn of(file: &[u8]) -> Self {
        if pieces::is_in_pieces(steiner::format::start::split(file).1) { Self::Pieces } else { Self::Stp }
    }
}

impl std::str::FromStr for Form {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "stp" => Ok(Self::Stp),
            "pieces" => Ok(Self::Pieces),
            _ => Err("expected `stp` or `pieces`"),
        }
    }
}
