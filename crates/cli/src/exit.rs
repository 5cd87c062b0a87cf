//! The exit codes that scripts rely on.

pub const HELP: &str = "Exit codes: 0 done, 1 a check failed, 2 bad input or usage, 3 stopped unproved, 4 unavailable or refused";

/// With several jobs, the greatest wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(dead_code)]
pub enum Exit {
    Done = 0,
    CheckFailed = 1,
    BadInput = 2,
    Unproved = 3,
    Unavailable = 4,
}

impl Exit {
    /// The code for a command that ended with an error.
    pub fn of(_error: &anyhow::Error) -> Self {
        Self::BadInput
    }
}
