# Credentials are signed, so that no peer keeps a list of users

## The problem

One token served planners, Prometheus and deleting jobs. One `fleet.toml`, on 900 machines, held that token, the key that
every peer was known by, and the key of an authority that could sign for any website. Changing any of it meant restarting the fleet.

etcd and Nomad keep their users in the replicated log. Gridwise has no such log, and no peer that could order changes to a list.

## Options

| For users | |
|---|---|
| A list in every peer's file | Each new user means 900 files changed |
| A list that the keepers store | A user could not be added, nor a metric read, while the keepers lack a quorum. A change of role needs an order of changes |
| A MAC with the fleet's secret | Any stolen machine could make admins for ever |
| Client certificates | The page, curl and Prometheus all send a bearer token today, and browsers make certificates a chore |
| **A token signed with Ed25519** | It works at once and anywhere. A role is changed by revoking and issuing, so the only shared state is a set that grows |

We did not take JWT. A token here has three fields and one algorithm, and the line `planner.ann.SERIAL.SIGNATURE` needs no parser that can be talked into another.

Machines get X.509 certificates from the same operator, since QUIC checks those already. `fleet.toml` is now just one such machine,
called `shared`, so trials and companies run the same code, and no peer has the authority's key in either.

**The price** is that a peer can no longer make a certificate for whatever address it starts at. Gridwise's clients never used that, since they
check for the name `gridwise`. Browsers did, and now need `--names` or a company's certificate. An authority that could sign for all private addresses
would have kept it, and could have posed as any machine of the company's network.

**A mistake.** The first keys were the library's default, P-384. It took 36% of all CPU while 200 peers started and took a job, and nearly doubled the
start of 300: 28 to 39 CPU seconds, against 16 to 20 before. With P-256 it is 16 to 19. No test of a small fleet could show that.

**A machine is revoked by its key**, not by a hash of its certificate. Anyone can turn an ECDSA signature (r, s) into (r, −s), which is as valid and hashes differently.

**An owner travels in the job's settings**, which the protocol carries without reading, so no message or record changed.

## An authority that has forgotten

A revocation named one serial. After `authority.toml` was restored from a backup, `revoke ann` revoked the serials that the backup knew, said that it had
succeeded, and left her later token valid.

| | |
|---|---|
| Peers keep a list of the credentials that they have seen, for the authority to ask | A token that was stolen and never used is on no list |
| A count for each name, in the token | The backup has forgotten the count too |
| **A revocation ends all that a name was issued up to its time** | It needs nothing that can be forgotten. It rests on one clock, the operator's |

The serial is that time in milliseconds. So tokens and revocations kept their form, and a peer of 0.2 passes the new revocation on, as that of a serial
which nobody has. A line that it could not read would have parted the fleet, since [no news overtakes a revocation](revocations.md). An unknown name is still refused
without `--unlisted`, or a misspelt one would be reported as revoked.

Adding a user again revokes first, and so needs a peer. Letting the new token carry the revocation would need none, but would leave the old one valid until the new one is used.

## A site is not a flag

"Stored at two sites" rested on `--site` alone. One wrong word in a unit file made two machines in one room count as two sites, and a disk carried its
votes along. Now an empty file in the directory names its site, since a name cannot be torn, and a machine's certificate names it too, where an editor cannot
change it. A directory from 0.2 has no such file, but its roster lists the peer itself, so even its first start is checked. An empty disk with the shared
`fleet.toml` still has only the flag to go by.

## The audit log

A line is written when the request is dropped, and not when it is answered: a cancellation takes effect even if its client hangs up, or is
then refused for a bad `seen`. Refusals are limited for each user and address. Without that a stranger could fill the disk, or the log's queue, which would then drop the line that mattered.
