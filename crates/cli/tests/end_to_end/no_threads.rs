//! Commands on a machine that refuses them threads from some one on.

use crate::certificates::{BY_SEARCH, hypercube};
use crate::harness::{Desk, Ran};

/// Each run may start one thread more than the last, until one ends well. Returns how many of them said why they did not.
fn refusals(desk: &Desk, words: &str) -> usize {
    desk.write("sick.c", include_str!("sick_machine.c"));
    let mut compile = std::process::Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "sick.so", "sick.c", "-ldl"]).current_dir(desk.path(""));
    assert!(compile.status().unwrap().success());
    let ends_well = |most: usize| {
        let mut command = desk.command(words);
        command.env("LD_PRELOAD", desk.path("sick.so")).env("RAYON_NUM_THREADS", "2");
        let output = command.env("MOST_THREADS", most.to_string()).output().unwrap();
        let code = output.status.code();
        let Ran { stdout, stderr, .. } = output.into();
        let said = format!("{words}, with {most} threads: {code:?} {stdout} {stderr}");
        assert!(!said.contains("panicked"), "{said}");
        assert!(
            code == Some(0) || matches!(code, Some(1 | 4)) && said.contains("cannot start a thread"),
            "{said}"
        );
        code == Some(0)
    };
    (0..200).position(ends_well).expect("it needs more threads")
}

/// Its probing is divided into tasks, and each of those starts a thread.
fn town_of_prizes(side: u64) -> String {
    let all = side * side;
    let across = (1..=all).filter(|from| from % side != 0).map(|from| (from, from + 1));
    let pairs = across.chain((1..=all - side).map(|from| (from, from + side)));
    let edges = Vec::from_iter(pairs.map(|(a, b)| format!("E {a} {b} {}\n", 10 + (7 * a * a + 13 * b) % 23)));
    let prizes = String::from_iter((1..all / 2).map(|at| format!("TP {} {}\n", 2 * at, 20 + at * at % 37)));
    let graph = format!("SECTION Graph\nNodes {all}\nEdges {}\n{}END\n", edges.len(), edges.concat());
    format!("{graph}SECTION Terminals\nTerminals {}\nRootP 1\n{prizes}END\nEOF\n", all / 2)
}

#[test]
fn a_solve_says_so_whichever_thread_is_refused() {
    let desk = Desk::new();
    desk.write("town.stp", town_of_prizes(100));
    assert!(refusals(&desk, "solve town.stp --json --no-save --threads 2") > 2);
}

#[test]
fn a_check_does_without_its_workers() {
    let desk = Desk::new();
    desk.write("job.stp", hypercube(5));
    let solved = desk.run(&format!("solve job.stp {BY_SEARCH} --json --certificate proof")).exits(0);
    desk.write("answer.json", solved.stdout);
    // Only those that read the file are needed.
    assert!(refusals(&desk, "check job.stp answer.json --certificate proof --threads 8") <= 2);
}

/// A limit on memory refuses a stack before it refuses a block, and the work that fails then frees enough for either.
#[test]
fn under_a_limit_on_memory_a_refused_thread_is_a_shortage() {
    let desk = Desk::new();
    desk.write(
        "job.stp",
        crate::certificates::hypercube_costing(9, |from, to| {
            u64::from(100 + (7 * from * from + 13 * to) % 11)
        }),
    );
    desk.write("sick.c", include_str!("sick_machine.c"));
    desk.write("few-threads-to-presolve", "");
    let script = "cc -shared -fPIC -o sick.so sick.c -ldl && ulimit -d 64000000 && \
        LD_PRELOAD=$PWD/sick.so exec \"$0\" solve job.stp --json --no-save --threads 3 --time-limit 100";
    let mut command = std::process::Command::new("sh");
    command.args(["-c", script, env!("CARGO_BIN_EXE_gridwise")]).current_dir(desk.path(""));
    let ran = Ran::from(command.output().unwrap()).exits(3);
    assert_eq!(ran.answer()["status"], "cancelled");
    assert!(ran.stderr.contains("the memory was about to run out"), "{}", ran.stderr);
}
