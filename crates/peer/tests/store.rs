//! The data directory, whole and damaged.

use gridwise_peer::store::Store;
use protocol::{Bytes, Digest, Key};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

fn job(index: u8) -> Key {
    Key::Job(Digest([index; 16]))
}

fn recovered(path: &Path) -> BTreeMap<Key, Vec<u8>> {
    let (_, records) = Store::open(path, "ours").unwrap();
    records.into_iter().map(|(key, value)| (key, value.to_vec())).collect()
}

#[test]
fn a_peer_boots_from_the_small_records_as_last_written() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("new/data");
    let (store, records) = Store::open(&path, "ours").unwrap();
    assert!(records.is_empty());
    let file = Key::File(Digest([1; 16]));
    for (key, value) in [(job(1), "a longer value"), (job(1), "new"), (job(2), "gone"), (file, "large")] {
        store.write(key, value.as_bytes()).unwrap();
    }
    store.delete(job(2));
    assert_eq!(store.read(file).unwrap().as_deref(), Some(&b"large"[..]));
    drop(store);
    assert_eq!(recovered(&path), [(job(1), b"new".to_vec())].into());
    assert!(format!("{:#}", Store::open(&path, "theirs").err().unwrap()).contains("another fleet"));
}

#[test]
fn another_releases_data_is_refused_and_left_alone_but_a_damaged_record_is_not_taken_for_it() {
    let directory = tempfile::tempdir().unwrap();
    let roster = directory.path().join("roster");
    // An empty roster in format 1.
    let mut record = [&[1, 0][..], &Digest::of(&[1, 0]).0].concat();
    fs::write(&roster, &record).unwrap();
    let refusal = format!("{:#}", Store::open(directory.path(), "ours").err().unwrap());
    assert!(refusal.contains("in format 1") && refusal.contains("empty directory"), "{refusal}");
    assert_eq!(fs::read(&roster).unwrap(), record);

    record[0] = 0;
    fs::write(&roster, &record).unwrap();
    assert_eq!(recovered(directory.path()).len(), 1);
}

#[test]
fn a_failed_write_leaves_the_old_value() {
    let directory = tempfile::tempdir().unwrap();
    let ((store, _), key) = (Store::open(directory.path(), "ours").unwrap(), Key::Plan(Digest([1; 16])));
    store.write(key, b"old").unwrap();
    std::os::unix::fs::symlink("/dev/full", directory.path().join(format!("{key}.draft"))).unwrap();
    assert_eq!(store.write(key, b"new").unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    assert_eq!(store.read(key).unwrap().as_deref(), Some(&b"old"[..]));
    store.write(key, b"newer").unwrap();
}

/// What is inside a record is the protocol's to check. Here the directory itself is damaged.
#[test]
fn damage_costs_only_the_records_that_it_touches() {
    for seed in 0..200 {
        let mut random = Pcg64::seed_from_u64(seed);
        let directory = tempfile::tempdir().unwrap();
        let mut expected = BTreeMap::new();
        for key in (0..8).map(job) {
            let value: Vec<u8> = (0..random.random_range(0..100)).map(|_| random.random()).collect();
            let path = directory.path().join(key.to_string());
            let beside = |suffix: &str| directory.path().join(format!("{key}{suffix}"));
            let kind = random.random_range(0..6);
            // What stands in a record's place is reported as damaged, and not left out.
            expected.extend((kind < 3).then_some((key, Vec::new())));
            match kind {
                0 => fs::create_dir(path).unwrap(),
                1 => std::os::unix::fs::symlink(&path, &path).unwrap(),
                2 => fs::File::create(path).unwrap().set_len(1 << 36).unwrap(),
                3 => fs::write(beside(".draft"), value).unwrap(),
                _ => {
                    fs::write(beside([".draft", "~", ".\u{e9}"][random.random_range(0..3)]), b"stray")
                        .unwrap();
                    fs::write(path, &value).unwrap();
                    expected.insert(key, value);
                }
            }
        }
        assert_eq!(recovered(directory.path()), expected, "seed {seed}");
        let mut names = fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().file_name());
        assert!(!names.any(|name| name.to_string_lossy().ends_with(".draft")), "seed {seed}");
    }
}

