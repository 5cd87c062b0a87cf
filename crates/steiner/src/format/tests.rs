use super::*;
use proptest::prelude::*;
use search::Cost;

const PLAIN: &str = "SECTION Graph\nNodes 3\nEdges 2\nE 1 2 4\nE 2 3 5\nEND\n\
                     SECTION Terminals\nTerminals 2\nT 1\nT 3\nEND\nEOF\n";

fn parse(bytes: &[u8]) -> Result<File, ParseError> {
    super::parse(bytes, None)
}

fn costs(file: &File) -> Vec<Cost> {
    file.graph.edges().iter().map(|edge| edge.cost).collect()
}

#[test]
fn each_fault_is_named_with_its_line() {
    for (from, to, line, words) in [
        ("Edges 2", "Edges 3", 6, "3 edges were declared, but 2"),
        ("Terminals 2", "Terminals 1", 11, "1 terminals were declared, but 2"),
        ("Nodes 3", "Nodes 99999999999999999999999", 2, "too many vertices"),
        ("Edges 2", "Edges 4000000000", 3, "too many edges"),
        ("E 2 3 5", "E 2 4 5", 5, "vertex 4 is out of range"),
        ("T 1", "T 0", 9, "vertex 0 is out of range"),
        ("E 2 3 5", "E 2 3 -5", 5, "negative"),
        ("E 2 3 5", "E 2 3 NaN", 5, "expected a cost"),
        ("E 2 3 5", "E 2 3", 5, "expected a cost"),
        ("E 2 3 5", "E 2 3 5 6", 5, "expected the end of the line"),
        ("E 2 3 5", "E 2 3 1152921504606846972", 5, "overflow"),
        ("E 2 3 5", "E 2 3 1e399", 5, "overflow"),
        ("E 2 3 5", "E 2 3 1e400", 5, "too many digits"),
        ("E 2 3 5", "E 2 3 1e-401", 5, "too many digits"),
        ("E 2 3 5", "E 2 3 1e-20", 5, "`--round 16` would fit"),
        ("E 2 3 5", "A 2 3 5", 5, "directed arcs"),
        ("T 1", "TR 1 7", 9, "prizes in another form"),
        ("T 1", "Root 1", 9, "a directed tree"),
        ("T 1", "TP 1 -7", 9, "the prize is negative"),
        ("T 1", "TP 4 7", 9, "vertex 4 is out of range"),
        // No plan wins this prize.
        (
            "2 3 5\nEND\nSECTION Terminals\nTerminals 2\nT 1",
            "2 2 5\nEND\nSECTION Terminals\nTerminals 2\nTP 1 1e30",
            9,
            "overflow",
        ),
        ("T 1", "RootP 4", 9, "the root 4 is unknown"),
        ("T 1\nT 3", "TP 1 2\nTP 1 2", 10, "given twice"),
        ("T 3\nEND", "RootP 3\nEND\nSECTION Groups\nGroups 1\nG 3\nEND", 10, "a root cannot be a group"),
        ("EOF", "SECTION Groups\nGroups 2\nG 3\nG 2\nEND", 5, "joins two groups"),
        ("EOF", "SECTION Groups\nGroups 2\nG 3\nEND", 15, "2 groups were declared, but 1"),
        ("Edges 2", "HopLimit 2", 3, "a hop limit"),
        ("EOF", "SECTION MaximumDegrees", 12, "degree limits"),
        ("EOF", "SECTION NodeWeights", 12, "node weights"),
        ("EOF", "SECTION Tolls", 12, "a known section"),
        ("EOF", "SECTION Graph", 12, "twice"),
        ("EOF", "SECTION Comment\nProblem \"Maximum Node Weight\"", 13, "variant"),
    ] {
        let error = parse(PLAIN.replace(from, to).as_bytes()).unwrap_err();
        assert!(error.line == line && error.to_string().contains(words), "{to}: {error}");
    }
}

#[test]
fn a_truncated_file_is_refused() {
    for length in 0..PLAIN.len() - "\nEOF\n".len() {
        assert!(parse(&PLAIN.as_bytes()[..length]).is_err(), "cut at {length}");
    }
}

