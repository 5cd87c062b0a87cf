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

/// A site lies behind five pairs of ways, and needs the short, dear one of three. A third of each keeps every plain cut.
#[test]
fn weighted_cuts_count_how_many_short_cuts_a_route_needs() {
    let edges = String::from_iter((1..=5).map(|at| format!("E {at} {0} 100\nE {at} {0} 200\n", at + 1)));
    let text = format!(
        "SECTION Graph\nNodes 6\nEdges 10\n{edges}END\nSECTION Terminals\nTerminals 1\nRootP 1\nT 6\nEND\n\
         SECTION Routes\nLimit 70\n{}END\nEOF\n",
        "L 20\nL 10\n".repeat(5)
    );
    let file = steiner::Instance::read(text.as_bytes()).unwrap();
    let (network, checker) =
        (Network::new(&file, file.routes().unwrap()), proof::Instance::parse(text.as_bytes()).unwrap());
    let bound = |may_weigh| {
        let mut lp =
            Lp::new(&network, SavedLp::at(&network, &Forest::of_shortest_routes(&network)), 100.0, &[]);
        lp.may_weigh = may_weigh;
        (0..60).for_each(|_| _ = lp.round(&network, 0, f64::MAX, &Stop::default()));
        lp.audit(&network, checker.routes().unwrap(), &[]).unwrap().receipt.claim()
    };
    assert!(bound(false) <= 667);
    assert_eq!(bound(true), 800);
}
