//! Reductions, probing and the exact methods.

// ---- presolve: the reductions

/// A terminal with more edges than this is a hub. Every change beside it brings it up again, and a look at all of
/// its edges each time would take quadratic time. So hubs share an allowance, of as many looks for each edge.
pub(crate) const HUB_DEGREE: usize = 256;
/// The searches that show no leaf may take so many passes over the graph in all.
pub(crate) const LEAF_TEST_MOST_PASSES: u64 = 3;
/// Leaves are sought and checked as a file is read, which nothing stops. So each must take well under a second.
pub(crate) const LEAF_TEST_MOST_WORK: u64 = 200_000_000;
/// The terminals that each vertex knows. Each one more sharpens the bottleneck distances, and slows every look-up.
pub(crate) const NEAREST_TERMINALS: usize = 3;
/// In a dense graph, a search stops following edges after this many for each vertex that it may list.
pub(crate) const NEIGHBOURHOOD_EDGES_PER_ENTRY: usize = 20;
/// The roots that one pass ascends from. They are drawn at random, so the next pass tries others.
pub(crate) const ASCENT_ROOTS_PER_PASS: usize = 2;

// ---- presolve: extended reductions

/// The most edges of a vertex that is replaced, or arms of a subtree that are joined anew. All their pairs or sets are tried.
pub(crate) const MOST_ARMS: usize = 8;
/// The most vertices of a subtree, so that its tables have a fixed size and a set of its edges fits in a word.
pub(crate) const MOST_SUBTREE_SIZE: usize = 16;
/// A leaf with more edges than this is not looked at.
pub(crate) const EXTENSION_MOST_DEGREE: usize = 48;
/// The most subtrees that one question may look at.
pub(crate) const EXTENSION_MOST_SUBTREES: u32 = 3_000;
/// The bits of an index into the table of recent distances, which is to stay in the cache.
pub(crate) const DISTANCE_MEMO_BITS: u32 = 12;

// ---- listing full components

/// The work of filing a split.
pub(crate) const LISTING_WORK_PER_SPLIT: u64 = 300;
/// No size of subtree may have so many times more labels than those before it. On a map a vertex is within a bottleneck of
/// two or three terminals, and each size has up to four times as many. With tolls or hubs it is dozens.
pub(crate) const LISTING_MOST_RISE: f64 = 5.0;
/// A listing's growth is carried forward over so many sizes.
pub(crate) const LISTING_SIZES_AHEAD: i32 = 4;

// ---- tiles

/// A home has at least so many terminals and edges. Its window reaches five or six terminals beyond it.
pub(crate) const TILE_LEAST_SIZE: (usize, usize) = (250, 10_000);
/// The rings of cells around a home that its advice looks at, and how many times its own cells that may be.
pub(crate) const TILE_ADVICE_RINGS: u32 = 3;
pub(crate) const TILE_MOST_WIDENING: usize = 4;
/// The rings that a window gets beyond what it is known to need. One that goes from advice straight to its check gets
/// more: with one ring a sixth of those failed, which costs two rounds.
pub(crate) const TILE_SPARE_RINGS: u32 = 1;
pub(crate) const TILE_UNLISTED_SPARE_RINGS: u32 = 2;
/// A home is listed without prices if its sample's last size has at most so many times the labels of the one before.
/// That is up to 1.21 on rasters, and 1.35 or more on roads. At 1.27 a listing ends, but takes ten times as long.
pub(crate) const TILE_MOST_UNPRICED_GROWTH: f64 = 1.22;
/// One tile that gives up ends them all. So however small it is, it may take what the cut LP would for this share of the map.
pub(crate) const TILE_LEAST_PATIENCE: f64 = 0.25;
/// What a listing with no virtual edges leaves is solved while it is checked, which takes about a third of this.
/// A harder map goes to the ordinary presolve, which can share it and save it.
pub(crate) const TILE_TRIAL_WORK_PER_TERMINAL: u64 = 100_000;

// ---- virtual edges

