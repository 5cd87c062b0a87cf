# Dates that are plain numbers were misread

Class 1. Fixed. Found by an outside test with 36 layers of schemas that are not listed.

**Seen.** Planned cable was free, where `RFS_DATE` had Excel's day numbers. Demolished houses were served, where the Swiss register's `GABBJ` had a year for a few of them.
ArcGIS's `INSERVICEDATE` was asked about, but as hundreds of numbers, and any answer was then taken, even one that fitted no row.

**Cause.** Such columns have many values, like measurements. Milliseconds were known only if they ended in `000`. An answer about a column with over 256 values was not held against the rest.

**Fix.** Under a heading with `date`, a number of 5, 9 to 10 or 12 to 13 digits is a date. Three of 27 further layers had milliseconds under `Expire` or `aanlegdatum`, so those of 1990 to 2100 count under any heading that does not end in `id`. A column of years that has blanks has kinds under any heading. An answer must fit some feature (`kinds/answers.rs`).

**Test.** The last four in `maps/tests/imports/questions.rs`.

**Cost.** A year of construction that some houses lack is now asked about. Day numbers under a heading in another language still pass for measurements, since they look like any id.
