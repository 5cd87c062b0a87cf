//! The warden of memory is the whole process's, so this test has one to itself.

#[allow(dead_code)]
#[path = "all/maps.rs"]
mod maps;

use search::tasks::Notice;
use search::{Cheapest, Instance};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use steiner::Assurance;

#[test]
fn a_task_begins_no_solver_that_the_machine_has_no_room_for() {
    let instance = maps::divided(&maps::town_of(3, 12..13), Assurance::Verify);
    let (mut planner, context) = (instance.presolver(0), &mut Cheapest::default());
    context.board.attend();
    let posted =
        std::iter::repeat_with(|| planner.run(1, context).map(|_| context.board.take_notices()).unwrap());
    let task = posted.flatten().find_map(|own| {
        if let Notice::Posted(tasks) = own { tasks.into_iter().find(|it| it.kind() == "area?") } else { None }
    });
    drop(planner);

    static ASKED_HERE: AtomicBool = AtomicBool::new(false);
    let here = std::thread::current().id();
    search::ask_for_room(move |_| {
        ASKED_HERE.fetch_or(std::thread::current().id() == here, Relaxed);
        None
    });
    let began = std::time::Instant::now();
    let is_stopped = || ASKED_HERE.load(Relaxed) || began.elapsed().as_secs() > 5;
    assert!(gridwise_areas::run_task(&task.unwrap(), &is_stopped).unwrap().is_none());
    assert!(ASKED_HERE.load(Relaxed), "it has asked for no room");
}
