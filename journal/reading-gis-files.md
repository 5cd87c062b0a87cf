# Reading GIS files

**Problem.** Planners have OpenStreetMap extracts, GeoPackages and Shapefiles, in projected coordinates. `import` took only CSV and GeoJSON in degrees.
Peers also import what the page uploads, so a bad file must not take a peer down.

## Options

| | For | Against |
|---|---|---|
| GDAL and PROJ | Every format, and datum grids | A system library on 900 machines, whose memory cannot be budgeted. Not built |
| **A crate for each format** (osmpbf, shapefile, geojson, geozero over a built-in SQLite, proj4rs) | One binary | Four formats, no grids, and decoders that trust their input |

Each reader cuts its file into features first, so that a bad one can be named, and a bad road [is only a finding](reading-sheets.md). It asks a `Budget` for memory before it takes any.

## What the libraries got wrong

`crates/maps/tests/hostile.rs` imports mutants of every format and 14 bombs, and holds the heap's peak against what was asked for. One longer run, of 240,000 mutants, found nothing more.
It does not see SQLite's own heap.

| Found | Now |
|---|---|
| One damaged count in a Shapefile of 300 bytes reserved 34 GB | Counts are held against the record's length first |
| A damaged length in a PBF reserved 40 MB | That much is asked for beforehand |
| 100,000 bad rows took 87 MB, where 54 were asked for | A row pays for its finding |

A Shapefile's `.prj` has no code, and does not say where an old datum lies. So its datum is looked up by name in [EPSG's registry](bugs/datum-shift-left-out.md), and refused if that fails.

## Figures

Liechtenstein's roads, put by GDAL into seven systems as GeoPackage and as Shapefile, give the same optimum to the centimetre in all 14 (83,959.83 m for its 43 places).
GDAL's validator passes the GeoPackages that are written. It measures one plan's cables as 95,597.18 m, where the bill says 95,597.12.

A grid of 1,001,112 roads with four attributes each, and 20,000 sites, on one shared core, one run each:

| Format | Size | Time | Peak memory |
|---|---|---|---|
| GeoJSON | 210 MB | 11.4 s | 1.04 GB |
| GeoPackage | 180 MB | 14.3 s | 1.06 GB |
| Shapefile | 338 MB | 11.7 s | 1.18 GB |
