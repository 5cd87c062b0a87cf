//! A stored plan keeps its meaning. `formats/plan-N/` has what the build of format N wrote: once released it never changes.

use crate::maps::Map;
use gridwise_exchanges::Instance;
use search::{Cheapest, Decision, Instance as _, Presolved, Solution};
use std::fs;
use std::path::Path;
use steiner::{Assurance, Ruled, Settings};

/// A node that is certified is solved to the end, however long that takes.
fn instance(folder: &Path) -> Instance {
    let settings = Settings::default().with_assurance(Assurance::Certify);
    Instance::new(
        steiner::Instance::parse(&fs::read(folder.join("map.stp")).unwrap(), settings).unwrap().into(),
    )
    .unwrap()
}

/// Its plan and its bound, and the bounds of nodes that name a candidate and a site.
fn meaning(folder: &Path) -> String {
    let (instance, bytes) = (instance(folder), fs::read(folder.join("plan")).unwrap());
    instance.presolver(0).follow(&bytes).unwrap();
    let plan = instance.open(&bytes).unwrap();
    let (first, mut cursor) = (plan.parts()[0].first_solution(), plan.parts()[0].clone().cursor());
    let bounds = [(0, false), (0, true), (20, false), (20, true)].map(|(variable, holds)| {
        cursor.jump(&[Decision::new(variable, holds)]);
        let best = Some(Solution { cost: 0, ..first.clone() }.into());
        cursor.expand(&mut Cheapest { best, ..Cheapest::default() }).unwrap();
        cursor.receipt().unwrap().1.claim()
    });
    let edges = instance.edges_of(&first.bytes).unwrap();
    format!(
        "a bound of {}, a plan of {} with {edges:?}, and nodes of {bounds:?}\n",
        plan.lower_bound(&[0]),
        first.cost
    )
}

#[test]
fn stored_plans_open_and_mean_what_they_did() {
    let [released, folder] =
        [1, 2].map(|format| Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("formats/plan-{format}")));
    if std::env::var_os("GRIDWISE_RECORD_FORMATS").is_some() {
        fs::create_dir_all(&folder).unwrap();
        let is_rich = |text: &String| text.matches("\nO ").count() > 1 && text.matches("\nC ").count() > 2;
        let plan = (0..).map(|seed| Map::random(seed, 16, 14).text()).filter(is_rich).find_map(|text| {
            fs::write(folder.join("map.stp"), text).unwrap();
            instance(&folder)
                .presolve(1, 0, &mut Cheapest::default())
                .ok()
                .filter(|own| matches!(own, Presolved::Plan(_)))
        });
        let Some(Presolved::Plan(plan)) = plan else { panic!("no plan") };
        fs::write(folder.join("plan"), plan).unwrap();
        fs::write(folder.join("meaning.txt"), meaning(&folder)).unwrap();
    }
    for folder in [released, folder] {
        let recorded = fs::read_to_string(folder.join("meaning.txt")).unwrap();
        assert_eq!(meaning(&folder), recorded, "see \"A format\" in CONTRIBUTING.md");
    }
}
