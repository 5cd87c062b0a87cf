//! The benchmark's verdicts on a batch.

use crate::certificates::{hypercube, hypercube_costing};
use crate::harness::Desk;

#[test]
fn a_job_that_reaches_the_limit_leaves_the_rest_of_its_batch_proved() {
    let desk = Desk::new();
    desk.write("easy.stp", hypercube(2));
    desk.write("endless.stp", hypercube_costing(10, |from, to| u64::from(100 + (7 * from + 13 * to) % 11)));
    desk.write("table.csv", "suite,file,optimum\nbatch,easy.stp,2\nbatch,endless.stp,\n");
    let ran = desk.run("bench table.csv --local-fleet 3x1 --together --time-limit 10 --json").exits(0);
    let [_expense, easy, endless, sum] = &ran.answers()[..] else { panic!("{}", ran.stdout) };
    assert_eq!(
        (&easy["proved"], &endless["proved"], &sum["proved"]),
        (&true.into(), &false.into(), &1.into())
    );
    assert!(sum["mean_seconds"].as_f64().unwrap() < 10.0, "{sum}");
}
