//! The operator's directory: new keys, backups of it, and tokens that end.

use crate::harness::{ENDLESS, Fleet, eventually, reply, request};
use crate::solve::PATH_OF_THREE;

fn run(fleet: &Fleet, words: &str) -> crate::harness::Ran {
    fleet.desk.run(&format!("{words} --keys ."))
}

fn tell(fleet: &Fleet, words: &str) -> crate::harness::Ran {
    run(fleet, &format!("{words} --peer {}", fleet.api(0)))
}

fn list_as(fleet: &Fleet, user: &str, peer: usize) -> u16 {
    fleet.http_as(user, peer, "GET /v1/jobs", b"").0
}

#[test]
fn new_keys_keep_the_old_files_and_the_lists_and_bring_back_no_shared_admin() {
    let mut fleet = Fleet::of("ab");
    let job = fleet.submit(PATH_OF_THREE);
    run(&fleet, "user add ann --role planner -o ann.toml").exits(0);
    run(&fleet, "user add bob --role reader -o bob.toml").exits(0);
    run(&fleet, "machine add m1 --site b -o m1.toml").exits(0);
    tell(&fleet, "user revoke bob").exits(0);
    tell(&fleet, "user revoke shared").exits(0);
    let before = fleet.desk.read("authority.toml");
    fleet.kill_all();

    let said = fleet.desk.run("init . --rekey").exits(0).stdout;
    assert_eq!(
        fleet.desk.read(&format!("{}/authority.toml", said.split_whitespace().last().unwrap())),
        before
    );
    assert!(["client.toml", "users/bob.toml"].iter().all(|file| !fleet.desk.path(file).exists()));
    assert!(!fleet.desk.read("fleet.toml").contains("client_token ="));
    fleet.desk.write("machine-1.toml", fleet.desk.read("machines/m1.toml"));
    fleet.start_all();
    fleet.ask_as("users/ann", &fleet.api(1), &format!("result {job} --wait")).exits(0);
    fleet.ask_as("users/ann", &fleet.api(1), &format!("forget {job}")).complains(4, "has the role planner");
    assert_eq!(list_as(&fleet, "ann", 0), 401);
    assert_eq!(run(&fleet, "user list").stdout.matches("revoked").count(), 2);
}

#[test]
fn new_keys_vouch_for_the_same_names() {
    let desk = crate::harness::Desk::new();
    desk.run("init . --sites a --names grid.example.org,10.1.0.0/16,2001:db8::1").exits(0);
    desk.run("init . --rekey").exits(0);
    desk.run("machine add n1 --hosts n1.grid.example.org,10.1.2.3,2001:db8::1 --keys . -o n1").exits(0);
    desk.run("machine add n2 --hosts 10.2.0.1 --keys . -o n2").complains(2, "--names");
}

#[test]
fn keys_that_windows_has_saved_still_serve() {
    for file in ["fleet.toml", "authority.toml"] {
        let desk = crate::harness::Desk::new();
        desk.run("init . --sites a --names grid.example.org").exits(0);
        desk.write(file, format!("\u{feff}{}", desk.read(file).replace('\n', "\r\n")));
        desk.run("user add ann --role reader --keys . -o ann").exits(0);
        // It is only backed up, so it need not be readable.
        desk.write("client.toml", b"\xff\xfet\0");
        assert!(desk.run("init . --rekey").exits(0).stdout.contains("ann.toml"));
        desk.run("machine add n1 --hosts n1.grid.example.org --keys . -o n1").exits(0);
    }
}

#[test]
fn a_machine_with_its_own_file_takes_a_new_shared_token_from_a_new_file() {
    let mut fleet = Fleet::stopped("a");
    let add = "machine add m0 --site a -o machine-0.toml";
    run(&fleet, add).exits(0);
    let shared = fleet.desk.read("fleet.toml");
    let old = shared.lines().find(|line| line.starts_with("client_token =")).unwrap();
    let (old, new) = (old.split('"').nth(1).unwrap(), "n".repeat(64));
    fleet.desk.write("new.toml", fleet.desk.read("client.toml").replace(old, &new));
    fleet.desk.write("fleet.toml", shared.replace(old, &new));
    fleet.start(0);
    assert_eq!(
        [list_as(&fleet, "client", 0), list_as(&fleet, "new", 0)].map(|code| code == 401),
        [false, true]
    );
    fleet.kill(0);
    std::fs::remove_file(fleet.desk.path("machine-0.toml")).unwrap();
    run(&fleet, add).exits(0);
    fleet.start(0);
    assert_eq!(
        [list_as(&fleet, "client", 0), list_as(&fleet, "new", 0)].map(|code| code == 401),
        [true, false]
    );
}

