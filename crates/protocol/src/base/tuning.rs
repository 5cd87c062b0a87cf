//! Every timer and constant of the protocol, with its reason. `layering.rs` fails if one is written anywhere else.
//!
//! A wrong timer costs time and nothing else. A `MOST_` bounds memory or work whatever other peers send.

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
    /// The same for one of a batch, which keeps the link full.
    batch_transfer_per_mib = 1 / 2;
    /// A chunk is asked for elsewhere after this. Sooner would only lengthen a slow link's queue.
    chunk_timeout = 2;
    /// Other peers give their first gateway this head start on a blob from abroad, so that it crosses once.
    gateway_head_start = 1;
    /// And their feeders this one, which is time for a large blob to come down the last few levels of the tree.
    feeder_head_start = 2;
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
    /// A handover that has come no further for this long begins again.
    stalled_handover = 15 / 2;
    /// A handover waits this long for verdicts to be copied, and then hands over their marks. By then it has heard every
    /// keeper that answers, and so passed over what was never acknowledged.
    fill = 3 / 2;
    /// A keeper that has reached none of its floors for this long is waiting for what nobody may have.
    stranded = 10;
    /// How long `recover` may wait before it is answered `Unavailable`.
    recovery = 20;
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
    /// By now a gift has crossed to another site, and its thief's claim has reached a gateway there.
    gift_on_its_way = 1 / 10;
    /// An idle peer searches the reserve after this. A shorter wait may only mean that two victims were slow.
    reserve_wait = 3 / 10;
    /// A helper keeps a block for this long after its last use, which outlasts a planner's work between two batches.
    block_kept = 30;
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
    /// A worker that has been silent for this long is taken to be wedged, and its work is queued again. So is a write.
    wedged = 60;
    /// No worker starts for this long after memory ran short, so that the host can measure again.
    memory_pause = 1;
    /// A job waits this long for a large peer that is down or cut off.
    large_peer_absence = 600;
    /// And this long for peers that may exist, but have never been heard of.
    meeting = 60;
    /// A peer's first rest after a failure. It doubles with each further one.
    first_rest = 1;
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

// ---- base

/// Added to the host's time, so that moments before the boot can be named, and `Time::ZERO` is long ago.
pub const CLOCK_OFFSET: Duration = Duration::from_secs(365 * 24 * 3600);
/// The largest message. A whole ledger or solution must fit.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// The largest draft or block, and the largest plan that travels with its proof.
pub const MAX_BLOB_BYTES: usize = 256 << 20;
/// The largest plan, and the largest file once it is packed. The most text that a job may have packs to a quarter of this or so.
pub const MAX_PACKED_BYTES: usize = 2 << 30;
/// Workers that were told to yield and have not yet, because they are in a long node or a long step of presolve.
pub const LINGERING_WORKERS: usize = 2;
/// With those that a job does not count, since their files are far larger than its own.
pub const MOST_LINGERING_WORKERS: usize = 6;
/// That is so many times. A large presolve can take seconds to yield, and a small job milliseconds to prove.
pub const FAR_LARGER_FILE: u32 = 8;
/// Fewer running jobs than this are walked after every event, so that no worker waits.
pub const JOBS_PER_REST: usize = 64;
/// A rest is cut to this fraction while a thread waits. Each easy job of a batch takes a few sweeps.
pub const HUNGRY_REST_FRACTION: u32 = 8;
/// Addresses to join by. A name may resolve to new ones for ever.
pub const MOST_SEEDS: usize = 1024;
/// Of one forwarded message. It is more than a site has keepers and stand-ins.
pub const MOST_ADDRESSEES: usize = 16;
/// A gateway keeps expired leases for a while. With 14,400 workers it holds over 100,000 as a job spreads.
pub const MOST_LEASES: usize = 400_000;
/// In a ticket. It is more than any fleet has keepers.
pub const MOST_FOUNDERS: usize = 2048;
/// Of a job's name or settings, which travel with its spec.
pub const MOST_TEXT_BYTES: usize = 1024;

// ---- overlay

