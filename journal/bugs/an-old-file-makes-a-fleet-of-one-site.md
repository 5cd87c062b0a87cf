# A wiped peer with a file from before `site add` can take itself for a fleet of one site

Class 5. Cannot be fixed.

**Seen.** A fleet of one site grows. One of its peers keeps the old `fleet.toml`, loses its disk, and meets nobody. It takes a job and acknowledges it alone, as `by_one_site`.
It waits if its only entry of `--join` is silent. It does not if `--join` is empty, or names itself and one silent peer.

**Cause.** Only the disk, the file and other peers can say that there are more sites. Without all three, the peer has just what the first peer of a new fleet of one site has. That one must take jobs, and its `--join` may name a dead machine.

**Fix.** None is possible. The label is true of the answer. Giving the old peers the new file, as [the guide](../../docs/operating/fleet.md#adding-and-retiring-data-centres) says, rules it out.

**Test.** `nor_does_a_wiped_peer_with_the_old_file`, in `end_to_end/sites.rs`, is expected to fail. Its honest twin is `a_fleet_of_one_site_says_so`.

**Cost.** None.