#[test]
fn an_authority_from_a_backup_revokes_what_was_issued_after_it() {
    let mut fleet = Fleet::stopped("abb");
    run(&fleet, "user add ann --role reader -o ann-1.toml").exits(0);
    let backup = ["authority.toml", "fleet.toml"].map(|file| (file, fleet.desk.read(file)));
    let restore = |fleet: &Fleet| backup.iter().for_each(|(file, text)| fleet.desk.write(file, text));
    run(&fleet, "machine add m2 --site b -o machine-2.toml").exits(0);
    fleet.start_all();
    eventually("all are ready", || (0..3).all(|peer| fleet.http(peer, "GET /readyz", b"").0 == 200));
    tell(&fleet, "user add ann --role admin -o ann-2.toml").exits(0);
    run(&fleet, "user add bob --role admin -o bob.toml").exits(0);
    assert_eq!(["ann-2", "bob"].map(|user| list_as(&fleet, user, 1)), [200, 200]);

    restore(&fleet);
    tell(&fleet, "user revoke ann").exits(0);
    tell(&fleet, "user revoke bob").complains(2, "--unlisted");
    tell(&fleet, "user revoke bob --unlisted").exits(0);
    for peer in 0..3 {
        assert_eq!(["ann-1", "ann-2", "bob"].map(|user| list_as(&fleet, user, peer)), [401; 3]);
    }
    tell(&fleet, "machine revoke m2 --unlisted").exits(0);
    eventually("it is shut out", || {
        fleet.desk.read("log-2").contains("this machine's credential is revoked")
    });
    run(&fleet, "user add bob --role reader -o bob-2.toml").exits(0);
    assert_eq!(list_as(&fleet, "bob-2", 1), 200);
}

#[test]
fn adding_a_user_again_ends_the_old_token() {
    let fleet = Fleet::of("ab");
    run(&fleet, "user add ann --role admin -o old.toml").exits(0);
    run(&fleet, "user add ann --role reader -o new.toml").complains(2, "--peer");
    tell(&fleet, "user add ann --role reader -o new.toml").exits(0);
    assert_eq!(["old", "new"].map(|user| list_as(&fleet, user, 1)), [401, 200]);
}

#[test]
fn adding_a_user_again_ends_a_token_that_only_the_authority_takes_for_expired() {
    let fleet = Fleet::of("ab");
    run(&fleet, "user add ann --role admin --expires 1h -o old.toml").exits(0);
    fleet
        .desk
        .write("authority.toml", fleet.desk.read("authority.toml").replace("expires = ", "expires = 1 # "));
    tell(&fleet, "user add ann --role reader -o new.toml").exits(0);
    assert_eq!(["old", "new"].map(|user| list_as(&fleet, user, 1)), [401, 200]);
}

#[test]
fn a_token_expires_and_its_long_poll_ends() {
    let fleet = Fleet::of("ab");
    let job = fleet.submit(ENDLESS);
    run(&fleet, "user add ann --role reader --expires 90d -o ann.toml").exits(0);
    run(&fleet, "user add bob --role reader --expires 3s -o bob.toml").exits(0);
    let token = format!("Authorization: Bearer {}", fleet.token_of("bob"));
    let (status, text) = reply(request(&fleet.api(0), &format!("GET /v1/jobs/{job}?wait=60"), &token, b""));
    assert!(status == 401 && text.contains("has expired"), "{text}");
    assert_eq!(["ann", "bob"].map(|user| list_as(&fleet, user, 1)), [200, 401]);
    assert!(run(&fleet, "user list").stdout.contains("expired"));
}

