//! Deliberate breaches of the design's rules, which prove that the tests can fail.
//!
//! Only dev-dependencies turn on the `flaws` feature. Without it [`is_planted`] is the constant `false`,
//! and no flaw reaches the binary.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Rule 1: tries merge by position, whatever variables they branched on.
    BareBits,
    /// Rule 1: a node collapses once one of its children is finished.
    HalfFinishes,
    /// Rule 2: finished codes are merged without the solution that they rest on.
    CodesOutliveBound,
    /// Rule 2: codes that were finished within a gap are stored as if they were exact.
    GapIsStoredAsExact,
    /// Rule 5: a search that was finished within a gap counts as a proof.
    GapProves,
    /// Rule 2: what deepening finished under its low cutoff counts as finished.
    DeepeningFinishes,
    /// Rule 6: deepening claims the bound that it aimed at, though it found a cheaper solution or gave up.
    DeepeningClaimsItsAim,
    /// Rule 3: each run breaks ties in an order of its own.
    PrivateTieBreaks,
    /// Rule 3: a peer searches another graph than the one that presolve left.
    DamagedPlan,
    /// Rule 3: a new plan starts with the ledgers of the one that it replaces.
    CodesOutlivePlan,
    /// Rule 3: a worker's last report on a replaced plan counts for the new one.
    ReportsOutlivePlan,
    /// Rule 3: a neighbour's ledgers are merged whatever plan it searches.
    GossipCrossesPlans,
    /// Rule 5: a draft, which has no parts to search, counts as a finished search.
    DraftsFinish,
    /// Rule 3: a task's name leaves out one of its inputs, so one task's output is taken for another's.
    NamesOmitAnInput,
    /// Rule 5: a planner that has met the other workers half way takes the tasks that they hold for done.
    BatchesEndEarly,
    /// Rule 3: a block is used once its last chunk has come, whatever its hash.
    BlocksEndEarly,
    /// Rule 2: a large job's tree is put together wrongly, and taken on its sender's word all the same.
    PatchesDropAByte,
    /// Rule 11: the outputs of a job's tasks stay when it is forgotten.
    OutputsOutliveForget,
    /// Rule 3: a window of a map is listed without the cells from which its neighbours' subtrees come.
    WindowsStayNarrow,
    /// Rule 3: edges that only virtual ones have made needless are deleted from the map itself.
    PricedListingReduces,
    /// Rule 4: a decision of one task leaks into the next.
    LeakyCursor,
    /// Rule 5: a subtree that was given away counts as finished.
    GiftsFinish,
    /// Rule 6: bounds come out one too high, as after rounding.
    RoundedBounds,
    /// Rule 6: the solver counts one non-terminal more than every tree must have.
    CountTooHigh,
    /// Rule 13: the solver takes the bounds of its pieces for a twentieth more than they are.
    InflatedPresolveBound,
    /// Rule 13: a merge takes a child's bound for its parent's.
    BoundsRiseToParents,
    /// Rule 13: presolve says that there is no tree, and does not ask the checker.
    FalseInfeasible,
    /// Rule 7: records are believed without their checksums.
    NoChecksum,
    /// Rule 7: a keeper's vote counts though it has booted since its epoch began.
    VotesAtBoot,
    /// Rule 8: a file is put together from its pieces, whatever has become of those on the disk.
    JoinsUnchecked,
    /// Rule 8: a peer vouches for what it has only in memory.
    AcknowledgesUnsynced,
    /// Rule 8: a keeper that has any tree of a cost counts as a copy of every other.
    NamesTreesByCost,
    /// Rule 9: a tree is chosen while a rival is only one round behind.
    ChoosesOnAShortLead,
    /// Rule 9: a poll with a new tree is not told of a cheaper one, though that has passed its first round.
    SkipsShownTrees,
    /// Rule 9: nor of one that a handover has brought.
    SkipsHandedTrees,
    /// Rule 9: a poll shows what it has read without writing it back.
    NoWriteBack,
    /// Rule 9: a poll writes what its own peer holds without reading the keepers.
    NoRead,
    /// Rule 9: a client is shown the lower bound that its own peer has heard of.
    BoundsAreLocal,
    /// Rule 9: a poll asks only the installed epoch, though a handover may have read it already.
    IgnoresPendingEpochs,
    /// Rule 9: a handover reads only the installed epoch, though a rival one may have been installed elsewhere.
    IgnoresRivalEpochs,
    /// Rule 9: an epoch is installed before its keepers hold what was acknowledged.
    InstallsEmpty,
    /// Rule 9: a keeper that was handed only a job's mark votes before it has the verdict.
    VotesBelowFloor,
    /// Rule 8: keepers that are too small for a job's file acknowledge it by themselves.
    CountsVotesWithoutFiles,
    /// Rule 8: a keeper answers for a job whose file has reached no second site.
    AnswersAtOneSite,
    /// Rule 9: a keeper answers for a job as soon as it hears of a second site, before its record says so.
    AnswersAheadOfRecord,
    /// Rule 9: keepers that stay silent are replaced, even if the rest are no quorum.
    SealsWithoutQuorum,
    /// Rule 15: the list of jobs is what one peer has heard of.
    ListsOwnCopy,
    /// Rule 15: a settled job is shown from the disk, though it may have been forgotten while the peer was down.
    SettledAtBoot,
    /// Rule 15: a peer makes a client's change without asking the keepers, or being in touch with them. A thief's would.
    ChangesUnasked,
    /// Rule 15: a peer cancels or forgets a job on another's word, without asking the keepers.
    ObeysUnasked,
    /// Rule 9: a seal rests on the word of one restarted disk.
    TrustsOneDisk,
    /// Rule 9: a disk that is known to be a copy counts like any that has restarted.
    TrustsCopies,
}

#[cfg(feature = "flaws")]
thread_local!(static PLANTED: std::cell::Cell<Option<Flaw>> = std::cell::Cell::new(of_process()));

/// Tests of whole processes name one of these in `GRIDWISE_TEST_FLAW`.
#[cfg(feature = "flaws")]
fn of_process() -> Option<Flaw> {
    let name = std::env::var("GRIDWISE_TEST_FLAW").ok()?;
    let flaws = [
        Flaw::HalfFinishes,
        Flaw::DamagedPlan,
        Flaw::GiftsFinish,
        Flaw::InflatedPresolveBound,
        Flaw::FalseInfeasible,
        Flaw::ChangesUnasked,
        Flaw::ObeysUnasked,
    ];
    Some(flaws.into_iter().find(|flaw| format!("{flaw:?}") == name).expect("that flaw cannot be planted"))
}

/// Applies to the calling thread only.
#[cfg(feature = "flaws")]
pub fn plant(flaw: Option<Flaw>) {
    PLANTED.set(flaw);
}

#[cfg(feature = "flaws")]
pub fn is_planted(flaw: Flaw) -> bool {
    PLANTED.get() == Some(flaw)
}

#[cfg(not(feature = "flaws"))]
#[inline(always)]
pub const fn is_planted(_flaw: Flaw) -> bool {
    false
}
