# No news overtakes a revocation

## The problem

A revocation must hold at a peer that was down when it was made, at one whose disk was wiped, and at one that is cut off. Reads are refused
without a quorum anyway. But a cancellation or a deletion takes effect at the peer that is asked, and spreads once the partition heals.
So one peer that has not heard is enough to do harm.

## Options

These were compared on paper. Only the last was built.

| | |
|---|---|
| Tokens that expire | Rests on clocks, needs an issuer that is always up, and is late by the token's lifetime |
| Ask the keepers at each request | A round trip between sites for every request. It does nothing for machines, which must be admitted before there is a quorum |
| One signed list with a version | Two copies of the operator's directory, as after restoring a backup, would undo each other's revocations |
| A set that is gossiped beside the protocol | A wiped peer could hear of a job a moment before it heard who may not delete it |
| A new message and record in the protocol | The same gap, and the transport is where a machine must be refused |
| **A fingerprint in front of every message** | 8 bytes a message. No timer and no round trip while nothing changes |

Each revocation is signed by itself, so sets merge by union and can be taken from anyone. A peer that sees a fingerprint which
it does not know fetches the sender's set, and only then hands the message to the protocol. A new revocation sends an empty message down every open connection, which floods it.

Whatever a peer knows of another has then come with that one's revocations, through any number of hops. So "the roster shows a second
site alive" already means "this peer holds what that site held seven seconds ago", and the API can refuse on that alone. It needs no lease of its own.
The exception is a peer that has stood still: it may not have looked at its roster yet, and what it then reads may have waited in its socket.
An attack from outside had a revoked user served that way. So the answer carries its time, and after a pause the peer asks another site before it serves.

A peer remembers which fingerprints it covers, and computes each from the set that it received. Taking the sender's word would let a stolen machine
claim the fingerprint of the set that revokes it, hand over an empty one, and so keep its neighbours from ever asking.

With 300 real peers on three cores and no slow links, each of three revocations reached all within 0.42 s of the first. The command took 1.6 to 2.0 s to hear that all had stored it.
With 900 idle peers there, one took 1.7 s and 3.8 s. All 900 had accepted the token before, and all refused it afterwards.

## When the revoked machine speaks first

That argument holds for honest senders. A revoked machine leaves its own revocation out, and an empty disk that hears it first believes it.
The same attack cancelled anyone's job that way. Such a peer cannot tell a thief and a slow fleet from a friend and a dead one.

| | |
|---|---|
| Wait for a second machine | Two sites of three could no longer restart without the third |
| Wait for one for some seconds | Every such restart pays them, and a thief who can delay the others for longer wins |
| Sign each order with the user's key | Tokens are bearer tokens, which the thief has seen. It could still falsify a search |
| Listen, and wipe the disk if the first machine that was heard turns out to be revoked | It was a guess, with many ways round it, and [the wipe lost acknowledged ends](bugs/revoking-a-machine-undoes-acknowledged-ends.md) |
| **Listen, and keep only what a quorum holds** | One restart of each peer that was away, and the work that it did meanwhile |

A cancellation or a deletion [waits for a quorum](bugs/revoked-machine-deletes-a-job.md). All else is taken, and [dropped again](bugs/revoked-machine-submits-through-one-peer.md) by a peer that learns of a machine's
revocation after it has succeeded, unless a quorum holds it too.

## What is left

Peers that have all missed a revocation [cannot tell a thief from the last of the fleet](bugs/a-thief-passes-for-an-operator.md).

A peer that is cut off refuses every user. So a site that has lost its uplink cannot read last quarter's answers, unless `--stale-revocations` allows that for a while.
The time is kept on its disk, since a restart must neither end nor renew it.

Peers of two sites that all missed a revocation, and are cut off together, accept the credential for reads. Closing that would take a quorum
of the keepers for every user, and then `recover` and `--without-quorum` could not be used when they are needed.
