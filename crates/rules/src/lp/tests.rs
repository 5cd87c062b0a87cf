use super::{Lp, MOST_WIDTH, SavedLp};
use crate::crew::Stop;
use crate::forest::Forest;
use crate::network::Network;

#[test]
fn a_vertex_with_more_links_than_a_shard_takes_finds_its_cheapest() {
    let count = 3 * MOST_WIDTH;
    let edges = String::from_iter((0..count).map(|way| format!("E 1 2 {}\n", count + 6 - way)));
    let lengths = String::from_iter((0..count).map(|way| format!("L {way}\n")));
    let text = format!(
        "SECTION Graph\nNodes 2\nEdges {count}\n{edges}END\nSECTION Terminals\nTerminals 1\nRootP 1\nT 2\nEND\n\
         SECTION Routes\nLimit {count}\n{lengths}END\nEOF\n"
    );
    let file = steiner::Instance::read(text.as_bytes()).unwrap();
    let network = Network::new(&file, file.routes().unwrap());
    let mut lp = Lp::new(&network, SavedLp::at(&network, &Forest::of_shortest_routes(&network)), 1.0, &[]);
    lp.round(&network, 0, f64::MAX, &Stop::default());
    assert!(lp.bound == 7.0 && (lp.cost - 7.0).abs() < 1e-2, "{} and {}", lp.bound, lp.cost);
}
