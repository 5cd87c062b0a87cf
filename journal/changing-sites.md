# Changing the sites of a running fleet

**The problem.** The list of sites was fixed by `init`. A trial in one room could not become a fleet of three sites without exporting every job, and a site that had
burnt down kept its keepers' places and its alerts for ever. Two peers that count the sites differently must never work together, since they disagree on what
"stored at two sites" means.

## Options

These were compared on paper. Only the last was built.

| | |
|---|---|
| A new list in every peer's file, with a certificate that names it | Safe, since the two kinds refuse each other. But it takes 900 new files, and the fleet is in two parts until the last restart |
| The list as a field of the keepers' epoch | It is ordered with all else. But every layer sizes its tables by the sites, and the transport and the API would have to follow the protocol |
| **A signed line among the revocations, and a restart** | [No news overtakes those](revocations.md), so peers with different lists already cannot hear each other. The protocol still has one list for life |

A peer that learns of a change falls silent, stores it, and starts again in the same process, with its API's socket kept open. To the protocol that is a
blackout, which it is tested for. Sites are only ever added at the end, in the order of the authority's clock, and a retired one keeps its number. So disks and epochs stay valid, and two
copies of the authority cannot give one site two numbers.

`site add` tells nobody. If it did, a fleet of one site would refuse everything until a peer ran in the second. Instead that peer brings the news.

## What the protocol had to learn

An epoch of one site was invalid in a fleet of several, so a grown fleet would have dropped its keepers' record at boot. It is now valid to know of, and to take over from. But it is never
proposed, and a poll succeeds only if an epoch of its chain spans two sites.

"Two sites" counts retired ones too. So whatever an authority signs, a fleet that ever had two sites never again acknowledges from one.

## Limits

An answer that was final before the fleet grew is [refused until a second site has stored it](bugs/grown-fleet-says-by-quorum.md). A peer that starts with an
empty disk and a file from before the change, and meets nobody, [takes itself for a fleet of one site](bugs/an-old-file-makes-a-fleet-of-one-site.md), and labels its answers so. The simulator does not change sites:
only the tests on real peers do.
