# A body that lacked the hash in its header became a job

Class 5. Fixed. Found by the outside test of large jobs.

**Seen.** A file changed between its hashing and its sending. The reply was 200, and the job was proved for the wrong file.

**Cause.** The hash was checked only if the body had come in several requests.

**Fix.** It is checked whenever it is given.

**Cost.** One BLAKE3 pass over a named upload.

**Test.** `the_rest_of_an_upload_is_refused_without_its_beginning_or_after_another`, end to end.
