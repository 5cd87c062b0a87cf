//! What a command writes is whole and synced, and what it replaces stays until then.

use crate::harness::{Desk, Fleet, Ran, eventually, tether};
use crate::planning::{ROUTES, TOWNS};
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

/// With a map in `q.stp`, and `failing_disk.c` built.
fn furnish(desk: &Desk) {
    desk.write("towns.csv", TOWNS);
    desk.write("routes.csv", ROUTES);
    desk.run("import --towns towns.csv --routes routes.csv -o q.stp").exits(0);
    desk.write("disk.c", include_str!("failing_disk.c"));
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "disk.so", "disk.c", "-ldl"]).current_dir(desk.path(""));
    assert!(compile.status().unwrap().success());
}

fn furnished() -> Desk {
    let desk = Desk::new();
    furnish(&desk);
    desk
}

/// With a `step` of 0, nothing fails.
fn failing_at(desk: &Desk, step: u32, words: &str) -> Command {
    let mut command = desk.command(words);
    command.env("LD_PRELOAD", desk.path("disk.so")).env("FAIL_AT", step.to_string());
    command
}

/// Fails each write, sync and rename in turn. `judge` is called after each failure.
fn fail_each_step(desk: &Desk, words: &str, prepare: impl Fn(), judge: impl Fn(Ran)) {
    for step in 1.. {
        prepare();
        let ran = Ran::from(failing_at(desk, step, words).output().unwrap());
        if !ran.stderr.contains("disk: full") {
            ran.exits(0);
            return assert!(step > 1, "`{words}` wrote nothing");
        }
        judge(ran);
    }
}

fn assert_old_or_new(desk: &Desk, words: &str, outputs: &[&str]) {
    desk.run(words).exits(0);
    let read = |name: &str| fs::read(desk.path(name)).unwrap();
    let lengths = Vec::from_iter(outputs.iter().map(|name| read(name).len()));
    let kind = |name: &str| match name {
        "proof" => "certificate",
        "b.csv" | "l/bill.csv" => "bill",
        "c.geojson" => "comparison",
        _ if name.ends_with(".stp") => "instance",
        _ => "plan",
    };
    let prepare = || outputs.iter().for_each(|name| desk.write_output(kind(name), name, "old"));
    fail_each_step(desk, words, prepare, |ran| {
        for (name, &length) in outputs.iter().zip(&lengths) {
            let is_kept = read(name) == b"old" && ran.code != Some(0);
            assert!(is_kept || read(name).len() == length, "`{words}` broke {name}: {}", ran.stderr);
        }
    });
    let names = fs::read_dir(desk.path("")).unwrap().map(|entry| entry.unwrap().file_name());
    assert!(names.into_iter().all(|name| !name.to_string_lossy().ends_with(".draft")));
}

#[test]
fn whichever_step_of_a_command_fails_each_file_is_the_old_one_or_the_whole_new_one() {
    let fleet = Fleet::of("a");
    let desk = &fleet.desk;
    furnish(desk);
    let plans = ["p.gpkg", "p.geojson", "p.csv", "b.csv", "l/cables.geojson", "l/bill.csv"];
    let flags = "--gpkg p.gpkg --geojson p.geojson --csv p.csv --bill b.csv --layers l";
    assert_old_or_new(desk, "generate --towns 5 --seed 1 -o g.stp", &["g.stp"]);
    assert_old_or_new(desk, "import --towns towns.csv --routes routes.csv -o i.stp", &["i.stp"]);
    assert_old_or_new(desk, "what-if q.stp --ban ks:hef -o v.stp", &["v.stp"]);
    assert_old_or_new(desk, &format!("solve q.stp --threads 1 {flags}"), &plans);
    desk.run("solve q.stp --gpkg p.gpkg").exits(0);
    assert_old_or_new(desk, "compare p.gpkg p.gpkg --geojson c.geojson", &["c.geojson"]);
    assert_old_or_new(desk, "solve q.stp --threads 1 --no-save --certificate proof", &["proof"]);

    let job =
        fleet.ask("submit q.stp --certify --wait").exits(0).answer()["job"].as_str().unwrap().to_owned();
    let at = format!("--client client.toml --peer {}", fleet.api(0));
    assert_old_or_new(
        desk,
        &format!("result {job} --certificate proof --csv p.csv {at}"),
        &["proof", "p.csv"],
    );
}

