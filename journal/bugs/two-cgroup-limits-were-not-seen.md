# Two kinds of cgroup limit were not seen

Class 5. Fixed.

**Seen.** A peer took the whole machine's memory for its own under systemd's `MemoryHigh=`, and under a parent's `memory.max` if its own cgroup had no `memory.*` files.

**Cause.** `sysinfo` reads only `memory.max`, and gives up at a cgroup without one.

**Fix.** `peer/cgroup.rs` takes the least of both files over all ancestors that have them, in either version of cgroups. `procfs-core` parses the mounts.

**Test.** `the_least_limit_of_any_ancestor_counts`, on a mock of the kernel's files.
