//! Every timer of the protocol, with its reason. A wrong one costs time and nothing else.

use std::time::Duration;

/// What a host may set.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// Heartbeats, workers' reports and the renewal of claims. Every timer below is counted in beats.
    pub beat: Duration,
    /// How long a request may wait before it is answered `Unavailable`.
    pub request: Duration,
    /// Of the workers' time, for raising lower bounds. Forecasts may take as much again.
    pub outlook_share: f64,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            beat: Duration::from_secs(1),
            request: Duration::from_secs(3),
            outlook_share: search::outlook::SHARE,
        }
    }
}

/// Makes a method of [`Timing`] of each line.
macro_rules! in_beats {
    ($($(#[$reason:meta])+ $name:ident = $beats:literal $(/ $divisor:literal)?;)*) => {
        impl Timing {
            $($(#[$reason])+ pub(crate) fn $name(&self) -> Duration { self.beat * $beats $(/ $divisor)? })*
        }
    };
}

in_beats! {
    // ---- base

    /// The shortest wait that is worth a timer.
    moment = 1 / 20;
    /// How long to wait for an answer that is due at once: a few round trips between sites.
    retry = 2 / 5;
    /// A neighbour that has not answered for this long is replaced. One lost beat is not enough.
    silence = 5 / 2;
    /// A claim lasts this long. It takes up to three beats to reach a gateway, and one renewal may be lost.
    lease = 6;
    /// A peer that stood still for half a lease was paused, and doubts what it knew.
    pause = 3;
    /// By this long after it, the messages that were waiting have been read.
    backlog = 2;
    /// The unit of ages on the wire. Each hop adds one, so that hints that go round in circles still expire.
    age_step = 1 / 10;
    /// After a failed write, or no memory to parse a file. Neither is likely to be mended sooner.
    back_off = 1;
    /// A disk on which no write has ended for this long is stuck. No client would wait any longer for it.
    stuck_disk = 3;
    /// Nor for one on which a few bytes take this long, twice running. A request and `slow_quorum` leave little more.
    slow_disk = 5;
    /// After a sweep, for each [`JOBS_PER_REST`] jobs. It is several times what they took.
    sweep_rest = 1 / 400;
    /// But no longer than this, which is well within a `retry`.
    longest_sweep_rest = 1 / 5;
    /// A question about a wipe can wait for two read-backs of this length: one that is under way, and its own.
    long_read_back = 10;
    /// A longer one serves later questions for this long, or for as long as it took. An operator asks again by then.
    read_back_lasts = 600;

    // ---- overlay

    /// A peer that has not been heard of for this long holds no role. An age takes several hops to arrive.
    fresh = 7;
    /// Members of other sites are heard of only every few beats, so "lost" takes longer than "not fresh".
    lost = 25;
    /// A peer that has been unable to store, or cut off, for this long calls itself unfit.
    /// It is the longest absence that promise 4 allows for.
    lasting_trouble = 12;
    /// A lost member is forgotten after this long, which is longer than a machine takes to reboot.
    forgotten = 600;
    /// A probe is repeated for this long, and a keeper that has still not answered is absent. A parent that has been
    /// quiet for as long is probed.
    probe = 3 / 2;
    /// What a probe found is kept this long, so that a dead peer is passed over until the roster doubts it too.
    probe_memory = 19 / 2;
    /// A leaf stops believing its relay after two silences, which leaves time to find another.
    relay_silence = 5;
    /// A child answers its parent's beat at most this often.
    echo_gap = 1 / 2;
    /// And beats by its own clock again once the parent's is this old.
    echo_lasts = 9 / 8;

    // ---- truth

    /// Between checkpoints. A blackout repeats at most this much work.
    checkpoint = 5;
    /// A leaf's copy is one of hundreds, so it can be older.
    leaf_checkpoint = 100;
    /// Jobs that end sooner never write their plans.
    first_checkpoint = 1;
    /// A file or a stopped job's progress stays in memory this long after it was needed, since clients ask again.
    linger = 10;
    /// Reading the disk back takes this long for each job, and for each MiB. That is a terabyte in twelve days.
    scrub_per_mib = 1;
    /// Between rounds of that, so that a small disk is not read all the time.
    scrub_rest = 10;
    /// An upload whose file nobody has offered for this long has broken off. That outlasts a reboot of its source.
    broken_upload = 120;
    /// Its job goes after this long, by when no neighbour names it any more.
    broken_upload_kept = 300;
    /// Between two questions about what is on the disk and on no list.
    leftovers = 60;

    // ---- spread

    /// The next batch of summaries waits this long for each job in the last, so that a burst makes few messages.
    announcement_gap = 1 / 50;
    /// But no longer than this.
    longest_announcement_gap = 3 / 10;
    /// Gossip that would be due this soon goes with the beat, and does not wait for the next.
    gossip_slack = 1 / 4;
    /// How long a leaf's second parent holds a solution back, so that the first copies are not delayed.
    second_copy = 1 / 50;
    /// A generous time for a MiB to cross a slow link.
    transfer_per_mib = 1;
    /// A submission waits no longer than this while other files cross, since its own may be one that never will.
    longest_queue = 300;
    /// A patch to a large job's tree has crossed to a gateway by then, though one request was lost.
    patch = 4 / 5;
    /// A chunk is asked for elsewhere after this. Sooner would only lengthen a slow link's queue.
    chunk_timeout = 2;
    /// A download that nobody has offered for this long is dropped. That outlasts a restart of its source.
    abandoned = 20;
    /// Other peers give their first gateway this head start on a blob from abroad, so that it crosses once.
    gateway_head_start = 1;
    /// And their feeders this one, which is time for a large blob to come down the last few levels of the tree.
    feeder_head_start = 2;
    /// The same for a large file that has yet to cross. Each level of the tree takes seconds.
    crossing_head_start = 20;
    /// A blob that another site fetches first gives way to this site's own share for this long, which is a quarter's worth.
    second_crossing = 60;
    /// A peer with no use for a job's large drafts takes one this often. If it alone survives, it repeats as much.
    draft_gap = 30;
    /// Between requests for a job's stored ledgers. Nobody is waiting for them.
    stopped_ledgers_gap = 1;
    /// A peer that has lacked a neighbour's news for this long is not ready. It is as much as a blackout may cost.
    news_due = 5;

    // ---- answers

    /// However many clients watch a job, its keepers see only a few polls a beat.
    poll_gap = 1 / 10;
    /// A poll is repeated no sooner than this for each that its peer has under way. Or a busy peer would get votes faster
    /// than it reads them, and each too late for its poll.
    retry_per_poll = 1 / 25;
    /// How late the keepers answer is known from this long a past. An answer that takes longer is of no use to a request.
    lag_memory = 10;
    /// A presolve improves its tree many times a beat. With no client waiting, one of them is sent to the keepers.
    unasked_poll_gap = 1;
    /// How long the keepers get before a client that can do without a quorum is answered without one.
    quorum_wait = 1;
    /// A request waits this much longer for a quorum that has answered. Each keeper may have a write to end before its own.
    /// It waits as long for keepers whose answers are coming late.
    slow_quorum = 5 / 2;
    /// A keeper that nobody can replace keeps its weight until a quorum has missed it for this long. Promise 4 allows an
    /// absence of 12 beats, and has the next step come after 15. One more beat goes to noticing, and one to the handover.
    grace = 25 / 2;
    /// Between rounds of pings while peers arrive. Otherwise it is a beat.
    hurried_ping_gap = 1 / 4;
    /// The least wait before a handover asks again: a round trip and a sync.
    handover_retry = 1 / 5;
    /// A seal that rests on restarted disks waits this long for the other keepers, which may boot a little later.
    /// So does a founding for candidates that nobody can replace. A request and `slow_quorum` outlast it.
    stragglers = 5;
    /// So much of that wait passes before the next keepers are chosen. The rest leaves time for a round and the seal.
    late_boots = 3;
    /// A handover that has come no further for this long begins again.
    stalled_handover = 15 / 2;
    /// A handover waits this long for verdicts to be copied, and then hands over their marks. By then it has heard every
    /// keeper that answers, and so passed over what was never acknowledged.
    fill = 3 / 2;
    /// A keeper that has reached none of its floors for this long is waiting for what nobody may have.
    stranded = 10;
    /// How long `recover` may wait before it is answered `Unavailable`.
    recovery = 20;
    /// Of that, it waits this long for a peer that is late. One that finds no quorum keeps all after two refusals.
    late_survivor = 12;
    /// The first keepers are chosen once no peer has arrived for this long. A peer that is alone calls its seeds as often.
    founding_calm = 1;
    /// The same, while a site, a seed or a peer that has been met has yet to answer.
    founding_calm_with_absentees = 2;
    /// Nor sooner after a boot. An old fleet calls its lost seeds all the time, but its handshakes come up to 1.7 s apart.
    time_to_be_found = 2;

    // ---- schedule

    /// How long a thief and its victim wait for a worker to share.
    steal = 1 / 10;
    /// How long a victim remembers a lifeline.
    lifeline = 4;
    /// A thief renews its lifelines before they are forgotten.
    lifeline_renewal = 3;
    /// Lifelines hear of new jobs after this long for each running job, and so once for a whole batch.
    lifeline_delay = 1 / 100;
    /// But no later than this.
    longest_lifeline_delay = 2 / 5;
    /// Between early steals, however many tasks end.
    early_steal_gap = 1 / 50;
    /// Between an idle peer's steals abroad, at first. It grows to a beat.
    steal_abroad_gap = 1 / 6;
    /// A node that has been open for less is likely too small to repay a move within a site.
    least_age_at_home = 1 / 100;
    /// The same between sites.
    least_age_abroad = 1 / 10;
    /// A site's second gateway rescues this long after its first, whose claims will have reached it by then.
    second_gateway_turn = 2;
    /// And each further site this long after the one before.
    next_site_turn = 4;
    /// By now a live holder's first claim would have reached its gateway, even with the beat.
    first_claim = 3 / 2;
    /// What two more hops add to the age of a claim, in a site with relays.
    relay_delay = 2;
    /// The shortest roll call: long enough to open a connection to another site, and to hear back.
    roll_call = 3 / 10;
    /// One about presolves alone lasts no longer than this for each, which bounds the traffic of its answers.
    roll_call_per_job = 1 / 16;
    /// A large job's deputy takes over after a `probe`, and by this time every gateway has heard of that.
    deputys_turn = 3;
    /// By now a gift has crossed to another site, and its thief's claim has reached a gateway there.
    gift_on_its_way = 1 / 10;
    /// An idle peer searches the reserve after this. A shorter wait may only mean that two victims were slow.
    reserve_wait = 3 / 10;
    /// A helper keeps a block for this long after its last use, which outlasts a planner's work between two batches.
    block_kept = 30;
    /// As many bytes of tasks may be on their way to a site as have arrived there in this time, which is a few round trips.
    task_queue = 1 / 5;
    /// A deputy asks its planner this often for the outputs that it lacks.
    deputys_question = 3;
    /// A task that has run for this long gets a second copy on an idle machine. A death then costs no more.
    dear_task = 3;
    /// How long a job runs on a thread that another job is waiting for. Each switch rebuilds a cursor.
    slice = 1;
    /// The same where either is new, so that a new job hardly waits.
    short_slice = 1 / 5;
    /// A job is new until it has had a thread for this long. Most easy ones need less, even on a busy machine.
    head_start = 6;
    /// A presolve that has run for this long is worth a machine of its own, and a standby. Moving one takes about a beat.
    long_presolve = 3;
    /// How long a job holds memory that another is waiting for. Its work may take half of that to be rescued.
    room_turn = 30;
    /// A worker spends at most this much of a beat on a job's outlook, so that its own subtree does not fall far behind.
    longest_outlook_turn = 1 / 2;
    /// A worker that has been silent for this long is taken to be wedged, and its work is queued again. So is a write or a read.
    wedged = 60;
    /// No worker starts for this long after memory ran short, so that the host can measure again.
    memory_pause = 1;
    /// A job waits this long for a large peer that is down or cut off.
    large_peer_absence = 600;
    /// And this long for peers that may exist, but have never been heard of.
    meeting = 60;
    /// A peer's first rest after a failure. It doubles with each further one.
    first_rest = 1;
    /// A job at which all live peers fail waits this long for the others, which is longer than a machine takes to reboot.
    absence = 120;
    /// A peer repeats its setbacks this often, for those that missed them.
    setback_repeat = 5;
    /// Others keep them through three lost repeats.
    setback_memory = 20;
}

impl Timing {
    pub(crate) fn transfer(&self, bytes: u32) -> Duration {
        self.transfer_per_mib().mul_f64(f64::from(bytes) / f64::from(1 << 20))
    }
}
