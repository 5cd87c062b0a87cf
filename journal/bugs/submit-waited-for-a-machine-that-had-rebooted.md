# `submit` waited for a machine that had lost power and come back

Class 5. Fixed.

**Seen.** A country's first peer lost power before the job was acknowledged, and was back at once. The job ended, and `submit` still waited 210 s later, when it was stopped.

**Cause.** The client had sent all, so nothing drew a reset. Its probes open new connections, which the new peer answered. A large file's reply is waited for over an hour, and by the Python package for ten minutes.

**Fix.** Both clients' sockets have TCP keepalive, every 5 s. The reset then sends the request to the next peer, with the same ticket.

**A first mend was too slow.** It set only the time to the first question. On real machines the peer answered that one, and lost power 7 s later. Linux asked again after its default of 75 s.

**Test.** api: `a_silent_connection_is_asked_about_again_and_again` reads the socket's settings. A process that is killed closes its connections, so the rest takes a machine that loses power: see [the fourth run](../where-the-time-goes.md#the-fourth-run).