/// The LP gets the components whose subtrees have up to so many terminals. Their union holds most larger ones too.
pub(crate) const VIRTUAL_SAMPLE_SIZE: usize = 3;
/// With good prices each size has 0.6 to 0.85 of the last one's labels. With more, the LP is shown the larger components.
pub(crate) const VIRTUAL_STALLED_SHRINKING: f64 = 0.88;
/// So it is after a whole listing that took so many times the work of all LPs and trials. On roads they are about equal.
pub(crate) const VIRTUAL_DEAR_LISTING: u64 = 3;
/// The LP is ended once its value is known to within this share, which is below the first margin.
pub(crate) const VIRTUAL_LP_ERROR: f64 = 2e-4;
pub(crate) const VIRTUAL_LP_MOST_ROUNDS: u32 = 30;
/// What a virtual edge costs beyond its price at first, as a share of the mean price.
pub(crate) const VIRTUAL_FIRST_MARGIN: f64 = 0.0005;
/// The margin of one that an optimum has used is doubled, and gains up to this.
pub(crate) const VIRTUAL_RAISE: f64 = 0.05;
/// After a raise, prices are first tried within so many edges of the places where the tree has to change.
pub(crate) const VIRTUAL_TRIAL_RADIUS: usize = 14;
/// A trial falls into hundreds of pieces. Those of up to so many edges, and so much work in their races, go side by side.
pub(crate) const NESTED_SMALL_PIECE: (usize, u64) = (1_000, 2_000_000);

// ---- dynamic programs

/// The roots from which dual ascent is tried, since its bound varies with the root.
pub(crate) const ASCENT_ROOTS_TRIED: usize = 4;
/// With several threads, each takes about this many sets between two meetings.
pub(crate) const SUBSETS_PER_THREAD: usize = 32;
/// What a set takes, in labels.
pub(crate) const LABELS_PER_SUBSET: usize = 6;
/// Looking for a separator takes a pass over the graph, so a set must cover one in this many vertices.
pub(crate) const SUBSET_SEPARATOR_SHARE: usize = 20;
/// The sweeps that the search for a short border follows at once.
pub(crate) const BORDER_BEAM: usize = 16;
/// A border counts as if it stayed for so many steps, since a longer one tends to stay longer.
pub(crate) const BORDER_FORESIGHT: f64 = 2.0;
/// That search is given up once it has cost so much, for each unit of weight of the best order so far.
pub(crate) const BORDER_WORK_PER_WEIGHT: f64 = 0.25;
/// Within an elimination, the partitions that are not needed may make about this many pairs for each that is.
pub(crate) const TREEWIDTH_SLACK: usize = 64;
/// A block of so many streets among sites is too wide for a tree decomposition, and seeking one holds up all threads.
pub(crate) const SITES_MOST_ORDERED_EDGES: usize = 50_000;
/// Sites end no full component, so the listing gives up on such a map.
pub(crate) const SITES_MOST_LISTED_EDGES: usize = 10_000;
/// A larger map, with fewer edges than this for each site, has its cut LP before any test by distances.
pub(crate) const SITES_MOST_REDUCED_EDGES: usize = 60_000;
pub(crate) const SITES_MOST_EDGES_EACH: usize = 8;
/// The same where most sites have many drops.
pub(crate) const WIDE_SITES_MOST_REDUCED_EDGES: usize = 200_000;
pub(crate) const WIDE_SITES_MOST_EDGES_EACH: usize = 40;
/// So has a town of so many edges, if it has fewer edges of streets and fewer drops than these for each corner.
pub(crate) const TOWN_FEWEST_EDGES: usize = 500;
pub(crate) const TOWN_MOST_EDGES_PER_CORNER: [f64; 2] = [1.5, 3.0];
/// One join may make no more partitions than this.
pub(crate) const TREEWIDTH_MOST_STATES: usize = 1 << 20;

// ---- separators

/// How many pairs of vertices are tried for the first cut: at least, and at most while a better one would pay.
pub(crate) const SEPARATOR_FIRST_TRIES: usize = 4;
pub(crate) const SEPARATOR_MOST_TRIES: usize = 64;
/// Before any case is measured, a cut is judged as if the whole graph's search branched into this many easy ones.
pub(crate) const SEPARATOR_FIRST_GUESS: f64 = 1e10;
/// But no more than doubles with every 20 edges, which is what random covers do.
pub(crate) const SEPARATOR_MOST_GROWTH: f64 = std::f64::consts::LN_2 / 20.0;
/// A cut is also kept if the next of its size lies beyond one part in this many of the graph, as in a ring of districts.
pub(crate) const SEPARATOR_LEAP: usize = 16;
/// For each crossing, the work of taking in a search's result.
pub(crate) const WORK_PER_CROSSING: f64 = 1_000.0;
/// A case is tried on this many of the latest samples.
pub(crate) const CASE_SAMPLES_TRIED: usize = 4;

// ---- prizes

/// A plain file's terminal may be a site if its cheapest edge costs so many times what most lines do.
pub(crate) const SITE_LEAST_TOLL: u64 = 4;

/// With fewer sites than this share of the terminals, the graph is as good as plain.
pub(crate) const HUB_MOST_TERMINALS_PER_SITE: usize = 64;

/// A queue for shortest paths sorts exactly once one bucket has given this many for each vertex.
pub(crate) const FRONTIER_MOST_POPS_PER_VERTEX: usize = 4;

