//! Requests whose memory nobody can foresee: they stay within `--memory`, and give way.
#![cfg(target_os = "linux")]

use crate::harness::{Fleet, eventually, reply, request, tether};
use crate::limits::{path, peer_of, post_large, prove, watched};
use crate::memory::peak_mib;
use crate::solve::PATH_OF_THREE;
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::json;
use std::fs;
use std::io::Read;
use std::net::TcpStream;
use std::process::{Command, Stdio};

fn children(fleet: &Fleet) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{}/task", fleet.pid(0).as_raw_nonzero())).unwrap().flatten();
    let lists = String::from_iter(threads.flat_map(|it| fs::read_to_string(it.path().join("children"))));
    let ids = lists.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?));
    // Until it has started its program, a child shares the peer's memory.
    ids.filter(|&id| read(id, "cmdline").contains("work-for")).collect()
}

fn read(process: Pid, file: &str) -> String {
    fs::read_to_string(format!("/proc/{}/{file}", process.as_raw_nonzero())).unwrap_or_default()
}

fn mib(process: Pid, field: &str) -> u64 {
    let status = read(process, "status");
    let kib =
        status.lines().find_map(|line| line.strip_prefix(field)?.trim_end_matches("kB").trim().parse().ok());
    kib.unwrap_or(0u64) >> 10
}

fn ask(fleet: &Fleet, user: &str, line: &str) -> TcpStream {
    request(&fleet.api(0), line, &format!("Authorization: Bearer {}", fleet.token_of(user)), b"")
}

fn read_all(mut socket: TcpStream) -> Vec<u8> {
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply).unwrap();
    reply
}

fn status(socket: TcpStream) -> u16 {
    String::from_utf8_lossy(&read_all(socket)[9..12]).parse().unwrap()
}