/// In each site. With two, no death delays a solution.
pub const GATEWAYS: usize = 2;
/// A site of up to this many peers has no leaves. All attach to its gateways, as relays do.
pub const FLAT_SITE: usize = 16;
/// The front of another site is this long, to serve as keepers and gateways.
pub const FRONT_ABROAD: usize = 8;
/// The front of a peer's own site has this many more than its gateways and relays, in case some die.
pub const SPARE_RELAYS: usize = 4;
/// One beat in this many carries the whole roster over the primary links, which repairs lost news.
pub const WHOLE_ROSTER_EVERY: u64 = 10;
/// A fleet of up to this many peers can afford to spread the news of an arrival at once.
pub const SMALL_FLEET: usize = 100;
/// Children of one peer. All of a site may take it for their gateway for a moment.
pub const MOST_ATTACHED: usize = 4096;
/// In a roster, and so the largest fleet.
pub const MOST_MEMBERS: usize = 20_000;
/// The last few lost members of each site are never forgotten, since a partition is healed through them.
pub const LOST_KEPT_PER_SITE: usize = 8;
/// A leaf hears of about this many members a beat, each in its turn, so its costs do not grow with the fleet.
pub const MEMBERS_PER_TURN: usize = 64;
/// But of no member more often than once in this many beats.
pub const FEWEST_TURNS: usize = 10;
/// An arrival or a death is told in this many beats running, since one may be lost. So a site with more members than a
/// turn lists them for the other sites only once in so many.
pub const ROSTER_NEWS_REPEATS: u8 = 3;
/// One answer is enough, and each probe costs a handshake, so a peer begins with few.
pub const FIRST_PROBES: usize = 2;
/// It asks more seeds as it stays alone, up to this many a beat.
pub const MOST_SEEDS_AT_ONCE: usize = 8;
/// Only first gateways dial an unknown seed at every beat. The others come to do so once in this many.
pub const SEED_PROBE_EVERY: u64 = 256;
/// A first gateway looks into this many of its site's peers that call themselves unfit, at each beat.
pub const MOST_UNFIT_PROBED: usize = 32;
/// A peer that nobody probes tries its disk once in this many beats. Hundreds may share a disk.
pub const IDLE_PULSE_EVERY: u64 = 20;
/// In the end a first gateway probes one in this many of the silent members at each beat, and at most this many.
pub const SWEEP: usize = 32;

// ---- truth

/// Every peer holds each in memory. Forgotten jobs do not count.
pub const MOST_JOBS: usize = 100_000;
/// A peer keeps this many bytes of a job's outputs for the next planner.
pub const MOST_KEPT_OUTPUTS: usize = 32 << 20;
/// A checkpoint holds this many of them. It is written whole every few beats.
pub const MOST_SAVED_OUTPUTS: usize = 8 << 20;
/// An output travels in one message. A task that gives more is left to its planner's own machine.
pub const LARGEST_OUTPUT: usize = MAX_MESSAGE_BYTES / 2;
/// A block that only one task uses travels with it, up to this size, which saves a round trip.
pub const LARGEST_ENCLOSED_BLOCK: usize = 1 << 20;
/// So does any of this size, since a name and a request would be no cheaper.
pub const SMALL_BLOCK_BYTES: usize = 2 << 10;
/// Any other is fetched in such chunks.
pub const BLOCK_CHUNK_BYTES: usize = 64 << 10;
/// They fill 70 Mbit/s at a round trip of 60 ms.
pub const BLOCK_CHUNKS_IN_FLIGHT: usize = 8;
/// Requests for chunks that have yet to come here. A peer feeds two others with each block.
pub const MOST_AWAITED_CHUNKS: usize = 32 * BLOCK_CHUNKS_IN_FLIGHT;
/// Putting a file's chunks together takes this many times their size.
pub const DOWNLOAD_MEMORY_FACTOR: u32 = 3;
/// The bytes of a solution that is only on the disk. They are no solution of any problem.
pub const STUB: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff stub";
/// Bytes of old jobs' trees that a peer asks for at once, and how many trees until it has seen how large they are.
pub const TREES_IN_FLIGHT: u64 = 8 << 20;
pub const TREES_IN_FLIGHT_AT_FIRST: u64 = 8;
/// Files that are read back side by side after a boot. The host has threads to spare beside them, for votes.
pub const MOST_FILES_CHECKED: usize = 16;
/// A job's age is stored this often within its time limit, so a blackout lengthens that by no more than such a part.
pub const AGES_PER_LIMIT: u32 = 20;

// ---- spread

