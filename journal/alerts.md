# Alerts are tried as they are shipped

## The problem

The guide named a few metrics to alert on, and listed three peers by hand. 900 peers cannot be listed by hand, and 900 peers that each report one fault should make one alert.

## Discovery

| | |
|---|---|
| A file that a command writes | It needs a cron job, and is stale in between |
| DNS, Consul or Kubernetes | Each serves only those who have it |
| **`http_sd_configs`, from the roster** | Every peer already knows all others. Three are named, and Prometheus drops the duplicates |

A dead peer stays listed until an admin removes it. At first it dropped out after ten minutes, so a machine that died at night was forgotten by morning.

The roster could not be that list. It forgets the dead on purpose, and a name in each entry would have gone over the slow links at every beat. So each peer keeps a
list beside the protocol (`peer/machines.rs`), which takes health from the detector and decides nothing. Neighbours compare a digest of it once a second. As in Consul, and unlike etcd, a
removed machine may come back: removal needs only an admin, and a stolen admin's file must not lock machines out. A wiped machine has a new identity, so it takes over the entry with its
name, or with the shared credential the one with its address.

Jobs' metrics come only from gateways and relays, which hold whole ledgers: 36 of 300 peers. The whole fleet then made 14,099 series, and a
scrape took 9 ms at the median and 41 at worst. 900 idle peers on three cores were all discovered and scraped, in 35,254 series and 90 ms at worst, with no alert.
No cost is among them, since a peer's own view is not acknowledged.

## Testing

`promtool test rules` holds a rule against series that we made up, so it shows only that we agree with ourselves. `scripts/check-alerts` runs the shipped files,
with their real delays, against nine small fleets at once. That takes five minutes, so it is not part of `.ci/run`, where a test only sees that each alert's metrics exist.

It found at once what made-up series could not: discovery in Prometheus 2.42 is refused unless `type: Bearer` is spelled out, though scrapes default to it.

| Fault | Fired, in seconds after it |
|---|---|
| Each peer restarted in turn, two of them wiped | Nothing |
| One site of three dies | `PeersDown`, `SiteOutOfReach` and `KeepersAtRisk` 79 |
| Two sites die | `NoQuorum` 62, `PeersDown` 77, `SiteOutOfReach` 92, `PeersNotReady` 137 |
| A blackout | `Unreachable` and `PeersDown` 78 |
| A full disk | `DiskFailing` 32 |
| One peer panics, and then all | `PeerSick` 18, and `JobFailed` 75 later |
| A plan that is too large | `ShortOfMemory` and `JobFailed` 19 |
| The only peer that a job fits dies | `JobStalled` and `PeersDown` 76 |
| A revoked machine, and a stranger | `RevokedMachine` 81, `RequestsRefused` 96 |

The alerts of the deaths, the blackout and the disk ended once those were mended. No trial cuts a link: a dead site stands in for a partition.
