//! Address files as their keepers publish them, and columns that the user names.

use crate::town::{Solved, Town, dataset, layer, lines, point};
use gridwise_maps::{Budget, Hints, Import, Renames};
use serde_json::{Value, json};

pub fn hints(columns: &[&str]) -> Hints {
    Hints {
        columns: Renames::parse(&Vec::from_iter(columns.iter().map(ToString::to_string))).unwrap(),
        ..Hints::default()
    }
}

fn town(sites: impl Into<Vec<u8>>, columns: &[&str]) -> Town {
    Town {
        roads: lines(&[&[[0.0, 0.0], [900.0, 0.0]]]),
        sites: sites.into(),
        hints: hints(columns),
        ..Town::default()
    }
}

fn read(town: &Town) -> Value {
    let plan = town.plan();
    plan.those("status", "served")
        .iter()
        .map(|site| json!([site["site"], site["name"], site["premises"]]))
        .collect()
}

#[test]
fn the_usual_headings_of_address_files_are_known() {
    let uprn = "UPRN,X_COORDINATE,Y_COORDINATE,LATITUDE,LONGITUDE\n100023336956,1,2,48.0001,9.001\n";
    assert_eq!(read(&town(uprn, &[])), json!([["100023336956", "100023336956", 1]]));
    let fabric = "location_id,address_primary,unit_count,bsl_flag,latitude,longitude\n\
                  1012,1 MAIN ST,12,True,48.0001,9.001\n1013,A SHED,1,False,48.0001,9.002\n";
    assert_eq!(read(&town(fabric, &[])), json!([["1012", "1 MAIN ST", 12]]));
    let ban = "id;numero;rep;nom_voie;x;y;lon;lat;source_position\n01001_0165_00002;2;bis;Rue Haute;8;6;9.001;48.0001;commune\n";
    assert_eq!(read(&town(ban, &[])), json!([["01001_0165_00002", "2 bis Rue Haute", 1]]));
    let local =
        "cle_interop;voie_nom;numero;suffixe;long;lat;source\nk_1;Rue Basse;7;;9.001;48.0001;Mairie\n";
    assert_eq!(read(&town(local, &[])), json!([["k_1", "7 Rue Basse", 1]]));
}

#[test]
fn a_named_column_beats_the_usual_one() {
    let columns = ["id=Objekt", "name=Objekt", "premises=WE", "lat=Breite", "lon=Länge"];
    let sheet = "id,Objekt,premises,WE,Breite,LÄNGE\n1,h7,x,3.0,48.0001,9.001\n";
    let points = layer([point([50.0, 9.0], json!({"id": 1, "objekt": "h7", "premises": "x", "WE": 3}))]);
    for town in [town(sheet, &columns), town(points, &columns[..3])] {
        assert_eq!(read(&town), json!([["h7", "h7", 3]]));
    }
    let [towns, routes] = ["id,lat,lon\n1,48,9\n2,48,10\n", "a,b,cost,eur\n1,2,5,7\n"]
        .map(|text| Some(dataset(text.as_bytes())));
    let import = Import { towns, routes, hints: hints(&["from=a", "to=b", "cost=EUR"]), ..Import::default() };
    Solved::new(import.run(&Budget::unlimited()).unwrap().file).assert_costs(7.0);
}

#[test]
fn a_column_that_cannot_be_read_as_named_is_refused() {
    let sheet = "lat,lon,premises\n48.0001,9.001,2.5\n";
    assert!(town(sheet, &[]).fault().contains("a whole number of premises"));
    assert!(town(sheet, &["premises=homes"]).fault().contains("no `homes` to take for `premises`"));
    assert!(town(sheet, &["cost=lat"]).fault().contains("no file of this import"));
    assert!(["premise=x", "premises", "id="].iter().all(|text| Renames::parse([&text.to_string()]).is_err()));
}

#[test]
fn a_property_that_is_gone_and_a_block_beside_its_flats_are_no_premises() {
    let served = |headings: &str, rows: &[&str]| {
        let rows = rows.iter().zip(1..).map(|(row, place)| format!("{row},48.0001,9.00{place}\n"));
        let all =
            read(&town(format!("UPRN,{headings},LATITUDE,LONGITUDE\n{}", String::from_iter(rows)), &[]));
        Vec::from_iter(all.as_array().unwrap().iter().map(|site| site[0].as_str().unwrap().to_owned()))
    };
    assert_eq!(served("LOGICAL_STATUS", &["1,1", "2,8", "3,6", "4,8.0"]), ["1", "3"]);
    assert_eq!(served("LOGICAL_ST,BLPU_STATE", &["1,8,2", "1,1,2", "2,1,4", "3,1,"]), ["1", "3"]);
    assert_eq!(served("STATE", &["1,2", "2,4", "3,"]), ["1", "3"]);
    assert_eq!(served("LOGICAL_STATUS,required", &["1,1,", "2,8,1"]), ["1", "2"]);
    let block = ["1,,PP", "2,1,RD06", "3,,PP", "4,,RD02", "5,4,RD06"];
    assert_eq!(served("PARENT_UPRN,CLASSIFICATION_CODE", &block), ["2", "3", "4", "5"]);
}
