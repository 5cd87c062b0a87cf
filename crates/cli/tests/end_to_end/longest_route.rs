//! A longest route, through each command and on a fleet.

use crate::harness::{Desk, Fleet};
use serde_json::{Value, json};

/// The cheapest tree costs 33, and reaches `d` the long way round.
const TOWNS: &str = "id,lat,lon,source\na,50,9,1\nb,50,9.014,\nc,50.009,9.014,\nd,50.009,9,\n";
const ROUTES: &str = "from,to,cost\na,b,10\nb,c,11\nc,d,12\nd,a,20\n";

fn import(desk: &Desk, flags: &str) {
    desk.write("towns.csv", TOWNS);
    desk.write("routes.csv", ROUTES);
    desk.run(&format!("import --towns towns.csv --routes routes.csv {flags}")).exits(0);
}

#[test]
fn no_command_shows_or_passes_a_plan_that_breaks_the_limit() {
    let desk = Desk::new();
    import(&desk, "-o plain.stp");
    import(&desk, "--max-route 2500 -o short.stp");
    let mut plain = desk.run("solve plain.stp --json").exits(0).answer();
    desk.write("plain.json", plain.to_string());

    let solved = desk.run("solve short.stp --json --start plain.json --certificate proof").exits(0);
    assert_eq!([&solved.answer()["cost"], &solved.answer()["start"]["cost"]], [41, 41]);
    desk.write("short.json", solved.stdout);
    desk.run("check short.stp short.json --certificate proof").exits(0);
    assert_eq!(desk.run("solve short.stp --json --no-verify").exits(0).answer()["cost"], 41);

    plain["name"] = "short".into();
    plain.as_object_mut().unwrap().remove("instance");
    desk.write("long.json", plain.to_string());
    let refused = desk.run("check short.stp long.json").exits(1);
    assert!((refused.stdout + &refused.stderr).contains("over its limit"));

    let variant = desk.run("what-if plain.stp --max-route 2500 -o v.stp --solve --json").exits(0);
    assert_eq!(variant.answers().pop().unwrap()["difference"]["cost_change"], 8);
    let all = desk.run("curve short.stp --coverage 100% --json").exits(0).answers().pop().unwrap();
    assert_eq!([&all["spend"], &all["premises"]], [41, 3]);
    desk.run("import --towns towns.csv --routes routes.csv --max-route 1500 -o x.stp").complains(2, "`c`");
}

#[test]
fn a_fleet_keeps_the_limit_when_the_peer_that_took_the_job_dies() {
    let mut fleet = Fleet::of("abc");
    let [towns, routes] = [TOWNS, ROUTES].map(|text| json!({"name": "sheet.csv", "text": text}));
    let request = json!({"name": "short", "towns": towns, "routes": routes, "max_route": 2500});
    let (status, reply) = fleet.http(0, "POST /v1/import", request.to_string().as_bytes());
    assert_eq!(status, 200, "{reply}");
    fleet.desk.write("short.stp", serde_json::from_str::<Value>(&reply).unwrap()["file"].as_str().unwrap());
    let job = fleet.ask("submit short.stp --certify").exits(0).answer()["job"].as_str().unwrap().to_owned();
    fleet.kill(0);
    let result = fleet.ask(&format!("result {job} --wait --certificate proof")).exits(0);
    assert_eq!(result.answer()["cost"], 41);
    fleet.desk.write("short.json", result.stdout);
    fleet.desk.run("check short.stp short.json --certificate proof").exits(0);
}
