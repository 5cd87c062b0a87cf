//! A heading that looks familiar does not vouch for values that nothing reads.

use crate::questions::{answered, homes};
use crate::saved::{DIRECT, ROUND};
use crate::sheets::{assert_refused, town};
use crate::statuses::{ASKED, cables, road};
use crate::town::{Town, layer, line};
use serde_json::{Value, json};

/// The plan costs 100 if the first is dug, and else 300.
fn roads(direct: Value, round: Value) -> Town {
    Town { roads: layer([line(&DIRECT, direct), line(&ROUND, round)]), ..road(json!({})) }
}

#[test]
fn a_sheet_has_our_statuses_as_a_layer_does() {
    let sheet = |first, last| town(format!("lat,lon,Status\n48,9,{first}\n48,9.00134,{last}\n"));
    sheet("constructed", "demolished").plan().assert_costs(0.0);
    assert_refused(sheet("Active", "Retired"), "`Retired`");
    assert_refused(sheet("signed", "cancelled"), "`signed`");
    answered(sheet("Active", "Retired"), &["serve all"]).plan().assert_costs(100.0);
    town("lat,lon,status,serve\n48,9,,1\n48,9.00134,demolished,1\n").plan().assert_costs(100.0);
}

#[test]
fn one_weak_heading_claims_no_schema() {
    cables(&[json!({"osm_id": 7, "state": "planned"})]).plan().assert_costs(100.0);
    assert_refused(cables(&[json!({"osm_id": 7, "vaihe": "kesken"})]), "`kesken`");
    assert_refused(homes(json!({"osm_id": 7, "tila": 1}), json!({"osm_id": 8, "tila": 4})), "`tila`");
    for (mut line, heading, [no, yes]) in [
        (json!({"osm_id": 7}), "kind", ["rail", "residential"]),
        (json!({}), "SUBTYPE", ["Ferry", "Road"]),
        (json!({"SUBTYPE": "Road"}), "vaihe", ["kesken", "valmis"]),
        (json!({}), "form_of_way", ["Ferry", "Single carriageway"]),
    ] {
        let [direct, round] = [no, yes].map(|value| {
            line[heading] = value.into();
            line.clone()
        });
        assert_refused(roads(direct, round), &format!("`{no}`"));
    }
}

#[test]
fn a_schema_does_not_hide_one_of_our_statuses() {
    cables(&[json!({"osm_id": 7, "communication": "line", "state": "planned"})]).plan().assert_costs(100.0);
    let tiger = |stage| json!({"MTFCC": "S1400", "STAGE": stage});
    assert_refused(roads(tiger("Proposed"), tiger("Existing")), "`Proposed`");
    road(json!({"osm_id": 7, "highway": "primary", "cycleway": "proposed"})).plan().assert_costs(100.0);
}

#[test]
fn a_column_that_was_added_to_a_schema_is_asked_about() {
    let line = |heading: &str, value: Value| {
        cables(&[json!({"osm_id": 7, "communication": "line", heading: value})])
    };
    assert_refused(line("vaihe", json!("kesken")), "`kesken`");
    assert_refused(line("phase", json!("kesken")), "`kesken`");
    answered(line("vaihe", json!("kesken")), &["built vaihe!=kesken"]).plan().assert_costs(100.0);
    line("location", json!("underground")).plan().assert_costs(0.0);
    line("communication", json!("construction")).plan().assert_costs(100.0);
    assert_refused(cables(&[json!({"cm_avct": "E", "cm_typ_imp": 7, "utilisable": "non"})]), "`non`");
    for published in [
        json!({"MTFCC": "S1400", "RTTYP": "M"}),
        json!({"osm_id": 7, "highway": "track", "tracktype": "grade2"}),
        json!({"osm_id": 7, "fclass": "track", "code": 5142}),
        json!({"subtype": "road", "class": "unknown", "version": 1}),
    ] {
        roads(published.clone(), published.clone()).plan().assert_costs(100.0);
        let [direct, round] = ["nein", "ja"].map(|value| {
            let mut own = published.clone();
            own["erlaubt"] = value.into();
            own
        });
        assert_refused(roads(direct.clone(), round.clone()), "`erlaubt`");
        answered(roads(direct, round), &["dig erlaubt=ja"]).plan().assert_costs(300.0);
    }
    let register = |heading| {
        town(format!("uprn,lat,lon,logical_status,{heading}\n1,48,9,1,Built\n2,48,9.00134,1,Historic\n"))
    };
    assert_refused(register("buildstatus"), "`Historic`");
    register("building_name").plan().assert_costs(100.0);
}

