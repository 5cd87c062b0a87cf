//! Every kind of file in a data directory meets every kind of harm, on three kinds of file system.

use super::*;
use protocol::{Digest, JobId};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use std::process::Command;

type FileSystem = fn(&Metadata) -> Times;

/// It stands for a whole second. A pause is longer.
const GRAIN: Duration = Duration::from_millis(20);
const FILE_SYSTEMS: [(&str, FileSystem); 3] = [
    ("fine", Times::of),
    ("coarse", coarse),
    ("coarse, with no births", |file| Times { born: None, ..coarse(file) }),
];
const JOB: JobId = Digest([1; 16]);

fn coarse(file: &Metadata) -> Times {
    let cut = |time: Duration| time - Duration::from_nanos((time.as_nanos() % GRAIN.as_nanos()) as u64);
    let Times { born, modified, changed } = Times::of(file);
    Times { born: born.map(cut), modified: cut(modified), changed: cut(changed) }
}

fn record(text: &str) -> Bytes {
    protocol::record_of_sites(&[text.into()])
}

struct Machine {
    home: tempfile::TempDir,
    times: FileSystem,
}

impl Machine {
    fn new(times: FileSystem) -> Self {
        Self { home: tempfile::tempdir().unwrap(), times }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    fn boot(&self) -> (Store, BTreeMap<Key, Bytes>) {
        let (store, records) = Store::open_in(&self.path("data"), "ours", self.times).unwrap();
        store.claim_for_site("a", &["a".into()], &[]).unwrap();
        (store, records.into_iter().collect())
    }

    fn is_doubted(&self) -> bool {
        self.boot().1.contains_key(&Key::Copied)
    }

    fn write_all(&self, text: &str) {
        let (store, _) = self.boot();
        let of_job =
            [Key::Job, Key::File, Key::Plan, Key::Ledgers, Key::NextPlan, Key::Age].map(|key| key(JOB));
        for key in
            [Key::Roster, Key::Filled, Key::Keepers, Key::Identities, Key::Pulse].into_iter().chain(of_job)
        {
            store.write(key, &record(text)).unwrap();
        }
        (store.revocations().save)(text).unwrap();
        store.delete(Key::Copied);
    }

    fn run(&self, script: &str) {
        std::thread::sleep(2 * GRAIN);
        assert!(Command::new("sh").args(["-ec", script]).current_dir(&self.home).status().unwrap().success());
        std::thread::sleep(2 * GRAIN);
    }

    fn names(&self) -> Vec<String> {
        let entries = fs::read_dir(self.path("data")).unwrap();
        let mut names = Vec::from_iter(entries.map(|it| it.unwrap().file_name().into_string().unwrap()));
        names.sort();
        names
    }
}

#[test]
fn a_disk_answers_for_nothing_that_harm_to_any_file_has_taken() {
    let mut random = Pcg64::seed_from_u64(1);
    for (file_system, times) in FILE_SYSTEMS {
        let machine = Machine::new(times);
        machine.write_all("old");
        let read = |name: &String| (name.clone(), fs::read(machine.path("data").join(name)).unwrap());
        let backup = Vec::from_iter(machine.names().iter().map(read));
        for (place, (old_name, old)) in backup.iter().enumerate() {
            for harm in ["torn", "flipped", "emptied", "deleted", "rolled back"] {
                machine.write_all("new");
                assert!(!machine.is_doubted(), "{file_system}: a restart passes for a restore");
                let (name, mut bytes) = read(&machine.names()[place]);
                let (path, at) =
                    (machine.path("data").join(&name), random.random_range(0..bytes.len().max(1)));
                match harm {
                    "torn" => bytes.truncate(at),
                    "flipped" => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1),
                    "rolled back" => bytes.clone_from(old),
                    _ => bytes.clear(),
                }
                fs::write(&path, bytes).unwrap();
                match harm {
                    "deleted" => fs::remove_file(path).unwrap(),
                    "rolled back" => fs::rename(&path, path.with_file_name(old_name)).unwrap(),
                    _ => {}
                }
                // The peer may die before it has taken note.
                for _ in 0..2 {
                    let (store, records) = machine.boot();
                    let is_old = |key| records.get(&key) == Some(&record("old"));
                    let misleads = [Key::Keepers, Key::Identities, Key::Job(JOB)].into_iter().any(is_old)
                        || !records.contains_key(&Key::Job(JOB))
                        || store.revocations().text != "new";
                    assert!(
                        !misleads || records.contains_key(&Key::Copied),
                        "{file_system}: {name} was {harm}"
                    );
                }
            }
        }
    }
}