#[test]
fn a_file_of_our_own_needs_its_eof_and_any_other_is_doubted_without() {
    let (ours, cut) = ("SECTION Comment\nCreator \"gridwise\"\nEND\n", PLAIN.replace("EOF", ""));
    assert_eq!(parse([ours, &cut].concat().as_bytes()).unwrap().cut.unwrap().fault, Fault::NoEof);
    let doubts = |file: &str| parse(file.as_bytes()).unwrap().doubts.concat();
    assert_eq!(doubts(&[ours, PLAIN].concat()), "");
    assert!(doubts(&cut).contains("no EOF"));
    assert!(doubts(&[PLAIN, "SECTION Groups\nGroups 1\nG 3\nEND"].concat()).contains("after EOF"));
}

#[test]
fn a_limit_on_a_vertex_that_is_no_site_gets_a_note() {
    let doubts = |own: &str| {
        let graph = "SECTION Graph\nNodes 3\nEdges 2\nE 1 2 1\nE 2 3 1\nEND\nSECTION Terminals\nTerminals 1\nRootP 1\nT 3\nEND";
        parse(format!("{graph}\nSECTION Routes\nLimit 9\nL 1\nL 1\n{own}\nEND\nEOF").as_bytes())
            .unwrap()
            .doubts
            .concat()
    };
    assert!(doubts("A 2 1").contains("no site, from line 16 on: 1."));
    assert_eq!(doubts("A 3 5\nA 2 4294967295"), "");
}

#[test]
fn a_last_ctrl_z_is_no_part_of_an_instance() {
    for end in ["\x1a", "\x1a\r\n", "\r\n\x1a\x1a"] {
        assert_eq!(parse([PLAIN.trim_end(), end].concat().as_bytes()).unwrap().doubts.concat(), "");
    }
}

#[test]
fn rounding_fits_prizes_that_get_their_leaves_only_with_decimals() {
    let edges: String = (1..=200).map(|at| format!("E {at} {} 5000\n", at + 1)).collect();
    let prizes: String = (2..=201).map(|at| format!("TP {at} 0.7182818284590451\n")).collect();
    let file = format!(
        "SECTION Graph\nNodes 201\nEdges 200\n{edges}END\nSECTION Terminals\nTerminals 200\nRootP 1\n{prizes}END"
    );
    assert_eq!(super::parse(file.as_bytes(), Some(Rounding::Auto)).unwrap().costs.scale.places, 8);
    assert_eq!(parse(file.as_bytes()).unwrap_err().fault, Fault::TooFine { places: 16, fitting: 8 });
}

#[test]
fn harmless_oddities_are_accepted() {
    let text = "\u{feff}33d32945 STP File\r\n# hello\r\nsection comment\r\nname \"A #1\"\r\n\
                Problem \"Undirected Steiner tree\"\r\nend\r\n\
                section terminals\r\nterminals 3\r\nt 1\r\nt 1\r\nt 3\r\nend\r\n\r\n\
                section graph\r\n nodes\t3\r\nedges 4\r\ne 1 1 0\r\ne 1 2 4 # duct\r\ne 2 1 3\r\ne 2 3 5.0\r\nend\r\n\
                SECTION Tree Decomposition\r\ns td 1 3 3\r\nb 1 1 2 3\r\nEND\r\n\
                SECTION Coordinates\r\nDD 2 -1.5 7\r\nEND";
    let file = parse(text.as_bytes()).unwrap();
    assert_eq!(file.name.as_deref(), Some("A #1"));
    assert_eq!(costs(&file), [0, 4, 3, 5]);
    assert_eq!(file.graph.terminals(), [0, 2]);
    assert_eq!(file.coordinates.get().unwrap()[..], [(1, [-1.5, 7.0])]);
}

#[test]
fn decimals_are_exact() {
    let file = parse(PLAIN.replace("2 4", "2 0.10").replace("3 5", "3 2.0025e1").as_bytes()).unwrap();
    assert_eq!(costs(&file), [100, 20_025]);
    assert_eq!(
        [0, 100, 3_000, 20_125].map(|cost| file.costs.scale.format(cost)),
        ["0", "0.1", "3", "20.125"]
    );
    assert_eq!(file.costs.scale.parse("0.0001"), None);
}

