//! Costs that are too large or too fine, from the file to `check` (rule 12).

use crate::certificates::hypercube;
use crate::harness::{Desk, Fleet, eventually};
use crate::http::insist;
use oracle::Case;

const CHECK: &str = "check job.stp answer.json --certificate proof";

/// Two ways from 1 to 3, a short one and one through 2, and a needless edge that no integer type holds.
fn triangle([first, second, direct]: [&str; 3]) -> String {
    format!(
        "SECTION Graph\nNodes 4\nEdges 4\nE 1 2 {first}\nE 2 3 {second}\nE 1 3 {direct}\nE 3 4 1e60\nEND\n\
         SECTION Terminals\nTerminals 2\nT 1\nT 3\nEND\nEOF\n"
    )
}

/// Rounded to whole numbers, the way through 2 looks the cheaper. It is not.
const MISLEADING: [&str; 3] = ["1.9", "1.9000000000000000000000001", "3.1"];
const ROUNDED: &str = r#""status":"optimal_rounded","cost":3.8000000000000000000000001,"lower_bound":2,"#;

/// A complete graph. Each edge is cheaper than the tree, and together they pass 2^64 many times over.
fn dense() -> Case {
    let pairs = (0..30u32).flat_map(|to| (0..to).map(move |from| (from, to)));
    let cost = |from: u32, to: u32| (1 << 57) * u64::from(1 + (from + to + 1) % 2) + u64::from(from * to % 7);
    let edges = pairs.map(|(from, to)| (from, to, cost(from, to))).collect();
    Case { vertices: 30, edges, terminals: vec![0, 2, 4, 6], decimals: 16 }
}