#[test]
fn a_file_that_is_mounted_by_itself_is_kept_on_a_full_disk() {
    let desk = furnished();
    let write = |words| Ran::from(failing_at(&desk, 0, words).env("MOUNTED", "out").output().unwrap());
    desk.write_output("plan", "out", "old");
    write("solve q.stp --geojson out").complains(2, "No space");
    assert_eq!(desk.read("out"), "old");

    desk.write("one.gr", "SECTION Graph\nNodes 1\nEdges 0\nEND\nSECTION Terminals\nTerminals 0\nEND\nEOF\n");
    desk.run("solve one.gr --csv whole").exits(0);
    for old in [3, 100] {
        desk.write_output("plan", "out", "x".repeat(old));
        write("solve one.gr --csv out").exits(0);
        assert_eq!(desk.read("out"), desk.read("whole"));
    }
}

#[test]
fn whichever_step_of_a_key_command_fails_it_can_be_repeated() {
    let desk = furnished();
    let cases = [
        ("init keys --sites a,b", &["authority.toml", "authority.pem", "fleet.toml", "client.toml"][..]),
        ("site add c --keys keys", &[]),
        ("machine add m --site a --keys keys -o m.toml", &[]),
        ("user add bob --role reader --keys keys -o bob.toml", &[]),
        ("init keys --rekey", &[]),
        ("init keys --rekey", &["authority.toml"]),
    ];
    for (words, lacking) in cases {
        let prepare = || {
            let _ = fs::remove_dir_all(desk.path("keys"));
            let _ = ["ann.toml", "bob.toml", "m.toml"].map(|name| fs::remove_file(desk.path(name)));
            desk.run("init keys --sites a,b").exits(0);
            desk.run("user add ann --role reader --keys keys -o ann.toml").exits(0);
            lacking.iter().for_each(|name| fs::remove_file(desk.path("keys").join(name)).unwrap());
        };
        fail_each_step(&desk, words, prepare, |_| {
            // Only the last sync can fail after a credential has been written.
            if peer::access::FleetFile::read(&desk.path("m.toml")).is_err()
                && api::Credential::read(&desk.path("bob.toml")).is_err()
            {
                desk.run(words).exits(0);
            }
            let authority = peer::access::Authority::read(&desk.path("keys")).unwrap();
            let fleet = peer::access::FleetFile::read(&desk.path("keys/fleet.toml")).unwrap();
            let client = api::Credential::read(&desk.path("keys/client.toml")).unwrap();
            assert!(fleet.user(&client.token).is_some(), "{words}");
            let shared: toml::Table = desk.read("keys/fleet.toml").parse().unwrap();
            let added = shared.get("revocations").map_or(0, |lines| lines.as_array().unwrap().len());
            assert_eq!(authority.sites().unwrap().names.len(), 2 + added, "{words}");
        });
    }
}

#[test]
fn the_answer_and_its_files_are_synced_before_the_saved_run_goes() {
    let desk = furnished();
    let mut solve = failing_at(&desk, 0, "solve q.stp --json --layers new/deep --certificate proof");
    let log = Ran::from(solve.stdout(fs::File::create(desk.path("answer")).unwrap()).output().unwrap())
        .exits(0)
        .stderr;
    let (before, _) = log.split_once("disk: remove lock").expect("a saved run");
    let here = desk.path("").canonicalize().unwrap();
    for path in [here.join("answer"), here.join("new"), here.join("new/deep"), here] {
        assert!(before.contains(&format!("disk: sync {}\n", path.display())), "{path:?}: {before}");
    }
    let steps = Vec::from_iter(before.lines().filter(|line| line.starts_with("disk:")));
    let renames = Vec::from_iter(steps.windows(3).filter(|steps| steps[1].contains("rename")));
    assert!(
        renames.len() >= 5
            && renames.iter().all(|steps| steps[0].contains("sync") && steps[2].contains("sync"))
    );
}