#[test]
fn a_site_that_is_cut_off_serves_reads_for_as_long_as_its_operator_allows() {
    let mut fleet = Fleet::stopped("ab");
    fleet.spawn(0, &format!("{} --stale-revocations 24h", fleet.peer_command(0)));
    fleet.start(1);
    run(&fleet, "user add ann --role admin -o ann.toml").exits(0);
    let job = fleet.submit(PATH_OF_THREE);
    let result =
        |fleet: &Fleet| fleet.ask_as("ann", &fleet.api(0), &format!("result {job} --wait --without-quorum"));
    result(&fleet).exits(0);
    eventually("it knows when it was in touch", || fleet.desk.path("data-0/in-touch").exists());
    fleet.kill(1);
    eventually("it is cut off", || fleet.http_as("ann", 0, "POST /v1/tickets", b"").1.contains("cut off"));
    assert_eq!(result(&fleet).exits(0).answer()["status"], "optimal");
    assert_eq!(fleet.http_as("ann", 0, &format!("DELETE /v1/jobs/{job}"), b"").0, 503);
    for (allowance, status) in [("--stale-revocations 1h", 200), ("--stale-revocations 5s", 503), ("", 503)] {
        fleet.kill(0);
        fleet.spawn(0, &format!("{} {allowance}", fleet.peer_command(0)));
        let read = || fleet.http_as("ann", 0, &format!("GET /v1/jobs/{job}?without_quorum=true"), b"").0;
        // It looks for the fleet first, and each refusal takes three seconds.
        assert_eq!([(); 4].map(|()| read())[3], status, "{allowance}");
    }
}

#[test]
fn adding_a_user_prints_json_on_request() {
    let added = run(&Fleet::stopped("a"), "user add ann --role planner -o ann.toml --json").exits(0).answer();
    assert_eq!(added, serde_json::json!({"name": "ann", "role": "planner", "file": "ann.toml"}));
}

#[test]
fn a_peer_that_missed_the_revocation_of_the_shared_token_tells_it_nothing() {
    let mut fleet = Fleet::of("abc");
    let [kept, forgotten] = [(); 2].map(|()| fleet.submit(PATH_OF_THREE));
    for words in
        [format!("result {kept} --wait"), format!("result {forgotten} --wait"), format!("forget {forgotten}")]
    {
        fleet.ask_at(&fleet.api(0), &words).exits(0);
    }
    fleet.ask_at(&fleet.api(0), &format!("forget {forgotten}")).exits(0);
    fleet.kill(0);
    fleet.desk.write("machine-0.toml", fleet.desk.read("fleet.toml"));
    let revoke = format!("user revoke shared --peer {}", fleet.api(1));
    eventually("it is revoked", || run(&fleet, &revoke).code == Some(0));
    (1..3).for_each(|peer| fleet.kill(peer));
    fleet.start(0);
    assert_eq!(fleet.http(0, &format!("DELETE /v1/jobs/{forgotten}"), b"").0, 503);
    let reads =
        ["", &format!("/{kept}"), &format!("/{kept}/file")].map(|it| format!("jobs{it}?without_quorum=true"));
    let header = format!("Authorization: Bearer {}", fleet.token());
    let ask =
        |route: &str| (route.to_owned(), request(&fleet.api(0), &format!("GET /v1/{route}"), &header, b""));
    for (route, asked) in Vec::from_iter(reads.iter().map(String::as_str).chain(["watch"]).map(ask)) {
        assert_eq!(reply(asked).0, 503, "{route}");
    }
}

#[test]
fn new_keys_for_a_lost_authority_vouch_for_the_same_names() {
    let desk = crate::harness::Desk::new();
    desk.run("init . --sites a --names grid.example.org").exits(0);
    std::fs::remove_file(desk.path("authority.toml")).unwrap();
    desk.run("init . --rekey").exits(0);
    desk.run("machine add n1 --hosts n1.grid.example.org --keys . -o n1").exits(0);
}

#[test]
fn a_revocation_between_new_keys_and_the_restart_outlasts_it() {
    let mut fleet = Fleet::of("a");
    run(&fleet, "user add ann --role admin -o ann.toml").exits(0);
    let said = fleet.desk.run("init . --rekey").exits(0).stdout;
    let old = said.split_whitespace().last().unwrap();
    fleet.desk.run(&format!("user revoke ann --keys {old} --peer {}", fleet.api(0))).exits(0);
    fleet.kill(0);
    fleet.start(0);
    fleet.ask("status").exits(0);
    assert!(list_as(&fleet, "users/ann", 0) == 401, "her new file works");
}

