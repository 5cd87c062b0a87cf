//! The cheapest cabinets on a tree, by a dynamic program over the fibres that each subtree still needs (journal/equipment.md).
//!
//! Each premise has its own fibre to a cabinet on its way to the exchange, and each splitter has one from there on.

use super::prices::{Offer, Prices, Splitting};

/// An end of a cable, with the cable that feeds it. Each comes after its parent.
#[derive(Clone, Copy, Debug)]
pub struct Joint {
    pub parent: Option<usize>,
    pub metres: f64,
    /// The fibres that end here.
    pub premises: usize,
}

pub struct Cabinet {
    pub joint: usize,
    pub model: usize,
    pub premises: usize,
}

/// One way to equip a subtree.
#[derive(Clone, Copy)]
struct Way {
    /// That it needs from above.
    fibres: usize,
    cost: f64,
    /// Its cabinets, if it has any.
    choice: Option<u32>,
}

/// Ways share these, so that none is copied.
enum Choice {
    /// With the earlier ones.
    Cabinet {
        joint: u32,
        model: u16,
        premises: u16,
        before: Option<u32>,
    },
    Both(u32, u32),
}

/// A way whose choice is made only if it is kept.
#[derive(Clone, Copy)]
struct Candidate {
    cost: f64,
    of: [usize; 2],
}

const NO_CANDIDATE: Candidate = Candidate { cost: f64::INFINITY, of: [0; 2] };

#[derive(Default)]
struct Program {
    choices: Vec<Choice>,
    /// The best for each number of fibres.
    table: Vec<Candidate>,
}

/// From each joint's root.
pub fn depths(joints: &[Joint]) -> Vec<f64> {
    let mut depths = Vec::with_capacity(joints.len());
    joints.iter().for_each(|own| depths.push(own.parent.map_or(0.0, |parent| depths[parent] + own.metres)));
    depths
}

/// In the order of their joints.
pub fn place(joints: &[Joint], prices: &Prices) -> Vec<Cabinet> {
    let (depths, mut program, mut roots) = (depths(joints), Program::default(), Vec::new());
    let (mut splitting, mut fillings) = (Splitting::default(), Vec::new());
    let mut below = vec![Vec::new(); joints.len()];
    for number in deepest_first(joints) {
        let Joint { parent, metres, premises } = joints[number];
        let mut ways: Vec<Way> = std::mem::take(&mut below[number]);
        ways.extend(ways.is_empty().then_some(Way { fibres: 0, cost: 0.0, choice: None }));
        ways.iter_mut().for_each(|way| way.fibres += premises);
        prices.split(ways[ways.len() - 1].fibres, depths[number], &mut splitting);
        prices.fillings(&splitting, &mut fillings);
        let mut ways = program.with_cabinets(&ways, number, &fillings);
        let Some(parent) = parent else {
            roots.extend(ways[0].choice);
            continue;
        };
        ways.retain(|way| way.fibres <= prices.most_fibres());
        for way in &mut ways {
            let feeder = way.choice.map_or(0.0, |_| prices.feeder.price);
            way.cost += metres * (feeder + prices.cable(way.fibres).map_or(0.0, |own| own.price));
        }
        ways.dedup_by(|next, last| next.cost >= last.cost && next.choice.is_some());
        below[parent] = if below[parent].is_empty() { ways } else { program.both(&below[parent], &ways) };
    }
    program.cabinets(roots)
}

/// Each after all beyond it, and a branch at a time, so that few ways are held at once.
fn deepest_first(joints: &[Joint]) -> Vec<usize> {
    let mut sizes = vec![1; joints.len()];
    for (number, own) in joints.iter().enumerate().rev() {
        own.parent.iter().for_each(|&parent| sizes[parent] += sizes[number]);
    }
    let (mut order, mut next, mut free) = (vec![0; joints.len()], vec![0; joints.len()], 0);
    for (number, own) in joints.iter().enumerate() {
        let start = own.parent.map_or(&mut free, |parent| &mut next[parent]);
        let first = std::mem::replace(start, *start + sizes[number]);
        (order[first + sizes[number] - 1], next[number]) = (number, first);
    }
    order
}

