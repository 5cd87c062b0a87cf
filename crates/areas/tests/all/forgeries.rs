//! No division and no prices may show a bound above the optimum, and no area's proof may stand for another's.

use crate::maps::{certificate, optimum, parse, seeds, town};
use proof::format::{Division, Record, Subtour};
use proof::{AreaReceipt, Areas, FileHashes, frame};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use steiner::Assurance;

/// The checker's bound, with each of its own areas solved to the end. An area with no plan counts for nothing.
/// It must be the same with the hashes that were `made` for another division.
fn bound(file: &proof::Instance, division: &Division, made: &mut FileHashes) -> u64 {
    let areas = Areas::new(file, division).unwrap();
    let receipt = |area| {
        let file = areas.file(area);
        let read = proof::Instance::parse(file.as_bytes()).unwrap();
        AreaReceipt::issue(file.as_bytes(), &read, optimum(parse(&file, Assurance::Plain), 1).unwrap())
    };
    let receipts = Vec::from_iter((0..areas.count()).map(receipt));
    let bound = areas.lower_bound(&receipts, made);
    assert_eq!(bound, areas.lower_bound(&receipts, &mut FileHashes::default()));
    bound + file.offset()
}

fn records(certificate: &[u8]) -> Vec<Record> {
    let mut rest = &certificate[frame::MAGIC.len()..];
    std::iter::from_fn(|| frame::read(&mut rest).unwrap()).map(|it| frame::decode(&it).unwrap()).collect()
}

fn passes(file: &proof::Instance, records: &[Record]) -> bool {
    let framed = records.iter().flat_map(|record| frame::encode(record).unwrap());
    proof::check(file, &mut &Vec::from_iter(frame::MAGIC.iter().copied().chain(framed))[..], 1).is_ok()
}

/// Towns whose proof needs a price, with that proof.
fn priced_towns(count: u64) -> impl Iterator<Item = (String, Vec<Record>, Division)> {
    seeds(count).map(town).filter_map(|file| {
        let records = records(&certificate(&file));
        let Some(Record::Division(division)) = records.get(1).cloned() else { return None };
        (!division.subtours.is_empty()).then_some((file, records, division))
    })
}

/// It starts from a proof, which leaves no slack to hide an error in.
#[test]
fn no_change_to_a_proofs_areas_or_prices_lifts_the_bound_over_the_optimum() {
    let (random, mut tried) = (&mut Pcg64Mcg::seed_from_u64(1), 0);
    for (text, _, proved) in priced_towns(16) {
        let (file, whole) =
            (proof::Instance::parse(text.as_bytes()).unwrap(), parse(&text, Assurance::Plain));
        let (graph, best) = (whole.graph(), optimum(whole.clone(), 1).unwrap());
        let made = &mut FileHashes::default();
        assert_eq!(bound(&file, &proved, made), best);
        for _ in 0..6 {
            let mut division = proved.clone();
            let mut inside = vec![random.random_range(0..graph.vertex_count() as u32)];
            for _ in 0..random.random_range(0..6) {
                let from = *inside.choose(random).unwrap();
                inside.extend(graph.neighbours(from).choose(random).map(|next| next.vertex));
            }
            inside.sort_unstable();
            inside.dedup();
            let (sink, price) = (*inside.choose(random).unwrap(), 1 << random.random_range(0..14));
            match random.random_range(0..3) {
                0 => inside.iter().for_each(|&at| division.area_of[at as usize] = proved.area_of[0]),
                1 => division.subtours[0].price += price,
                _ => division.subtours.push(Subtour { inside, sink, price }),
            }
            assert!(bound(&file, &division, made) <= best);
            tried += 1;
        }
    }
    assert!(tried >= 30);
}

#[test]
fn a_certificate_with_a_planted_flaw_is_rejected() {
    let flaws: [fn(&mut Division, &mut Vec<Record>); 9] = [
        // The areas have paid a price and won its prizes, which are now not taken off.
        |division, _| _ = division.subtours.pop(),
        |division, _| division.subtours[0].price += 1,
        |division, _| division.subtours[0].sink = u32::MAX,
        |division, _| division.subtours[0].inside.reverse(),
        |division, _| division.subtours[0].inside.push(u32::MAX),
        |division, _| _ = division.area_of.pop(),
        |division, _| division.area_of[0] = u32::MAX,
        |_, records| _ = records.pop(),
        |_, records| records.push(records[2].clone()),
    ];
    let mut tried = 0;
    for (text, sound, division) in priced_towns(10) {
        let file = proof::Instance::parse(text.as_bytes()).unwrap();
        assert!(passes(&file, &sound));
        for (index, flaw) in flaws.iter().enumerate() {
            let (mut division, mut records) = (division.clone(), sound.clone());
            flaw(&mut division, &mut records);
            records[1] = Record::Division(division);
            assert!(!passes(&file, &records), "flaw {index}");
            tried += 1;
        }
    }
    assert!(tried >= 27);
}