#[test]
fn a_new_folder_is_synced_into_its_parent() {
    let fleet = Fleet::of("a");
    furnish(&fleet.desk);
    fleet.ask("submit q.stp --wait").exits(0);
    let export = format!("export q -o archive/q1 --client client.toml --peer {}", fleet.api(0));
    for (words, parent) in [(&*export, "archive"), ("init new/keys --sites a", "new")] {
        let ran = Ran::from(failing_at(&fleet.desk, 0, words).output().unwrap());
        ran.complains(
            0,
            &format!("disk: sync {}\n", fleet.desk.path(parent).canonicalize().unwrap().display()),
        );
    }
}

#[test]
fn a_plan_is_not_written_under_the_log_of_another() {
    let desk = furnished();
    desk.write_output("plan", "p.gpkg", "old");
    for log in ["p.gpkg-wal", "p.gpkg-journal"] {
        desk.write(log, "edits");
        desk.run("solve q.stp --gpkg p.gpkg").complains(2, "close it first");
        assert_eq!(desk.read("p.gpkg"), "old");
        desk.write(log, "");
    }
    desk.run("solve q.stp --gpkg p.gpkg").exits(0);
}

#[test]
fn the_log_of_a_geopackage_is_found_behind_a_link() {
    let desk = furnished();
    desk.run("solve q.stp --gpkg p.gpkg").exits(0);
    symlink("p.gpkg", desk.path("link.gpkg")).unwrap();
    desk.write("p.gpkg-wal", "edits");
    for words in ["solve q.stp --gpkg link.gpkg", "import --towns link.gpkg -o i.stp"] {
        desk.run(words).complains(2, "close it first");
    }
}

#[test]
fn a_start_that_is_named_with_its_layer_is_not_overwritten() {
    let desk = furnished();
    desk.run("solve q.stp --gpkg p.gpkg").exits(0);
    desk.run("what-if q.stp --ban ks:hef -o v.stp --start p.gpkg:cables --gpkg p.gpkg")
        .complains(2, "is an input");
}

#[test]
fn a_plan_or_an_answer_may_come_through_a_pipe() {
    let desk = furnished();
    desk.write("q.json", desk.run("solve q.stp --json --geojson p.geojson").exits(0).stdout);
    desk.run("what-if q.stp --ban ks:hef -o v.stp").exits(0);
    for words in [
        "solve v.stp --start /dev/stdin",
        "what-if q.stp --ban ks:hef -o v.stp --solve --start /dev/stdin",
        "compare q.json /dev/stdin",
        "compare q.json q.json /dev/stdin",
    ] {
        for file in ["p.geojson", "q.json"] {
            let (reader, mut writer) = std::io::pipe().unwrap();
            std::io::Write::write_all(&mut writer, desk.read(file).as_bytes()).unwrap();
            drop(writer);
            Ran::from(desk.command(words).stdin(reader).output().unwrap()).exits(0);
        }
    }
}

#[test]
fn an_original_that_must_be_solved_may_come_through_a_pipe() {
    let desk = furnished();
    let (reader, mut writer) = std::io::pipe().unwrap();
    std::io::Write::write_all(&mut writer, desk.read("q.stp").as_bytes()).unwrap();
    drop(writer);
    let mut command = desk.command("what-if /dev/stdin --ban ks:hef -o v.stp --solve");
    let ran = Ran::from(command.stdin(reader).output().unwrap()).exits(0);
    assert!(ran.stdout.contains("that is proved"), "{}", ran.stdout);
}

#[test]
fn layers_overwrite_no_input() {
    let desk = furnished();
    desk.run("solve q.stp --layers l").exits(0);
    desk.run("what-if q.stp --ban ks:hef -o v.stp --start l/cables.geojson --layers l")
        .complains(2, "is an input");
}

#[test]
fn an_output_keeps_its_link_and_its_mode_and_may_be_a_stream() {
    let desk = furnished();
    desk.write_output("plan", "real.csv", "old");
    fs::set_permissions(desk.path("real.csv"), fs::Permissions::from_mode(0o640)).unwrap();
    symlink("real.csv", desk.path("link.csv")).unwrap();
    let ran = desk.run("solve q.stp --csv link.csv --geojson /dev/stdout --bill /dev/null").exits(0);
    assert!(ran.stdout.contains("FeatureCollection") && desk.read("real.csv").contains("Kassel"));
    assert_eq!(desk.path("real.csv").metadata().unwrap().permissions().mode() & 0o777, 0o640);
}

