# An upload that broke off kept its memory, and its user's share

Class 4. Fixed. Found by the outside test of clients' histories.

**Seen.** After six such uploads an idle peer had grown by 29 MiB, and refused a file that it had taken before. After one at priority 4, its user's search got under 5% of the fleet, and not half.

**Cause.** A download with no source kept its chunks, and a job with no file was weighed like any other.

**Fix.** A download that nobody has offered for 20 s is dropped. A job takes from its user's share only once its file is here, or two sites have stored it.

**Cost.** A copy that is cut off for longer begins again. The job's small record still stays, since a retry may yet bring the file.

**Test.** The last but one in `crates/protocol/src/spread/download/tests.rs`, and the one in `schedule/pool/shares.rs`.
