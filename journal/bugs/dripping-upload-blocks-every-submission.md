# One planner blocked everyone's submissions, with uploads that dripped

Class 4. Fixed.

**Seen.** Uploads sent megabytes at once, and then a byte every 2 s. For 30 s all of another user's submissions got 503.

**Cause.** Bytes that came early earned time without limit, and one user's uploads could hold all the memory.

**Fix.** An upload is never more than 10 s ahead of its deadline. When a user finds no room, what others hold beyond their share is ended (`http/uploads.rs`), and the client's next try succeeds.

**Test.** `end_to_end/shares.rs`: `uploads_over_their_share_give_way_to_another_user`.

**Cost.** On a peer that is short of memory a large upload may have to start again.
