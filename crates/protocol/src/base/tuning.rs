//! Every size and count of the protocol, with its reason. `layering.rs` fails if one is written anywhere else.
//!
//! A `MOST_` bounds memory or work whatever other peers send.

use std::time::Duration;

// ---- base

/// Added to the host's time, so that moments before the boot can be named, and `Time::ZERO` is long ago.
pub const CLOCK_OFFSET: Duration = Duration::from_secs(365 * 24 * 3600);
/// The largest message. A whole ledger or solution must fit.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// The largest block, and the largest plan that travels with its proof.
pub const MAX_BLOB_BYTES: usize = 256 << 20;
/// The largest plan or draft, and the largest file once it is packed. The most text that a job may have packs to a quarter of this or so.
pub const MAX_PACKED_BYTES: usize = 2 << 30;
/// Workers that were told to yield and have not yet, because they are in a long node or a long step of presolve.
pub const LINGERING_WORKERS: usize = 2;
/// With those that a job does not count, since their files are far larger than its own.
pub const MOST_LINGERING_WORKERS: usize = 6;
/// That is so many times. A large presolve can take seconds to yield, and a small job milliseconds to prove.
pub const FAR_LARGER_FILE: u32 = 8;
/// Fewer running jobs than this are walked after every event, so that no worker waits.
pub const JOBS_PER_REST: usize = 64;
/// So many tasks that a planner has given out count as one of those.
pub const TASKS_PER_JOB_SWEPT: usize = 4;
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
/// A peer keeps and saves this many bytes of a job's outputs in its checkpoint. A stopped job's travel in one message.
pub const MOST_KEPT_OUTPUTS: usize = MAX_MESSAGE_BYTES - (1 << 20);
/// Those beyond it are written or read so many at once, which leaves the host most of its threads for votes.
pub const MOST_BLOCKS_IN_TRANSIT: usize = 8;
/// By planners, at one peer and for one job. It is more than a batch has tasks.
pub const MOST_OUTPUTS_ASKED_FOR: usize = 100_000;
/// Outputs that are kept for later jobs take this fraction of a share of the cache, too little to cause a shortage.
pub const REUSABLE_FRACTION: u64 = 8;
/// But no more than this, which is those of a few dozen cities.
pub const MOST_REUSABLE_BYTES: u64 = 256 << 20;
/// An output travels in one message. A task that gives more is left to its planner's own machine.
pub const LARGEST_OUTPUT: usize = MAX_MESSAGE_BYTES / 2;
/// A block that only one task uses travels with it, up to this size, which saves a round trip.
pub const LARGEST_ENCLOSED_BLOCK: usize = 1 << 20;
/// So does any of this size, since a name and a request would be no cheaper.
pub const SMALL_BLOCK_BYTES: usize = 2 << 10;
/// A longer one takes a while to arrive. So a helper sends one at a time, and holds its task until then.
pub const SMALL_OUTPUT_BYTES: usize = 256 << 10;
/// Outputs that are passed on together fill messages of about this size.
pub const OUTPUT_BATCH_BYTES: usize = 64 << 10;
/// A file that takes this many MiB to read takes about a second too. Only those who work on it parse it (journal/large-jobs.md).
pub const LARGE_JOB_MIB: u32 = 512;
/// Putting a file's chunks together takes this many times their size.
pub const DOWNLOAD_MEMORY_FACTOR: u32 = 3;
/// A large job's file is cut into about so many pieces, of a usual size between these. Each costs a sync.
pub const PIECES_PER_FILE: usize = 64;
pub const PIECE_BYTES: (usize, usize) = (1 << 10, 512 << 10);
/// A piece may be so many times shorter or longer than that.
pub const PIECE_SPREAD: usize = 4;
/// Of those that are being fetched or written, in bytes and in number. It keeps a link full while a disk syncs.
pub const PIECES_IN_TRANSIT: (u32, usize) = (4 << 20, 16);
/// Of one file, that have been read for other peers. A gateway serves about so many at once.
pub const MOST_PIECES_SERVED: usize = 32;
/// A new file takes what pieces it can from the last so many on its disk.
pub const MOST_MANIFESTS: usize = 64;
/// Bytes of old jobs' trees that a peer asks for at once, and how many trees until it has seen how large they are.
pub const TREES_IN_FLIGHT: u64 = 8 << 20;
pub const TREES_IN_FLIGHT_AT_FIRST: u64 = 8;
/// A large job's trees that a peer keeps, to patch from. A planner has a few askers, each at a tree of its own.
pub const BASES: usize = 4;
/// A patch that changes more bytes is compressed instead, at this level, on the protocol's thread.
pub const MOST_LISTED_FLIPS: usize = 1 << 18;
pub const PATCH_LEVEL: i32 = 1;
/// A tree is a bit for each vertex, and a packed file over ten bytes.
pub const FILE_BYTES_PER_TREE_BYTE: u32 = 80;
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
/// The chunks of a large job's file are numbered by piece, with room for the longest.
pub const CHUNKS_PER_PIECE: u32 = (PIECE_BYTES.1 * PIECE_SPREAD / CHUNK_BYTES) as u32;
/// Its manifest is fetched as the piece with this number, in one chunk.
pub const MANIFEST_PIECE: u32 = u32::MAX / CHUNKS_PER_PIECE;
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
/// Requests for one job's chunks that have yet to come here, or to be read from the disk.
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
/// A roster may name one for as long as it keeps the address that the disk has moved from.
pub const MOST_UNNAMED_FORMERS: usize = 2 * LOST_KEPT_PER_SITE;
/// Each question costs a handshake. At this pace 900 machines are asked in three beats.
pub const OUTSIDERS_AT_ONCE: usize = 128;
/// Peers that wait for one job to be stored here. The rest ask again.
pub const MOST_ASKERS: usize = 1024;
/// A keeper remembers the ballots of so many prices of a running job. A poll that is further behind reads again.
pub const OUTRUN_BALLOTS: usize = 32;
/// The round in which a tree from before 0.7 begins. No race of new finds comes so far.
pub const INHERITED_ROUND: u32 = 1 << 20;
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
/// Of the last few seconds. Every gateway takes some, and so does every `status`. The rest ask again.
pub const MOST_INVENTORIES: usize = 1024;
/// A few milliseconds of a local disk, which a vote may have to wait.
pub const JOBS_PER_LOOK: usize = 1024;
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
/// A site of fewer peers asks for as many times as it has peers, since luck soon leaves it dry.
pub const ABROAD_AGE_FACTOR: u32 = 8;
/// An idle peer waits for its own site for one part in so many of that length, before it asks abroad for anything.
pub const WAITS_PER_TASK: u32 = 10;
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
/// Below that gap a peer takes a search up beside its own, if that has so many times the other's threads for its weight.
pub const WEALTH_TO_SHARE: f64 = 1.2;
/// It goes on sharing down to this, or every stale claim would send the work to and fro.
pub const WEALTH_TO_GO_ON_SHARING: f64 = 1.1;
/// A job that is a tenth richer than its neighbour has by then lost all but a twentieth of what it had there.
pub const DIVISION_ROUNDS: usize = 32;
/// This peer's place among a division's machines. It is the first, and so need not be looked for.
pub const HERE: usize = 0;
/// Work that a peer holds never stands quite still, and no presolve pauses to lend less.
pub const LEAST_PART_HERE: f64 = 0.05;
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
/// A deputy takes one thread, which is little beside so many.
pub const HELPERS_FOR_A_DEPUTY: usize = 8;
/// It stays down to this, since a job's share of the fleet goes up and down with every small job beside it.
pub const HELPERS_TO_KEEP_A_DEPUTY: usize = 2;
/// With so many times its threads elsewhere, a large job's planner or deputy has its machine to itself.
pub const HELPERS_PER_OWN_THREAD: usize = 8;
/// A helper's thread holds up to so many short tasks, which covers a round trip that is twice as long as one.
pub const TASKS_PER_THREAD: usize = 3;
/// The usual time of a task is the running mean of about so many.
pub const TASKS_PER_MEAN: u32 = 8;
/// A task that has been out so many times longer than is usual goes to a second helper too.
pub const SLOW_TASK_FACTOR: u32 = 2;
/// A task goes abroad if its own blocks come to no more than this for each second that it takes. So a dozen threads fill 100 Mbit/s.
pub const ABROAD_BYTES_PER_SECOND: f64 = 1e6;
/// And if those that its site lacks come to no more than this for each second of the batch. So an LP's short batches stay at home.
pub const ABROAD_BLOCK_BYTES_PER_SECOND: f64 = 5e6;
/// Of tasks on their way to another site, unless more have just arrived there. It is what a slow link holds, for two round trips.
pub const TASK_BYTES_ABROAD: usize = 2 * IN_FLIGHT_ABROAD;
/// The same within a site. A machine sends that many in a few tens of milliseconds.
pub const TASK_BYTES_AT_HOME: usize = 16 << 20;
/// A task that so many helpers have given back is left to its planner. Its output may be too long to travel.
pub const MOST_RETURNS: u32 = 3;
/// A helper takes no task unless it has so many times the memory of its blocks. A graph grows about that much as it is decoded.
pub const MEMORY_PER_TASK_BYTE: u64 = 16;
/// And keeps this much for each that it runs, however small its blocks: its tables may be filled before it can be stopped.
pub const LEAST_TASK_MEMORY: u64 = 48 << 20;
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
/// A fault that has passed must not end a job once the wait for the absent is over.
pub const TRIES_WHILE_SOME_ARE_AWAY: u8 = 8;

// ---- requests

/// At one peer, and for one job. More are refused at once.
pub const MOST_WAITING_REQUESTS: usize = 4096;
/// Every sweep walks the running jobs, and every steal lists them.
pub const MOST_RUNNING_JOBS: usize = 1000;
/// Each user may have so many all the same, or one user's batch would keep the others out.
pub const ASSURED_RUNNING_JOBS: usize = 40;
