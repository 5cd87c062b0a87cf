# Ordinary files were refused, or got advice that could not be followed

Class 5. Fixed.

**Seen.** The outside tests of formats, callers, bids and rules found four. A GeoJSON sequence of one feature was refused. So was GeoJSON in UTF-16, but only over HTTP. A sheet of equipment was told to use flags of `import`. An `A` line for a junction was ignored unsaid.

**Cause.** The lone feature was parsed with its separator. Each caller decoded JSON for itself. Messages did not know their command. Nothing held `A` lines against the sites.

**Fix.** `gis::unpacked` decodes for every caller. `Account::advise` names a flag only in an import. An idle `A` line gets a note, and no refusal, since stored instances must still open.

**Cost.** None.

**Test.** `crates/maps/tests/imports/advice.rs`.