/// Summaries in one message, so that it holds up nothing urgent.
pub const LARGEST_BATCH: usize = 256;
/// A span of job ids is compared in this many parts, one for each bit of the answer.
pub const SKETCH_PARTS: usize = 16;
/// A span with more jobs than this is sketched by its parts. Fewer are cheaper to list than to ask about again.
pub const MOST_LISTED: usize = 64;
/// The most summaries in one answer to a comparison. The asker sets the pace by them.
pub const PASS_PAGE: usize = 64;
/// The next page is asked for while fewer jobs than this are on their way. That covers the round trips of one page.
pub const PASS_WINDOW: usize = 3 * PASS_PAGE;
/// The bytes of ledgers a beat that a link to a parent may carry, and the longest rest in beats, which overrides that.
pub const GOSSIP_TO_PARENTS: (usize, u32) = (40_000, 1);
/// The same between sites: a third of a Mbit/s.
pub const GOSSIP_ABROAD: (usize, u32) = (40_000, 2);
/// Between large sites one in so many is whole. That repairs a loss before the next site's turn to rescue has come.
pub const WHOLE_LEDGER_EVERY: u32 = 4;
/// That rest ends once a search has only this share of the holders that it had. One site of three that runs dry is enough.
pub const SHRUNKEN_SEARCH: f64 = 0.75;
/// A gateway has many children, so each gets less. The rest stays within half a lease.
pub const GOSSIP_TO_CHILDREN: (usize, u32) = (25_000, 3);
/// Leaves are most of the fleet, and need only the totals.
pub const GOSSIP_TO_LEAVES: (usize, u32) = (250, 3);
/// About what one claim adds to a message.
pub const CLAIM_BYTES: usize = 20;
/// About this many of a job's claims go to a leaf at a time, for it to choose victims by.
pub const SAMPLED_CLAIMS: usize = 24;
/// Small enough that a solution never waits long behind one.
pub const CHUNK_BYTES: usize = 32 << 10;
/// A little over what a slow link holds, so that it stays full while a busy peer is slow to ask. The rest waits at the sender.
pub const IN_FLIGHT_ABROAD: usize = 14 * CHUNK_BYTES;
/// A parent serves many children at once.
pub const IN_FLIGHT_AT_HOME: usize = 8 * CHUNK_BYTES;
/// A sender serves each in proportion to its window, so this leaves most to the gateways and the solver (journal/uploads.md).
pub const IN_FLIGHT_DOWN_THE_TREE: usize = 2 * CHUNK_BYTES;
/// What a chunk in flight counts for, however small it is.
pub const LEAST_CHUNK_BYTES: usize = 4 << 10;
/// A draft up to this size goes to every peer at once. Bookmarks are smaller, and outputs are stored only with theirs.
pub const SMALL_DRAFT_BYTES: u32 = 256 << 10;
/// Of one download. One is used at a time.
pub const MOST_SOURCES: usize = 8;
/// Every event walks the active downloads. Beyond this many, those that only make a copy are put aside.
pub const MOST_ACTIVE_DOWNLOADS: usize = 128;
/// Requests for chunks of one file that wait for it to be read from the disk.
pub const MOST_CHUNKS_OWED: usize = 256;

// ---- answers

