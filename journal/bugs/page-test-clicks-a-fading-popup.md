# The page's what-if test clicked a popup that was fading out

Class 5. Fixed.

**Seen.** `test_a_click_bans_or_forces_a_route_and_shows_the_proved_difference` failed 10 of 14 runs under load, and 5 of 5 on idle cores. It kept a whole release from landing.

**Cause.** The test's race. A closed popup fades for 200 ms, and the second click on "Ban it" took that popup's button and not the new one's. No hand is that quick.

**Fix.** The test waits until the old popup has gone. It asserts all that it did.

**Test.** The same one, in `tests/test_page_what_if.py`.

**Cost.** None.
