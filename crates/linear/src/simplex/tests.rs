//! Values that keep the rows, and duals that show their cost, prove each other right.

use super::*;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

type Row = (Vec<(u32, i32)>, i32);

const CUTOFF: f64 = 1e6;

fn shown(simplex: &Simplex, costs: &[f64], rows: &[Row]) -> f64 {
    let (mut reduced, mut bound) = (costs.to_vec(), 0.0);
    for ((terms, least), dual) in rows.iter().zip(simplex.duals()) {
        bound += dual * f64::from(*least);
        terms.iter().for_each(|&(column, factor)| reduced[column as usize] -= dual * f64::from(factor));
    }
    let cheaper = |(column, cost): (usize, &f64)| cost * simplex.limits(column)[usize::from(*cost < 0.0)];
    bound + reduced.iter().enumerate().map(cheaper).sum::<f64>()
}

#[test]
fn each_solve_is_optimal_or_refuted_whatever_has_changed_before_it() {
    let mut counts = [0; 2];
    for seed in 0..200 {
        let (mut rng, width) = (Pcg64::seed_from_u64(seed), 5 + seed as u32);
        let costs = Vec::from_iter((0..width).map(|_| f64::from(rng.random_range(-2..9))));
        let (mut simplex, mut rows) =
            (Simplex::new(costs.iter().map(|&cost| (cost, [0.0, 1.0]))), Vec::<Row>::new());
        simplex.set_exact(seed % 2 == 0);
        for round in 0..12 {
            for _ in 0..width / 4 {
                let columns = rand::seq::index::sample(&mut rng, width as usize, 5).into_vec();
                let terms = Vec::from_iter(
                    columns.iter().map(|&own| (own as u32, [-1, 1, 1, 1, 2][rng.random_range(0..5)])),
                );
                rows.push((terms, rng.random_range(0..2)));
                simplex.add_row(&rows[rows.len() - 1].0, rows[rows.len() - 1].1);
            }
            let value = f64::from(rng.random_range(0..2));
            simplex.set_limits(rng.random_range(0..width) as usize, [value; 2]);
            if round == 6 {
                let sides = (0..width as usize + rows.len()).map(|_| rng.random_range(-1..2)).collect();
                let anchors = rows.iter().map(|_| f64::from(rng.random_range(0..3))).collect();
                simplex.set_basis(&Basis { sides, weights: Vec::new(), anchors });
            }
            let (status, bound) =
                (simplex.solve(CUTOFF, u64::MAX, &|| false), shown(&simplex, &costs, &rows));
            counts[usize::from(status == Status::Optimal)] += 1;
            if status != Status::Optimal {
                assert!(bound >= CUTOFF, "seed {seed}: {status:?} at {bound}");
                break;
            }
            let values = simplex.values();
            let sum = |terms: &[(u32, i32)]| {
                terms.iter().map(|own| f64::from(own.1) * values[own.0 as usize]).sum::<f64>()
            };
            assert!(rows.iter().all(|(terms, least)| sum(terms) > f64::from(*least) - 1e-5), "seed {seed}");
            let cost: f64 = costs.iter().zip(&values).map(|(cost, value)| cost * value).sum();
            assert!((cost - bound).abs() < 1e-5 + simplex.blur(), "seed {seed}: {cost} and {bound}");
            if let Some(column) = values.iter().position(|value| (0.1..0.9).contains(value)) {
                let tried = simplex.trial(column, 1.0, CUTOFF, 1000);
                assert_eq!(simplex.values(), values);
                simplex.set_limits(column, [1.0; 2]);
                if simplex.solve(CUTOFF, u64::MAX, &|| false) == Status::Optimal {
                    assert!((tried - simplex.objective()).abs() < 1e-5, "seed {seed}");
                }
                simplex.set_limits(column, [0.0, 1.0]);
            }
            let stays =
                Vec::from_iter((0..rows.len()).map(|row| !simplex.is_spare(row) || rng.random_bool(0.7)));
            simplex.retain_rows(|row| stays[row]);
            rows = rows.into_iter().zip(stays).filter(|own| own.1).map(|own| own.0).collect();
        }
    }
    assert!(counts[0] > 20 && counts[1] > 1000, "{counts:?}");
}