#[test]
fn so_does_all_that_the_old_keys_end_though_the_new_files_were_handed_out_before() {
    let mut fleet = Fleet::stopped("abc");
    // A retirement makes the peers read their files again.
    let old_files = ["machine-0.toml", "machine-1.toml"];
    old_files.iter().for_each(|file| fleet.desk.write(file, fleet.desk.read("fleet.toml")));
    fleet.start_all();
    fleet.await_founding();
    let job = fleet.submit(PATH_OF_THREE);
    run(&fleet, "user add ann --role admin -o ann.toml").exits(0);
    run(&fleet, "user add bob --role admin -o bob.toml").exits(0);
    run(&fleet, "machine add m1 --site a -o m1.toml").exits(0);
    let said = fleet.desk.run("init . --rekey").exits(0).stdout;
    let (old, handed_out) = (said.split_whitespace().last().unwrap(), fleet.desk.read("fleet.toml"));
    let tell_as_old =
        |fleet: &Fleet, words| fleet.desk.run(&format!("{words} --keys {old} --peer {}", fleet.api(0)));
    for words in ["user revoke ann", "user revoke shared", "machine revoke m1"] {
        tell_as_old(&fleet, words).exits(0);
    }
    fleet.kill(2);
    eventually("the site is retired", || tell_as_old(&fleet, "site retire c").stdout.contains("retired"));
    (0..2).for_each(|peer| fleet.kill(peer));
    old_files.iter().for_each(|file| fleet.desk.write(file, &handed_out));
    for _ in 0..2 {
        (0..2).for_each(|peer| fleet.start(peer));
        fleet.ask_as("users/bob", &fleet.api(1), &format!("result {job} --wait")).exits(0);
        assert_eq!(["users/ann", "client"].map(|user| list_as(&fleet, user, 1)), [401; 2]);
        let machines = fleet.http_as("users/bob", 1, "GET /v1/revocations", b"").1;
        assert!(machines.contains("revoked-machine.m1."));
        assert!(!fleet.desk.read("log-1").contains("missed a machine's revocation"));
        (0..2).for_each(|peer| fleet.kill(peer));
    }
    assert!(fleet.desk.read("data-1/revocations").contains("\nretired-site.c."));
    assert!(!fleet.desk.read("data-1/revocations").contains("for-new-keys"));
    run(&fleet, "machine add m2 --site c -o m2.toml").complains(2, "one of a, b");
    run(&fleet, "user add ann --role admin -o again.toml").exits(0);
    (0..2).for_each(|peer| fleet.start(peer));
    fleet.ask_as("again", &fleet.api(1), &format!("result {job} --wait")).exits(0);
}

#[test]
fn a_revocation_after_two_rekeyings_covers_the_files_of_either() {
    for (handed_out, was_clock_ahead) in [(0, false), (1, false), (0, true)] {
        let mut fleet = Fleet::of("a");
        run(&fleet, "user add ann --role admin -o ann.toml").exits(0);
        let [first, second] = [was_clock_ahead, false].map(|is_ahead| {
            let said = fleet.desk.run("init . --rekey").exits(0).stdout;
            let old = said.split_whitespace().last().unwrap();
            let name = if is_ahead { "before-rekey-9000000000000" } else { old };
            std::fs::rename(fleet.desk.path(old), fleet.desk.path(name)).unwrap();
            name.to_owned()
        });
        let folder = [&second, "."][handed_out];
        let files = ["fleet.toml", "client.toml", "users/ann.toml"];
        let files = files.map(|name| (name, fleet.desk.read(&format!("{folder}/{name}"))));
        fleet.desk.run(&format!("user revoke ann --keys {first} --peer {}", fleet.api(0))).exits(0);
        fleet.kill(0);
        files.iter().for_each(|(name, text)| fleet.desk.write(name, text));
        fleet.start(0);
        fleet.ask("status").exits(0);
        assert_eq!(list_as(&fleet, "users/ann", 0), 401, "{folder}");
    }
}

#[test]
fn the_wrong_keys_are_refused_between_rekeying_and_the_restart() {
    let fleet = Fleet::of("a");
    let said = fleet.desk.run("init . --rekey").exits(0).stdout;
    let old = said.split_whitespace().last().unwrap();
    let plain = format!("user revoke shared --keys . --peer {}", fleet.api(0));
    fleet.desk.run(&plain).complains(4, &format!("give --keys {old}"));
    fleet.desk.run(&format!("site add b --keys {old}")).complains(2, "the new files would lack the site");
}
