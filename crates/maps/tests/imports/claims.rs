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
    known::fails("a-column-added-to-a-schema-is-not-asked-about", "no question", || {
        let town = cables(&[json!({"osm_id": 7, "communication": "line", "vaihe": "kesken"})]);
        assert!(town.import(&gridwise_maps::Budget::unlimited()).is_err(), "no question");
    });
}

#[test]
fn a_class_that_is_neither_known_nor_priced_is_asked_about() {
    let classed = || roads(json!({"class": "Vehicle Ferry"}), json!({"class": "Local Road"}));
    known::fails("any-class-of-road-is-dug", "no question", || {
        assert!(classed().import(&gridwise_maps::Budget::unlimited()).is_err(), "no question");
    });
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