/// Ways are in the order of their fibres, and each costs less than the last. But the one with no cabinet is always kept, since
/// it alone needs no feeder. It has the most fibres.
impl Program {
    fn choose(&mut self, choice: Choice) -> Option<u32> {
        self.choices.push(choice);
        Some(self.choices.len() as u32 - 1)
    }

    fn clear(&mut self, most: usize) {
        self.table.clear();
        self.table.resize(most + 1, NO_CANDIDATE);
    }

    fn offer(&mut self, fibres: usize, cost: f64, of: [usize; 2]) {
        if cost < self.table[fibres].cost {
            self.table[fibres] = Candidate { cost, of };
        }
    }

    /// Those of the table that cost less than all before them, and the last.
    fn front(&self) -> Vec<(usize, Candidate)> {
        let (mut least, last) = (f64::INFINITY, self.table.len() - 1);
        let is_best = |&(fibres, own): &(usize, Candidate)| {
            let is_best = own.cost < least || fibres == last;
            least = least.min(own.cost);
            is_best
        };
        self.table.iter().copied().enumerate().filter(is_best).collect()
    }

    fn both(&mut self, ones: &[Way], others: &[Way]) -> Vec<Way> {
        self.clear(ones[ones.len() - 1].fibres + others[others.len() - 1].fibres);
        for (first, one) in ones.iter().enumerate() {
            for (second, other) in others.iter().enumerate() {
                self.offer(one.fibres + other.fibres, one.cost + other.cost, [first, second]);
            }
        }
        let front = self.front();
        let way = |(fibres, Candidate { cost, of: [first, second] })| {
            let choice = match (ones[first].choice, others[second].choice) {
                (Some(one), Some(other)) => self.choose(Choice::Both(one, other)),
                (one, other) => one.or(other),
            };
            Way { fibres, cost, choice }
        };
        front.into_iter().map(way).collect()
    }

    /// With any number of them at this joint. The first way then needs no fibres.
    fn with_cabinets(&mut self, ways: &[Way], joint: usize, fillings: &[Offer]) -> Vec<Way> {
        const AS_IT_WAS: usize = usize::MAX;
        let most = ways[ways.len() - 1].fibres;
        self.clear(most);
        ways.iter().enumerate().for_each(|(place, way)| self.offer(way.fibres, way.cost, [place, AS_IT_WAS]));
        // What a way with fewer fibres beats leads to nothing better.
        let mut fewer = ways.iter().rev().peekable();
        for fibres in (1..=most).rev() {
            let cost = self.table[fibres].cost;
            fewer.next_if(|way| way.fibres >= fibres);
            if cost >= fewer.peek().map_or(f64::INFINITY, |way| way.cost) {
                continue;
            }
            for (place, filling) in fillings.iter().enumerate() {
                self.offer(fibres.saturating_sub(filling.capacity), cost + filling.price, [fibres, place]);
                if filling.capacity >= fibres {
                    break;
                }
            }
        }
        let (mut kept, mut chain) = (Vec::new(), Vec::new());
        for (fibres, Candidate { cost, .. }) in self.front() {
            let mut at = fibres;
            while let [from, filling] = self.table[at].of
                && filling != AS_IT_WAS
            {
                chain.push((fillings[filling].model as u16, (from - at) as u16));
                at = from;
            }
            let mut choice = ways[self.table[at].of[0]].choice;
            while let Some((model, premises)) = chain.pop() {
                choice =
                    self.choose(Choice::Cabinet { joint: joint as u32, model, premises, before: choice });
            }
            kept.push(Way { fibres, cost, choice });
        }
        kept
    }

    fn cabinets(&self, mut open: Vec<u32>) -> Vec<Cabinet> {
        let mut all = Vec::new();
        while let Some(choice) = open.pop() {
            match self.choices[choice as usize] {
                Choice::Both(one, other) => open.extend([one, other]),
                Choice::Cabinet { joint, model, premises, before } => {
                    all.push(Cabinet {
                        joint: joint as usize,
                        model: model.into(),
                        premises: premises.into(),
                    });
                    open.extend(before);
                }
            }
        }
        all.sort_by_key(|own| (own.joint, std::cmp::Reverse(own.premises), own.model));
        all
    }
}
