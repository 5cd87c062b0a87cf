# A KML's late declaration crashed the import

Class 5. Fixed. Found by reading the code.

**Seen.** `import` panicked on a KML in ISO-8859-1 with blank lines before its declaration.

**Cause.** The XML library can change its encoding only within the first bytes, and asserts that.

**Fix.** The encoding is found first, and the file is then decoded in one call.

**Test.** `a_kmls_declaration_may_end_late` in `crates/maps/tests/imports/exports.rs`.

**Cost.** A KML that is not in UTF-8 is held twice, within what was already set aside for it.