/// A site then outlives the death of two.
pub const KEEPERS_PER_SITE: usize = 5;
/// This and the next are divisible by any number of keepers that a site can have.
pub const SITE_WEIGHT: usize = 600;
/// A site that has gone silent must not make the others' quorums harder to find. But if it returns just as another
/// is lost, it should tip the balance.
pub const SILENT_SITE_WEIGHT: usize = 60;
/// Only for a message that makes no sense. A fleet has one or two.
pub const MOST_EPOCHS: usize = 256;
/// A peer remembers the digests of so many sets of epochs that it has taken in. A few handovers make fewer.
pub const KNOWN_EPOCH_DIGESTS: usize = 64;
/// A disk with more damaged records counts as lost, since its answer to a probe would have to list them.
pub const MOST_LOST_JOBS: usize = 1024;
/// A disk remembers this many former identities that no epoch known to it names. It may have missed one that does.
pub const MOST_UNNAMED_FORMERS: usize = 4;
/// Peers that wait for one job to be stored here. The rest ask again.
pub const MOST_ASKERS: usize = 1024;
/// A vote names a tree that is longer than about a packet, and leaves it out. Ten copies for each poll would fill a slow link.
pub const LONGEST_TREE_IN_VOTES: usize = 1 << 10;
/// A new job's first poll carries a file up to this long, which saves a round trip. Ten copies hold a slow link for 13 ms.
pub const LONGEST_FILE_IN_POLLS: usize = 8 << 10;
/// When the keepers are slow to store a proved answer, so many peers of each site are asked to as well.
pub const STAND_INS: usize = 3;
/// A page of a canvass ends with the bucket that takes it past this many marks.
pub const PAGE_MARKS: usize = 1024;
/// Floors in one question, and so in one write.
pub const FLOORS_AT_ONCE: usize = 8 * PAGE_MARKS;
/// At one keeper. Forgotten jobs have them too.
pub const MOST_FLOORS: usize = 10 * MOST_JOBS;
/// Each rival proposer has one. The rest ask again.
pub const MOST_WAITING_HANDOVERS: usize = 64;
/// Cancellations and deletions that wait for a canvass. Every event walks them, and the rest are heard again.
pub const MOST_ORDERS: usize = 1024;
/// Of one kind, that wait for keepers who are slow to answer. More would only make them slower.
pub const MOST_SLOW_CANVASSES: usize = 2;
/// A site's lag is the running mean of about so many answers, so that one keeper that was paused hardly counts.
pub const ANSWERS_PER_LAG: u32 = 8;
/// A question is repeated only after so many times that lag, since half of the answers take longer than the mean.
pub const LAGS_PER_REPEAT: u32 = 2;
/// A recovery reads the disks of this many peers of each site.
pub const SURVIVORS_PER_SITE: usize = 32;
/// Requests to recover that wait at one peer.
pub const MOST_OPERATORS: usize = 64;

// ---- schedule

