# `user add --json` printed plain text

Class 5. Fixed.

**Seen.** It printed `ann.toml: for ann, as planner`.

**Cause.** The flag came with the options for revoking, and the command's own line ignored it.

**Fix.** It prints the name, the role and the file as an object.

**Test.** `adding_a_user_prints_json_on_request`, in `crates/cli/tests/end_to_end/keys.rs`.

**Cost.** None.
