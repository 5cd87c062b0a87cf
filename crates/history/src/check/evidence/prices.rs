//! What a graph's nodes cost in a control: a run of the same jobs with no faults.
//!
//! With no fault at all, a node of one part may cost ten times one of another, and a worker's first nodes on a part
//! cost more than its later ones. So nodes are weighed by what their like cost in the control. The judged run's own
//! CPU time can only lower their weight, so nodes that a crash made dearer earn nothing for it.

use super::{Evidence, File};
use crate::check::quantile;
use crate::{Event, Seconds};
use std::collections::BTreeMap;

/// A search is cut into this many stages of equal work.
const STAGES: usize = 20;
/// Even runs with no faults differ by this much in what changes of part cost them at one stage.
const PREMIUM_SPREAD: f64 = 1.06;

/// For a record of searched nodes, by its index: how many more they count for than their number.
pub type Surplus = BTreeMap<usize, f64>;

/// The nodes of one record.
struct Batch {
    record: usize,
    part: u32,
    /// The logarithm of the nodes that the worker has expanded since it took up the part.
    practice: u32,
    nodes: f64,
    cpu: Seconds,
}

/// CPU seconds for a node of one job: in each part, and at each degree of practice in it.
struct Prices(BTreeMap<(u32, Option<u32>), f64>);

/// Four ways to count the same nodes.
#[derive(Default)]
pub struct Weighings<T> {
    /// Every node counts for one.
    pub plain: T,
    /// At the control's prices.
    pub priced: T,
    /// With those capped by [`Prices::capped`].
    pub capped: T,
    /// Likewise, and with no allowance for [`PREMIUM_SPREAD`].
    pub wary: T,
}

impl<T> Weighings<T> {
    pub fn map<'a, U>(&'a self, change: impl Fn(&'a T) -> U) -> Weighings<U> {
        let [plain, priced, capped, wary] = [&self.plain, &self.priced, &self.capped, &self.wary].map(change);
        Weighings { plain, priced, capped, wary }
    }
}

/// Weighs the nodes of each graph that the control searched too. The control's mean node counts for one.
pub fn weigh(run: &Evidence, control: &Evidence) -> Weighings<Surplus> {
    let (models, mut weighings) = (batches(control), Weighings::<Surplus>::default());
    let Some(mean) = mean_price(models.values().flatten()) else { return weighings };
    let surplus = |batch: &Batch, worth: Seconds| (batch.record, worth / mean - batch.nodes);
    for (name, batches) in batches(run) {
        let Some(model) = models.get(name).filter(|_| control.jobs[name].job == run.jobs[name].job) else {
            continue;
        };
        let prices = Prices::of(model);
        let stages = prices.stages(&batches);
        let speed = prices.speed(&stages);
        for (stage, usual) in stages.iter().zip(&prices.stages(model)) {
            // Workers that change parts far more often than the control's did at this stage earn nothing for it.
            let ratio = prices.premium(usual) / prices.premium(stage);
            let share = (PREMIUM_SPREAD * ratio).min(1.0);
            let capped = |share| {
                prices.capped(stage, share, speed).into_iter().map(|(batch, worth)| surplus(batch, worth))
            };
            weighings.priced.extend(stage.iter().map(|batch| surplus(batch, share * prices.exact(batch))));
            weighings.capped.extend(capped(share));
            weighings.wary.extend(capped(ratio.min(1.0)));
        }
    }
    weighings
}

impl Prices {
    fn of(batches: &[Batch]) -> Self {
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        for batch in batches {
            for practice in [None, Some(batch.practice)] {
                kinds.entry((batch.part, practice)).or_default().push(batch);
            }
        }
        Self(kinds.into_iter().filter_map(|(kind, batches)| Some((kind, mean_price(batches)?))).collect())
    }

    /// What the batch would cost at its part's mean price. A part that the control lacks is as cheap as any.
    fn rough(&self, batch: &Batch) -> Seconds {
        let cheapest = || self.0.values().copied().reduce(f64::min).unwrap_or(0.0);
        batch.nodes * self.0.get(&(batch.part, None)).copied().unwrap_or_else(cheapest)
    }

