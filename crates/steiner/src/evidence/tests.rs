//! Bugs planted in a bound and in the reductions must be caught as they happen.

use super::{Auditor, Derivation, Notes, Reading, Trail, problem_of, search_of};
use crate::branch::{Engine, Redoing};
use crate::{Assurance, Instance, Settings, Technique, bare_search};
use oracle::Case;
use proof::format::{Cases, Step};
use search::flaws::{Flaw, plant};
use search::{Context, Cost, Cursor, Decision, Expansion, Failure, Solution, Walk};
use std::sync::Arc;

/// Holds a solution of this cost, and hears of no other.
struct Holding(Cost);

impl Context for Holding {
    fn cutoff(&self) -> Cost {
        self.0
    }

    fn best(&self) -> Option<Arc<Solution>> {
        None
    }

    fn offer(&mut self, _solution: Solution) {}

    fn raise_bound(&mut self, _bound: Cost) {}

    fn interrupted(&self) -> bool {
        false
    }
}

/// The same, but it takes the cost of any better one.
struct Lowering(Cost);

impl Context for Lowering {
    fn cutoff(&self) -> Cost {
        self.0
    }

    fn best(&self) -> Option<Arc<Solution>> {
        None
    }

    fn offer(&mut self, solution: Solution) {
        self.0 = self.0.min(solution.cost);
    }

    fn raise_bound(&mut self, _bound: Cost) {}

    fn interrupted(&self) -> bool {
        false
    }
}

/// A search that hears of no interruption, and of the cutoff only what the function makes of it.
struct Misled(Box<dyn Cursor>, fn(Cost) -> Cost);

/// A search whose bounds are too high by one.
fn off_by_one(search: Box<dyn Cursor>) -> Box<dyn Cursor> {
    Box::new(Misled(search, |cutoff| cutoff - 1))
}

impl Cursor for Misled {
    fn jump(&mut self, code: &[Decision]) {
        self.0.jump(code);
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        self.0.expand(&mut Holding(self.1(context.cutoff())))
    }

    fn descend(&mut self, decision: Decision) {
        self.0.descend(decision);
    }

    fn ascend(&mut self) {
        self.0.ascend();
    }
}

#[test]
fn a_bound_that_is_too_high_by_one_never_finishes_a_search() {
    for case in (0..200).map(Case::tied) {
        let settings = Settings::default().with_assurance(Assurance::Verify);
        let graph = Instance::parse(case.stp().as_bytes(), settings).unwrap().graph().clone();
        let part = Arc::new(bare_search(graph, settings));
        let mut cursor = Auditor::new(part.graph(), 0, &settings)
            .watch(|notes| off_by_one(part.clone().noting_cursor(notes)));
        let (mut walk, mut context) = (Walk::new(Vec::new()), Holding(case.optimum().unwrap() + 1));
        let mut steps = std::iter::repeat_with(|| walk.step(&mut cursor, &mut context));
        let end = steps.find(|step| *step != Ok(search::Step::Expanded)).unwrap();
        assert!(end.is_err_and(|failure| failure.0.contains("the checker rejected")), "{}", case.stp());
    }
}

/// The terminals are every other corner of a cube, where the count is what closes the root.
#[test]
fn a_count_of_non_terminals_that_is_too_high_by_one_proves_no_dearer_tree() {
    let corners = 0..16u32;
    let edges = corners.clone().flat_map(|from| (0..4).map(move |bit| (from, from | 1 << bit, 1)));
    let terminals = corners.filter(|corner| corner.count_ones() % 2 == 0).collect();
    let case =
        Case { vertices: 16, edges: edges.filter(|edge| edge.0 != edge.1).collect(), terminals, decimals: 0 };
    let settings = Settings::default().with_assurance(Assurance::Verify);
    let graph = Instance::parse(case.stp().as_bytes(), settings).unwrap().graph().clone();
    let (part, above) = (Arc::new(bare_search(graph, settings)), case.optimum().unwrap() + 1);
    plant(Some(Flaw::CountTooHigh));
    let notes = Notes::new(true);
    let mut searcher = Engine::Cover.searcher(part.part.clone(), notes.clone());
    searcher.jump(&[]);
    assert_eq!(searcher.expand(&mut Holding(above), u64::MAX), Some(Expansion::Closed));
    let mut checker = search_of(part.graph(), above);
    checker.play(&notes.take()).unwrap();
    assert!(!checker.is_refuted());
}

#[test]
fn a_rejected_node_is_searched_again_by_another_bound() {
    for case in (0..100).map(Case::tied) {
        let mut settings = Settings::default().with_assurance(Assurance::Certify);
        settings.flawed = Some(Technique::CutLp);
        let graph = Instance::parse(case.stp().as_bytes(), settings).unwrap().graph().clone();
        let part = Arc::new(bare_search(graph, settings));
        let audit = Auditor::new(part.graph(), 0, &settings)
            .watch(|notes| off_by_one(part.clone().noting_cursor(notes)));
        let mut cursor = Redoing::new(audit, part.led.clone());
        // The flaw would close the root on this, and hide the optimum.
        let (mut walk, mut context) = (Walk::new(Vec::new()), Lowering(case.optimum().unwrap() + 1));
        while walk.step(&mut cursor, &mut context).unwrap() == search::Step::Expanded {}
        assert_eq!(Some(context.0), case.optimum());
    }
}

