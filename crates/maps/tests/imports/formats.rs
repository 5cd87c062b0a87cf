//! Every format, and coordinate systems against what PROJ makes of them.

use crate::files;
use crate::town::{Town, dataset, degrees, layer, line, lines, point, sites};
use gridwise_maps::gis::{Crs, Dataset};
use gridwise_maps::{Budget, Import};
use serde_json::json;

#[test]
fn every_format_gives_the_same_plan() {
    for roads in files::all() {
        let plan = Town { roads, sites: files::SITES.into(), ..Town::default().all_roads() }.plan();
        plan.assert_costs(files::METRES);
        assert_eq!([plan.those("class", "residential").len(), plan.those("class", "Straße").len()], [1, 1]);
    }
}

/// A Shapefile does not say where an old datum lies, which is a hundred metres off or more.
#[test]
fn projected_coordinates_land_within_a_few_metres() {
    let ed_50 = r#"PROJCS["ED_1950_UTM_Zone_32N",GEOGCS["GCS_European_1950",DATUM["D_European_1950",SPHEROID["International_1924",6378388.0,297.0]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]],PROJECTION["Transverse_Mercator"],PARAMETER["False_Easting",500000.0],PARAMETER["False_Northing",0.0],PARAMETER["Central_Meridian",9.0],PARAMETER["Scale_Factor",0.9996],PARAMETER["Latitude_Of_Origin",0.0],UNIT["Meter",1.0]]"#;
    let greek = [
        ("ED_1950_UTM_Zone_32N", "Greek_Grid"),
        ("European_1950", "GGRS_1987"),
        ("6378388.0,297.0", "6378137.0,298.257222101"),
        ("9.0]", "24.0]"),
    ];
    let greek = greek.iter().fold(ed_50.to_owned(), |text, (old, new)| text.replace(old, new));
    let etrf = r#"GEOGCS["ETRF97",DATUM["European_Terrestrial_Reference_Frame_1997",SPHEROID["GRS_1980",6378137.0,298.257222101]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]]"#;
    let atlas = r#"PROJCS["NAD27_US_National_Atlas_Equal_Area",GEOGCS["GCS_North_American_1927",DATUM["D_North_American_1927",SPHEROID["Clarke_1866",6378206.4,294.978698213898]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]],PROJECTION["Lambert_Azimuthal_Equal_Area"],PARAMETER["latitude_of_center",45.0],PARAMETER["longitude_of_center",-100.0],PARAMETER["false_easting",0.0],PARAMETER["false_northing",0.0],UNIT["Meter",1.0]]"#;
    for (system, projected, expected) in [
        ("EPSG:32719", [282855.808, 6684625.755], [-71.25, -29.95]),
        ("EPSG:2056", [2757870.359, 1223096.059], [9.52, 47.14]),
        ("EPSG:27700", [434039.457, 289239.281], [-1.5, 52.5]),
        ("EPSG:31467", [3514173.577, 5629415.787], [9.2, 50.8]),
        ("EPSG:3857", [2771855.321, 8444400.93], [24.9, 60.2]),
        ("EPSG:2263", [989791.457, 212522.519], [-73.98, 40.75]),
        ("EPSG:2154", [652301.565, 6861302.726], [2.35, 48.85]),
        // These have no shift in the table, or no place in it, or count in grads.
        ("EPSG:5683", [3476024.038, 5552373.605], [8.6638, 50.1071]),
        ("EPSG:5178", [954090.434, 1951725.960], [126.978, 37.5665]),
        ("EPSG:4807", [0.017437552, 54.285188068], [2.3522, 48.8566]),
        ("EPSG:26714", [620935.9, 3348858.4], [-97.7431, 30.2672]),
        ("EPSG:9377", [4881143.1, 2078651.3], [-74.0721, 4.711]),
        // Its meridian is not quite Ferro's outside Austria.
        ("EPSG:4805", [38.128200922, 44.799938319], [20.46, 44.8]),
        ("EPSG:4805", [34.037870260, 48.200499761], [16.37, 48.2]),
        // These are drawn on a sphere.
        (atlas, [1021794.016, -267236.600], [-87.6, 41.9]),
        ("EPSG:2163", [1021792.479, -267235.249], [-87.6, 41.9]),
        (&greek, [475920.265, 4203764.699], [23.7275, 37.9838]),
        (etrf, [8.6638, 50.1071], [8.6638, 50.1071]),
        (ed_50, [512554.376, 6206304.545], [9.2, 56.0]),
    ] {
        assert_lands(system, projected, expected);
    }
}

