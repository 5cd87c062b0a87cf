//! Every format, and coordinate systems against what PROJ makes of them.

use crate::files;
use crate::town::Town;
use gridwise_maps::gis::Crs;

#[test]
fn every_format_gives_the_same_plan() {
    for roads in files::all() {
        let plan = Town { roads, sites: files::SITES.into(), ..Town::default() }.plan();
        plan.assert_costs(files::METRES);
        assert_eq!([plan.those("class", "residential").len(), plan.those("class", "Straße").len()], [1, 1]);
    }
}

/// A Shapefile does not say where an old datum lies, which is a hundred metres off or more.
#[test]
fn projected_coordinates_land_within_a_few_metres() {
    let ed_50 = r#"PROJCS["ED_1950_UTM_Zone_32N",GEOGCS["GCS_European_1950",DATUM["D_European_1950",SPHEROID["International_1924",6378388.0,297.0]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]],PROJECTION["Transverse_Mercator"],PARAMETER["False_Easting",500000.0],PARAMETER["False_Northing",0.0],PARAMETER["Central_Meridian",9.0],PARAMETER["Scale_Factor",0.9996],PARAMETER["Latitude_Of_Origin",0.0],UNIT["Meter",1.0]]"#;
    for (system, projected, expected) in [
        ("EPSG:32719", [282855.808, 6684625.755], [-71.25, -29.95]),
        ("EPSG:2056", [2757870.359, 1223096.059], [9.52, 47.14]),
        ("EPSG:27700", [434039.457, 289239.281], [-1.5, 52.5]),
        ("EPSG:31467", [3514173.577, 5629415.787], [9.2, 50.8]),
        ("EPSG:3857", [2771855.321, 8444400.93], [24.9, 60.2]),
        ("EPSG:2263", [989791.457, 212522.519], [-73.98, 40.75]),
        ("EPSG:2154", [652301.565, 6861302.726], [2.35, 48.85]),
        (ed_50, [512554.376, 6206304.545], [9.2, 56.0]),
    ] {
        let degrees = system.parse::<Crs>().unwrap().degrees(projected).unwrap();
        assert!((0..2).all(|axis| (degrees[axis] - expected[axis]).abs() < 5e-5), "{system}: {degrees:?}");
    }
}
