# `Opening Cost` was not read as `opening_cost`

Class 1. Fixed. Found by respelling a sheet of exchanges in 63 ways.

**Seen.** Every candidate was free, in a plan called `optimal`. `import` only listed the column among those that change nothing.

**Cause.** Headings were compared without their case, but with their spaces. Until 0.6 every documented heading of a site was one word.

**Fix.** A heading of several words matches with any spaces or punctuation, if no column has its exact spelling. Ids and names stay exact, so that a plan's sites keep theirs.

**Test.** `openings::an_exchange_opens_only_if_that_pays`, in `maps`.