#[test]
fn every_way_to_restore_a_backup_is_noticed_whatever_was_written_since() {
    let restores = [
        ("-a", "rm -r data; cp -a backup data"),
        ("-a", "cp -a backup/. data"),
        ("-a", "cp -r backup/. data"),
        // As `rsync --delete` does, which leaves alone what is alike.
        ("-a", "for f in $(ls data); do cmp -s data/$f backup/$f && [ ! data/$f -nt backup/$f ] || rm data/$f; done
                for f in $(ls backup); do [ -e data/$f ] || cp -a backup/$f data; done"),
        ("-al", "rm data/*; mv backup/* data"),
    ];
    for (file_system, times) in FILE_SYSTEMS {
        for (how, restore) in restores {
            for job in [JOB, Digest([2; 16])] {
                let machine = Machine::new(times);
                machine.write_all("old");
                let (store, _) = machine.boot();
                machine.run(&format!("cp {how} data backup"));
                store.write(Key::Job(job), &record("new")).unwrap();
                drop(store);
                machine.run(restore);
                assert!(machine.is_doubted(), "{file_system}, {job}: {restore}");
                machine.boot().0.delete(Key::Copied);
                assert!(!machine.is_doubted(), "{file_system}, {job}: {restore}");
            }
        }
    }
}

#[test]
fn a_boot_is_an_heir_only_if_the_machines_memory_bears_out_the_last_write() {
    let machine = Machine::new(Times::of);
    machine.write_all("old");
    let on_disk = machine.path("data").join(baton::ON_DISK);
    let in_memory = baton::path_in_memory(&machine.path("data").canonicalize().unwrap());
    let writes: [fn(&Store); 2] = [
        |store| store.write(Key::Job(JOB), &record("new")).unwrap(),
        |store| (store.revocations().save)("new").unwrap(),
    ];
    for write in writes {
        for fault in ["none", "a snapshot", "none", "a reboot", "a planted link", "a reboot", "none"] {
            let (store, _) = machine.boot();
            let (last, snapshot) = (store.baton.incarnation, fs::read(&on_disk).unwrap());
            write(&store);
            drop(store);
            match fault {
                "a snapshot" => fs::write(&on_disk, snapshot).unwrap(),
                "none" => {}
                _ => fs::remove_file(&in_memory).unwrap(),
            }
            if fault == "a planted link" {
                std::os::unix::fs::symlink(&on_disk, &in_memory).unwrap();
            }
            for _ in 0..3 {
                assert_eq!(machine.boot().0.baton.ancestors.contains(&last), fault == "none", "{fault}");
            }
        }
    }
    drop(machine);
    Machine::new(Times::of).boot();
    let file = File::options().write(true).open(&in_memory).expect("its peer may run in another namespace");
    file.set_modified(std::time::SystemTime::now() - 2 * baton::ABANDONED).unwrap();
    Machine::new(Times::of).boot();
    assert!(!in_memory.exists());
}

#[test]
fn a_disk_that_is_rolled_back_under_its_peer_has_no_heir_whatever_is_written_next() {
    let machine = Machine::new(Times::of);
    let on_disk = machine.path("data").join(baton::ON_DISK);
    for later_writes in 0..3 {
        let (store, _) = machine.boot();
        let snapshot = fs::read(&on_disk).unwrap();
        store.write(Key::Job(JOB), &record("new")).unwrap();
        fs::write(&on_disk, snapshot).unwrap();
        (0..later_writes).for_each(|_| store.write(Key::Pulse, &[]).unwrap());
        drop(store);
        assert!(machine.boot().0.baton.ancestors.is_empty(), "after {later_writes} more");
    }
}

#[test]
fn a_deleted_job_counts_as_damaged_until_the_peer_has_taken_note_even_after_a_move() {
    let machine = Machine::new(Times::of);
    machine.write_all("old");
    machine.run("cp -a data moved; rm -r data; mv moved data");
    let (store, _) = machine.boot();
    store.write(Key::Identities, &record("new")).unwrap();
    store.delete(Key::Copied);
    drop(store);
    machine.run(&format!("rm data/*{JOB}*"));
    assert!((0..2).all(|_| !protocol::is_intact(&machine.boot().1[&Key::Job(JOB)])));
    machine.boot().0.delete(Key::Job(JOB));
    assert!(!machine.boot().1.contains_key(&Key::Job(JOB)) && !machine.is_doubted());
}

#[test]
fn a_tombstone_keeps_no_witness_and_yet_cannot_go_or_be_rolled_back_unnoticed() {
    for harm in [format!("rm data/{JOB}.job"), format!("cp backup/{JOB}.job data")] {
        let machine = Machine::new(Times::of);
        machine.write_all("old");
        machine.run("cp -a data backup");
        let files = machine.names().len();
        for _ in 0..2 {
            machine.boot().0.write(Key::Job(JOB), &protocol::inspect::tombstone()).unwrap();
            assert!(machine.names().len() == files - 1 && !machine.is_doubted());
        }
        machine.run(&harm);
        assert!(machine.is_doubted(), "{harm}");
    }
}

#[test]
fn a_death_in_the_middle_of_a_write_is_no_damage() {
    for (job, is_renamed) in [JOB, Digest([2; 16])].into_iter().flat_map(|job| [(job, false), (job, true)]) {
        let (machine, key) = (Machine::new(Times::of), Key::Job(job));
        machine.write_all("old");
        let (store, before) = machine.boot();
        let die = || {
            is_renamed.then(|| fs::write(store.file(key), record("new")).unwrap());
            Err(io::Error::other("killed"))
        };
        store.witnesses.replace(Subject::Job(job), &record("new"), die).unwrap_err();
        drop(store);
        let expected = if is_renamed { Some(record("new")) } else { before.get(&key).cloned() };
        assert!((0..2).all(|_| machine.boot().1.remove(&key) == expected) && !machine.is_doubted());
    }
}

/// As 0.4 left it.
fn anchored(times: FileSystem) -> Machine {
    let machine = Machine::new(times);
    machine.run("mkdir data; touch data/fleet-ours data/anchor");
    fs::write(machine.path("data/keepers"), record("old")).unwrap();
    let [folder, anchor, _] = ["data", "data/anchor", "data/keepers"].map(|name| {
        let file = File::open(machine.path(name)).unwrap();
        let born = times(&file.metadata().unwrap()).born.unwrap_or(GRAIN);
        file.set_modified(std::time::UNIX_EPOCH + born - Duration::from_micros(1)).unwrap();
        [born, times(&file.metadata().unwrap()).modified].map(|time| time.as_nanos())
    });
    machine.run(&format!("mv data/anchor data/anchor-{:x}-{:x}-{:x}", folder[0], anchor[0], anchor[1]));
    machine
}

#[test]
fn an_upgrade_is_no_restore_unless_the_disk_cannot_tell_but_a_backup_from_before_it_is() {
    for (file_system, times) in FILE_SYSTEMS {
        let machine = anchored(times);
        machine.run("cp -a data backup");
        let has_births = times(&machine.path("data").metadata().unwrap()).born.is_some();
        assert_eq!(machine.is_doubted(), !has_births, "{file_system}");
        machine.write_all("new");
        assert!(!machine.is_doubted());
        let mut of_first_format = record("old")[..6].to_vec();
        of_first_format[0] = 9;
        of_first_format.extend(Digest::of(&of_first_format).0);
        fs::write(machine.path("data/keepers"), of_first_format).unwrap();
        assert!(machine.is_doubted(), "{file_system}");
        machine.write_all("new");
        machine.run("cp -r backup/. data");
        assert!(machine.is_doubted(), "{file_system}");
    }
}

#[test]
fn a_restore_from_links_before_the_upgrade_makes_a_copy_however_quick_it_is_and_whatever_follows() {
    for restore in ["rm data/*; cp -al backup/. data", "rm data/keepers; ln backup/keepers data"] {
        for next in ["", "cp -al data again", "rm -r older", "rm -r older backup"] {
            for pause in [0, 1] {
                let machine = anchored(Times::of);
                machine.run("cp -al data older; cp -al data backup");
                machine.run(&format!("sleep {pause}; {restore}; sleep 0.1; {next}"));
                assert!(machine.is_doubted(), "{restore} after {pause} s, {next}");
            }
        }
    }
}

#[test]
fn so_does_one_of_a_single_record_that_is_moved_back_later() {
    let machine = anchored(Times::of);
    machine.run("ln data/keepers backup; rm data/keepers; sleep 5; mv backup data/keepers");
    assert!(machine.is_doubted());
}

#[test]
fn a_restore_from_links_is_suspected_though_the_old_release_has_run_since() {
    let machine = anchored(Times::of);
    machine.run("cp -al data backup; sleep 0.1; rm data/*; cp -al backup/. data; rm -r backup");
    write_as_of_old(&machine, Key::Pulse);
    assert!((0..2).all(|_| machine.boot().1.contains_key(&Key::Linked)));
    assert!(!anchored(Times::of).boot().1.contains_key(&Key::Linked));
}

#[test]
fn a_chown_or_a_backup_by_links_that_the_old_release_has_outlived_makes_none() {
    for script in ["chown -R $(id -u) data", "cp -al data backup", "cp -al data backup; rm -r backup"] {
        let machine = anchored(Times::of);
        machine.run(script);
        write_as_of_old(&machine, Key::Pulse);
        assert!(!machine.is_doubted(), "{script}");
    }
}

fn write_as_of_old(machine: &Machine, key: Key) {
    let path = machine.path(&format!("data/{key}"));
    fs::write(&path, record("later")).unwrap();
    let file = File::open(path).unwrap();
    let born = Times::of(&file.metadata().unwrap()).born.unwrap_or(GRAIN);
    file.set_modified(std::time::UNIX_EPOCH + born - Duration::from_micros(1)).unwrap();
}

#[test]
fn nor_is_an_upgrade_a_restore_where_there_are_no_births() {
    let is_doubted = anchored(FILE_SYSTEMS[2].1).is_doubted();
    known::fails("an-upgrade-without-births-passes-for-a-restore", "a copy", || {
        assert!(!is_doubted, "a copy")
    });
}

#[test]
fn a_write_that_memory_never_counted_may_be_rolled_back_only_until_a_boot_has_read_it() {
    for (is_read, is_rolled_back) in [(false, false), (false, true), (true, false), (true, true)] {
        let machine = Machine::new(Times::of);
        let (store, _) = machine.boot();
        let copies = [
            machine.path("data").join(baton::ON_DISK),
            baton::path_in_memory(&store.path.canonicalize().unwrap()),
        ];
        let [on_disk, in_memory] = copies.each_ref().map(|path| fs::read(path).unwrap());
        store.write(Key::Job(JOB), &record("new")).unwrap();
        assert_ne!(fs::read(&copies[1]).unwrap(), in_memory, "a write was confirmed before it was counted");
        drop(store);
        // The process has died between the two counts.
        fs::write(&copies[1], in_memory).unwrap();
        is_read.then(|| machine.boot());
        is_rolled_back.then(|| fs::write(&copies[0], on_disk).unwrap());
        assert_eq!(machine.boot().0.baton.ancestors.is_empty(), is_read && is_rolled_back);
    }
}

#[test]
fn a_late_peers_note_is_not_believed_with_any_bit_flipped() {
    let folder = tempfile::tempdir().unwrap();
    Note { missed: [7].into(), since: GRAIN, vouched: vec![1] }.write(folder.path()).unwrap();
    let bytes = fs::read(folder.path().join("vouched")).unwrap();
    assert!(Note::read(&bytes).is_some());
    for at in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1;
        assert!(Note::read(&flipped).is_none());
    }
}

#[test]
fn a_new_record_is_refused_if_no_inode_is_left_for_its_witness() {
    let (machine, job) = (Machine::new(Times::of), Digest([2; 16]));
    machine.write_all("old");
    let ((store, _), before) = (machine.boot(), machine.names());
    // A write that fails leaves the witness, and so gives away its name.
    store.witnesses.replace(Subject::Job(job), &record("new"), || Err(StorageFull.into())).unwrap_err();
    let witness = machine.names().into_iter().find(|name| !before.contains(name)).unwrap();
    machine.run(&format!("rm data/{witness}; mkdir data/{witness}"));
    assert!(store.write(Key::Job(job), &record("new")).is_err() && !store.file(Key::Job(job)).exists());
}
