//! Logs, metrics and targets. `scripts/check-alerts` runs Prometheus itself against them.

use crate::harness::{ENDLESS, Fleet, eventually};
use serde_json::{Value, json};

fn shows(fleet: &Fleet, line: &str) {
    eventually(line, || fleet.http(0, "GET /metrics", b"").1.contains(line));
}

#[test]
fn joins_deaths_and_the_keepers_margin_are_logged_and_counted() {
    let mut fleet = Fleet::of("abc");
    fleet.submit(ENDLESS);
    let logs = |fleet: &Fleet, what: &str, peer| {
        let is_it = |line: &str| line.contains(what) && line.contains(&fleet.address(peer));
        eventually(what, || fleet.desk.read("log-0").lines().any(is_it));
    };
    logs(&fleet, "peer joined", 2);
    logs(&fleet, "keepers changed", 2);
    shows(&fleet, "gridwise_keepers_margin 1\n");
    fleet.kill(2);
    logs(&fleet, "peer died", 2);
    shows(&fleet, "gridwise_dead_peers{site=\"c\"} 1\n");
    shows(&fleet, "gridwise_keepers_margin 0\n");
    let targets: Value = serde_json::from_str(&fleet.http(0, "GET /v1/targets", b"").1).unwrap();
    assert_eq!(targets[2], json!({"targets": [fleet.api(2)], "labels": {"home": "c"}}));
    fleet.kill(1);
    shows(&fleet, "gridwise_keepers_margin -1\n");
    eventually("it warns", || fleet.desk.read("log-0").contains("too few keepers"));
    fleet.start(2);
    logs(&fleet, "peer restarted", 2);
    assert!(
        !fleet
            .desk
            .read("log-0")
            .lines()
            .any(|line| line.contains("died") && line.contains(&fleet.address(0)))
    );
}

#[test]
fn every_metric_is_documented_and_every_alert_has_its_metrics() {
    let fleet = Fleet::of("ab");
    let (status, answer) =
        crate::http::insist(&fleet, 0, "POST /v1/jobs?name=a%22%7D%5C", ENDLESS.as_bytes());
    assert_eq!(status, 200, "{answer}");
    shows(&fleet, r#",name="a\"}\\",owner="shared"}"#);
    shows(&fleet, "gridwise_job_gap{");
    fleet.http(0, "GET /anything", b"");
    shows(&fleet, "gridwise_http_requests_total{method=\"GET\",route=\"other\",status=\"404\"} 1\n");

    let metrics = fleet.http(0, "GET /metrics", b"").1;
    let names = metrics.lines().filter_map(|line| line.strip_prefix("# TYPE gridwise_")?.split_once(' '));
    let names: Vec<_> = names
        .map(|(name, kind)| format!("{name}{}", if kind == "counter" { "_total" } else { "" }))
        .collect();
    let documented = include_str!("../../../../docs/operating/monitoring.md");
    names
        .iter()
        .for_each(|name| assert!(documented.contains(&format!("`{name}`")), "{name} is not documented"));
    for rest in include_str!("../../../../deploy/prometheus/alerts.yml").split("gridwise_").skip(1) {
        let name = rest.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_').next().unwrap();
        assert!(names.iter().any(|known| known == name), "no peer serves {name}");
    }
}

#[test]
fn a_dead_machine_is_listed_and_counted_until_it_is_removed() {
    let mut fleet = Fleet::stopped("abcc");
    for (peer, site) in [(0, 'a'), (2, 'c')] {
        fleet
            .desk
            .run(&format!("machine add m{peer} --site {site} --keys . -o machine-{peer}.toml"))
            .exits(0);
    }
    fleet.start_all();
    let lists = |fleet: &Fleet, peer, expected: &[&str]| {
        let brief = |one: &Value| {
            let name = if one["name"] == one["identity"] { &one["site"] } else { &one["name"] };
            format!("{name} {} {}", one["health"], one["version"].is_string()).replace('"', "")
        };
        let expected: Vec<_> = expected.iter().map(|line| format!("{line} true")).collect();
        let listed =
            || Vec::from_iter(fleet.ask_at(&fleet.api(peer), "peers").exits(0).answers().iter().map(brief));
        eventually(&expected.join(", "), || listed() == expected);
    };
    (0..4).for_each(|peer| lists(&fleet, peer, &["m0 well", "b well", "c well", "m2 well"]));
    fleet.ask("peers remove m2").complains(4, "is alive");
    fleet.ask("peers remove m9").complains(2, "no machine");
    fleet.kill(2);
    fleet.kill(3);
    // Each disk that knew them is replaced, and each wiped machine takes its own old place.
    for peer in [0, 1] {
        fleet.wipe(peer);
        fleet.start(peer);
        lists(&fleet, peer, &["m0 well", "b well", "c dead", "m2 dead"]);
    }
    shows(&fleet, "gridwise_dead_peers{site=\"c\"} 2\n");
    assert!(fleet.http(0, "GET /v1/targets", b"").1.contains(&fleet.api(2)));

    fleet.ask("peers remove m2").exits(0);
    fleet.ask(&format!("peers remove {}", fleet.address(3))).exits(0);
    lists(&fleet, 1, &["m0 well", "b well"]);
    shows(&fleet, "gridwise_dead_peers{site=\"c\"} 0\n");
    assert!(!fleet.http(1, "GET /v1/targets", b"").1.contains(&fleet.api(2)));
    fleet.start(2);
    eventually("it takes its place again", || {
        fleet.desk.read("data-0/machines").contains("\"generation\":2")
    });
    fleet.kill(2);
    fleet.kill(1);
    fleet.kill(0);
    fleet.start(0);
    lists(&fleet, 0, &["m0 well", "b dead", "m2 dead"]);
}

#[test]
fn a_machine_that_moves_to_a_dead_ones_address_does_not_take_it_off_the_list() {
    let mut fleet = Fleet::of("aab");
    let listed = |fleet: &Fleet| fleet.ask_at(&fleet.api(2), "peers").exits(0).answers();
    eventually("all have spoken", || {
        listed(&fleet).iter().filter(|one| one["version"].is_string()).count() == 3
    });
    let saved = || std::fs::read_to_string(fleet.desk.path("data-0/machines")).unwrap_or_default();
    eventually("that is saved", || saved().matches(env!("CARGO_PKG_VERSION")).count() >= 3);
    (0..2).for_each(|peer| fleet.kill(peer));
    fleet.spawn(1, &fleet.peer_command(1).replace("data-1", "data-0"));
    eventually("one is dead, and one has moved", || {
        let mut there = listed(&fleet);
        there.retain(|one| one["address"] == fleet.address(1));
        there.len() == 2 && there.iter().any(|one| one["silent_seconds"].as_u64() > Some(10))
    });
}
