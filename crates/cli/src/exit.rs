//! The exit codes that scripts rely on.

use api::{ErrorKind, Status};
use std::fmt::Display;
use std::io::Write;

pub const HELP: &str = "Exit codes: 0 done, 1 a check failed, 2 bad input or usage, 3 stopped unproved, 4 unavailable or refused";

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

    /// The code for a command that shows a job. Unless it `has_waited`, the job need not be proved.
    pub fn showing(status: Status, has_waited: bool) -> Self {
        if has_waited || status == Status::Failed { Self::after(status) } else { Self::Done }
    }

    /// If the `work` runs out of memory, the process prints `output`, says `why`, and ends with this code.
    pub fn unless_it_fits<T>(
        self,
        output: Vec<u8>,
        why: impl Display + Send + 'static,
        work: impl FnOnce() -> T,
    ) -> T {
        peer::shortage::with_last_resort(self.ending(output, why), work)
    }

    /// Within such work, once there is more to print.
    pub fn unless_the_rest_fits(self, output: Vec<u8>, why: impl Display + Send + 'static) {
        peer::shortage::replace_last_resort(self.ending(output, why));
    }

    fn ending(self, output: Vec<u8>, why: impl Display + Send + 'static) -> impl Fn() + Send + 'static {
        let stdout = std::io::stdout();
        move || {
            _ = stdout.lock().write_all(&output);
            _ = writeln!(std::io::stderr(), "error: {why}");
            signal_hook::low_level::exit(self as i32)
        }
    }

    /// For `work` that has no answer to give until it is done.
    pub fn refusing_what_does_not_fit<T>(work: impl FnOnce() -> T) -> T {
        Self::BadInput.unless_it_fits(Vec::new(), "the memory ran out", work)
    }

    /// The code for several jobs. Nothing hides a failed check, and otherwise the greatest wins.
    pub fn worst(self, other: Self) -> Self {
        if [self, other].contains(&Self::CheckFailed) { Self::CheckFailed } else { self.max(other) }
    }
}

#[test]
fn a_failed_job_is_not_hidden_by_an_unproved_one() {
    let of = |statuses: [Status; 3]| statuses.map(Exit::after).into_iter().fold(Exit::Done, Exit::worst);
    assert_eq!(of([Status::TimeLimit, Status::Failed, Status::Cancelled]), Exit::CheckFailed);
    assert_eq!(of([Status::Optimal, Status::TimeLimit, Status::Infeasible]), Exit::Unproved);
}