const LAMBERT_93: &str = r#"PROJCS["RGF_1993_Lambert_93",GEOGCS["GCS_RGF_1993",DATUM["D_RGF_1993",SPHEROID["GRS_1980",6378137.0,298.257222101]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]],PROJECTION["Lambert_Conformal_Conic"],PARAMETER["False_Easting",700000.0],PARAMETER["False_Northing",6600000.0],PARAMETER["Central_Meridian",3.0],PARAMETER["Standard_Parallel_1",49.0],PARAMETER["Standard_Parallel_2",44.0],PARAMETER["Latitude_Of_Origin",46.5],UNIT["Meter",1.0]]"#;

#[track_caller]
fn assert_lands(system: &str, projected: [f64; 2], expected: [f64; 2]) {
    let degrees = system.parse::<Crs>().unwrap().degrees(projected).unwrap();
    assert!((0..2).all(|axis| (degrees[axis] - expected[axis]).abs() < 5e-5), "{system}: {degrees:?}");
}

#[test]
fn a_systems_parameters_beat_its_name_and_its_code() {
    let named = LAMBERT_93.replace("RGF_1993_Lambert_93", "RGF93 v1 / Lambert-93");
    let tagged = LAMBERT_93.replace("1.0]]", r#"1.0],AUTHORITY["EPSG","2154"]]"#);
    for text in [LAMBERT_93, &named, &tagged, &LAMBERT_93.replace("RGF_1993_Lambert_93", "Web_Mercator")] {
        assert_lands(text, [7e5, 66e5], [3.0, 46.5]);
        assert_lands(&text.replace("700000", "600000"), [6e5, 66e5], [3.0, 46.5]);
        assert_lands(&text.replace("Meridian\",3.0", "Meridian\",5.0"), [7e5, 66e5], [5.0, 46.5]);
        assert_lands(
            &text.replace(r#""Meter",1.0"#, r#""Foot",0.3048"#),
            [7e5, 66e5 + 364_700.0],
            [3.0, 47.500809],
        );
    }
    // GDAL 2 wrote this, which is on a sphere by its name alone.
    let web = r#"PROJCS["WGS_84_Pseudo_Mercator",GEOGCS["GCS_WGS_1984",DATUM["D_WGS_1984",SPHEROID["WGS_1984",6378137,298.257223563]],PRIMEM["Greenwich",0],UNIT["Degree",0.017453292519943295]],PROJECTION["Mercator"],PARAMETER["central_meridian",0],PARAMETER["false_easting",0],PARAMETER["false_northing",0],UNIT["Meter",1],PARAMETER["standard_parallel_1",0.0]]"#;
    assert_lands(web, [2771855.321, 8444400.93], [24.9, 60.2]);
    assert_lands(&web.replace("easting\",0", "easting\",1e6"), [3771855.321, 8444400.93], [24.9, 60.2]);
}

/// The texts and the numbers are GDAL's.
#[test]
fn an_urban_grid_of_colombia_is_read_by_its_parameters() {
    let iso = r#"PROJCRS["MAGNA-SIRGAS / Bogota urban grid",BASEGEOGCRS["MAGNA-SIRGAS",DATUM["Marco Geocentrico Nacional de Referencia",ELLIPSOID["GRS 1980",6378137,298.257222101,LENGTHUNIT["metre",1]]],PRIMEM["Greenwich",0,ANGLEUNIT["degree",0.0174532925199433]],ID["EPSG",4686]],CONVERSION["Bogota urban grid",METHOD["Colombia Urban",ID["EPSG",1052]],PARAMETER["Latitude of natural origin",4.68048611111111,ANGLEUNIT["degree",0.0174532925199433],ID["EPSG",8801]],PARAMETER["Longitude of natural origin",-74.1465916666667,ANGLEUNIT["degree",0.0174532925199433],ID["EPSG",8802]],PARAMETER["False easting",92334.879,LENGTHUNIT["metre",1],ID["EPSG",8806]],PARAMETER["False northing",109320.965,LENGTHUNIT["metre",1],ID["EPSG",8807]],PARAMETER["Projection plane origin height",2550,LENGTHUNIT["metre",1],ID["EPSG",1039]]],CS[Cartesian,2],AXIS["northing (N)",north,ORDER[1],LENGTHUNIT["metre",1]],AXIS["easting (E)",east,ORDER[2],LENGTHUNIT["metre",1]],USAGE[SCOPE["Cadastre, engineering survey, topographic mapping (large scale)."],AREA["Colombia - Bogota DC city."],BBOX[4.45,-74.27,4.85,-73.98]],ID["EPSG",6247]]"#;
    let esri = r#"PROJCS["MAGNA_Bogota_DC_2005",GEOGCS["GCS_MAGNA",DATUM["D_MAGNA",SPHEROID["GRS_1980",6378137.0,298.257222101]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]],PROJECTION["IGAC_Plano_Cartesiano"],PARAMETER["False_Easting",92334.879],PARAMETER["False_Northing",109320.965],PARAMETER["Longitude_Of_Center",-74.1465916666667],PARAMETER["Latitude_Of_Center",4.68048611111111],PARAMETER["Height",2550.0],UNIT["Meter",1.0]]"#;
    for (text, east) in
        [(iso, 78640.515), (esri, 78640.515), (&iso.replace("92334.879", "82334.879"), 68640.515)]
    {
        let [longitude, latitude] = text.parse::<Crs>().unwrap().degrees([east, 128074.841]).unwrap();
        // To 2 cm, since the height of its plane moves this point by only 9 m.
        assert!((longitude + 74.27).hypot(latitude - 4.85) < 2e-7, "{text}: {longitude}, {latitude}");
    }
}

#[test]
fn a_compound_system_is_its_horizontal_part_and_a_code_is_its_authoritys() {
    let heights = r#"VERT_CS["NGF-IGN69",VERT_DATUM["NGF",2005],UNIT["metre",1],AUTHORITY["EPSG","5720"]]"#;
    for system in [
        "2154",
        "EPSG:5698",
        "epsg:2154+5720",
        "EPSG:2154+EPSG:5720",
        "urn:ogc:def:crs:EPSG:9.8.15:2154",
        "urn:ogc:def:crs,crs:EPSG::2154,crs:EPSG::5720",
        "http://www.opengis.net/gml/srs/epsg.xml#2154",
        "http://www.opengis.net/def/crs-compound?1=http://www.opengis.net/def/crs/EPSG/0/2154&2=http://www.opengis.net/def/crs/EPSG/0/5720",
        &format!(r#"COMPD_CS["both",{LAMBERT_93},{heights}]"#).replace(',', ",\r\n  "),
        &format!(
            r#"{LAMBERT_93},VERTCS["NGF_IGN69",VDATUM["NGF"],PARAMETER["Direction",1.0],UNIT["Meter",1.0]]"#
        ),
    ] {
        assert_lands(system, [7e5, 66e5], [3.0, 46.5]);
    }
    for system in ["NOSUCH:25832", "urn:ogc:def:crs:IAU_2015::30100", "SR-ORG:6864", "EPSG:5720", heights] {
        assert!(system.parse::<Crs>().is_err(), "{system}");
    }
}

#[test]
fn a_datum_that_nothing_places_is_refused() {
    assert!("EPSG:2062".parse::<Crs>().err().unwrap().contains("datum whose place is not known"));
}

/// A road, and a bridge over it whose ramp leads round to the road's end. Node 4 lies where node 1 does.
fn flyover(middle: usize, highway: &'static str, feature: &str) -> Town {
    let nodes =
        [[-500.0, 0.0], [0.0, 0.0], [500.0, 0.0], [0.0, -500.0], [0.0, 0.0], [0.0, 50.0], [500.0, -500.0]];
    let ways = [
        (vec![0, 1, 2], vec![["highway", "street"]]),
        (vec![3, middle, 5], vec![["highway", highway], ["bridge", "yes"]]),
        (vec![2, 6, 3], vec![["highway", "street"]]),
    ];
    let roads = files::extract(&nodes.map(degrees), &ways, feature);
    Town { roads, sites: sites(&[nodes[0], nodes[3]]), ..Town::default() }
}

#[test]
fn levels_of_an_extract_are_joined_by_a_shared_node_and_not_by_a_shared_position() {
    flyover(1, "street", "DenseNodes").plan().assert_costs(1000.0);
    flyover(4, "street", "DenseNodes").plan().assert_costs(2000.0);
}

#[test]
fn a_way_that_is_not_built_is_counted_or_used_and_history_is_refused() {
    let town = flyover(1, "abandoned", "DenseNodes");
    assert_eq!(town.plan().found("unbuilt"), ["road way/2"]);
    Town { tariffs: Some("class,price\nabandoned,1\n*,1"), ..town }.plan().assert_costs(1000.0);
    assert!(flyover(1, "street", "HistoricalInformation").fault().contains("history"));
}

#[test]
fn no_feature_attribute_or_layer_is_passed_over_without_a_word() {
    let street: &[_] = &[[0.0, 0.0], [100.0, 0.0]];
    let with = |more| Town {
        roads: lines(&[street]),
        sites: layer([point(street[0], json!({"id": "a#3"})), more]),
        ..Town::default()
    };
    assert!(with(line(street, json!({"kind": "cable"}))).fault().contains("feature 2"));
    let remarks =
        with(point(street[1], json!({"revenu": 1}))).whole().import(&Budget::unlimited()).unwrap().remarks;
    assert!(remarks.concat().contains("`revenu`"), "{remarks:?}");
    with(point(street[1], json!({"serve ": 0}))).plan().assert_costs(0.0);

    let town = Town { sites: "id,lat,lon\na#3,48,9\na,48,9\na,48,9".into(), ..with(json!(null)) };
    assert_eq!(town.plan().those("site", "a#3").len(), 1);
    let roads = Some(Dataset { layer: Some("tracks"), ..dataset(&town.roads) });
    let import =
        Import { roads: Vec::from_iter(roads), sites: vec![dataset(&town.sites)], ..Import::default() };
    assert!(import.run(&Budget::unlimited()).err().unwrap().to_string().contains("no layer `tracks`"));
    assert!(
        Town { tariffs: Some("class,price\ndrop,€1\n*,$2"), ..town }.fault().contains("a row above is in €")
    );
}

#[test]
fn extracts_that_were_put_together_have_each_building_once_and_no_way_in_two_versions() {
    let nodes =
        [[0.0, 0.0], [100.0, 0.0], [0.0, 20.0], [100.0, 20.0], [0.0, 22.0], [100.0, 22.0]].map(degrees);
    let extract = |road: Vec<usize>| {
        let house = |nodes| (nodes, vec![["building", "yes"]]);
        files::extract(
            &nodes,
            &[(road, vec![["highway", "street"]]), house(vec![2, 4]), house(vec![3, 5])],
            "DenseNodes",
        )
    };
    let town = |second| {
        let both = [extract(vec![0, 1]), extract(second)].concat();
        Town { roads: both.clone(), sites: both, ..Town::default() }
    };
    town(vec![0, 1]).plan().assert_costs(140.0);
    assert!(town(vec![0, 2, 1]).fault().contains("two versions of way 1"));
}

#[test]
fn a_gnomonic_system_is_refused_unless_it_has_one_meaning() {
    let north = r#"PROJCS["North_Pole_Gnomonic",GEOGCS["GCS_WGS_1984",DATUM["D_WGS_1984",SPHEROID["WGS_1984",6378137.0,298.257223563]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]],PROJECTION["Gnomonic"],PARAMETER["False_Easting",0.0],PARAMETER["False_Northing",0.0],PARAMETER["Longitude_Of_Center",0.0],PARAMETER["Latitude_Of_Center",90.0],UNIT["Meter",1.0]]"#;
    for text in
        [north, &north.replace("North_", "South_").replace("90.0", "-90.0"), &north.replace("90.0", "48.0")]
    {
        assert!(text.parse::<Crs>().err().unwrap().contains("gnomonic on an ellipsoid"));
    }
    assert_lands("+proj=gnom +lat_0=90 +R=6378137", [1e6, 1e6], [135.0, 77.498162]);
}
