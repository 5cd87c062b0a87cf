# Cable whose `source` is a design was taken as built

Class 1. Fixed. Found by the outside test of new schemas.

**Seen.** A layer with `source` = `HLD design` was free, with no question.

**Cause.** `source` is one of our own columns, so nothing looked at its values. A merged layer's `path`, such as `proposed_duct.shp`, passed for the same reason.

**Fix.** On cable, each of those columns is asked about if a value mentions one of our statuses, as a name already was. No word was added. A design in another language still passes there.

**Test.** `statuses::a_status_is_found_however_its_heading_is_cut_or_joined`, in `maps`.