#[test]
fn a_record_that_cannot_be_read_is_waited_for() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(job(1).to_string());
    // Opening a socket fails, even for root.
    let socket = directory.path().join("s");
    let _socket = std::os::unix::net::UnixListener::bind(&socket).unwrap();
    fs::rename(socket, &path).unwrap();
    std::thread::scope(|scope| {
        let booting = scope.spawn(|| recovered(directory.path()));
        while !directory.path().join("fleet-ours").exists() {
            std::thread::yield_now();
        }
        std::thread::sleep(std::time::Duration::from_millis(200));
        fs::write(directory.path().join("mended"), b"intact").unwrap();
        fs::rename(directory.path().join("mended"), &path).unwrap();
        assert_eq!(booting.join().unwrap(), [(job(1), b"intact".to_vec())].into());
    });
}

#[test]
fn a_disk_is_refused_by_a_fleet_file_that_lacks_or_moves_one_of_its_sites() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(directory.path(), "ours").unwrap();
    let fits = |sites: &str| {
        store.claim_for_site("a", &Vec::from_iter(sites.chars().map(String::from)), &[]).is_ok()
    };
    assert_eq!(
        ["ab", "abcd", "abc", "abdc", "abcd", "abcde"].map(fits),
        [true, true, false, false, true, true]
    );
}

#[test]
fn a_full_disk_lends_its_spare_room_to_a_record_that_is_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(directory.path(), "ours").unwrap();
    [job(1), Key::Keepers, Key::Pulse].into_iter().for_each(|key| store.write(key, b"optimal").unwrap());
    for (key, is_written) in [(job(1), true), (job(2), false), (Key::Keepers, true), (Key::Pulse, false)] {
        std::os::unix::fs::symlink("/dev/full", directory.path().join(format!("{key}.draft"))).unwrap();
        assert_eq!(store.write(key, b"forgotten").is_ok(), is_written);
    }
    assert!(directory.path().join("spare-room").metadata().unwrap().len() > 0);
}

#[test]
fn a_forgotten_jobs_file_goes_from_what_an_earlier_build_set_aside() {
    let (directory, file) = (tempfile::tempdir().unwrap(), Key::File(Digest([1; 16])));
    let folder = directory.path().join("set-aside-1f");
    fs::create_dir(&folder).unwrap();
    [file, job(1), job(2)].iter().for_each(|key| fs::write(folder.join(key.to_string()), b"secret").unwrap());
    Store::open(directory.path(), "ours").unwrap().0.delete(file);
    assert_eq!(fs::read_dir(folder).unwrap().count(), 1);
}

#[test]
fn a_copy_is_told_from_the_original_until_the_peer_has_taken_note() {
    let restores = [
        "rm -r data; cp -a backup data",
        "rm -r data; cp -r backup data",
        "rm -r data; cp -al backup data",
        "cp backup/* data",
        "cp -p --remove-destination backup/keepers data",
        "cp backup/keepers data",
        "cp --remove-destination backup/keepers data",
    ];
    for restore in restores {
        let home = tempfile::tempdir().unwrap();
        let data = home.path().join("data");
        let run = |script: &str| {
            // A file's times move in steps of some milliseconds.
            let script = format!("sleep 0.05; {script}; sleep 0.05");
            assert!(Command::new("sh").args(["-ec", &script]).current_dir(&home).status().unwrap().success());
        };
        Store::open(&data, "ours").unwrap().0.write(Key::Keepers, &intact_record()).unwrap();
        run("cp -a data backup; mv data moved; mv moved data; chmod -R g+r data");
        assert!(!recovered(&data).contains_key(&Key::Copied));
        run(restore);
        assert!((0..2).all(|_| recovered(&data).contains_key(&Key::Copied)), "{restore}");
        Store::open(&data, "ours").unwrap().0.delete(Key::Copied);
        assert!(!recovered(&data).contains_key(&Key::Copied), "{restore}");
    }
}