    fn exact(&self, batch: &Batch) -> Seconds {
        let price = self.0.get(&(batch.part, Some(batch.practice)));
        price.map_or_else(|| self.rough(batch), |price| batch.nodes * price)
    }

    /// How much dearer than their parts' means the workers' want of practice makes these nodes.
    fn premium(&self, batches: &[&Batch]) -> f64 {
        let rough: Seconds = batches.iter().map(|batch| self.rough(batch)).sum();
        let exact: Seconds = batches.iter().map(|batch| self.exact(batch)).sum();
        if exact > 0.0 { exact / rough } else { 1.0 }
    }

    /// The worth of a CPU second of the run: the upper quartile over its stages.
    fn speed(&self, stages: &[Vec<&Batch>]) -> f64 {
        let speed = |stage: &Vec<&Batch>| {
            let cpu: Seconds = stage.iter().map(|batch| batch.cpu).sum();
            (cpu > 0.0).then(|| stage.iter().map(|batch| self.exact(batch)).sum::<Seconds>() / cpu)
        };
        quantile(stages.iter().filter_map(speed).collect(), 0.75).unwrap_or(1.0)
    }

    /// This share of each batch's price. But no part earns more than its CPU time is worth at that speed: prices are
    /// means, and a few lucky nodes of a dear part would hide a slow fleet.
    fn capped<'a>(&self, stage: &[&'a Batch], share: f64, speed: f64) -> Vec<(&'a Batch, Seconds)> {
        let price = |batch| share * self.exact(batch);
        let mut totals = BTreeMap::<u32, (Seconds, Seconds)>::new();
        for &batch in stage {
            let (cost, priced) = totals.entry(batch.part).or_default();
            (*cost, *priced) = (*cost + speed * batch.cpu, *priced + price(batch));
        }
        let cap = |(cost, priced): (Seconds, Seconds)| if cost < priced { cost / priced } else { 1.0 };
        stage.iter().map(|&batch| (batch, price(batch) * cap(totals[&batch.part]))).collect()
    }

    fn stages<'a>(&self, batches: &'a [Batch]) -> [Vec<&'a Batch>; STAGES] {
        let total: Seconds = batches.iter().map(|batch| self.rough(batch)).sum();
        let (mut stages, mut done) = (<[Vec<_>; STAGES]>::default(), 0.0);
        for batch in batches {
            stages[((done / total * STAGES as f64) as usize).min(STAGES - 1)].push(batch);
            done += self.rough(batch);
        }
        stages
    }
}

fn mean_price<'a>(batches: impl IntoIterator<Item = &'a Batch>) -> Option<f64> {
    let (cpu, nodes) = batches.into_iter().fold((0.0, 0.0), |sum, one| (sum.0 + one.cpu, sum.1 + one.nodes));
    (cpu > 0.0 && nodes > 0.0).then(|| cpu / nodes)
}

/// Those of each graph under test, by its name, in order of time.
fn batches<'a>(evidence: &Evidence<'a>) -> BTreeMap<&'a str, Vec<Batch>> {
    let graphs = evidence
        .jobs
        .iter()
        .filter(|(_, story)| !story.job.load && matches!(story.file, Ok(File::Graph { .. })));
    let names: BTreeMap<_, _> =
        graphs.filter_map(|(&name, story)| Some((&story.answers.first()?.answer.id, name))).collect();
    let (mut batches, mut stints) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (record, event) in evidence.records.iter().map(|record| &record.event).enumerate() {
        match *event {
            Event::Started { peer, .. } => stints.retain(|&(who, _), _| who != peer),
            Event::Searched { peer, worker, ref id, part, nodes, cpu } => {
                let earlier = stints.get(&(peer, worker)).filter(|&&(last, _)| last == (id, part));
                let stint = earlier.map_or(nodes, |&(_, so_far)| nodes.saturating_add(so_far));
                stints.insert((peer, worker), ((id, part), stint));
                if let Some(&name) = names.get(id) {
                    let batch =
                        Batch { record, part, practice: stint.max(1).ilog2(), nodes: nodes as f64, cpu };
                    batches.entry(name).or_default().push(batch);
                }
            }
            _ => {}
        }
    }
    batches
}
