# Data as it is published

## The problem

0.5 took one file of roads and one of sites, in the formats of a desktop GIS. A country does not come so. Overture is GeoParquet, Microsoft's buildings have a feature on each line and are in gzip, the US Census publishes by county and
Ordnance Survey by tile, and a carrier's exchanges come from another system than its addresses. Each needed GDAL first, and some refusals named a false cause.

## Formats

| Format | Read by | Note |
|---|---|---|
| GeoParquet | `parquet`, by its API of rows, without Arrow | Groups of rows are read side by side. Nested values become JSON with no nulls, which is what Overture's own GeoJSON has, so its schema needed no change. Shapes must be WKB |
| FlatGeobuf | `flatgeobuf`, without its HTTP client | It feeds the same builder of shapes as WKB does |
| A feature on each line | The reader of GeoJSON | A second value after the first makes it a sequence. Two collections in a row are still refused |
| gzip | `flate2`, before the format is told | It may grow 500 times, as an archive may |
| File Geodatabase and the rest | None that is well kept | The refusal gives the `ogr2ogr` line |

`parquet` 60 brings a second `zstd` and moves `zstd-sys`, whose output is in stored files. So it stays at 59 until both can move together.

Plans go out as GeoParquet, with the head in the file's metadata so that it serves as `--start` and `--existing`, and as Shapefiles in one archive. Loose Shapefiles would be a dozen names that the user never typed, any of which might be hers.

## Files that overlap

Roads were easy: the set that drops a street drawn once for each direction now spans all files.

Sites need a rule, and `import/sites.rs` has it.

| Two sites in two files | Are |
|---|---|
| One id, within a metre | One site. If their terms differ, the import fails, since neither file can be preferred |
| One id, further apart | Two, and the second is renamed, as within one file |
| Either has no id, and they have the very same place, name and terms | One, matched one to one, so two flats at a place in both files stay two |
| Two ids at one place | Two |

An id that equals its row's number counts as none. Otherwise the first rows of all tiles would be namesakes.

Taking all layers of an archive that have the same columns was not chosen: `roads` and `planned_roads` have them too. The user names them, as `FILE:*_RoadLink`.

## Left

Each file is asked about [its kinds](asking-once.md) by itself, so a hundred tiles of an unknown schema give a hundred questions, which one flag answers. `--barriers` and `--avoid` take one file. All files are held in memory at once.
