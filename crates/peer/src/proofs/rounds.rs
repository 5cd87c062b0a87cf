//! What the searches of one proof's gaps cost the fleet, in nodes.

/// They may cost so many times what the job did.
const MOST_JOBS: u64 = 2;

pub struct Rounds {
    left: u64,
}

impl Rounds {
    pub fn for_a_job_of(nodes: u64) -> Self {
        Self { left: nodes.saturating_mul(MOST_JOBS) }
    }

    /// Counts a round. The next would search only what does not arrive of this one, so it costs as much at most.
    pub fn may_repeat(&mut self, nodes: u64) -> bool {
        self.left = self.left.saturating_sub(nodes);
        nodes <= self.left
    }
}

#[test]
fn rounds_cost_twice_the_job_at_most_however_little_of_each_arrives() {
    const JOB: u64 = 1_000_000;
    let play = |mut gaps: u64, sites: u64| {
        let (mut rounds, mut spent) = (Rounds::for_a_job_of(JOB), gaps);
        while gaps > 0 && rounds.may_repeat(gaps) {
            gaps -= gaps.div_ceil(sites);
            spent += gaps;
        }
        (spent, gaps)
    };
    for (tenths, sites) in (1..=10).flat_map(|tenths| (1..40).map(move |sites| (tenths, sites))) {
        assert!(play(JOB * tenths / 10, sites).0 <= 2 * JOB, "{tenths} tenths at {sites} sites");
    }
    assert_eq!(play(JOB * 2 / 3, 3).1, 0, "three equal sites that have lost nothing never wait for a link");
}