#[test]
fn a_rare_tag_is_no_added_column_unless_tags_have_a_column_of_their_own() {
    let house = json!({"osm_id": 7, "building": "house"});
    homes(house.clone(), json!({"osm_id": 8, "building": "yes", "cuisine": "thai"}))
        .plan()
        .assert_costs(100.0);
    assert_refused(
        homes(house, json!({"osm_id": 8, "building": "yes", "fclass": "building", "purettu": "x"})),
        "`purettu`",
    );
}

#[test]
fn a_ruin_is_not_served() {
    homes(json!({"osm_id": 7, "building": "yes"}), json!({"osm_id": 8, "building": "ruins"}))
        .plan()
        .assert_costs(50.0);
}

#[test]
fn duct_with_none_of_something_is_asked_about() {
    let duct = |spare| cables(&[json!({"spare_capacity": spare}), json!({"spare_capacity": 12})]);
    assert_refused(duct(0), "`spare_capacity`");
    answered(duct(0), &["built spare_capacity!=0"]).plan().assert_costs(100.0);
    duct(4).plan().assert_costs(0.0);
}

#[test]
fn a_class_that_is_neither_known_nor_priced_is_asked_about() {
    for heading in ["class", "fclass", "highway"] {
        let classed = || roads(json!({heading: "Vehicle Ferry"}), json!({heading: "Local Road"}));
        assert_refused(classed(), "`Vehicle Ferry`");
        answered(classed(), &[&format!("dig {heading}!=Vehicle Ferry")]).plan().assert_costs(300.0);
        roads(json!({heading: "Local Road"}), json!({heading: "Local Road"})).plan().assert_costs(100.0);
    }
    let imposm = |class, kind| json!({"osm_id": 7, "class": class, "type": kind, "z_order": 0, "tags": "{}"});
    assert_refused(roads(imposm("route", "ferry"), imposm("highway", "track")), "`route`");
    assert_refused(roads(json!({"highway": "ferry"}), json!({"highway": "track"})), "`ferry`");
    assert_refused(cables(&[json!({"class": "geplant"})]), "`geplant`");
    let classed = || roads(json!({"class": "Vehicle Ferry"}), json!({"class": "Local Road"}));
    answered(classed(), &["dig class=Local Road"]).plan().assert_costs(300.0);
    let tariffs = Some("class,price\nVehicle Ferry,never\nLocal Road,1\ndrop,50");
    Town { tariffs, ..classed() }.plan().assert_costs(300.0);
    assert_refused(roads(json!({"type": "proposed"}), json!({"type": "residential"})), "`proposed`");
    let bbbike = |kind| json!({"osm_id": 7, "type": kind, "oneway": 0, "maxspeed": 30});
    roads(bbbike("proposed"), bbbike("platform")).plan().assert_costs(300.0);
}

#[test]
fn a_year_is_a_date() {
    let spans = || cables(&[json!({"rfs_year": 2095}), json!({"rfs_year": 2015})]);
    assert_refused(spans(), "`2095`");
    answered(spans(), &["built rfs_year!=2095"]).plan().assert_costs(100.0);
    cables(&[json!({"rfs_year": 2015, "cost_per_year": 2095})]).plan().assert_costs(0.0);
    for none in [json!(null), json!(0)] {
        assert_refused(homes(json!({"demolition_year": none}), json!({"demolition_year": 2015})), ASKED);
    }
    homes(json!({"year_built": 1880}), json!({"year_built": 2015})).plan().assert_costs(100.0);
}
