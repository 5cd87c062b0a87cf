//! The least limit on memory that any cgroup of this process sets.

use procfs_core::process::MountInfos;
use procfs_core::{FromRead, ProcessCGroups};
use std::path::Path;

/// Beyond `memory.high` nothing is killed, but the process stalls. The last is the first version's.
const LIMITS: [&str; 3] = ["memory.max", "memory.high", "memory.limit_in_bytes"];

pub fn memory_limit() -> Option<u64> {
    let read = |name| std::fs::read(Path::new("/proc/self").join(name)).ok();
    least_limit(&parse(&read("cgroup")?)?, parse(&read("mountinfo")?)?)
}

/// Any mount's name may be in any encoding.
fn parse<T: FromRead>(table: &[u8]) -> Option<T> {
    T::from_read(String::from_utf8_lossy(table).as_bytes()).ok()
}

/// A cgroup is charged to all its ancestors, even if it has no files of its own.
fn least_limit(groups: &ProcessCGroups, mounts: MountInfos) -> Option<u64> {
    let limits = mounts.into_iter().filter_map(|mount| {
        let group = groups.0.iter().find(|group| match &*mount.fs_type {
            "cgroup2" => group.hierarchy == 0,
            "cgroup" => {
                mount.super_options.contains_key("memory")
                    && group.controllers.iter().any(|it| it == "memory")
            }
            _ => false,
        })?;
        let below = Path::new(&group.pathname).strip_prefix(&mount.root).unwrap_or(Path::new(""));
        let files = below.ancestors().flat_map(|group| LIMITS.map(|name| group.join(name)));
        let read = |file| std::fs::read_to_string(mount.mount_point.join(file)).ok()?.trim().parse().ok();
        files.filter_map(read).min()
    });
    limits.min()
}

#[test]
fn the_least_limit_of_any_ancestor_counts() {
    const SECOND: (&str, &str) = ("0::/job/leaf", "cgroup2 cgroup2 rw");
    const FIRST: (&str, &str) = ("5:cpu:/\n4:memory:/job/leaf", "cgroup cgroup rw,memory");
    for ((groups, kind), root, files, expected) in [
        (SECOND, "/", &[("job/leaf/memory.max", "max"), ("other/memory.max", "1")][..], None),
        (SECOND, "/", &[("job/leaf/memory.max", "9"), ("job/leaf/memory.high", "7")], Some(7)),
        (SECOND, "/", &[("job/memory.max", "5")], Some(5)),
        (SECOND, "/job", &[("memory.max", "5"), ("leaf/memory.high", "4")], Some(4)),
        (FIRST, "/", &[("job/leaf/memory.limit_in_bytes", "9"), ("job/memory.limit_in_bytes", "3")], Some(3)),
    ] {
        let tree = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = tree.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, format!("{text}\n")).unwrap();
        }
        let mounts = format!("1 0 0:1 {root} {} rw - {kind}", tree.path().display());
        let mounts = [b"2 0 0:2 / /Pl\xe4ne rw - cifs share rw\n", mounts.as_bytes()].concat();
        let (groups, mounts) = (parse(groups.as_bytes()), parse(&mounts));
        assert_eq!(least_limit(&groups.unwrap(), mounts.unwrap()), expected, "{files:?}");
    }
}
