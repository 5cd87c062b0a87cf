//! The cut LP: zero-half cuts.

/// Zero-half cuts wait until the creep is below this.
pub(crate) const ZERO_HALF_CREEP: f64 = 6e-3;
/// One round adds at most this share of the other rows' size in such cuts.
pub(crate) const ZERO_HALF_SHARE: f64 = 0.15;
/// Two odd arcs are rounded together across at most so many junctions.
pub(crate) const EVENING_MOST_JUNCTIONS: usize = 8;
/// The elimination is done this often, each time in another order. The second is for many threads, and for a place with drops.
pub(crate) const ZERO_HALF_PASSES: [usize; 2] = [3, 8];
/// An arc this close to 0 or 1 is left out of the elimination.
pub(crate) const ZERO_HALF_NEGLIGIBLE: f32 = 0.002;
/// A sum rides on past a variable that leaves it this share of its room.
pub(crate) const PARITY_KEPT_ROOM: f32 = 0.4;
pub(crate) const PARITY_SKETCH_WORDS: usize = 4;

/// Which sums of rows are sought, for one kind of graph.
#[derive(Clone, Copy)]
pub(crate) struct Halving {
    /// A row with more slack is left out. The second is for a row about one vertex.
    pub most_slack: f32,
    pub vertex_slack: f64,
    /// One with more is a rider.
    pub rider_slack: f32,
    /// Each other one counts as having so much more, to keep sums short. Beside riders it counts as one bit.
    pub extra_slack: f32,
    /// Arcs of a chain whose values differ by less are one variable.
    pub pool_width: f64,
    /// The order between a low pool and the next is a row only if that has this value.
    pub least_stepped_to: f64,
    /// Of rows that say the same, those within this of the tightest take turns in so many cuts for each odd sum.
    pub twin_slack: f32,
    pub variants: usize,
    /// Each value is misjudged by this power of a factor of up to this, so that two eliminations differ.
    pub noise_power: i32,
    pub noise: f32,
    /// A smaller variable goes into the sketch, with one bit for each so much of its value.
    pub least_eliminated: f32,
    pub bit_value: f32,
    /// A sum is dropped once it has this many variables and bits.
    pub longest: usize,
    /// It is wanted if they take less than this share of its room.
    pub most_share: f32,
    /// Sums of much the same equations give much the same cut, so an equation serves in about this many.
    pub uses: usize,
    /// A cut is kept if it is violated by this much.
    pub least_violation: f64,
}

impl Halving {
    /// Looser rows would crowd out the sums that gain (journal/stronger-halves.md).
    pub const PLAIN: Self = Self { vertex_slack: 0.05, noise: 5.0, longest: 80, ..Self::SITES };

    pub const SITES: Self = Self {
        most_slack: 0.3,
        vertex_slack: 0.3,
        rider_slack: 1.0,
        extra_slack: 0.02,
        pool_width: 0.01,
        least_stepped_to: 0.3,
        twin_slack: 0.03,
        variants: 2,
        noise_power: 1,
        noise: 100.0,
        least_eliminated: 0.02,
        bit_value: 0.01,
        longest: 60,
        most_share: 0.9,
        uses: 3,
        least_violation: 0.05,
    };

    /// Where drops start along streets, cuts close nearly all of the gap (journal/slack-rows.md).
    pub const STREETS: Self = Self {
        most_slack: 0.98,
        vertex_slack: 0.98,
        rider_slack: 0.2,
        extra_slack: 0.0,
        pool_width: 0.003,
        least_stepped_to: 0.002,
        twin_slack: 0.03,
        variants: 1,
        noise_power: 4,
        noise: 2.0,
        least_eliminated: ZERO_HALF_NEGLIGIBLE,
        bit_value: 0.015,
        longest: 50,
        most_share: 0.95,
        uses: 1,
        least_violation: 0.005,
    };

    /// Beside riders the passes differ, since each setting runs dry at cuts that another finds.
    pub fn of_pass(self, pass: usize) -> Self {
        if !self.has_riders() {
            return self;
        }
        let factor = [1.0, 1.5, 0.67, 2.25][pass % 4];
        let (longest, bit_value) = ((self.longest as f32 * factor) as usize, self.bit_value / factor);
        Self { longest, bit_value, noise_power: self.noise_power >> (pass / 4 % 2), ..self }
    }

    pub fn has_riders(&self) -> bool {
        self.rider_slack < self.most_slack
    }
}
