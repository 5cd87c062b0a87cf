# A fleet that had fallen behind stayed so, since its peers repeated their questions

Class 5. Fixed.

**Seen.** In `sites-wiped-in-turn` of the check of the promises, with the seeds 755142242 and 227990630 (P20). That is 54 peers on three cores, where a site is wiped every 30 s.
All three sites refused nearly every read, long after the new keepers were in place, and named no keeper as silent. Where other work left the fleet two cores, that went on for 63 and 207 s after the last wipe, which broke P21 too.

**Cause.** The protocol's threads took 69% of the CPU and the searches 6%, so it was not the solver. We counted the messages by kind. They rose from 7,000 a second to 17,000, and up to 60% were canvasses between the sites, and their answers.

Those pass through two gateways, which were seconds behind. A poll or a canvass was repeated every 0.4 to 1 s all the same, and each keeper answered each copy.
Then the request gave up after 3 s, its answers came too late to count, and its client began again.

**Fix.** A peer times the answers of each site (`answers/pace.rs`). It repeats a question there only after twice their mean, or 2.5 s at most. Each answer is timed from the last copy, so a loss does not pass for a delay.
While some site takes over 0.4 s, a request waits 5.5 s, as it does for slow disks. What counts as a vote or a quorum is unchanged.

Canvasses fell from 10,000 messages a second to 2,500 at their worst. On three idle cores both seeds held, and refusals ended within 7 s of each restart.
On two, played in turn with the runs above, they refused for 17 and 27 s. So [a fleet with too little CPU can still take over 15 s](starved-peers-refuse-for-too-long.md).

**Test.** `no_question_is_repeated_while_its_answer_is_on_its_way` and the two after it, in `sim/src/tests/starved.rs`.

**Cost.** For 10 s after late answers, a question that was lost is repeated up to 2.5 s later, and a peer without a quorum refuses after 5.5 s. A change then waits that long twice at most, for its canvass and its poll.

**Tried.** At first a request waited longer only for 2.5 s after a late answer. One whose question was then lost was refused before its repeat could be answered.
