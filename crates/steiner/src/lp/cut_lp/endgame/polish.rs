//! Steps at the scattered spots in which the values agree with the best tree, and only the duals lag.
//!
//! They start from the tree itself, with no discount. So only a wrong reduced cost moves anything, and they make no
//! noise of their own. Where the tree is not the LP's optimum after all the values leave it, and that makes a place.

use super::whole::Whole;
use crate::effort::Effort;
use crate::lp::cut_lp::CutLp;
use crate::lp::focus::Focus;
use crate::tuning::{PLACE_DUAL_SHARE, PLACE_TOLERANCE, POLISH_ITERATIONS};

impl Whole {
    /// One run within some `hops` of the `spots`. A gap of `much` is to take the values all the way.
    pub fn polish(&mut self, spots: &[u32], hops: u32, much: f64, effort: &mut Effort) {
        let [at_spots, core] = [0, hops].map(|hops| self.ground().around(spots.iter().copied(), hops));
        let mut own = self.relaxation.values_of_aim();
        let CutLp { digraph, chains, rows, values, steps, .. } = &mut self.relaxation;
        let differs = own.iter().zip(&*values).map(|(own, value)| (own - value).abs() > PLACE_TOLERANCE);
        let differs = Vec::from_iter(differs);
        let is_awake = |&row: &u32| {
            let (row, arcs) = (&rows[row as usize], rows[row as usize].arcs());
            // A row that the tree leaves slack would lose its dual at once.
            arcs.iter().any(|arc| core.has(arc / 2))
                && !arcs.iter().any(|&arc| differs[arc as usize])
                && (row.slack(&own) == 0.0 || arcs.iter().any(|arc| at_spots.has(arc / 2)))
        };
        let (awake, asleep) = (0..rows.len() as u32).partition(is_awake);
        let (graph, focus) = ((&*digraph, chains.as_deref()), Focus { awake, asleep });
        steps.dual_share = (much / steps.typical_dual).min(PLACE_DUAL_SHARE);
        let Some(mut run) = steps.begin(graph, (rows, Some(&focus)), &own, 1e-20, 0, effort) else { return };
        run.set_length(POLISH_ITERATIONS);
        run.go_on(u64::MAX, effort);
        steps.end(run, graph, rows, &mut own);
        (0..own.len()).filter(|&arc| !differs[arc]).for_each(|arc| values[arc] = own[arc]);
    }
}
