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

A peer remembers which fingerprints it covers, and computes each from the set that it received. Taking the sender's word would let a stolen machine
claim the fingerprint of the set that revokes it, hand over an empty one, and so keep its neighbours from ever asking.

With 300 real peers on three cores and no slow links, each of three revocations reached all within 0.42 s of the first. The command took 1.6 to 2.0 s to hear that all had stored it.
With 900 idle peers there, one took 1.7 s and 3.8 s. All 900 had accepted the token before, and all refused it afterwards.

## What is left

Peers of two sites that all missed a revocation, and are cut off together, accept the credential. Closing that would take a quorum
of the keepers for every user, and then `recover` and `--without-quorum` could not be used when they are needed.
The shared token is excused altogether, so that a trial's lone peer still says what it is waiting for.
