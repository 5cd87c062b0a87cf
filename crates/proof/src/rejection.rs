//! Why a proof is refused.

use std::fmt::Display;

/// Names the step that failed, outermost place first, and the reason.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Rejection(pub String);

pub type Checked<T = ()> = Result<T, Rejection>;

impl Rejection {
    #[must_use]
    pub fn at(self, place: impl Display) -> Self {
        Self(format!("{place}: {}", self.0))
    }
}

macro_rules! rejection {
    ($($reason:tt)*) => { $crate::Rejection(format!($($reason)*)) };
}

macro_rules! ensure {
    ($condition:expr, $($reason:tt)*) => {
        if !$condition {
            return Err($crate::Rejection(format!($($reason)*)));
        }
    };
}

pub(crate) use {ensure, rejection};
