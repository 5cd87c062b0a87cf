# Reading sheets

**Problem.** A sheet of 1,000 sites, saved by Excel on Windows, lost every row with "Straße" in it. The import counted 334 "unreadable
features" among its other findings, and exited with 0. The page then said "Optimal" and "666 of 666 sites served". Revenues written `1,200`
dropped the 300 most valuable sites in the same way.

The reader did what it was built to do: a bad feature was a finding, and failed nothing else. That is right for roads. Nobody can mend an extract of
OpenStreetMap, and a missing road only costs a detour. It is wrong for sites, which are the question that was asked.

## What to do with a bad site

| | For | Against |
|---|---|---|
| A finding, as before | A large file always imports | Nobody reads the findings of a plan that says "optimal" |
| Keep it in the plan, as not served | The counts are honest | The plan is still for other sites than the planner's, and a script sees no error |
| **Fail, and name the first five rows and the count** | No wrong plan | One bad row holds up the file |

Existing cable and areas to avoid are treated like sites, since a plan without one of them is wrong too. There is one exception. A building whose outline
was cut off by the edge of an extract cannot be mended, so it stays in the plan as left out, with no place.

Towns and sites had two readers, which is how `--towns` came to ignore `revenue`. They now have one (`sites.rs`).

## What `1,200` means

| Evidence | Taken? |
|---|---|
| Another number of the column has both marks, as `1,200.50` has | Yes |
| Another has this mark as its decimal one, as `2,5` has, and none has the other | Yes |
| Another has the other mark as its decimal one, as `2.5` has | No. It would make the number a thousand times larger on the word of one typing error |
| The coordinates have points | No. They are pasted from a geocoder, whatever the user's settings |
| The coordinates have commas | Yes, for a decimal comma |
| Cells are parted by commas | Only for a decimal point. LibreOffice parts them so in any language, and puts `"1,200"` in quotes |

Neither of the last two is enough for a revenue, which hardly ever has three decimals. Refusing every `50.004` went too far, since 0.2 read it rightly. It is read where commas part the cells, the coordinates have points, and no number of the column is like `1.200`, whose last zero is of no use in a fraction. What still passes is a German LibreOffice sheet with pasted coordinates, whose revenues have points between thousands and are never round. Anything else is refused with both readings, and `--decimal-mark` settles it. A number that an `.xlsx` or a layer holds as a number is never in doubt.

## The same fault elsewhere

These were found by reading each reader for what it passes over. Each is now refused or counted.

- A quote that is not closed, in a sheet's last column, took in all the rows after it.
- A site of several points became one site at their middle.
- A revenue with more decimals than the tariffs was rounded without a word, and a site with `serve` 0 was not counted.
- `compare` took a cost that it could not read for 0, and a damaged line of a file's legend took its site off the plan.
- The page ignored a second file that was chosen for one layer, and a peer ignored options that did not apply.
- In Python, an edge that lacks the weight that the others have weighs 1, as in NetworkX. That now warns. Since 0.6 it is [refused](bugs/an-edge-with-no-weight-cost-one.md).

An `.xlsx` brings two more ways to lose data. Its first sheet may be only half of the sites, so one of several must be named. A formula that
was never worked out looks blank, and a blank revenue means "must be served", so it is refused.

## A second attack

The inputs of the tests were run through release 0.2. Each showed its fault there: a site was dropped with exit code 0, a number was misread, or
a good file was refused. Then 24 new hostile files were tried on the mended readers, and 13 still lost something with exit code 0. Each kind now has a test.

| The file | What was lost |
|---|---|
| A quote that is not closed, in a heading, or where rows leave out their last cells | The rows after it |
| `1,200` with no quotes, before an empty last cell | The revenue was 1, and the name `200` |
| `1.200` beside `980`, in a sheet or as a layer's text | The revenue was 1.2, so the site did not pay |
| Sheets `Sites` and `Sites (2)`; two `sites.shp` in one archive; two sheets, of which one is damaged | The second half of the sites |
| A feature of the wrong shape, or of none, whose `kind` is `site` or `cable` | It passed for the other half of an earlier plan |
| A route that is drawn as an area | That route |
| Properties `Revenue` and `revenue` | The second |

Reading the code found one more: a building that OpenStreetMap has only as a point was no site.
