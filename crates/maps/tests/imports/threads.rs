//! Every file is the same on any number of threads.

use crate::town::{Solved, Town, layer, line, point};
use gridwise_maps::plan::Comparison;
use gridwise_maps::{Budget, Rules};
use rand::{Rng, SeedableRng};
use serde_json::json;

const LANES: u32 = 1200;

/// A comb, which is quickly solved, with more roads, sites and cables than a batch holds. Its spine is too large to be read
/// on an advance of memory.
fn comb(reach: Option<f64>) -> Town {
    let dice = &mut rand_pcg::Pcg64Mcg::seed_from_u64(1);
    let spine = Vec::from_iter((0..LANES).map(|lane| [f64::from(lane) * 150.0, 0.0]));
    let (mut roads, mut sites) = (vec![line(&spine, json!({"class": "street"}))], Vec::new());
    for &[east, _] in &spine {
        let class = ["lane", "track", "path"][dice.random_range(0..3)];
        roads.push(line(&[[east, 0.0], [east, 300.0]], json!({"class": class})));
        let at = [east + dice.random_range(1.0..20.0), dice.random_range(150.0..290.0)];
        sites.push(point(at, json!({"premises": dice.random_range(1..4)})));
    }
    Town {
        roads: layer(roads),
        sites: layer(sites),
        tariffs: Some("class,price\nstreet,3.1\nlane,1.7\ntrack,0.9\ndrop,2"),
        rules: Rules { reach, ..Rules::default() },
        ..Town::default()
    }
}

fn files(town: &Town) -> Vec<Vec<u8>> {
    let plan = town.plan();
    assert_eq!(plan.billed("total", "sites"), f64::from(LANES));
    assert_eq!(plan.billed("total", "cost"), plan.cost);
    let variant = plan.what_if(json!({"tariff": ["track=2"]}));
    let (mut changes, mut cables) = (Vec::new(), Vec::new());
    let comparison = Comparison::new(&plan.drawing(), &variant.drawing(), &Budget::unlimited()).unwrap();
    comparison.write_geojson(&mut changes).unwrap();
    plan.atlas.plan(&plan.answer).write_csv(&mut cables).unwrap();
    let Solved { file, geojson, geopackage, .. } = plan;
    vec![file.into(), geojson, geopackage, cables, variant.file.into(), changes]
}

#[test]
fn one_thread_writes_what_several_do() {
    for town in [None, Some(10.0)].map(comb) {
        let on = |threads| {
            rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| files(&town))
        };
        let differing = on(1).iter().zip(on(3)).position(|(alone, together)| *alone != together);
        assert_eq!(differing, None);
    }
}
