# `export` and `init` did not sync the folder that they had just made

Class 2. Fixed.

**Seen.** Their files were synced, but the new folder never was into its parent. A power cut could take a backup away after its jobs were forgotten, or an authority after its keys were handed out.

**Cause.** They called `create_dir_all`. So did `--layers`, saved runs and rekeying.

**Fix.** All use `durable::create_folder`.

**Test.** `a_new_folder_is_synced_into_its_parent`, in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** One sync a new folder.
