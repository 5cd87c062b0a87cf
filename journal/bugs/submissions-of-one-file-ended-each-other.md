# Submissions of one file ended each other's uploads

Class 5. Fixed. Found by the outside test of callers.

**Seen.** Five commands sent one file of 9 MB with five gaps. They sent twice the bytes, and some exited with 4.

**Cause.** A peer kept one upload for each credential and hash, and a later request took it over.

**Fix.** The ticket is part of the key. A client that names its ticket is told only of its own upload and of idle ones.

**Cost.** A command that is run again before the peer has noticed that its line is dead, which takes 10 s at most, begins anew.

**Test.** `submissions_of_one_body_leave_each_others_uploads_alone`, end to end.
