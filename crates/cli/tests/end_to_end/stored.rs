//! What users have stored with earlier releases opens whole. The files are in `tests/stored`.

use crate::harness::{Desk, Fleet, Ran};
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};

const SOLVE: &str = "solve job --json --threads 1 \
                     --without presolve,cut-lp,flow-bound,cover-bound,parent-bound,star-bound,reduced-costs";
/// A state is its magic, the checksum of the rest, and then hashes of the file and of the settings.
const CHECKSUM: std::ops::Range<usize> = 16..48;
const SETTINGS: std::ops::Range<usize> = 80..112;

fn stored(name: &str) -> Vec<u8> {
    fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored").join(name)).expect(name)
}

fn json(bytes: &[u8]) -> Value {
    serde_json::from_slice(bytes).unwrap()
}

fn figure(answer: &Value, name: &str) -> f64 {
    answer[name].as_f64().unwrap_or_else(|| panic!("no {name} in {answer}"))
}

/// Puts a saved run where it was. Returns its folder, and what it had printed.
fn desk_with_run(run: &str, file: &str) -> (Desk, PathBuf, Value) {
    let (desk, printed) = (Desk::new(), json(&stored(&format!("saves/{run}/answer.json"))));
    let folder = desk.path("state/gridwise/solves").join(printed["folder"].as_str().unwrap());
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join("state"), stored(&format!("saves/{run}/state"))).unwrap();
    if run.ends_with("certified") {
        desk.write("proof.gridwise-partial", stored(&format!("saves/{run}/fragments")));
        std::os::unix::fs::symlink(desk.path("proof.gridwise-partial"), folder.join("fragments")).unwrap();
    }
    desk.write("job", stored(&format!("saves/{file}.stp")));
    (desk, folder, printed)
}

fn resume(desk: &Desk, flags: &str) -> Ran {
    desk.run(&format!("{SOLVE} --resume {flags}"))
}

#[test]
fn a_saved_run_goes_on_with_its_tree_its_bound_and_its_nodes() {
    for (run, file, flags, optimum) in [
        ("0.2-verified", "plain", "", 4013),
        ("0.2-unverified", "plain", "--no-verify", 4013),
        ("0.2-certified", "plain", "--certificate proof", 4013),
        ("0.3-verified", "plain", "", 4013),
        ("0.3-unverified", "plain", "--no-verify", 4013),
        ("0.3-certified", "plain", "--certificate proof", 4013),
        ("0.3-groups", "groups", "", 4023),
        ("0.3-prizes", "prizes", "", 3875),
        // A new run would keep more decimals.
        ("0.4-rounded", "dear-prize", "--round auto", 3875),
    ] {
        let (desk, folder, printed) = desk_with_run(run, file);
        let looked = resume(&desk, &format!("{flags} --time-limit 0"));
        assert!(
            looked.stderr.contains("continuing") && !looked.stderr.contains("lost"),
            "{run}: {}",
            looked.stderr
        );
        let now = looked.answer();
        assert!(figure(&now, "cost") <= figure(&printed, "cost"), "{run}: {now}");
        assert!(figure(&now, "nodes") >= figure(&printed, "nodes"), "{run}: {now}");
        // Nothing checked the bound of 0.2.
        if !matches!(run, "0.2-verified" | "0.2-certified") {
            assert!(figure(&now, "lower_bound") >= figure(&printed, "lower_bound"), "{run}: {now}");
        }

        let solved = resume(&desk, flags).exits(0);
        assert!(solved.answer()["cost"] == optimum && !folder.exists(), "{run}");
        if run.ends_with("certified") {
            desk.write("answer.json", solved.stdout);
            desk.run("check job answer.json --certificate proof").exits(0);
        }
    }
}

#[test]
fn a_saved_run_whose_plan_does_not_open_gives_its_tree_and_stays() {
    for release in ["0.2", "0.3"] {
        // It claims to be verified, but its plan has no evidence.
        let (desk, folder, printed) = desk_with_run(&format!("{release}-unverified"), "plain");
        let mut state = fs::read(folder.join("state")).unwrap();
        state[SETTINGS].copy_from_slice(&stored("saves/0.3-verified/state")[SETTINGS]);
        let checksum = blake3::hash(&state[CHECKSUM.end..]);
        state[CHECKSUM].copy_from_slice(checksum.as_bytes());
        fs::write(folder.join("state"), &state).unwrap();

        let ran = resume(&desk, "--time-limit 0").complains(3, "another build");
        assert!(ran.stderr.contains("from the best saved tree"), "{}", ran.stderr);
        assert_eq!(ran.answer()["cost"], printed["cost"]);
        // The further run does not stand in the way of the one that can go on.
        resume(&desk, "--time-limit 0").complains(3, "continuing");
        assert_eq!(fs::read(folder.join("state")).unwrap(), state);
    }
}

#[test]
fn a_saved_run_with_other_settings_gives_its_tree() {
    let (desk, _, printed) = desk_with_run("0.2-unverified", "plain");
    let ran = resume(&desk, "--time-limit 0 --without heuristics").complains(3, "other settings");
    assert!(ran.stderr.contains("from the best saved tree"), "{}", ran.stderr);
    assert_eq!(ran.answer()["cost"], printed["cost"]);
}

