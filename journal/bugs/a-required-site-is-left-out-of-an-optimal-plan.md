# A required site was left out of an optimal plan

Class 1. Fixed.

A street had a gap of half a metre. All beyond it was an island, so its site was out of reach, though it was `required`. The answer was `optimal` at 120, where the right plan costs 2,030. A note counted the site.

`import` now refuses (`roads/stranded.rs`). It names the site, and the narrowest gap between its island and the rest, with the `--snap` that closes it.
To close the gap unasked would be a guess: it may be a river. A site with no revenue that is not marked `required` is still left out and counted, since every extract has some.

Test: `a_required_site_is_never_left_out`.
