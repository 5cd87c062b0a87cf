//! What a peer may not do with a job, after failing at it (rule 11).

/// What this peer's setbacks forbid it to do with a job.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Restrictions {
    /// It starts no work.
    pub resting: bool,
    /// It does not even load the file or the plan.
    pub unloaded: bool,
    /// The job may have killed a peer. It takes turns with the others, so that the next death has one suspect.
    pub alone: bool,
}
