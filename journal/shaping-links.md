# Shaping links without netem or root

**The problem.** The lab needs a 60 ms round trip and 50 Mbit/s between sites, shared by a whole site and
imposed outside the peers. The kernel that we develop on has no netem, and a user should not need root.

| Option | Verdict |
|---|---|
| Delay inside the peers' transport | Not built. It tests the peer's opinion of itself, and no queue is shared by a site |
| A TUN device for each site | Not built. It is the simplest, with no Ethernet and no offloads, but `/dev/net/tun` had mode 0600 here and is missing in most containers |
| veth pairs into a hub namespace, with a packet-socket relay | An early probe: 61 ms, 45 Mbit/s of TCP |
| **The same relay, with both ends of each pair inside the site** | Chosen: 60.3 to 61.2 ms and 49.7 to 50.0 Mbit/s of UDP frames, as root and as `nobody` |

The chosen layout needs no hub and no links moved between namespaces. The relay just holds one socket from each.
ARP is off and every site has the same hardware address, so frames are forwarded unchanged. A site's peers share one
IP address, so 900 of them add nothing to the kernel's neighbour table, whose limit is global.

**Only threads enter the namespaces.** Each site has one thread there, which starts its peers and forwards API
connections from the machine's own loopback. So `lab up --shaped` can be used from any terminal, and the recording
clients see both sides of a partition, which is the hard case for reads that must never go back. The price is that a
dead peer's port accepts and then closes, where a real one would refuse.

**Nothing is left running.** Each child asks for SIGKILL when its parent thread ends. A PID namespace would do the
same, but unshaped fleets must work where no namespace is allowed, and a process group does nothing once the lab
itself gets SIGKILL.

**The relay can lie when it is starved.** Two 900-peer runs overlapped on one 32-core machine, at a load above 1,000.
The links measured a clean 60.4 ms before the peers started, and then 61% of frames were passed on over 5 ms late. With
72 peers on the same machine, 50 to 90% busy, it was 0.05 to 0.3%. So every report carries `frames_late_fraction`
and `machine_busy_fraction`, and the relay's threads now ask for a higher priority, which only root is given. The effect
of that priority has not been measured on its own.