/// Subtrees of one job at one peer. Anything more is dropped, and so becomes an orphan.
pub const MOST_QUEUED: usize = 50_000;
/// Thieves that one victim remembers. The rest ask again.
pub const MOST_WAITING_THIEVES: usize = 64;
/// A presolve that has changed hands so often waits for the beat before it is pushed on. The fleet is then likely full.
pub const MOST_PLACEMENTS: u32 = 5;
/// A packed file beyond this takes its first peer tens of milliseconds to read, and reading comes before solving.
pub const LARGE_FILE_BYTES: u32 = 128 << 10;
/// A peer with less than this share of another's memory is smaller. Machines of one kind differ a little.
pub const SMALLER_PEER: f64 = 0.9;
/// Gifts that wait for their job or their plan. Any more are dropped, and so become orphans.
pub const MOST_EARLY_GIFTS: usize = 16;
/// Subtrees in one gift. A thief gets half of what is queued, up to this.
pub const LARGEST_GIFT: usize = 128;
/// A peer that leaves or rests hands its work on in gifts this small, so that it spreads over many.
pub const SMALL_GIFT: usize = 4;
/// Victims that a thief tries before it settles for its lifelines.
pub const RANDOM_TRIES: u32 = 2;
/// An early steal abroad asks for a node this many times as old as recent tasks were long: much more than is at home.
pub const ABROAD_AGE_FACTOR: u32 = 5;
/// A peer whose threads can still supply each other asks at home for this many times.
pub const HOME_AGE_FACTOR: u32 = 2;
/// About this many of a site's peers steal early from abroad. With fewer, sites drift apart and the tail is longer.
pub const EARLY_THIEVES: usize = 60;
/// Of an idle site's peers, about this many ask abroad at a time, which spares the slow link.
pub const IDLE_THIEVES_ABROAD: usize = 32;
/// Of this many claims drawn at random, the shallowest names the victim.
pub const CLAIMS_PER_DRAW: usize = 8;
/// With more holders than this beyond one for each presolve, the fleet is not idle, and work will turn up without a roll call.
pub const MOST_HOLDERS_CALLED: usize = 32;
/// How many peers a job must be short of its share before one joins it. Over a half, or one would go to and fro.
pub const LEAST_SHARE_GAP: f64 = 0.6;
/// A job may be too small for its share, so the whole fleet must not ask for it at once.
pub const THIEVES_PER_HOLDER: f64 = 8.0;
/// Where some job must run alone, a heavy one has at most so many slices for each of a light one's, so that all get on.
pub const MOST_SLICES: f64 = 64.0;
/// A job that cannot use its share saves up no more turns than these, or it would later shut the others out.
pub const MOST_TURNS_SAVED: f64 = 2.0;
/// Of a user's share, for the last job while it is new, whatever its priority. It is the likeliest to be waited for.
pub const NEWEST_SHARE: f64 = 1.0 / 3.0;
/// For the new job with the smallest file, which is the likeliest to be easy.
pub const SMALLEST_SHARE: f64 = 1.0 / 8.0;
/// For all new jobs alike, so that the lightest begins too. The three leave about half to go by priority.
pub const ALL_NEW_SHARE: f64 = 1.0 / 32.0;
/// A user's new jobs count as no more than so many for each older one. So those keep an eighth, whatever comes.
pub const MOST_NEW_PER_OLD: f64 = 3.0;
/// Presolves that are parsed while every thread is busy, so that a thread which comes free need not wait for that.
pub const PARSED_AHEAD: usize = 2;
/// A presolve that has given way does not again until it has run so many times as long. That bounds what it loses.
pub const TURN_PER_LOSS: u32 = 8;
/// With so many times the threads a presolve is about twice as fast, which repays beginning again from its last draft.
pub const THREADS_PER_RESTART: usize = 4;
/// Searches keep this many peers for each that helps with a root. With fewer, late counts would have peers go to and fro.
pub const SEARCHERS_PER_HELPER: f64 = 2.0;
/// A planner offers its tasks to so many peers for each, since it does not know just who is idle.
pub const OFFERS_PER_TASK: usize = 2;
/// A helper's thread holds up to so many short tasks, which covers a round trip that is twice as long as one.
pub const TASKS_PER_THREAD: usize = 3;
/// A task that has been out so many times longer than is usual goes to a second helper too.
pub const SLOW_TASK_FACTOR: u32 = 2;
/// A task goes abroad if its own blocks come to no more than this for each second that it takes. So a dozen threads fill 100 Mbit/s.
pub const ABROAD_BYTES_PER_SECOND: f64 = 1e6;
/// And if those that its site lacks come to no more than this for each second of the batch. So an LP's short batches stay at home.
pub const ABROAD_BLOCK_BYTES_PER_SECOND: f64 = 5e6;
/// A helper takes no task unless it has so many times the memory of its blocks. A graph grows about that much as it is decoded.
pub const MEMORY_PER_TASK_BYTE: u64 = 16;
/// One more thread of a presolve takes up to a ninth of the job's needs at once, and the host's margin is a third of the memory.
pub const PRESOLVE_THREADS_PER_FIT: usize = 3;
/// A worker remembers this many nodes, to count those that a late solution cost. It is over a second of the fastest.
pub const HINDSIGHT_NODES: usize = 1 << 16;
/// It tells of none older than this. A solution that was lost comes with the ledgers by then.
pub const HINDSIGHT_MILLIS: u32 = 10_000;
/// And tells their ages in steps this long, which keeps a trace's lines short.
pub const HINDSIGHT_STEP_MILLIS: u32 = 10;
/// Parsed jobs beside the largest may fill this fraction of the memory. So may requests, before a shortage is laid to them.
pub const HELD_FRACTION: u32 = 4;
/// No job is blamed for a shortage while other jobs and requests are known to hold over this fraction of the memory.
pub const BYSTANDERS_FRACTION: u32 = 16;
/// A trie in memory takes up to this many times its encoding.
pub const LEDGER_MEMORY_FACTOR: usize = 64;
/// A rest doubles up to 32 beats, so a machine that is mended is back at work within promise 5's minute.
pub const MOST_DOUBLINGS: u32 = 5;
/// A peer reports only its latest setbacks at a job, since every report is flooded.
pub const MOST_SETBACKS: usize = 8;
/// The characters of a failure's message that go with each.
pub const LONGEST_MESSAGE: usize = 200;
/// In a large fleet, this many peers that were well until they met the work speak for all.
pub const ENOUGH_PEERS: usize = 8;
/// In a small one every peer must have failed, and more than once.
pub const TRIES: u8 = 2;
/// With the rests between them, this many give peers that are out of reach about two minutes to come back.
pub const TRIES_WHILE_SOME_ARE_AWAY: u8 = 8;

// ---- requests

/// At one peer, and for one job. More are refused at once.
pub const MOST_WAITING_REQUESTS: usize = 4096;
/// Every sweep walks the running jobs, and every steal lists them.
pub const MOST_RUNNING_JOBS: usize = 1000;
/// Each user may have so many all the same, or one user's batch would keep the others out.
pub const ASSURED_RUNNING_JOBS: usize = 40;
