# Lower revenue was called a saving

Class 1. Fixed.

With `--revenue-factor 0.8`, Lauf "costs 295247.51 less, and that is proved", while its margin fell from 8.59 to 5.10 million. A cost includes the revenue forgone, so two costs differ by money only if as much revenue is on offer in both.

A difference now has `spent_change` and `margin_change`, in `what-if`, `compare`, Python and the page. Where the revenue on offer differs, the words and the tables on the screen give only those.
The margin is all revenue on offer less the cost, so its change is proved, or bounded, just when the cost's is. `cost_change` stays in the JSON and the CSV for the programs that read it, beside `same_revenues`.

Test: `lower_revenue_is_no_saving`.
