# What a line is, in every schema

*Published schemas have since become [files of data, and any other layer is asked about](asking-once.md).*

## The problem

0.3 read an `.osm.pbf` by its tags, and took every line of any other layer for a road. But most layers are OpenStreetMap in
other clothes. GDAL's `lines` has streams and fences beside the roads, and packs `bridge` into `other_tags`. Overture has ferries
and railways, and a bridge is a range within a segment. All gave a proven optimum of the wrong map, with exit code 0.

To measure it, four extracts (© OpenStreetMap contributors) were converted and solved with one sheet of tariffs: Liechtenstein
with its 43 places, and three towns with every 20th building. GDAL's forms were made by `ogr2ogr` 3.6. Geofabrik's, Overture's and
OSMnx's were imitated by a script from those, so **no real download of these three was tried.**

| Optimum, against the same ways as a PBF | Liechtenstein | Lauf | Andorra | Aachen |
|---|---|---|---|---|
| 0.3, GDAL's `lines` | -1.1% | +0.3% | -1.1% | +8.2% |
| 0.3, Geofabrik's schema, rivers and rails in the same layer | +13.8% | +0.6% | +1.3% | +0.9% |
| 0.3, Overture's, ways merged end to end | -0.3% | -0.4% | -0.2% | +16.2% |
| 0.3, a PBF with locations on ways (against the plain one) | -99% | -7% | -96% | +78% |
| Tags translated: GDAL's (GeoPackage, GeoJSON, Shapefile, JSON tags) and Geofabrik's | 0 | 0 | +0.06% | 0 |
| And shared vertices are junctions. Also OSMnx's, and Overture's with one segment a way | 0 | 0 | 0 | 0 |
| Overture's, ways merged end to end, with ranges | 0 | -0.10% | 0 | +0.02% |

0 means within 0.15 in millions. The last row is not zero although the same tags, unmerged, give zero. In Lauf some drops differ: a site's
"nearest 3 roads" still depend a little on where one way ends and the next begins.

## The design

`tags/` puts every schema in OpenStreetMap's tags, and `Tagged::meaning` decides from those alone. Tariffs, levels, barriers,
variants and plans never learn of a schema. The alternative, to teach each of them each schema, was not built: it is five places, and
no attribute of a whole feature can say "a bridge from 20% to 60%".

- **A shared vertex.** In a PBF a shared node is a junction on whatever level, while in a layer two levels that pass through
  one position were left apart. An export has lost its node ids. In seven extracts, 113 such positions were one node and none was two. So a
  line with an OSM id, or Overture's `connectors`, is joined as in the PBF. That was Andorra's last 0.06%.
- **`lines` is not the whole map.** GDAL puts a way round a square in `multipolygons`. Without those Andorra costs 0.03% more,
  and Aachen 0.13% *less*. A GeoPackage that has that layer is read for them too, and then gives the PBF's optimum to the cent.
  Geofabrik's archive is read for its railways and waterways in the same way.
- **A Shapefile cuts `other_tags` at 254 bytes,** for 16 of Andorra's roads. To refuse the file would be useless. GDAL's `z_order`
  was computed from all the tags, and gives back a lost bridge or tunnel. Where it may be a bridge or only a layer, it counts as a bridge.
- **Overture's `primary` with the subclass `link` becomes `primary_link`.** Keeping the class beside it would let the row for `primary`
  price it, which the PBF's does not.
- **`highway=construction` stays a road,** as 0.3 documented: it can be dug. A cable under construction is not there.
- **`inactive` cable is built.** The first guess was the opposite. The Open Fibre Data Standard means by it a span that is complete and not lit.
- **A status that is not known counts as built,** and is reported. To refuse it would stop every inventory with codes of its own.
- **`class=planned` stays a road.** The first version skipped it, and an older test said why not: planners draw their own routes so.

## Packed PBFs

`osmpbf` knows only zlib, and keeps its blob type private. Blocks are now unpacked by `flate2`, `lz4_flex` or `zstd`, and handed to
it as stored ones. That also replaced the pass that unpacked the whole file once just to find its largest block.

## Not recoverable

Geofabrik's files leave out some classes of way, and do not say that a stream is in a culvert. OSMnx's simplified edges say that some part is a bridge, but not which.
