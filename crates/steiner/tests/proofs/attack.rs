//! The checker under attack: it may accept a changed proof only if the claim is still true.

use crate::mutation::mutate;
use crate::{certify, certifying, proves, random_settings};
use gridwise_steiner::Technique;
use oracle::Case;
use proof::format::{Claim, Ends, Move, Record};
use proof::frame;
use rand::seq::{IndexedMutRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;

const CASES: u64 = 1000;
const ATTACKS_PER_CASE: usize = 100;

pub fn decode(mut certificate: &[u8]) -> (Claim, Vec<Record>) {
    frame::read_magic(&mut certificate).unwrap();
    let mut records =
        std::iter::from_fn(|| frame::read(&mut certificate).unwrap()).map(|packed| frame::decode(&packed));
    let Some(Ok(Record::Claim(claim))) = records.next() else { panic!("no claim") };
    (claim, records.map(Result::unwrap).collect())
}

fn encode(claim: &Claim, records: &[Record]) -> Vec<u8> {
    let records = [&[Record::Claim(claim.clone())], records].concat();
    frame::MAGIC
        .iter()
        .copied()
        .chain(records.iter().flat_map(|record| frame::encode(record).unwrap()))
        .collect()
}

/// Some tree that joins the terminals: a random spanning forest, less its needless leaves.
fn random_tree(case: &Case, random: &mut impl Rng) -> Vec<Ends> {
    let mut edges = case.edges.clone();
    edges.shuffle(random);
    let noise = random.random_range(1..4);
    edges.sort_by_cached_key(|&(.., cost)| cost.saturating_mul(random.random_range(3..4 + noise)));
    let mut component: Vec<usize> = (0..case.vertices).collect();
    let mut tree = Vec::new();
    for (a, b, _) in edges {
        let (kept, gone) = (component[a as usize], component[b as usize]);
        tree.extend((kept != gone).then_some([a, b]));
        component.iter_mut().filter(|member| **member == gone).for_each(|member| *member = kept);
    }
    let is_needless = |tree: &[Ends], end: &u32| {
        !case.terminals.contains(end) && tree.iter().filter(|edge| edge.contains(end)).count() == 1
    };
    while let Some(leaf) = tree.iter().position(|edge| edge.iter().any(|end| is_needless(&tree, end))) {
        tree.swap_remove(leaf);
    }
    tree
}

/// Makes some other tree cheaper, or the claimed one dearer, by as little as a unit.
fn alter(case: &Case, random: &mut impl Rng) -> Case {
    let mut altered = case.clone();
    let vertex = |random: &mut dyn rand::RngCore| random.random_range(0..case.vertices as u32);
    for _ in 0..random.random_range(1..=2) {
        let Some(edge) = altered.edges.choose_mut(random) else { break };
        match random.random_range(0..6) {
            0 | 1 => edge.2 = edge.2.saturating_sub(1),
            2 => edge.2 /= 2,
            3 => edge.0 = vertex(random),
            4 => {
                let shortcut = (vertex(random), vertex(random), edge.2);
                altered.edges.push(shortcut);
            }
            _ => altered.terminals.truncate((altered.terminals.len() - 1).max(1)),
        }
    }
    altered
}

/// Mutating the proof of a true claim can do no harm, so most attacks start from a false one: the proof of a
/// graph that has since been altered, or a dearer tree with targets to match. Returns how many claims were false.
fn attack(seed: u64) -> usize {
    let random = &mut Pcg64Mcg::seed_from_u64(seed);
    let original = Case::any(seed);
    let (honest_claim, honest_records) = decode(&certify(&original, random_settings(seed), 1));
    let mut false_claims = 0;
    for round in 0..ATTACKS_PER_CASE / 10 {
        let case = if round < 3 { original.clone() } else { alter(&original, random) };
        let (optimum, file) = (case.optimum(), proof::Instance::parse(case.stp().as_bytes()).unwrap());
        for attempt in 0..10 {
            let (mut claim, mut records) =
                (Claim { file_hash: file.hash(), ..honest_claim.clone() }, honest_records.clone());
            if round == 1 || round == 2 {
                claim.tree = (attempt < 9).then(|| random_tree(&case, random));
                let excess = claim.tree.as_ref().and_then(|tree| file.cost_of(tree).ok()).zip(optimum);
                if let Some((target, (cost, optimum))) = claim.targets.choose_mut(random).zip(excess) {
                    target.1 += cost.saturating_sub(optimum);
                }
            }
            (0..attempt % 4).for_each(|_| mutate(&mut records, random));
            let mut certificate = encode(&claim, &records);
            if random.random_ratio(1, 10) {
                let place = random.random_range(0..certificate.len());
                if random.random() {
                    certificate.truncate(place)
                } else {
                    certificate[place] ^= 1 << (place % 8)
                }
            }
            assert_ne!(
                proves(&case, optimum, &certificate, 1),
                Ok(false),
                "seed {seed}, round {round}, attempt {attempt}"
            );
            let truth = optimum.map(|cost| file.parse_cost(&case.format_cost(cost)).unwrap());
            let claimed = claim.tree.map(|tree| file.cost_of(&tree)).transpose();
            false_claims += usize::from(claimed.is_ok_and(|claimed| claimed != truth));
        }
    }
    false_claims
}

#[test]
fn no_attack_gets_a_false_claim_accepted() {
    let false_claims: usize = (0..CASES).into_par_iter().map(attack).sum();
    println!("{false_claims} attacks were on a valid tree that is not optimal, or on a feasible graph");
    assert!(false_claims > CASES as usize * ATTACKS_PER_CASE / 5);
}

#[test]
fn a_dropped_leaf_is_named() {
    // The cover bound may refute a child that the checker has no need of.
    let settings = certifying([Technique::Presolve, Technique::CoverBound]);
    let searched = (0..).map(Case::tied).find_map(|case| {
        let (claim, records) = decode(&certify(&case, settings, 1));
        let Some(Record::Fragment { moves, .. }) = records.last() else { return None };
        moves.contains(&Move::Retract).then_some((case, claim, records))
    });
    let (case, claim, mut records) = searched.unwrap();
    let Some(Record::Fragment { moves, .. }) = records.last_mut() else { unreachable!() };
    moves.truncate(moves.iter().rposition(|next| matches!(next, Move::Assume(_))).unwrap());
    let rejection = proves(&case, case.optimum(), &encode(&claim, &records), 1).unwrap_err();
    assert!(rejection.0.contains("no fragment refutes the node ["), "{rejection}");
}
