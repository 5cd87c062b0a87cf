# A plan's Shapefiles lost their headings

Class 5. Fixed.

**Seen.** In the outside test of formats, a plan with rings was asked about its own `premises_d`. Two headings that share ten letters could not carry a rent into the next quarter.

**Cause.** Cut headings were listed by hand, and nothing knew the numbered ones.

**Fix.** Each layer has a file `.headings` with its whole headings, which is read back. Without it, as from 0.6, a plan's own columns are known by their first ten letters.

**Cost.** One more small file for each layer.

**Test.** `crates/maps/tests/imports/advice.rs`.