#[test]
fn a_peer_that_starts_on_a_full_disk_waits_for_room() {
    let fleet = Fleet::stopped("a");
    furnish(&fleet.desk);
    for step in 1..=5 {
        let _ = fs::remove_dir_all(fleet.desk.path("data-0"));
        let mut command =
            failing_at(&fleet.desk, step, &format!("{} --fleet fleet.toml", fleet.peer_command(0)));
        let mut peer = tether(&mut command).stderr(std::process::Stdio::null()).spawn().unwrap();
        eventually("it listens", || {
            assert_eq!(peer.try_wait().unwrap(), None, "it gave up at step {step}");
            std::net::TcpStream::connect(fleet.api(0)).is_ok()
        });
        let _ = (peer.kill(), peer.wait());
    }
}

#[test]
fn an_output_replaces_a_plan_but_no_data_of_the_users() {
    let desk = furnished();
    let all =
        "solve q.stp --gpkg plan.gpkg --geojson plan.geojson --csv cables.csv --bill bill.xlsx --layers out";
    desk.run(all).exits(0);
    desk.run(all).exits(0);
    // As a GIS stamps a layer that it adds or edits.
    let mut edited = fs::read(desk.path("plan.gpkg")).unwrap();
    let stamp = edited.windows(13).position(|own| own == b"2000-01-01T00").unwrap();
    edited[stamp + 2] = b'3';
    let layer = br#"{"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": null}]}"#;
    for (name, own, words) in [
        ("plan.gpkg", &edited[..], "solve q.stp --gpkg plan.gpkg"),
        ("project", &edited, "solve q.stp --certificate project"),
        ("out/sites.geojson", layer, "solve q.stp --layers out"),
        ("towns.csv", TOWNS.as_bytes(), "solve q.stp --csv towns.csv"),
        ("routes.csv", ROUTES.as_bytes(), "solve q.stp --bill routes.csv"),
        ("bill.xlsx", b"PK\x03\x04 of the finance department", "solve q.stp --bill bill.xlsx"),
    ] {
        desk.write(name, own);
        desk.run(words).complains(2, "which would be lost");
        assert_eq!(fs::read(desk.path(name)).unwrap(), own, "{words}");
    }
}

#[test]
fn only_an_unchanged_output_of_the_same_kind_is_replaced() {
    let desk = furnished();
    let commands = [
        "solve q.stp --gpkg",
        "solve q.stp --geojson",
        "solve q.stp --parquet",
        "solve q.stp --shapefiles",
        "solve q.stp --csv",
        "solve q.stp --bill",
        "solve q.stp --certificate",
        "import --towns towns.csv --routes routes.csv -o",
        "generate --towns 9 -o",
    ];
    for (number, command) in commands.iter().enumerate() {
        let run = |name: &str| desk.run(&format!("{command} {name}"));
        let own = format!("output-{number}");
        desk.write(&own, "");
        run(&own).exits(0);
        let bytes = fs::read(desk.path(&own)).unwrap();
        // A copy has no extended attribute.
        desk.write("copy", &bytes);
        run("copy").exits(0);
        let mut flipped = bytes.clone();
        flipped[bytes.len() / 2] ^= 1;
        for foreign in [flipped, [&bytes[..], b"\n"].concat(), format!("Premises\n\n{TOWNS}").into()] {
            desk.write("foreign", &foreign);
            run("foreign").complains(2, "which would be lost");
            assert_eq!(fs::read(desk.path("foreign")).unwrap(), foreign, "{command}");
        }
    }
    desk.run("solve q.stp --certificate output-0").complains(2, "an unchanged certificate");
    desk.run("solve q.stp --bill output-4").complains(2, "an unchanged bill");
    desk.run("solve q.stp --certificate other.stp").complains(2, "that name would be false");
}

