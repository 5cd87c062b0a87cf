# A tariff above a blank row was a title, and a title with an amount was refused

Class 1. Fixed. Found by a comparison with 0.4.

**Seen.** `drop,30`, a blank row and then `class,price` lost the price of drops. `Budget,50000 EUR` in the same place was refused, though 0.4 read that sheet.

**Cause.** A blank row and a currency decided which was meant.

**Fix.** In a sheet with a column for the class, the roads decide. Such a row is refused if it is for drops, cable, a fee, anything, or a class that some road has. Any other prices nothing on either reading.

**Test.** `a_row_above_the_tariffs_is_a_title_unless_it_would_price_something` in `crates/maps/tests/imports/accounts.rs`.

**Cost.** That refusal comes once the roads are read.