proptest! {
    #[test]
    fn a_cost_survives_printing(cost: Cost, places in 0u32..25) {
        let scale = Scale { places };
        prop_assert_eq!(scale.parse(&scale.format(cost)), Some(cost));
        prop_assert_eq!(scale.amount(cost).to_string(), scale.format(cost));
        prop_assert_eq!(Amount::parse(&scale.format(cost)), Some(scale.amount(cost)));
    }

    #[test]
    fn damage_never_panics(damage in prop::collection::vec((0..PLAIN.len(), "[-0-9eE.# \n\\x00é]{0,24}"), 1..4)) {
        let mut bytes = PLAIN.as_bytes().to_vec();
        for (at, text) in damage {
            bytes.splice(at..at, text.bytes());
        }
        let _ = parse(&bytes);
    }
}

#[test]
fn a_file_that_only_lean_tolls_fit_is_read_exactly_but_auto_rounds_it_as_ever() {
    let edges: String = (1..=200).map(|at| format!("E {at} {} 100000000000.25\n", at + 1)).collect();
    let prizes: String = (2..=201).map(|at| format!("TP {at} 200000000000\n")).collect();
    let file = format!(
        "SECTION Graph\nNodes 201\nEdges 200\n{edges}END\nSECTION Terminals\nTerminals 200\nRootP 1\n{prizes}END"
    );
    let exact = parse(file.as_bytes()).unwrap();
    assert!(exact.model.has_lean_tolls && exact.costs.scale.places == 2);
    assert_eq!(super::parse(file.as_bytes(), Some(Rounding::Auto)).unwrap().costs.scale.places, 0);
}

#[test]
fn lean_tolls_leave_a_plan_with_no_root_its_witness_for_rooting() {
    let has_witness = |stray: Cost| {
        let star: String = (5..=20).map(|end| format!("E 4 {end} {stray}\n")).collect();
        let file = format!(
            "SECTION Graph\nNodes 20\nEdges 17\nE 1 2 3\n{star}END\n\
             SECTION Terminals\nTerminals 3\nTP 1 9\nTP 2 9\nTP 3 9\nEND"
        );
        let model = parse(file.as_bytes()).unwrap().model;
        assert_eq!(model.has_lean_tolls, stray > 1);
        let (graph, hub) = (&model.graph, model.root.unwrap());
        let places = graph.neighbours(hub).iter().filter(|link| !graph.is_leaf(link.vertex));
        disguise::at_most_one_of(graph, hub, &Vec::from_iter(places.copied())).is_some()
    };
    assert!(has_witness(1) && has_witness(1 << 51));
}

#[test]
fn with_lean_tolls_just_those_trees_are_solutions_that_stand_for_plans() {
    use rand::{Rng, SeedableRng};
    use search::Instance as _;
    let (mut shortcuts, mut plans) = (0, 0);
    for (seed, power) in (0..200).flat_map(|seed| (42..48).map(move |power| (seed, power))) {
        let mut request = oracle::Request::crowded(seed);
        let prizes = request.prizes.iter_mut().map(|prize| &mut prize.1);
        request.case.edges.iter_mut().map(|edge| &mut edge.2).chain(prizes).for_each(|cost| *cost <<= power);
        let Ok(instance) = crate::Instance::parse(request.stp().as_bytes(), Default::default()) else {
            continue;
        };
        let (model, random) =
            (parse(request.stp().as_bytes()).unwrap().model, &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed));
        for _ in 0..20 {
            let vertices = 0..model.graph.vertex_count() as u32;
            let chosen = Vec::from_iter(vertices.map(|at| model.graph.is_terminal(at) || random.random()));
            let bytes = crate::bitmap::pack(&chosen);
            if let Some((cost, plan)) = instance.cost_of(&bytes).zip(instance.edges_of(&bytes)) {
                assert_eq!(request.check_plan(&plan), Ok(cost - instance.offset()), "seed {seed}");
                plans += 1;
            } else {
                shortcuts += u32::from(model.tree_of(&bytes).is_some_and(|tree| model.affords(tree.cost)));
            }
        }
    }
    assert!(shortcuts > 20 && plans > 1000, "{shortcuts} {plans}");
}
