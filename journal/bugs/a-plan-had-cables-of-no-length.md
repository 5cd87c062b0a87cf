# A plan had cables of no length

Class 5. Fixed.

Two drops may meet a road a centimetre apart, with both feet rounded to one spot. The road between was a cable with a cost and no line, which the next import called an unreadable road. A plan of Prince Edward Island had 372 among 119,833.

A run that it touches now bears its cost (`absorb_specks` in `plan/runs.rs`). To merge the two feet in the import would have changed every instance's optimum, and left the stored ones as they were.

Test: `no_cable_is_without_length`.
