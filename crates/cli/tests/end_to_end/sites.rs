//! A fleet's sites, and the machines' places in them.

use crate::harness::{Fleet, Ran};
use crate::solve::PATH_OF_THREE;
use std::time::Duration;

/// Starts peer 0 in that site, where it must not last.
fn start_in(fleet: &Fleet, site: char, file: &str) -> Ran {
    let words = fleet.peer_command(0).replace("--site a", &format!("--site {site}"));
    let mut command = fleet.desk.command(&format!("{words} --fleet {file}"));
    let mut child = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    while child.try_wait().unwrap().is_none() && std::net::TcpStream::connect(fleet.api(0)).is_err() {
        std::thread::sleep(Duration::from_millis(10));
    }
    let _ = child.kill();
    child.wait_with_output().unwrap().into()
}

#[test]
fn a_disk_and_a_machines_credential_stay_in_their_site() {
    let mut fleet = Fleet::of("ab");
    let job = fleet.submit(PATH_OF_THREE);
    fleet.kill(0);
    start_in(&fleet, 'b', "fleet.toml").complains(2, "belongs to site a");
    // As 0.2 left it.
    std::fs::remove_file(fleet.desk.path("data-0/site-a")).unwrap();
    start_in(&fleet, 'b', "fleet.toml").complains(2, "belongs to site a");
    fleet.start(0);
    fleet.ask_at(&fleet.api(0), &format!("result {job} --wait")).exits(0);

    fleet.wipe(0);
    fleet.desk.run("machine add m0 --keys . -o m0.toml").complains(2, "--site must be one of a, b");
    fleet.desk.run("machine add m0 --site a --keys . -o m0.toml").exits(0);
    start_in(&fleet, 'b', "m0.toml").complains(2, "is for site a");
}
