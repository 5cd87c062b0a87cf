# A peer that restarts beside a long batch falls ever further behind

Class 5. Open. Found by the outside test of overload.

**Seen.** Six peers on nine cores ended 110 tiny jobs a second, with 1,000 unfinished. One that was down for 10 s refused every read for as long as the batch lasted, in three runs of three. Its protocol's thread took a whole core.

**Cause.** Not proved. A job whose file has yet to come counts as running, and only submissions are held to 1,000 of those. Every sweep walks them all, so a peer that is behind gets slower.

**Tried.** `Downloads::keep_only` walked every download in each job's turn, which took the square. It now looks only at that job's. Whether that is enough is unknown: on five cores the scene shows neither with nor without it. With a longer absence and a starved thread the profile is flat, with no function of ours over 3%. The next step is to take up only so many missed jobs at a time.

**Test.** `test_a_peer_that_was_away_during_a_batch_soon_answers_reads` plays a smaller scene as an expected failure. It failed once on overloaded cores, and passed once on quiet ones.
