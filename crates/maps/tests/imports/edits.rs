//! Instances and plans that were edited, saved again or taken apart.

use crate::bills::towns;
use crate::town::{Solved, Town, dataset, layer, line, point, variant};
use gridwise_maps::Budget;
use gridwise_maps::plan::{Comparison, Detail, Drawing};
use serde_json::{Value, json};

/// A primary road and a longer, cheaper track lead to `a`, and a street goes on to `b`.
fn village() -> Town {
    let road = |polyline: &[_], class| {
        line(
            polyline,
            json!({"highway": class, "crosses": "no", "status": "adopted", "road_status": "resurfaced"}),
        )
    };
    let site = |id, at| {
        point(at, json!({"id": id, "source": id == "x", "status": "signed", "site_status": "surveyed"}))
    };
    Town {
        roads: layer([
            road(&[[0.0, 0.0], [500.0, 50.0], [1000.0, 0.0]], "primary"),
            road(&[[0.0, 0.0], [0.0, 600.0], [1000.0, 600.0], [1000.0, 0.0]], "track"),
            road(&[[1000.0, 0.0], [2000.0, 0.0]], "residential"),
        ]),
        sites: layer([site("x", [0.0, -20.0]), site("a", [1000.0, -30.0]), site("b", [2000.0, -40.0])]),
        tariffs: Some("class,price\nconnection,500\nprimary,100\n*,10"),
        ..Town::default()
    }
    .whole()
}

fn with_edges(file: &str, edit: impl Fn(&mut Vec<String>)) -> String {
    let old = Vec::from_iter(file.lines().filter(|line| line.starts_with("E ")).map(str::to_owned));
    let mut new = old.clone();
    edit(&mut new);
    let [old, new] = [old, new].map(|edges| format!("Edges {}\n{}", edges.len(), edges.join("\n")));
    file.replace(&old, &new)
}

fn read(file: &[u8]) -> Drawing {
    Drawing::read(&dataset(file), &Budget::unlimited()).unwrap()
}

fn is_proved(plan: &Drawing) -> bool {
    json!(plan.figures().difference_from(&plan.figures()))["proved"] == true
}

#[test]
fn a_legend_is_not_read_against_edges_that_have_shifted() {
    let (file, change) = (village().plan().file, json!({"per_premise": "1"}));
    let as_of_0_4 = String::from_iter(file.split_inclusive('\n').filter(|line| !line.starts_with("#edges")));
    for file in [&file, &as_of_0_4] {
        for place in 0..file.matches("\nE ").count() {
            let fault = variant(&with_edges(file, |edges| _ = edges.remove(place)), change.clone()).err();
            assert!(fault.is_some_and(|fault| fault.contains("deleted or moved")), "edge {place}");
        }
        assert!(variant(&with_edges(file, |edges| edges[0] += "1"), change.clone()).is_ok());
    }
    assert!(variant(&with_edges(&file, |edges| edges.swap(0, 2)), change).is_err());
}

#[test]
fn an_edge_that_is_added_by_hand_is_in_the_bill() {
    let wayleave =
        |edges: &mut Vec<String>| edges.push(format!("{} 5000", edges[0].rsplit_once(' ').unwrap().0));
    let plan = Solved::new(with_edges(&village().plan().file, wayleave));
    for plan in [plan.what_if(json!({"per_premise": "all"})), plan] {
        assert_eq!([plan.billed("added by hand", "cost"), plan.billed("total", "cost")], [5000.0, plan.cost]);
    }
}

#[test]
fn an_instance_keeps_its_legend_and_its_start_however_an_editor_saves_it() {
    let plan = village().plan().what_if(json!({"tariff": ["track=11"]}));
    let file = &plan.file;
    let endings = ["\r", "\r\n", "\n \t"].map(|ending| file.replace('\n', ending));
    let openings = ["\u{feff}SECTION Start", "# For the board\n\nsection  start"]
        .map(|own| file.replacen("SECTION Start", own, 1));
    for saved in endings.into_iter().chain(openings).map(Solved::new) {
        assert_eq!(saved.map["features"], plan.map["features"]);
        assert_eq!(saved.map["variant_of"], plan.map["variant_of"]);
    }
}

#[test]
fn what_a_map_of_changes_has_dropped_is_no_part_of_a_plan() {
    let (old, mut changes) = (village().plan(), Vec::new());
    let new = old.what_if(json!({"tariff": ["track=200"], "site": ["b=skip"]}));
    Comparison::new(&old.drawing(), &new.drawing(), &Budget::unlimited())
        .unwrap()
        .write_geopackage(std::io::Cursor::new(&mut changes))
        .unwrap();
    new.assert_costs(json!(read(&changes).figures())["spent"].as_f64().unwrap());
    let [own, right] =
        [changes, new.geopackage].map(|file| Town { existing: Some(file), ..village() }.plan().cost);
    assert_eq!(own, right);
}

#[test]
fn a_plan_with_any_figure_edited_proves_nothing() {
    let plan = village().plan();
    assert!(is_proved(&read(&plan.geojson)) && is_proved(&plan.drawing()));
    let last = plan.map["features"].as_array().unwrap().len() - 1;
    for (place, name, value) in [
        (last, "premises", json!(9)),
        (last, "source", json!(true)),
        (last, "serve", json!(0)),
        (0, "class", json!("lane")),
        (0, "metres", json!(1)),
    ] {
        let mut map = plan.map.clone();
        assert!(is_proved(&read(map.to_string().as_bytes())));
        map["features"][place]["properties"][name] = value;
        assert!(!is_proved(&read(map.to_string().as_bytes())), "{name}");
    }
}

#[test]
fn one_layer_of_a_plan_has_no_spend_and_proves_nothing() {
    let solved = village().plan();
    let plan = solved.atlas.plan(&solved.answer);
    for layer in [&plan.cables, &plan.sites] {
        let mut file = Vec::new();
        plan.write_layer(layer, &mut file).unwrap();
        assert!(
            !is_proved(&read(&file)) && json!(read(&file).figures())["spent"].is_null(),
            "{}",
            layer.name
        );
    }
}

#[test]
fn a_stored_plan_still_says_how_its_costs_were_rounded() {
    let solved = towns("id,lat,lon\na,48,9\nb,48,10\n", "from,to,cost\na,b,1.9\n");
    let rounded = serde_json::from_str(r#"{"decimals": 0, "cost": 1}"#).unwrap();
    let (answer, mut files) =
        (api::Answer { rounded, ..api::Answer::clone(&solved.answer) }, [Vec::new(), Vec::new()]);
    let plan = solved.plan_if(|own| *own = answer.clone());
    plan.write_geojson(&mut files[0])
        .and_then(|()| plan.write_geopackage(std::io::Cursor::new(&mut files[1])))
        .unwrap();
    files
        .iter()
        .for_each(|file| assert_eq!(solved.atlas.answer_of(&read(file)).unwrap().rounded, answer.rounded));
}

#[test]
fn a_users_attribute_takes_no_others_place_and_is_not_taken_for_ours() {
    let plan = Solved::in_detail(
        Town { keep: vec!["all".into()], ..village() }.plan().file,
        Detail::new(true, None, None).unwrap(),
    );
    let has = |kind, word: &str| {
        plan.those("kind", kind)[0].as_object().unwrap().values().any(|own: &Value| own == word)
    };
    assert_eq!(
        (
            [
                has("site", "signed"),
                has("site", "surveyed"),
                has("cable", "adopted"),
                has("cable", "resurfaced")
            ],
            plan.found("laid_across").len()
        ),
        ([true; 4], 0)
    );
}