#[test]
fn a_node_whose_check_is_interrupted_stays_open_and_is_not_rejected() {
    let edges = vec![(0, 3, 2), (1, 3, 2), (2, 3, 2), (0, 1, 4), (1, 2, 4)];
    let case = Case { vertices: 4, edges, terminals: vec![0, 1, 2], decimals: 0 };
    let settings = Settings::default().with_assurance(Assurance::Verify);
    let graph = Instance::parse(case.stp().as_bytes(), settings).unwrap().graph().clone();
    let part = Arc::new(bare_search(graph, settings));
    let mut cursor = Auditor::new(part.graph(), 0, &settings)
        .watch(|notes| Box::new(Misled(part.clone().noting_cursor(notes), |_| 6)));
    cursor.jump(&[]);
    assert_eq!(cursor.expand(&mut search::Unheeded(|| true)), Ok(Expansion::Interrupted));
    cursor.jump(&[]);
    assert_eq!(cursor.expand(&mut Holding(6)), Ok(Expansion::Closed));
}

#[test]
fn the_graph_of_a_rejected_step_is_written_as_a_file_to_solve() {
    let graph = |text: &[u8]| Instance::parse(text, Settings::default()).unwrap().graph().clone();
    let (first, mut written) = (graph(Case::tied(1).stp().as_bytes()), Vec::new());
    super::rejections::write_stp(&first, &mut written).unwrap();
    assert_eq!(problem_of(&graph(&written)), problem_of(&first));
}

#[test]
fn a_false_local_reduction_is_left_out_and_any_other_step_is_named() {
    // Three terminals, whose optimum is the star at vertex 3.
    let edges = vec![(0, 3, 2), (1, 3, 2), (2, 3, 2), (0, 1, 4), (1, 2, 4)];
    let case = Case { vertices: 4, edges, terminals: vec![0, 1, 2], decimals: 0 };
    let after = |reduce: fn(&mut Trail)| {
        let derivation =
            Derivation::open(&Reading::new(case.stp().as_bytes(), None).into(), Assurance::Verify).unwrap();
        reduce(&mut derivation.first_trail().unwrap());
        derivation.conclude().err().map(|failure| failure.0).unwrap_or_default()
    };
    let local = |trail: &mut Trail| {
        trail.expect_rejections();
        assert!(!trail.delete([0, 3]) && !trail.contract([0, 1]));
        assert!(!trail.attempt(|| Some(Step::Dominate { vertex: 3, by: 1 })));
        // This one needs the edges of vertex 3.
        assert!(trail.delete([0, 1]) && trail.is_on());
    };
    assert_eq!(after(local), "");
    let bypass = |trail: &mut Trail| {
        trail.take(|| Step::Bypass {
            vertex: 3,
            pairs: vec![[0, 1], [0, 2], [1, 2]],
            cases: Cases::passes(),
        });
    };
    assert!(after(bypass).contains("bypassing 3"));
    // A bound's conclusion is checked before anything changes, so the trail goes on.
    let close = |trail: &mut Trail| {
        assert!(trail.close(7, &trail.notes(), &|| false).unwrap_err().0.contains("short of 7"));
        assert!(trail.delete([0, 1]) && trail.is_on());
    };
    assert_eq!(after(close), "");
}

/// The LP drops such an edge before it has a dual to note, and presolve then deletes it on the LP's word.
#[test]
fn the_checker_follows_the_loss_of_an_edge_between_two_leaves() {
    let edges =
        vec![(0, 1, 1), (1, 2, 1), (0, 2, 1), (1, 3, 10), (2, 4, 10), (3, 4, 30), (2, 3, 10), (1, 4, 10)];
    let case = Case { vertices: 5, edges, terminals: vec![0, 3, 4], decimals: 0 };
    let settings = Settings::default().with_assurance(Assurance::Verify);
    let model = crate::format::parse(case.stp().as_bytes(), settings.rounding).unwrap().model;
    let derivation =
        Derivation::open(&Reading::new(case.stp().as_bytes(), None).into(), Assurance::Verify).unwrap();
    let (mut trail, part) =
        (derivation.first_trail().unwrap(), Arc::new(bare_search((*model.graph).clone(), settings)));
    trail.mark_leaves(&model.witnesses);
    let notes = trail.notes();
    let mut searcher = Engine::Cuts.searcher(part.part.clone(), notes.clone());
    searcher.jump(&[]);
    searcher.expand(&mut Holding(1000), 0);
    let edges = part.graph().edges().iter().zip(searcher.useful_edges());
    let useless: Vec<_> = edges.filter(|(_, is_useful)| !is_useful).map(|(edge, _)| edge.ends).collect();
    assert_eq!(useless, [[3, 4]]);
    trail.prune([[3, 4]].into_iter(), 1000, &notes, &|| false).unwrap();
    drop(trail);
    assert_eq!(derivation.conclude().err(), None);
}
