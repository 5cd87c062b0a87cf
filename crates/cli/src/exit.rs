//! The exit codes that scripts rely on.

use api::{ErrorKind, Status};

pub const HELP: &str = "Exit codes: 0 done, 1 a check failed, 2 bad input or usage, 3 stopped unproved, 4 unavailable or refused";

/// With several jobs, the greatest wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exit {
    Done = 0,
    CheckFailed = 1,
    BadInput = 2,
    Unproved = 3,
    Unavailable = 4,
}

impl Exit {
    /// The code for a command that ended with an error.
    pub fn of(error: &anyhow::Error) -> Self {
        match error.downcast_ref::<api::Error>().map(|error| error.kind) {
            None | Some(ErrorKind::BadInput | ErrorKind::TooLarge) => Self::BadInput,
            Some(_) => Self::Unavailable,
        }
    }

    /// The code for a command that waited until a job had this status.
    pub fn after(status: Status) -> Self {
        match status {
            Status::Failed => Self::CheckFailed,
            status if status.is_proved() => Self::Done,
            _ => Self::Unproved,
        }
    }
}
