# Small screens cut off a card and squeezed a column

Class 5. Fixed. Found by the outside test of the page.

**Seen.** At 1366 by 650 a cable's card lost its buttons. On a phone the first column of Variants and of the bill was a few letters wide.

**Cause.** A card had no greatest height, and a name could break anywhere.

**Fix.** A card takes half of the map at most, and scrolls above its buttons. A first column has a least width.

**Test.** `test_a_small_screen_has_room_for_a_cards_buttons_and_a_tables_names`, in `tests/test_page_details.py`.

**Cost.** A wide table scrolls sideways.
