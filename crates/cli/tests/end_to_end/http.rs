//! The API as `docs/reference/api.md` describes it, without our client.

use crate::harness::{ENDLESS, Fleet, eventually, reply, request};
use crate::solve::PATH_OF_THREE;
use serde_json::{Value, json};

#[track_caller]
fn ok((status, body): (u16, String)) -> Value {
    assert_eq!(status, 200, "{body}");
    serde_json::from_str(&body).unwrap()
}

/// Any peer may be unavailable for a moment.
pub fn insist(fleet: &Fleet, peer: usize, line: &str, body: &[u8]) -> (u16, String) {
    let mut reply = (503, String::new());
    eventually(line, || {
        reply = fleet.http(peer, line, body);
        reply.0 != 503
    });
    reply
}

#[test]
fn a_retry_with_the_same_ticket_is_the_same_job_at_any_peer() {
    let fleet = Fleet::of("abc");
    let ticket = ok(insist(&fleet, 0, "POST /v1/tickets", b""))["ticket"].as_str().unwrap().to_owned();
    let submit =
        |peer, query: &str| insist(&fleet, peer, &format!("POST /v1/jobs{query}"), PATH_OF_THREE.as_bytes());
    let jobs = [1, 2, 0].map(|peer| ok(submit(peer, &format!("?ticket={ticket}")))["job"].clone());
    assert!(jobs.iter().all(|job| *job == jobs[0]));
    assert_ne!(ok(submit(0, ""))["job"], jobs[0]);
    let forged = format!("{}{}", if ticket.starts_with("ff") { "fe" } else { "ff" }, &ticket[2..]);
    assert_eq!(submit(0, &format!("?ticket={forged}")).0, 400);

    let job = jobs[0].as_str().unwrap();
    let answer = ok(insist(&fleet, 2, &format!("GET /v1/jobs/{job}?wait=60&seen=0.35"), b""));
    assert_eq!(answer["edges"], json!([[1, 2, 0.1], [2, 3, 0.2]]));
    assert_eq!(fleet.http(2, &format!("GET /v1/jobs/{job}?seen=0.29"), b"").0, 503);
    assert_eq!(insist(&fleet, 1, &format!("GET /v1/jobs/{job}/file"), b""), (200, PATH_OF_THREE.into()));
    assert_eq!(ok(fleet.http(0, "GET /v1/jobs", b""))["jobs"].as_array().unwrap().len(), 2);
}

#[test]
fn a_long_poll_ends_with_its_job() {
    let fleet = Fleet::of("ab");
    let job = fleet.submit(ENDLESS);
    insist(&fleet, 1, &format!("GET /v1/jobs/{job}"), b"");
    let token = format!("Authorization: Bearer {}", fleet.token());
    let poll = request(&fleet.api(1), &format!("GET /v1/jobs/{job}?wait=60"), &token, b"");
    poll.set_read_timeout(Some(std::time::Duration::from_secs(45))).unwrap();
    assert_eq!(ok(insist(&fleet, 1, &format!("GET /v1/jobs/{job}?wait=0.5"), b""))["status"], "running");
    fleet.ask(&format!("cancel {job}")).exits(0);
    assert_eq!(ok(reply(poll))["status"], "cancelled");
}

#[test]
fn bad_requests_are_refused_in_json() {
    let fleet = Fleet::of("a");
    let job = "0".repeat(32);
    for (line, status, kind) in [
        ("POST /v1/jobs?priority=9", 400, "bad_input"),
        ("POST /v1/jobs?time_limit=NaN", 400, "bad_input"),
        ("POST /v1/jobs?without=magic", 400, "bad_input"),
        ("POST /v1/jobs?priorty=1", 400, "bad_input"),
        ("GET /v1/jobs/nonsense", 400, "bad_input"),
        (&format!("GET /v1/jobs/{job}?wait=-1"), 400, "bad_input"),
        (&format!("GET /v1/jobs/{job}"), 503, "unavailable"),
        ("GET /v2/jobs", 404, "not_found"),
        ("PUT /v1/jobs", 404, "not_found"),
    ] {
        let (code, body) = fleet.http(0, line, PATH_OF_THREE.as_bytes());
        assert_eq!(
            (code, &serde_json::from_str::<Value>(&body).unwrap()["error"]),
            (status, &json!(kind)),
            "{line}"
        );
    }
}

#[test]
fn operators_get_health_metrics_and_a_description_of_every_route() {
    let fleet = Fleet::of("ab");
    let anonymous = |line| reply(request(&fleet.api(0), line, "Accept: */*", b""));
    assert_eq!(anonymous("GET /healthz").0, 200);
    eventually("it is ready", || anonymous("GET /readyz").0 == 200);
    let (_, metrics) = fleet.http(0, "GET /metrics", b"");
    assert!(metrics.contains("gridwise_live_peers{site=\"b\"} 1\n"), "{metrics}");

    let documented = include_str!("../../../../docs/reference/api.md");
    for (path, methods) in ok(anonymous("GET /openapi.json"))["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            let line = format!("{} {path}", method.to_uppercase());
            assert!(documented.contains(&format!("`{line}`")), "{line} is not in docs/reference/api.md");
            let status = reply(request(&fleet.api(0), &line.replace("{job}", "0"), "Accept: */*", b"")).0;
            assert_eq!(status == 401, operation["security"].is_null(), "{line}");
        }
    }
}

#[test]
fn no_log_quotes_a_refused_file() {
    let fleet = Fleet::of("a");
    let file = PATH_OF_THREE.replace("Nodes 3", "Nodes debtor");
    let (code, why) = insist(&fleet, 0, "POST /v1/jobs", file.as_bytes());
    assert!(code == 400 && why.contains("debtor"), "{why}");
    for log in ["log-0", "audit-0"] {
        eventually("it is logged", || fleet.desk.read(log).contains("bad input"));
        assert!(!fleet.desk.read(log).contains("debtor"));
    }
}
