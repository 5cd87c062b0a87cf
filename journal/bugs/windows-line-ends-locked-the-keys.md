# Windows line ends in one file of keys stopped every revocation

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** `fleet.toml` was saved with CRLF, and peers ran on it. `user revoke`, `user add`, `machine add` and `--rekey` refused, and said that it and `authority.toml` had different keys. `--rekey` also failed on a `client.toml` in UTF-16, which it only backs up.

**Cause.** The two files' certificates are compared as text, and TOML keeps the line ends within a string. The backup read its files as UTF-8.

**Fix.** Every file of keys is read with plain line ends. The backup copies bytes.

**Test.** `keys_that_windows_has_saved_still_serve` in the end-to-end `keys.rs`.

**Cost.** None.