#[test]
fn a_start_that_names_its_layer_is_an_input_too() {
    let fleet = Fleet::stopped("a");
    furnish(&fleet.desk);
    fleet.desk.run("solve q.stp --gpkg plan.gpkg").exits(0);
    for command in ["solve".into(), format!("submit --wait --client client.toml --peer {}", fleet.api(0))] {
        fleet
            .desk
            .run(&format!("{command} q.stp --start plan.gpkg:cables --gpkg plan.gpkg"))
            .complains(2, "is an input");
    }
}

#[test]
fn an_output_to_a_descriptor_keeps_what_its_file_holds() {
    let desk = furnished();
    desk.write("all.csv", "mine\n");
    let all = || fs::File::options().append(true).open(desk.path("all.csv")).unwrap();
    assert!(desk.command("solve q.stp --csv /dev/stdout").stdout(all()).status().unwrap().success());
    assert!(desk.command("solve q.stp --csv /dev/stderr").stderr(all()).output().unwrap().status.success());
    let text = desk.read("all.csv");
    assert!(text.starts_with("mine\n") && text.matches("from_name").count() == 2, "{text}");
}

#[test]
fn no_file_of_an_earlier_run_stays_beside_a_success() {
    let desk = Desk::new();
    desk.write("roads.csv", "wkt\n\"LINESTRING(9 50,9.004 50)\"\n");
    desk.write("sites.csv", "id,lat,lon,source\nx,49.9999,9.001,1\nhouse,50.0001,9.003,\n");
    desk.write("kit.csv", "kind,capacity,price\ncabinet,96,2200\nsplitter,32,150\ncable,12,1\n");
    desk.run("import --roads roads.csv --sites sites.csv -o q.stp").exits(0);
    desk.run("solve q.stp --layers plan --equipment kit.csv").exits(0);
    let stale = || ["plan/equipment.geojson", "q.report.geojson"].map(|name| desk.path(name).exists());
    assert_eq!(stale(), [true; 2]);
    desk.run("import --towns sites.csv -o q.stp").exits(0);
    desk.run("solve q.stp --layers plan").exits(0);
    assert_eq!(stale(), [false; 2]);
}

#[test]
fn an_output_is_what_its_name_says() {
    let desk = furnished();
    for words in ["--gpkg x.shp", "--geojson x.gpkg", "--csv x.XLS", "--bill q.stp"] {
        desk.run(&format!("solve q.stp {words}")).complains(2, "that name would be false");
    }
    let cost = desk.run("solve q.stp --json --csv cables.xlsx").exits(0).answer()["cost"].clone();
    desk.run("import --towns towns.csv --routes cables.xlsx -o again.stp").exits(0);
    assert!(fs::read(desk.path("cables.xlsx")).unwrap().starts_with(b"PK"));
    assert_eq!(desk.run("solve again.stp --json").exits(0).answer()["cost"], cost);
    let piped = desk.command("solve q.stp --json --gpkg /dev/stdout").output().unwrap();
    desk.run("solve q.stp --gpkg plan.gpkg").exits(0);
    assert!(piped.stdout.starts_with(&fs::read(desk.path("plan.gpkg")).unwrap()));
}

#[test]
fn an_answer_without_its_edges_has_whole_files() {
    let desk = furnished();
    let whole = desk.run("solve q.stp --json").exits(0).answer();
    for _ in 0..2 {
        let bare = desk
            .run("solve q.stp --json --no-edges --parquet p.parquet --shapefiles p.zip")
            .exits(0)
            .answer();
        assert!(bare["edges"].is_null() && bare["cost"] == whole["cost"]);
    }
    let again = desk.run("plan q.stp p.parquet --json").exits(0).answer();
    assert_eq!(again["edges"], whole["edges"]);
}

#[test]
fn the_question_about_routes_can_be_answered() {
    let desk = Desk::new();
    desk.write("towns.csv", "id,lat,lon\na,50,9\nb,50,9.1\n");
    desk.write("routes.csv", "from,to,cost,status\na,b,1,rejected\na,b,10,approved\n");
    desk.run("import --towns towns.csv --routes routes.csv --dig status=approved -o q.stp").exits(0);
    assert_eq!(desk.run("solve q.stp --json").exits(0).answer()["cost"], 10);
}
