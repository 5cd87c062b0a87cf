//! `deploy/slurm/site.sbatch`, with stand-ins for Slurm and for the peer.

use crate::harness::Desk;
use std::fs::{self, File};
use std::process::Command;
use std::time::UNIX_EPOCH;

const SCRIPT: &str = include_str!("../../../../deploy/slurm/site.sbatch");
const STAND_INS: &str = r#"
scontrol() { tr , '\n' <<< "$3"; }
# Each job is new, and Slurm still lists the others.
export SLURM_JOB_ID=$$
squeue() { cat "$DATA_ROOT"/.job-* || true; }
srun() {
    # Another job's peer gets to this directory first.
    if [ -d "$DATA_ROOT/a-contested" ]; then exec 8< "$DATA_ROOT/a-contested"; flock 8; fi
    for node in ${SLURM_JOB_NODELIST//,/ }; do SLURMD_NODENAME=$node bash -c supervise || true; done
}
gridwise() { mkdir -p "$3"; touch "$3/site-$GRIDWISE_SITE"; basename "$3"; return 2; }
export -f gridwise
# The peer of this directory exits once it is waited for.
if [ -d "$3/a-leaving" ]; then exec 7< "$3/a-leaving"; flock 7; fi
sleep() { flock --unlock 7 2> /dev/null || true; }
"#;

/// The directory that each node's peer is given.
fn allocate(desk: &Desk, site: &str, nodes: &str) -> Vec<String> {
    allocate_with("", desk, site, nodes)
}

fn allocate_with(more: &str, desk: &Desk, site: &str, nodes: &str) -> Vec<String> {
    let mut bash = Command::new("bash");
    bash.args(["-c", &format!("{STAND_INS}{more}\n{SCRIPT}"), "site.sbatch", "fleet.toml", site]);
    let ran = bash.arg(desk.path("our data")).env("SLURM_JOB_NODELIST", nodes).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
    String::from_utf8(ran.stdout).unwrap().lines().map(String::from).collect()
}

#[test]
fn new_nodes_take_over_the_directories_that_were_last_used() {
    let desk = Desk::new();
    let directory = |name: &str| File::open(desk.path("our data").join(name)).unwrap();
    assert_eq!(allocate(&desk, "a", "n1,n2"), ["a-n1", "a-n2"]);
    assert_eq!(allocate(&desk, "a-b", "n9"), ["a-b-n9"]);
    assert_eq!(allocate(&desk, "a", "n2,n3"), ["a-n2", "a-n1"]);
    fs::create_dir(desk.path("our data/a-n3")).unwrap();
    directory("a-n3").set_modified(UNIX_EPOCH).unwrap();
    assert_eq!(allocate(&desk, "a", "n2,n3"), ["a-n2", "a-n1"]);
    assert_eq!(allocate(&desk, "a", "n1,n3,n4,n5"), ["a-n1", "a-n3", "a-n2", "a-n5"]);
    let in_use = directory("a-b-n9");
    in_use.lock().unwrap();
    assert_eq!(allocate(&desk, "a-b", "n8"), ["a-b-n8"]);
}

#[test]
fn a_new_job_waits_for_the_peers_of_the_last_to_leave() {
    let desk = Desk::new();
    assert_eq!(allocate(&desk, "a", "leaving"), ["a-leaving"]);
    assert_eq!(allocate(&desk, "a", "n2"), ["a-leaving"]);
}

#[test]
fn a_node_whose_directory_another_job_has_taken_finds_the_one_that_is_left() {
    let desk = Desk::new();
    assert_eq!(allocate(&desk, "a", "contested,n2"), ["a-contested", "a-n2"]);
    let other = File::open(desk.path("our data/a-n2")).unwrap();
    other.set_modified(UNIX_EPOCH).unwrap();
    ["n3", "contested"].into_iter().for_each(|node| assert_eq!(allocate(&desk, "a", node), ["a-n2"]));
    other.lock().unwrap();
    assert_eq!(allocate(&desk, "a", "contested"), ["a-contested+"]);
}

#[test]
fn a_lock_that_outlives_its_job_is_waited_for_and_a_running_jobs_is_not() {
    const FOR_FIVE_MINUTES: &str = r#"exec 6< "$3/a-n1"; flock 6
        sleep() { ((++slept < 300)) || flock --unlock 6; }; export -f sleep; export slept=0"#;
    for (slurm, expected) in [
        ("SLURM_JOB_ID=7", "a-n1"),
        ("SLURM_JOB_ID=8; squeue() { echo 8; }", "a-n1"),
        ("SLURM_JOB_ID=8; squeue() { seq 7 8; }", "a-n2"),
    ] {
        let desk = Desk::new();
        assert_eq!(allocate_with("SLURM_JOB_ID=7", &desk, "a", "n1"), ["a-n1"]);
        assert_eq!(
            allocate_with(&format!("{FOR_FIVE_MINUTES}\n{slurm}"), &desk, "a", "n2"),
            [expected],
            "{slurm}"
        );
    }
}

#[test]
fn a_node_stops_waiting_for_a_lock_that_has_passed_to_another_job() {
    const PASSES_ON: &str = r#"exec 6< "$3/a-n1"; flock 6; SLURM_JOB_ID=8; squeue() { seq 8 9; }
        sleep() { echo 9 > "$DATA_ROOT/.job-a-n1"; ((++slept < 300)) || exit 1; }; export -f sleep; export slept=0"#;
    let desk = Desk::new();
    assert_eq!(allocate_with("SLURM_JOB_ID=7", &desk, "a", "n1"), ["a-n1"]);
    assert_eq!(allocate_with(PASSES_ON, &desk, "a", "n2"), ["a-n2"]);
}

#[test]
fn a_directory_is_in_use_if_only_its_file_is_locked_as_on_another_node() {
    let desk = Desk::new();
    assert_eq!(allocate(&desk, "a", "n1"), ["a-n1"]);
    let in_use = File::create(desk.path("our data/a-n1").join(durable::LOCK_FILE)).unwrap();
    in_use.lock().unwrap();
    assert_eq!(allocate(&desk, "a", "n2"), ["a-n2"]);
    drop(in_use);
    assert_eq!(allocate(&desk, "a", "n3,n2"), ["a-n1", "a-n2"]);
}
