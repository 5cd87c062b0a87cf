# An instance that was saved again lost its legend, or was refused for its start

Class 1. Fixed.

**Seen.** With CR line ends or indentation the premises were lost, and `curve` proved another plan. With a byte order mark or a first comment, a variant's start was an unknown section. Found by the outside test of clients.

**Cause.** The legend and the start each had a stricter idea of a line than the graph has.

**Fix.** Both take the lines that the graph's reader takes.

**Test.** `an_instance_keeps_its_legend_and_its_start_however_an_editor_saves_it` in `crates/maps/tests/imports/edits.rs`.

**Cost.** None.
