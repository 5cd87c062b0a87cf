# A queued job whose file was torn left the list without a word

Class 2. Fixed.

**Seen.** `gridwise sim --seed 7301978`. A fleet of one peer acknowledged a job and crashed before it had a tree, and the job's file was torn. The next list was empty, and a quorum vouched for it.
So `export --all` would have passed, with the job left out. Any fleet did the same if the file was torn at a quorum.

**Cause.** A record with no tree, no end and no file looks like [an upload that broke off](broken-upload-haunts-the-fleet.md), which must be on no list.

**Fix.** Files are written whole, so a torn one has once been there. A keeper that finds one goes on listing the job (`listed` in `answers/surveys.rs`). A read of it is refused until a good copy comes, or the job is submitted again with its ticket.
While the fleet speaks the previous protocol, as it did in that run, a keeper cannot list what nobody could copy: there are no floors. A peer whose own file is torn then refuses a list that would lack the job.

**Test.** `a_list_in_the_previous_version_is_refused_if_it_would_lack_a_job_whose_file_is_torn` and `a_queued_job_whose_files_are_torn_stays_on_the_list_and_runs_once_it_is_sent_again` in `crates/sim/src/tests/quorum.rs`.

**Cost.** If every copy is torn, the job stays listed and unreadable until it is cancelled and forgotten. A queued job whose file somebody has deleted from every disk still passes for a broken upload.
Under the previous protocol, a peer whose own file is not torn leaves the job out for as long as a quorum's are. Each of these two has an expected failure beside those tests.