#[test]
fn a_plan_starts_its_own_file_at_its_own_cost() {
    let desk = Desk::new();
    for (kind, release) in
        ["drops", "revenue", "reach", "hub"].into_iter().flat_map(|it| [(it, "0.2"), (it, "0.3")])
    {
        let plan = stored(&format!("plans/{kind}-{release}.geojson"));
        desk.write("job", stored(&format!("plans/{kind}.stp")));
        desk.write("plan.geojson", &plan);
        let answer = desk.run("solve job --json --start plan.geojson").exits(0).answer();
        assert_eq!(answer["start"]["cost"], json(&plan)["cost"], "{kind}, {release}");
    }
}

#[test]
fn a_plan_of_0_2_with_no_cable_is_found_at_its_spot() {
    let desk = Desk::new();
    for (kind, cost) in [("spot", 0), ("spot-revenue", 100)] {
        desk.write("job", stored(&format!("plans/{kind}.stp")));
        desk.write("plan.geojson", stored(&format!("plans/{kind}-0.2.geojson")));
        assert_eq!(
            desk.run("solve job --json --start plan.geojson").exits(0).answer()["start"]["cost"],
            cost
        );
        assert_eq!(desk.run("plan job plan.geojson --json --csv cables.csv").exits(0).answer()["cost"], cost);
    }
}

#[test]
fn a_plan_or_an_answer_of_0_2_is_written_again_as_unproved() {
    let desk = Desk::new();
    for kind in ["drops", "revenue", "reach", "hub"] {
        let mut plan = json(&stored(&format!("plans/{kind}-0.2.geojson")));
        desk.write("job", stored(&format!("plans/{kind}.stp")));
        desk.write("plan.geojson", stored(&format!("plans/{kind}-0.2.geojson")));
        let again = |old: &str| desk.run(&format!("plan job {old} --json --csv cables.csv"));
        let mut answer = again("plan.geojson").complains(0, "unproved").answer();
        assert!(answer["cost"] == plan["cost"] && answer["status"] == "time_limit", "{kind}: {answer}");
        answer["instance"].take();
        desk.write("answer.json", answer.to_string());
        assert_eq!(again("answer.json").exits(0).answer()["edges"], answer["edges"]);
        plan["cost"] = 1.into();
        desk.write("plan.geojson", plan.to_string());
        again("plan.geojson").complains(2, "holds no answer");
    }
}

/// The least map that is cut into tiles.
fn grid() -> String {
    let (side, mut edges) = (102u64, Vec::new());
    for from in 0..side * side {
        let ahead = [((from + 1) % side > 0, from + 1), (from + side < side * side, from + side)];
        for (_, to) in ahead.into_iter().filter(|&(is_inside, _)| is_inside) {
            edges.push(format!("E {} {} {}\n", from + 1, to + 1, 10 + (7 * from * from + 13 * to) % 23));
        }
    }
    let terminals = (0..side * side).filter(|at| at.pow(3) % 1009 % 19 == 0);
    let terminals = Vec::from_iter(terminals.map(|at| format!("T {}\n", at + 1)));
    format!(
        "SECTION Graph\nNodes {}\nEdges {}\n{}END\nSECTION Terminals\nTerminals {}\n{}END\nEOF\n",
        side * side,
        edges.len(),
        edges.concat(),
        terminals.len(),
        terminals.concat(),
    )
}

#[test]
fn a_certificate_still_passes() {
    let desk = Desk::new();
    for kind in ["plain", "groups", "prizes", "tiles", "0.4-groups"] {
        let of = |extension| stored(&format!("certificates/{kind}.{extension}"));
        let file = || stored(&format!("certificates/{}.stp", kind.trim_start_matches("0.4-")));
        desk.write("job", if kind == "tiles" { grid().into_bytes() } else { file() });
        desk.write("answer.json", of("json"));
        desk.write("proof", of("proof"));
        let checked = desk.run("check job answer.json --certificate proof").exits(0);
        assert!(checked.stdout.contains("proves it optimal"), "{kind}: {}", checked.stdout);
    }
}

#[test]
fn an_export_is_restored_as_it_was() {
    for flags in ["--trust", ""] {
        let fleet = Fleet::of("ab");
        for kind in
            ["plain", "groups", "prizes", "stopped", "0.2-remark", "0.2-spaces", "0.2-cr", "0.4-prizes"]
        {
            let tar = stored(&format!("exports/{kind}.tar"));
            let was = json(api::Export::unpack(&tar).unwrap().0.answer.as_ref());
            fleet.desk.write("old.tar", tar);
            let restored = fleet.ask(&format!("restore {flags} old.tar")).exits(0).answer();
            let now = fleet.ask(&format!("result {} --wait", restored["job"].as_str().unwrap())).answer();
            for key in ["name", "status", "cost", "edges"] {
                assert_eq!(now[key], was[key], "{kind} {flags}: {key}");
            }
        }
    }
}
