use super::*;
use crate::base::tuning::SMALL_BLOCK_BYTES;
use crate::truth::Jobs;
use search::tasks::Block;

/// A planner with three helpers of eight threads in its own site.
struct Bench(Dispatch, Jobs, Outbox);

impl Bench {
    fn new() -> Self {
        let mut own =
            Self(Dispatch { threads: 64, ..Dispatch::default() }, Jobs::default(), Outbox::for_test(0, 0));
        own.wait(Duration::ZERO);
        own
    }

    fn wait(&mut self, time: Duration) {
        let Self(dispatch, jobs, out) = self;
        out.set_time(out.now() + time);
        for helper in 1..=3 {
            let ask = Tasks::Ask { threads: 8, held: Vec::new(), awaited: Vec::new(), returned: Vec::new() };
            dispatch.on_ask(PeerId::for_test(0, helper), ask, out);
        }
        dispatch.advance(jobs, &Overlay::default(), out);
    }

    fn post(&mut self, place: u8, attempt: u8, threads: usize) -> Name {
        let blocks = [vec![place; 2 * SMALL_BLOCK_BYTES], vec![attempt]].map(Block::new);
        let task = Task::new("city", blocks.into()).wanting(threads).lasting(Duration::from_secs(100));
        self.0.post(vec![task.clone()], &Overlay::default(), &mut self.2);
        self.wait(Duration::ZERO);
        task.name()
    }

    fn holders(&self, task: Name) -> Vec<PeerId> {
        self.0.open[&task].holders.clone()
    }

    fn finish(&mut self, task: Name) -> PeerId {
        let author = self.holders(task)[0];
        self.0.close(task, Some((author, 1)), &mut self.2);
        author
    }
}

#[test]
fn two_wide_tasks_share_no_machine_while_another_is_idle() {
    let mut bench = Bench::new();
    let [first, second] = [1, 2].map(|place| bench.post(place, 0, 4));
    assert!(bench.holders(first).len() == 1 && bench.holders(second).len() == 1);
    assert_ne!(bench.holders(first), bench.holders(second));
}

#[test]
fn no_second_copy_takes_a_home_and_a_task_at_its_home_gets_none() {
    let mut bench = Bench::new();
    let [first, second, _] = [1, 2, 3].map(|place| bench.post(place, 0, 8));
    bench.wait(Duration::from_secs(20));
    let home = bench.finish(first);
    bench.wait(Duration::from_secs(4));
    assert_eq!(bench.holders(second).len(), 1);

    let next = bench.post(1, 1, 8);
    Vec::from_iter(bench.0.open.keys().copied().filter(|&it| it != next))
        .into_iter()
        .for_each(|other| _ = bench.0.close(other, None, &mut bench.2));
    bench.wait(Duration::from_secs(4));
    assert_eq!(bench.holders(next), [home]);
}

#[test]
fn a_wide_task_waits_at_its_home_behind_one_other_but_not_two() {
    let mut bench = Bench::new();
    let mut finish = |place| {
        let task = bench.post(place, 0, 8);
        bench.finish(task)
    };
    let homes = Vec::from_iter((1..=7).map(|place| (place, finish(place))));
    let at = |home: PeerId| Vec::from_iter(homes.iter().filter(|it| it.1 == home).map(|it| it.0));
    let home = homes.iter().map(|it| it.1).max_by_key(|&home| at(home).len()).unwrap();
    let tasks = Vec::from_iter(at(home)[..3].iter().map(|&place| bench.post(place, 1, 8)));
    let is_at_home = Vec::from_iter(tasks.into_iter().map(|task| bench.holders(task) == [home]));
    assert_eq!(is_at_home, [true, true, false]);
}