#[test]
fn a_rounded_answer_says_so_and_holds_for_the_files_own_costs() {
    let desk = Desk::new();
    desk.write("job.stp", triangle(MISLEADING));
    desk.run("solve job.stp").complains(2, "line 5: cost overflow").complains(2, "`--round 16` would fit");
    desk.run("solve job.stp --round many").complains(2, "a number of decimals");
    assert!(desk.run("solve job.stp --round 0").exits(0).stdout.contains("rounded down to 0 decimals"));

    let solved = desk.run("solve job.stp --round 0 --json --certificate proof").exits(0);
    assert!(solved.stdout.contains(ROUNDED), "{}", solved.stdout);
    assert_eq!(solved.answer()["rounded"], serde_json::json!({"decimals": 0, "cost": 2}));
    desk.write("answer.json", &solved.stdout);
    assert!(desk.run(CHECK).exits(0).stdout.contains("no tree costs less than 2"));
    for (from, to) in [("optimal_rounded", "optimal"), ("bound\":2", "bound\":3"), ("3.80", "3.70")] {
        desk.write("answer.json", solved.stdout.replace(from, to));
        desk.run(CHECK).exits(1);
    }

    // The tree meets the bound, so it is optimal for the file's own costs too.
    let solved = desk.run("solve job.stp --round auto --json --certificate proof").exits(0);
    assert!(
        solved.stdout.contains(r#""status":"optimal","cost":3.1,"lower_bound":3.1,"#),
        "{}",
        solved.stdout
    );
    assert_eq!(solved.answer()["rounded"]["decimals"], 16);
    desk.write("answer.json", solved.stdout);
    assert!(desk.run(CHECK).exits(0).stdout.contains("proves it optimal"));

    desk.write("job.stp", triangle(["1.4", "1.4", "2.6"]));
    let answer = desk.run("solve job.stp --round 3 --json").exits(0).answer();
    assert!(answer["cost"] == 2.6 && answer.get("rounded").is_none(), "{answer}");
    desk.write("job.stp", triangle(["2e18", "1", "3e18"]));
    desk.run("solve job.stp --round 0").complains(2, "Use a larger unit");
}

#[test]
fn a_certificate_passes_no_dear_tree_that_is_called_optimal_after_rounding() {
    let desk = Desk::new();
    for (costs, edges, cost) in [
        (["1.5", "1.5", "9.5"], "[[1,3,9.5]]", "9.5"),
        (["1", "1", "3"], "[[1,3,3]]", "3"),
        (["1", "1", "3\nE 1 2 7.5"], "[[1,2,7.5],[2,3,1]]", "8.5"),
    ] {
        let count = format!("Edges {}", 3 + costs[2].lines().count());
        desk.write("job.stp", triangle(costs).replace("Edges 4", &count));
        desk.run("solve job.stp --round 0 --certificate proof").exits(0);
        let rounded = r#""status":"optimal_rounded","lower_bound":2,"rounded":{"decimals":0,"cost":2}"#;
        desk.write("answer.json", format!(r#"{{{rounded},"cost":{cost},"edges":{edges}}}"#));
        let finding = desk.run(&format!("{CHECK} --json")).complains(1, "not optimal for the rounded costs");
        assert_eq!(finding.answer()["optimality_checked"], false);
    }
}

#[test]
fn an_estimate_takes_the_flag_that_its_refusal_names() {
    let desk = Desk::new();
    desk.write("job.stp", triangle(["1000.0000000000000000001", "1", "5000"]));
    desk.run("estimate job.stp --seconds 0").complains(2, "--round auto");
    desk.run("estimate job.stp --seconds 0 --round auto").complains(0, "rounded down");
}

#[test]
fn a_fleet_takes_dear_and_rounded_costs() {
    let fleet = Fleet::of("abc");
    for (file, flags) in [(dense().stp(), "--without presolve"), (triangle(MISLEADING), "--round 0")] {
        fleet.desk.write("job.stp", file);
        let submitted = fleet.ask(&format!("submit job.stp --wait --certify {flags}")).exits(0).answer();
        let job = submitted["job"].as_str().unwrap();
        let result = fleet.ask(&format!("result {job} --certificate proof --csv plan.csv")).exits(0);
        fleet.desk.write("answer.json", &result.stdout);
        fleet.desk.run(CHECK).exits(0);
        if submitted.get("rounded").is_none() {
            let cost = dense().format_cost(dense().optimum().unwrap());
            assert!(result.stdout.contains(&format!(r#""optimal","cost":{cost},"#)), "{}", result.stdout);
            continue;
        }
        assert!(result.stdout.contains(ROUNDED), "{}", result.stdout);
        let read = format!("GET /v1/jobs/{job}?edges=false&seen=3.8");
        let (_, brief) = insist(&fleet, 1, &format!("{read}000000000000000000000001"), b"");
        assert_eq!(fleet.http(1, &read, b"").0, 503);
        assert!(brief.contains(&format!(r#"{ROUNDED}"edges":null"#)), "{brief}");
    }
}

#[test]
fn a_fleet_refuses_to_round_away_more_than_it_can_compare() {
    let fleet = Fleet::of("a");
    fleet.desk.write("job.stp", triangle(["1", "1e-70", "3"]));
    fleet.ask("submit job.stp --round 0").complains(2, "more than 58 decimals");
    fleet.ask("submit job.stp --round 12 --wait").exits(0);
}

/// After rounding the star through 4 is best, at 3, but it really costs 5.7. Shortest paths find two sides first.
#[test]
fn a_tree_that_is_better_only_after_rounding_does_not_replace_a_cheaper_one() {
    let fleet = Fleet::of("ab");
    let edges = "E 1 2 2\nE 2 3 2\nE 1 3 2\nE 1 4 1.9\nE 2 4 1.9\nE 3 4 1.9";
    let terminals = "SECTION Terminals\nTerminals 3\nT 1\nT 2\nT 3\nEND";
    fleet.desk.write("job.stp", format!("SECTION Graph\nNodes 4\nEdges 6\n{edges}\nEND\n{terminals}\nEOF\n"));
    fleet.ask("submit job.stp --round 0 --wait --certify --without heuristics").exits(0);
    let result = fleet.ask("result job --certificate proof").exits(0);
    let answer = result.answer();
    assert!(answer["cost"] == 4 && answer["lower_bound"] == 3 && answer["rounded"]["cost"] == 3, "{answer}");
    fleet.desk.write("answer.json", &result.stdout);
    assert!(fleet.desk.run(CHECK).exits(0).stdout.contains("no tree costs less than 3"));
}

/// Every edge rounds to 1. Those of the first tree cost just that, so the search's better trees are all dearer.
#[test]
fn a_continued_solve_prints_no_dearer_tree_than_it_has_shown() {
    let solve = "solve job.stp --json --round 0 --threads 1 --without heuristics,presolve,cover-bound";
    let desk = Desk::new();
    let cube = |is_cheap: &dyn Fn(&str) -> bool| {
        let price = |line: &str| match line.starts_with("E ") && !is_cheap(line) {
            true => format!("{line}.9\n"),
            false => format!("{line}\n"),
        };
        desk.write("job.stp", hypercube(9).lines().map(price).collect::<String>());
    };
    cube(&|_| false);
    let first = desk.run(&format!("{solve} --time-limit 0 --no-save")).exits(3).answer();
    let lines = first["edges"].as_array().unwrap().iter().map(|edge| format!("E {} {} 1", edge[0], edge[1]));
    let lines: Vec<_> = lines.collect();
    cube(&|line| lines.iter().any(|cheap| cheap == line));

    let step = |seconds| desk.run(&format!("{solve} --resume --time-limit {seconds}")).exits(3).answer();
    let shown = step(0.0);
    eventually("a tree that is better after rounding", || {
        let later = step(1.0);
        assert!(
            later["cost"].as_f64() <= shown["cost"].as_f64(),
            "{} after {}",
            later["cost"],
            shown["cost"]
        );
        later["rounded"]["cost"].as_u64() < shown["rounded"]["cost"].as_u64()
    });
}

#[test]
fn a_toll_counts_only_in_a_file_that_the_last_release_wrote() {
    let desk = Desk::new();
    let path = "SECTION Graph\nNodes 3\nEdges 2\nE 1 2 30\nE 2 3 120\nEND\nSECTION Terminals\nTerminals 2\nT 1\nT 3\nEND\nEOF";
    let (site, toll) = ("#map {\"site\":{}}\n", "#toll 3 100\n");
    for (head, end, cost) in [
        (toll.to_owned(), "\n", 150),
        ([site, "#map {\"recipe\":{}}\n", toll].concat(), "\n", 150),
        ([site, "#toll 3 121\n"].concat(), "\n", 150),
        ([site, toll].concat(), "\n", 50),
        (toll.to_owned(), "", 50),
    ] {
        desk.write("job.stp", [&head, path, end].concat());
        let solved = desk.run("solve job.stp --json --certificate proof").exits(0);
        assert_eq!((&solved.answer()["cost"], solved.stdout.contains("tolls")), (&cost.into(), cost == 50));
        assert_eq!(solved.stdout.contains("read as comments"), cost == 150);
        for (stated, edge) in [(150, 120), (50, 20)] {
            desk.write("answer.json", format!(r#"{{"cost":{stated},"edges":[[1,2,30],[2,3,{edge}]]}}"#));
            desk.run(CHECK).exits((stated != cost).into());
        }
    }
}

#[test]
fn no_number_of_decimals_passes_the_dearer_of_two_parallel_edges() {
    let desk = Desk::new();
    desk.write("job.stp", triangle(["9", "9", "2\nE 1 3 1000"]).replace("Edges 4", "Edges 5"));
    desk.run("solve job.stp --certificate proof").exits(0);
    for decimals in [0, 19, 400, u32::MAX] {
        let rounded = format!(r#""rounded":{{"decimals":{decimals},"cost":2,"tree":[[1,3]]}}"#);
        desk.write(
            "answer.json",
            format!(r#"{{{rounded},"lower_bound":2,"cost":1000,"edges":[[1,3,1000]]}}"#),
        );
        desk.run(CHECK).complains(1, "not optimal for the rounded costs");
    }
}

/// The stars through 4 and through 5 tie after rounding. The start, two sides, is cheaper than one and dearer than the other.
#[test]
fn a_rounded_answer_passes_with_a_certificate_that_is_about_another_tree() {
    let desk = Desk::new();
    desk.write("start.json", r#"{"edges":[[1,2],[2,3]]}"#);
    let mut answers = 0;
    for [fourth, fifth] in [["1.9", "1.1"], ["1.1", "1.9"]] {
        let stars: String = (1..=3).map(|end| format!("E {end} 4 {fourth}\nE {end} 5 {fifth}\n")).collect();
        let terminals = "SECTION Terminals\nTerminals 3\nT 1\nT 2\nT 3\nEND\nEOF\n";
        desk.write(
            "job.stp",
            format!("SECTION Graph\nNodes 5\nEdges 8\nE 1 2 2\nE 2 3 2\n{stars}END\n{terminals}"),
        );
        let solved = desk.run("solve job.stp --round 0 --threads 1 --start start.json --json").exits(0);
        let cheap = if fourth == "1.1" { 4 } else { 5 };
        desk.write("cheap.json", format!(r#"{{"edges":[[1,{cheap}],[2,{cheap}],[3,{cheap}]]}}"#));
        desk.run("solve job.stp --round 0 --threads 1 --start cheap.json --certificate proof").exits(0);
        desk.write("answer.json", &solved.stdout);
        desk.run(CHECK).exits(0);
        answers += u32::from(solved.answer()["cost"] == 4 && solved.answer()["rounded"]["tree"].is_array());
    }
    assert!(answers > 0);
}

#[test]
fn rounded_prizes_together_widen_the_bounds_by_less_than_one_decimal() {
    let fleet = Fleet::of("a");
    let drops: String = (3..103).map(|site| format!("E 2 {site} {}\n", site % 2 * 7)).collect();
    let prizes: String = (3..103).map(|site| format!("TP {site} 0.987654321\n")).collect();
    let terminals = format!("SECTION Terminals\nTerminals 101\nRootP 1\nT 2\n{prizes}END\nEOF\n");
    fleet
        .desk
        .write("job.stp", format!("SECTION Graph\nNodes 102\nEdges 101\nE 1 2 5\n{drops}END\n{terminals}"));
    let solved = fleet.desk.run("solve job.stp --round 0 --json --certificate proof").exits(0);
    for ran in [solved, fleet.ask("submit job.stp --round 0 --wait").exits(0)] {
        let [cost, bound] = ["cost", "lower_bound"].map(|key| ran.answer()[key].as_f64().unwrap());
        assert!(cost == 54.38271605 && cost - bound < 0.1, "{}", ran.stdout);
        fleet.desk.write("answer.json", ran.stdout);
        fleet.desk.run(CHECK).exits(0);
    }
}

#[test]
fn a_client_that_has_seen_a_start_too_dear_to_count_is_still_answered() {
    let fleet = Fleet::of("a");
    let job = fleet.submit(&triangle(["1", "1", "1e300"]));
    let (status, answer) = insist(&fleet, 0, &format!("GET /v1/jobs/{job}?wait=60&seen=1e300"), b"");
    assert!(status == 200 && answer.contains(r#""cost":2,"#), "{answer}");
}
