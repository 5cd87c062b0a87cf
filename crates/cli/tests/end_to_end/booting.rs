//! Supervisors give up on exit code 2, so a peer has it only for what no retry could mend.

use crate::harness::Fleet;
use std::net::{TcpListener, UdpSocket};

#[test]
fn a_port_that_is_still_taken_is_no_wrong_setting() {
    let fleet = Fleet::stopped("a");
    let start = || fleet.desk.run(&format!("{} --fleet fleet.toml", fleet.peer_command(0)));
    let socket = UdpSocket::bind(fleet.address(0)).unwrap();
    start().complains(4, "cannot listen");
    drop(socket);
    let _listener = TcpListener::bind(fleet.api(0)).unwrap();
    start().complains(4, "in use");
}

#[test]
fn nor_is_an_address_that_is_not_up_yet() {
    let fleet = Fleet::stopped("a");
    let command = fleet.peer_command(0).replace(&fleet.address(0), "203.0.113.77:7400");
    fleet.desk.run(&format!("{command} --fleet fleet.toml")).complains(4, "cannot listen");
}

#[test]
#[cfg(target_os = "linux")]
fn nor_is_a_fleet_file_that_the_disk_fails_to_read() {
    let fleet = Fleet::stopped("a");
    // Nothing is mapped at its start, so a read gives EIO.
    fleet.desk.run(&format!("{} --fleet /proc/self/mem", fleet.peer_command(0))).complains(4, "os error 5");
}

#[test]
#[cfg(target_os = "linux")]
fn nor_is_a_companys_certificate_or_key_that_it_fails_to_read() {
    let fleet = Fleet::stopped("a");
    let command = format!("{} --fleet fleet.toml", fleet.peer_command(0));
    for (chain, key) in [("/proc/self/mem", "/dev/null"), ("/dev/null", "/proc/self/mem")] {
        fleet.desk.run(&format!("{command} --tls-cert {chain} --tls-key {key}")).complains(4, "os error 5");
    }
}

#[test]
fn a_wrong_path_or_site_is_one() {
    let fleet = Fleet::stopped("a");
    let command = format!("{} --fleet fleet.toml", fleet.peer_command(0));
    for (right, wrong) in [("fleet.toml", "none.toml"), ("--site a", "--site z"), ("data-0", "client.toml")] {
        fleet.desk.run(&command.replace(right, wrong)).exits(2);
    }
}
