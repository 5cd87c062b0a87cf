# A job was deleted, and no log said by whom

Class 5. Fixed.

**Seen.** A peer was killed while a DELETE waited for a second site. The job was forgotten everywhere, and no line named the user.

**Cause.** The line was written when the request ended.

**Fix.** `Entry::begin` writes and syncs a line of its own, and the change waits for that.

**Test.** `end_to_end/access.rs`: `a_change_is_logged_before_it_is_made_under_its_plain_id_and_so_is_a_malformed_request`.

**Cost.** Two lines for a change, and one sync with `--audit`. If the file fails or takes over a second, the line goes to the log as an error and the change is made:
a full disk must not stop a `forget` or a revocation.