#[test]
fn hard_links_that_are_put_back_are_told_from_those_that_are_only_kept() {
    let home = tempfile::tempdir().unwrap();
    let data = home.path().join("data");
    let run = |script: &str| {
        let script = format!("sleep 0.05; {script}; sleep 0.05");
        assert!(Command::new("sh").args(["-ec", &script]).current_dir(&home).status().unwrap().success());
    };
    let write = |key| Store::open(&data, "ours").unwrap().0.write(key, &intact_record()).unwrap();
    [Key::Keepers, Key::Roster].into_iter().for_each(write);
    let running = Store::open(&data, "ours").unwrap().0;
    run("cp -al data backup");
    running.write(Key::Keepers, &intact_record()).unwrap();
    drop(running);
    assert!(!recovered(&data).contains_key(&Key::Copied));
    run("rm data/*; cp -al backup/* data");
    assert!(recovered(&data).contains_key(&Key::Copied));
    Store::open(&data, "ours").unwrap().0.delete(Key::Copied);
    assert!(!recovered(&data).contains_key(&Key::Copied));
}

fn intact_record() -> Bytes {
    // An empty list of sites reads as an empty roster.
    protocol::record_of_sites(&[])
}

#[test]
fn a_plain_copy_of_what_an_older_release_wrote_is_told_from_the_original() {
    let home = tempfile::tempdir().unwrap();
    let record = Key::Job(protocol::Digest([1; 16]));
    let script = format!(
        "mkdir data copy; touch data/fleet-ours; sleep 0.2; echo >data/{record}; cp data/{record} data/fleet-ours copy"
    );
    assert!(Command::new("sh").args(["-ec", &script]).current_dir(&home).status().unwrap().success());
    let is_copy = |name| recovered(&home.path().join(name)).contains_key(&Key::Copied);
    assert_eq!(["data", "copy"].map(is_copy), [false, true]);
}

#[test]
fn a_record_that_is_gone_beside_what_an_older_release_left_counts_as_damaged() {
    let job = Digest([1; 16]);
    for (name, mode, is_damaged) in [("ledgers", "-t", true), ("file", "+t", true), ("file", "-t", false)] {
        let home = tempfile::tempdir().unwrap();
        let script = format!("touch identities; sleep 0.05; touch {job}.{name}; chmod {mode} {job}.{name}");
        assert!(Command::new("sh").args(["-ec", &script]).current_dir(&home).status().unwrap().success());
        assert_eq!(recovered(home.path()).contains_key(&Key::Job(job)), is_damaged, "{name} {mode}");
        assert!(!recovered(home.path()).contains_key(&Key::Job(job)));
    }
}

#[test]
fn a_jobs_blocks_are_listed_and_deleted_together() {
    let directory = tempfile::tempdir().unwrap();
    let [job, other, task] = [1, 2, 3].map(|byte| Digest([byte; 16]));
    let (store, _) = Store::open(directory.path(), "ours").unwrap();
    assert!(store.read(Key::Blocks(job)).unwrap().is_none() && store.delete(Key::Blocks(job)));
    [job, other].into_iter().for_each(|job| store.write(Key::Block(job, task), b"output").unwrap());
    drop(store);
    let (store, records) = Store::open(directory.path(), "ours").unwrap();
    let read = |key| store.read(key).unwrap().map(|bytes| bytes.to_vec());
    assert!(records.is_empty() && read(Key::Blocks(job)) == Some(task.0.into()));
    assert!(store.delete(Key::Blocks(job)));
    assert_eq!([job, other].map(|job| read(Key::Block(job, task))), [None, Some(b"output".into())]);
}
