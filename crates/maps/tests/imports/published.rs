//! A published schema is known by its headings, and imports with no question.

use crate::questions::{answered, homes};
use crate::saved::{DIRECT, ROUND, block};
use crate::sheets::{assert_refused, town};
use crate::statuses::{cables, road};
use crate::town::{Metres, Town, area, feature, layer, line, sites};
use serde_json::{Value, json};

/// The plan costs 100 if the first is dug, and else 300.
fn roads(direct: Value, round: Value) -> Town {
    let tariffs = Some("class,price\nmotorway,never\ndrop,50\n*,1");
    Town { roads: layer([line(&DIRECT, direct), line(&ROUND, round)]), tariffs, ..road(json!({})) }
}

#[test]
fn only_what_a_publisher_calls_a_road_is_dug() {
    let tiger = |code| json!({"MTFCC": code, "ROADFLG": "Y", "FEATCAT": "S"});
    let topo = |kind, state| json!({"NATURE": kind, "IMPORTANCE": "5", "ETAT": state, "POS_SOL": "0"});
    let british = |class| json!({"road_classification": class, "form_of_way": "Single Carriageway"});
    for (road, others) in [
        (tiger("S1400"), ["H3010", "R1011", "P0001", "S1100"].map(tiger).to_vec()),
        (
            topo("Chemin", "En service"),
            vec![topo("Bac ou liaison maritime", "En service"), topo("Chemin", "En projet")],
        ),
        (british("B Road"), vec![british("Motorway")]),
    ] {
        roads(road.clone(), road.clone()).plan().assert_costs(100.0);
        others.into_iter().for_each(|other| roads(other, road.clone()).plan().assert_costs(300.0));
    }
    assert_refused(roads(topo("Téléphérique", "En service"), topo("Chemin", "En service")), "`Téléphérique`");
    answered(roads(tiger("R1011"), tiger("S1400")), &["dig mtfcc=R*", "dig mtfcc=S1400"])
        .plan()
        .assert_costs(100.0);
}

#[test]
fn a_publishers_tunnel_gets_no_drop() {
    let cost =
        |direct| Town { sites: sites(&[DIRECT[0], [50.0, 5.0]]), ..roads(direct, json!({})) }.plan().cost;
    let tunnel = cost(json!({"form_of_way": "Single Carriageway", "road_structure": "Road In Tunnel"}));
    assert!(tunnel == cost(json!({"tunnel": "yes"})) && tunnel > cost(json!({})));
}

#[test]
fn only_what_a_publisher_calls_built_is_free() {
    let grace = |state| cables(&[json!({"cm_avct": state, "cm_statut": "PRO", "cm_typ_imp": 7})]);
    grace("E").plan().assert_costs(0.0);
    grace("C").plan().assert_costs(100.0);
    assert_refused(grace("Z"), "`cm_avct`: `Z`");
    let span = |status| cables(&[json!({"status": status, "transmissionMedium": ["fibre"], "phase": "one"})]);
    span("inactive").plan().assert_costs(0.0);
    span("underConstruction").plan().assert_costs(100.0);
}

#[test]
fn only_what_a_register_calls_a_premise_is_served() {
    let bag = |status| json!({"identificatie": "0999100000000001", "status": status, "gebruiksdoel": "woonfunctie"});
    homes(bag("Pand in gebruik"), bag("Verbouwing pand")).plan().assert_costs(100.0);
    homes(bag("Pand in gebruik"), bag("Pand gesloopt")).plan().assert_costs(50.0);
    assert_refused(
        homes(bag("Pand in gebruik"), bag("Bouwvergunning verleend")),
        "`Bouwvergunning verleend`",
    );
    for (last, cost) in [(",P", 100.0), (",A", 0.0), ("2019-05-01,P", 0.0)] {
        let rows = format!(
            "ADDRESS_DETAIL_PID,LATITUDE,LONGITUDE,DATE_RETIRED,ALIAS_PRINCIPAL\nA,48,9,,P\nB,48,9.00134,{last}\n"
        );
        town(rows).plan().assert_costs(cost);
    }
    let house = json!({"osm_way_id": 1, "building": "yes"});
    homes(house, json!({"osm_way_id": 2, "landuse": "forest"})).plan().assert_costs(50.0);
    assert_refused(
        homes(json!({"osm_id": 1, "building": "school"}), json!({"osm_id": 2, "amenity": "school"})),
        "`building`",
    );
}

#[test]
fn a_building_that_is_written_twice_or_with_its_middle_is_one_outline() {
    let walls = [0.0, 90.0].map(|east| area([east, -30.0], [east + 10.0, -10.0], json!({"building": "yes"})));
    let ring = |own: &Value| own["geometry"]["coordinates"][0].clone();
    let right = Town { sites: layer(walls.clone()), ..block() }.plan().cost;
    let lines = walls.iter().map(|own| feature("LineString", ring(own), json!({"building": "yes"})));
    Town { sites: layer(lines.chain(walls.clone())), ..block() }.plan().assert_costs(right);
    let row = |own: &Value| {
        let corners =
            Vec::from_iter(ring(own).as_array().unwrap().iter().map(|at| format!("{} {}", at[0], at[1])));
        format!("{},{},200,0.8,\"POLYGON(({}))\"\n", ring(own)[0][1], ring(own)[0][0], corners.join(","))
    };
    let sheet = format!(
        "latitude,longitude,area_in_meters,confidence,geometry\n{}",
        String::from_iter(walls.iter().map(row))
    );
    Town { sites: sheet.into(), ..block() }.plan().assert_costs(right);
}

#[test]
fn ends_meet_only_if_their_levels_or_their_nodes_agree() {
    let (west, middle, north, south) = ([-300.0, 0.0], [0.0, 0.0], [0.0, 400.0], [0.0, -400.0]);
    let links: [&[Metres]; 4] =
        [&[west, middle], &[middle, [900.0, 0.0], [900.0, 400.0], north], &[south, middle], &[middle, north]];
    let cost = |[first, last]: [&str; 2], ends: [[u8; 2]; 4]| {
        let roads = layer(
            links.iter().zip(ends).map(|(link, ends)| line(link, json!({first: ends[0], last: ends[1]}))),
        );
        Town { roads, sites: sites(&[west, north]), ..Town::default() }.plan().cost.round()
    };
    for headings in
        [["startGradeSeparation", "endGradeSeparation"], ["start_grad", "end_grade_"], ["F_ZLEV", "T_ZLEV"]]
    {
        assert_eq!(cost(headings, [[0, 0], [0, 0], [0, 1], [1, 0]]), 2500.0, "{headings:?}");
        assert_eq!(cost(headings, [[0, 1], [1, 0], [0, 1], [1, 0]]), 700.0, "{headings:?}");
    }
    for headings in [["start_node", "end_node"], ["source", "target"]] {
        assert_eq!(cost(headings, [[1, 2], [2, 3], [4, 5], [5, 3]]), 2500.0);
        assert_eq!(cost(headings, [[1, 2], [2, 3], [4, 2], [2, 3]]), 700.0);
        // Two lines are drawn against their direction, and one is from another tile.
        assert_eq!(cost(headings, [[1, 2], [2, 3], [2, 4], [3, 2]]), 700.0);
        assert_eq!(cost(headings, [[1, 9], [2, 3], [4, 2], [2, 3]]), 700.0);
    }
}