/// Pruning looks again at each branch that seems not to pay, which on a long road may be at every joint. It keeps the
/// rest once that has come to so many passes over the graph.
pub(crate) const PRUNING_MOST_PASSES: usize = 256;

/// Each step by which an ascent makes a hanging hub's places dearer is so many times the last.
pub(crate) const HANGING_STEP_GROWTH: u64 = 4;

/// A group's cut takes in no more than this many vertices that it encloses.
pub(crate) const GROUP_MOST_ENCLOSED: usize = 2048;

// ---- probing

/// A probe rules out at most so many vertices, and then goes on as one branch that grows. Half would do for drops, and leaves 7% more with revenue.
pub(crate) const PROBE_REACH: usize = 64;
/// The most vertices of a dead end that it retracts, and of an island that it cuts off. The checker allows 255.
pub(crate) const PROBE_MOST_WALK: usize = 24;
pub(crate) const PROBE_MOST_ISLAND: usize = 12;
/// A search for a path that stands in for an edge looks at so many.
pub(crate) const PROBE_MOST_ARCS: usize = 256;
/// A site with half as many edges is wide, and gives probes little hold.
pub(crate) const PROBE_MOST_MEMBERS: usize = 32;
/// Nor is a map whose edges are mostly of sites with so many. Two may be the ends of a plan that can start anywhere.
pub(crate) const PROBE_GIANT_SITE_EDGES: usize = 256;
/// A dead end whose nested clauses have more members in all is not folded, since each fold may add a copy of one.
pub(crate) const PROBE_MOST_FOLDED_MEMBERS: usize = 4096;
/// A site's clauses grow with the square of its drops. The checker allows twice this.
pub(crate) const PROBE_MOST_MEMBERS_PER_EDGE: usize = 8;
/// With fewer leaves than this share of the terminals, the classical tests have their hold.
pub(crate) const PROBE_MOST_TERMINALS_PER_LEAF: usize = 4;
/// Fewer sites that lie far apart leave a probe no contradiction, and the race ends in the time that it takes to see that.
pub(crate) const PROBE_FEWEST_FAR_SITES: usize = 100;
/// Probing so many edges costs too little to matter.
pub(crate) const PROBE_FREE_EDGES: usize = 50;
/// Streets have about three at a junction, and a grid four. With fifty, probing takes thirty times as long as a solve.
pub(crate) const PROBE_MOST_MEAN_DEGREE: usize = 5;
/// If one dual ascent leaves a smaller share of the edges, the next few finish the job. Real maps keep 0.4 and more.
pub(crate) const PROBE_LEAST_LEFT_BY_ASCENT: f64 = 0.2;
/// A kernel keeps more than one of so many sites.
pub(crate) const PROBE_MOST_SITES_PER_KEPT: u128 = 8;
/// A plan with no root is probed only once it has so many edges for each place at which it may start.
pub(crate) const PROBE_LEAST_EDGES_PER_PLACE: usize = 100;
/// The mean count of a window's vertices. It fits a core's own cache, and a town has one for each of several threads.
pub(crate) const PROBE_WINDOW: usize = 2000;
/// A vertex is in no window if it has more edges than a window has vertices, over this.
pub(crate) const PROBE_WINDOW_PER_GIANT: usize = 16;
/// Each has other rims than the last. The third gains a hundredth.
pub(crate) const PROBE_ROUNDS: usize = 3;
/// Before each round, one of so many vertices is probed over the whole map.
pub(crate) const PROBE_FAR_SPACING: usize = 50;
/// A window makes another pass if the last made so many edits for each vertex that it tried.
pub(crate) const PROBE_LEAST_PASS_YIELD: f64 = 0.03;
/// It gives up once it has taken this for each edit, and for so many more. Drops take a fifth of it, and a reach four times.
pub(crate) const PROBE_MOST_WORK_PER_EDIT: u64 = 100_000;
pub(crate) const PROBE_GRACE: usize = 40;
/// One of so many windows goes first, and at least so many. If they keep more than this, probing is given up.
pub(crate) const PROBE_SAMPLE_SPACING: usize = 12;
pub(crate) const PROBE_LEAST_SAMPLE: usize = 3;
pub(crate) const PROBE_MOST_LEFT: f64 = 0.82;
/// A map that is full of more sites than these is probed whatever those windows show.
pub(crate) const PROBE_MOST_SAMPLED_SITES: usize = 10_000;
/// With fewer terminals for its prizes, much of a map is not served, and the prizes stay edges to the hub.
pub(crate) const PROBE_MOST_PRIZES_PER_TERMINAL: usize = 32;