/// The statuses of requests that are made at once.
#[track_caller]
fn within(most: u64, fleet: &Fleet, sockets: impl IntoIterator<Item = TcpStream>) -> Vec<u16> {
    let replies = Vec::from_iter(sockets.into_iter().map(|it| std::thread::spawn(move || status(it))));
    let mut peak = 0;
    while !replies.iter().all(|reply| reply.is_finished()) {
        let of_children: u64 = children(fleet).into_iter().map(|child| mib(child, "RssAnon:")).sum();
        peak = peak.max(mib(fleet.pid(0), "VmRSS:") + of_children);
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    let peak = peak.max(peak_mib(fleet, 0));
    assert!(peak <= most, "over its memory: {peak} MiB of {most}");
    replies.into_iter().map(|reply| reply.join().unwrap()).collect()
}

fn towns_in_a_row(count: u32) -> String {
    path(count, "1", &Vec::from_iter(1..=count), &[])
}

fn plan_of(job: &str) -> String {
    format!("GET /v1/watch/{job}/plan?format=geojson")
}

/// Each route's row has the hub's name.
fn star_with_a_long_name(routes: u32) -> String {
    let (ends, hub) = (2..=routes + 1, json!({"town": [1, "hub", "x".repeat(200_000)]}));
    let edges = String::from_iter(ends.clone().map(|end| format!("E 1 {end} 1\n")));
    let terminals = String::from_iter(ends.map(|end| format!("T {end}\n")));
    format!(
        "#map {hub}\nSECTION Graph\nNodes {}\nEdges {routes}\n{edges}END\nSECTION Terminals\nTerminals {routes}\n{terminals}END\nEOF\n",
        routes + 1
    )
}

#[test]
fn a_large_plan_is_written_within_the_memory() {
    let fleet = peer_of(256);
    let job = watched(&fleet, &towns_in_a_row(150_000));
    assert_eq!(within(256, &fleet, [ask(&fleet, "client", &plan_of(&job))]), [200]);
}

#[test]
fn a_plan_that_cannot_fit_is_refused_and_stops_no_worker() {
    let fleet = peer_of(256);
    let job = watched(&fleet, &star_with_a_long_name(2000));
    let refusal = || within(256, &fleet, [ask(&fleet, "client", &plan_of(&job))])[0];
    eventually("an idle peer refuses it for good", || refusal() == 413);
    fleet.submit(crate::harness::ENDLESS);
    assert!([413, 503].contains(&refusal()));
    assert!(fleet.http(0, "GET /metrics", b"").1.contains("memory_shortages_total 0"));
}

#[test]
fn a_plan_that_only_a_larger_peer_can_write_is_not_refused_for_good() {
    let fleet = crate::memory::fleet_of([100, 100, 1000]);
    let job = watched(&fleet, &star_with_a_long_name(400));
    for _ in 0..3 {
        let (status, why) = fleet.http(0, &plan_of(&job), b"");
        assert_eq!(status, 503, "{why}");
    }
    eventually("the large peer writes it", || fleet.http(2, &plan_of(&job), b"").0 == 200);
}

#[test]
fn a_plan_that_hangs_holds_up_no_other_user_and_ends_with_its_client() {
    let fleet = peer_of(1024);
    fleet.desk.run("user add eve --role reader --keys . -o eve.toml").exits(0);
    let [large, small] = [&towns_in_a_row(60_000), PATH_OF_THREE].map(|file| watched(&fleet, file));
    let socket = ask(&fleet, "eve", &plan_of(&large));
    let mut child = None;
    // It may be over before this sees it, which shows nothing.
    socket.set_nonblocking(true).unwrap();
    while child.is_none() && socket.peek(&mut [0]).is_err() {
        child = children(&fleet).pop().filter(|&child| kill_process(child, Signal::STOP).is_ok());
    }
    assert_eq!(fleet.http(0, &plan_of(&small), b"").0, 200);
    drop(socket);
    eventually("its process is gone", || child.is_none_or(|child| test_kill_process(child).is_err()));
}

#[test]
fn a_peer_whose_program_was_replaced_still_imports() {
    let fleet = Fleet::stopped("a");
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = folder.path().join("gridwise");
    fs::hard_link(env!("CARGO_BIN_EXE_gridwise"), &program).unwrap();
    let mut command = Command::new(&program);
    command.args(fleet.peer_command(0).split(' ')).args(["--fleet", "fleet.toml"]).env_clear();
    let mut peer = tether(command.current_dir(fleet.desk.path("")).stderr(Stdio::null())).spawn().unwrap();
    eventually("it listens", || TcpStream::connect(fleet.api(0)).is_ok());
    fs::remove_file(&program).and_then(|()| fs::write(&program, "another release")).unwrap();
    let towns = json!({"name": "n", "towns": {"name": "t", "text": "id,lat,lon\na,1,1\nb,1,2\n"}});
    assert_eq!(crate::http::insist(&fleet, 0, "POST /v1/import", towns.to_string().as_bytes()).0, 200);
    peer.kill().and_then(|()| peer.wait()).unwrap();
}

#[test]
fn a_large_reply_that_is_not_read_gives_way_to_a_job() {
    let fleet = peer_of(400);
    let job = watched(&fleet, &star_with_a_long_name(450));
    let unread = ask(&fleet, "client", &plan_of(&job));
    unread.peek(&mut [0]).unwrap();
    // Reading this takes some 200 MiB, by its count of lines.
    let lines = String::from_iter((0..1_300_000).map(|line| format!("#{line}\n")));
    prove(&fleet, &(lines + PATH_OF_THREE), "--no-verify");
    let (status, plan) = reply(unread);
    assert!(status == 200 && !plan.ends_with("]}"), "{status}, {} bytes", plan.len());
}

#[test]
fn many_exports_at_once_stay_within_the_memory() {
    let fleet = peer_of(160);
    let job = prove(&fleet, &path(100_000, "1", &[1, 100_000], &[]), "--no-verify");
    let exports = [(); 40].map(|()| ask(&fleet, "client", &format!("GET /v1/jobs/{job}/export")));
    assert!(within(160, &fleet, exports).contains(&200));
}

#[test]
fn an_export_of_long_lists_is_not_read_into_memory() {
    let fleet = peer_of(128);
    let job = prove(&fleet, PATH_OF_THREE, "");
    let reply = read_all(ask(&fleet, "client", &format!("GET /v1/jobs/{job}/export")));
    let body = reply.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4;
    let (export, _) = api::Export::unpack(&reply[body..]).unwrap();
    for (list, item) in [("without", r#""lp""#), ("edges", "[1,2,5]")] {
        let lengthen = |json: &[u8]| {
            let mut value: serde_json::Value = serde_json::from_slice(json).unwrap();
            let holder = if value.get("settings").is_some() { &mut value["settings"] } else { &mut value };
            holder.get_mut(list).into_iter().for_each(|list| *list = "LIST".into());
            value
                .to_string()
                .replace(r#""LIST""#, &format!("[{}]", [item].repeat(2_000_000).join(",")))
                .into_bytes()
        };
        let (answer, record) = (lengthen(&export.answer), lengthen(&export.record));
        let long = api::Export { answer, record, instance: export.instance.clone() }.pack().unwrap();
        post_large(&fleet, "/v1/restore", &long);
    }
    within(128, &fleet, []);
}

#[test]
fn a_file_of_prizes_is_read_only_if_it_fits() {
    let fleet = peer_of(128);
    let prizes = String::from_iter((1..=350_000).map(|site| format!(" tp\t{site} 5\n")));
    let graph = "SECTION Graph\nNodes 350000\nEdges 1\nE 1 2 1\nEND";
    let file = format!("{graph}\nSECTION Terminals\nTerminals 350000\n{prizes}END\nEOF\n");
    post_large(&fleet, "/v1/jobs", file.as_bytes());
    within(128, &fleet, []);
}

#[test]
fn a_line_of_very_many_words_costs_the_checker_nothing() {
    let fleet = peer_of(128);
    let words = String::from_iter((0..7_000_000).flat_map(|_| [' ', rand::random_range('0'..='9')]));
    prove(&fleet, &format!("SECTION Comment\nRemark{words}\nEND\n{PATH_OF_THREE}"), "");
    within(128, &fleet, []);
}
