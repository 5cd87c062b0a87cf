# `submit` waited for a machine that had lost power and come back

Class 5. Fixed.

**Seen.** A country's first peer lost power before the job was acknowledged, and was back at once. The job ended, and `submit` still waited 210 s later, when it was stopped.

**Cause.** By reading: the client had sent all, so nothing drew a reset. Its probes open new connections, which the new peer answered. A large file's reply is waited for over an hour.

**Fix.** The client's sockets have TCP keepalive after 5 s. The reset then sends the request to the next peer, with the same ticket.

**Test.** None: a process that is killed closes its connections, so it takes a machine that loses power.
