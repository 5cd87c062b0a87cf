# A well fleet refused a batch, and blamed a link

Class 5. Fixed. Found by the outside test of overload.

**Seen.** Of 250 files of 500 kB, 163 submissions got "Mend the link" or "no quorum". So did 230 of 400 files of 1.1 MB whose jobs were easy.

**Cause.** A submission's deadline was a guess at the links' queue. It rounded each file down to whole MiB, and left out solved jobs and other peers' clients.

**Fix.** The guess is deleted. A submission's own allowance begins again whenever its peer hears that any waiting file has reached a second site (`Register::wait_behind`). To wait for as long as a quorum answers would be simpler, but a fleet whose other disks are full would then never refuse. A refusal names the job that may yet come of it.

**Cost.** A file that can never cross is refused only once the other files stop crossing, or after five minutes.

**Test.** `queueing.rs` in `sim`.
