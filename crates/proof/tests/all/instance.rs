//! The checker's own parser.

use gridwise_proof::Instance;
use oracle::Case;

#[test]
fn costs_are_read_exactly_in_both_formats() {
    let case = Case {
        vertices: 3,
        edges: vec![(0, 1, 150), (1, 2, 25), (1, 0, 200), (2, 2, 1)],
        terminals: vec![0, 2],
        decimals: 2,
    };
    for text in [case.stp(), case.gr(), case.stp().replace("1.5", "+0.015e2 #").replace('\n', "\r\n")] {
        let instance = Instance::parse(text.as_bytes()).unwrap();
        assert_eq!((instance.cost_of(&[[1, 0], [1, 2]]), instance.parse_cost("1.750")), (Ok(175), Ok(175)));
        assert!(instance.parse_cost("1.755").is_err());
        for wrong in [&[[0, 1]][..], &[[0, 2]], &[[0, 1], [1, 2], [2, 1]], &[[0, 1], [1, u32::MAX]]] {
            assert!(instance.cost_of(wrong).is_err(), "{wrong:?}");
        }
    }
}

#[test]
fn a_last_ctrl_z_is_no_part_of_an_instance() {
    let text = Case { vertices: 2, edges: vec![(0, 1, 5)], terminals: vec![0, 1], decimals: 0 }.stp();
    for end in ["\x1a", "\x1a\r\n", "\r\n\x1a\x1a"] {
        assert_eq!(
            Instance::parse([text.trim_end(), end].concat().as_bytes()).unwrap().cost_of(&[[0, 1]]),
            Ok(5)
        );
    }
}

#[test]
fn what_might_change_the_problem_is_refused() {
    let good =
        "SECTION Graph\nNodes 2\nEdges 1\nE 1 2 5\nEND\nSECTION Terminals\nTerminals 2\nT 1\nT 2\nEND\nEOF\n";
    assert!(Instance::parse(good.as_bytes()).is_ok());
    for (from, to) in [
        ("E 1 2 5", "A 1 2 5"),
        ("E 1 2 5", "E 1 2 -5"),
        ("E 1 2 5", "E 1 3 5"),
        ("E 1 2 5", "E 0 2 5"),
        ("E 1 2 5", "E 1 2 5e-401"),
        ("E 1 2 5", "E 1 2 5 7"),
        ("Edges 1", "Edges 2"),
        ("T 1", "Root 1\nT 1"),
        ("EOF", "SECTION MaximumDegrees\nMD 1\nEND"),
        ("END\nEOF", ""),
    ] {
        assert!(Instance::parse(good.replace(from, to).as_bytes()).is_err(), "{to}");
    }
}

#[test]
fn only_the_tree_has_to_fit_and_rounding_is_down() {
    let file = "SECTION Graph\nNodes 3\nEdges 3\nE 1 2 10.99\nE 2 3 .0199999999999999999999999e2\nE 1 3 5e30\nEND\n\
                SECTION Terminals\nTerminals 2\nT 1\nT 3\nEND\n";
    let cost =
        |decimals, tree: &[_]| Instance::parse_rounded(file.as_bytes(), decimals).unwrap().cost_of(tree).ok();
    let path = [[0, 1], [1, 2]];
    assert_eq!(
        [Some(0), Some(3), None].map(|decimals| cost(decimals, &path)),
        [Some(11), Some(12_989), None]
    );
    assert_eq!(cost(Some(0), &[[0, 2]]), None);
}
