//! Ends a long check early, for a caller that no longer wants its verdict.

use crate::Checked;
use crate::rejection::ensure;

/// Says whether to give up. A check that does is rejected, so a stop can never pass anything.
pub type Stop<'a> = &'a (dyn Fn() -> bool + Sync);

/// The same for a check that runs on its caller's thread alone.
pub type Poll<'a> = &'a dyn Fn() -> bool;

pub const NEVER: Stop = &|| false;

pub(crate) fn go_on(stop: Poll) -> Checked {
    ensure!(!stop(), "the check was stopped");
    Ok(())
}
