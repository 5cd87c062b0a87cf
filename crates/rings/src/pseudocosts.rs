//! Reliability branching (Achterberg, Koch and Martin 2005). A column is tried both ways by a few steps of the LP, and
//! what that gained stands for later nodes, since the gaps of a map lie far apart and hardly touch each other.

use crate::Stop;
use crate::lp::{Lp, Program};
use crate::tuning::{CANDIDATES, TRIAL_STEPS, TRIALS};
use rustc_hash::FxHashMap;
use search::{Cost, Decision};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// By column: what fixing it at 0 and at 1 has gained, for each unit that its value moved. They are only hints.
#[derive(Default)]
pub struct Pseudocosts(Mutex<FxHashMap<u32, [f64; 2]>>);

impl Pseudocosts {
    fn lock(&self) -> MutexGuard<'_, FxHashMap<u32, [f64; 2]>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `lp` is that of the node with this code. `None` if no value is fractional.
    pub fn choose(
        &self,
        program: &Program,
        lp: &mut Lp,
        code: &[Decision],
        cutoff: Cost,
        stop: Stop,
    ) -> Option<Decision> {
        let (before, values) = (lp.estimate(), lp.values.clone());
        let room = (cutoff as f64 - before).max(1.0);
        let moves = |column: u32| [values[column as usize], 1.0 - values[column as usize]];
        let score = |column: u32, rates: [f64; 2]| {
            let gain = |side: usize| (rates[side] * moves(column)[side]).clamp(1e-3 * room, room);
            gain(0) * gain(1)
        };
        let mut columns = lp.fractional(program);
        columns.truncate(CANDIDATES);
        let (mut known, unknown): (Vec<_>, Vec<_>) = {
            let all = self.lock();
            columns
                .into_iter()
                .map(|column| (column, all.get(&column).copied()))
                .partition(|own| own.1.is_some())
        };
        known.sort_by_key(|&(column, rates)| {
            std::cmp::Reverse(rates.map(|rates| score(column, rates).to_bits()))
        });
        let mut best = None::<(u32, f64)>;
        let tried = unknown.iter().take(TRIALS[0]).chain(known.iter().take(TRIALS[1]));
        for &(column, _) in tried.take_while(|_| !stop()) {
            let rates = [false, true].map(|side| {
                let mut child = lp.clone();
                child.enter(program, &[code, &[Decision::new(column, side)]].concat());
                child.step(program, TRIAL_STEPS, cutoff as f64, stop);
                lp.work = child.work;
                (child.estimate().max(child.bound) - before).clamp(0.0, room)
                    / moves(column)[usize::from(side)]
            });
            self.lock().insert(column, rates);
            if best.is_none_or(|best| score(column, rates) > best.1) {
                best = Some((column, score(column, rates)));
            }
        }
        best.map(|(column, _)| Decision::new(column, values[column as usize] > 0.5))
    }
}
