//! A column of kinds that nothing reads is asked about once, in any language, and the answer is heeded.

use crate::saved::{DIRECT, block};
use crate::sheets::{assert_refused, town};
use crate::statuses::{ASKED, cables, road};
use crate::town::{Town, dataset, layer, line, point};
use api::Topic;
use gridwise_maps::{Budget, Hints, Import};
use serde_json::{Value, json};

/// Each answer is a flag's name, a space and its value.
pub fn answered(town: Town, answers: &[&str]) -> Town {
    let of = |flag: &str| answers.iter().filter_map(|own| Some(own.strip_prefix(flag)?.to_owned())).collect();
    let (built, dig, serve, as_written) = (of("built "), of("dig "), of("serve "), of("row "));
    Town { hints: Hints { built, dig, serve, as_written, ..town.hints }, ..town }
}

/// The plan costs 100 if the last is served, and else 50.
pub fn homes(first: Value, last: Value) -> Town {
    let sites = [point(DIRECT[0], first.clone()), point([50.0, 0.0], first), point(DIRECT[1], last)];
    Town { sites: layer(sites), ..block() }
}

#[test]
fn kinds_are_asked_about_in_any_language_and_as_codes() {
    for (heading, [no, yes]) in [
        ("vaihe", [json!("kesken"), json!("valmis")]),
        ("stav", [json!("plánováno"), json!("v provozu")]),
        ("状態", [json!("計画"), json!("運用")]),
        ("kind", [json!("sketch"), json!("duct")]),
        ("typ_id", [json!(1), json!(7)]),
        ("objektart", [json!(42003), json!(57002.0)]),
        ("fin", [json!("2019-05-01"), json!(null)]),
        ("klar", [json!(null), json!("x")]),
    ] {
        let said = |value: &Value| match value.to_string().trim_matches('"') {
            "null" => "(blank)".to_owned(),
            "2019-05-01" => "(past date)".into(),
            text => text.trim_end_matches(".0").into(),
        };
        let [is_not, is] = [&no, &yes].map(|value| json!({heading: value}));
        let roads = layer([line(&DIRECT, is_not.clone()), line(&crate::saved::ROUND, is.clone())]);
        for (flag, town, [right, whole]) in [
            ("built", cables(&[is_not.clone(), is.clone()]), [100.0, 0.0]),
            ("dig", Town { roads, ..road(json!({})) }, [300.0, 100.0]),
            ("serve", homes(is, is_not), [50.0, 100.0]),
        ] {
            let fault = town.fault();
            assert!(
                fault.contains(&format!("`{}` (", said(&no))) && fault.contains(&format!("--{flag} ")),
                "{fault}"
            );
            for answer in
                [format!("{flag} {heading}={}", said(&yes)), format!("{flag} {heading}!={}", said(&no))]
            {
                answered(town.clone(), &[&answer]).plan().assert_costs(right);
            }
            answered(town, &[&format!("{flag} all")]).plan().assert_costs(whole);
        }
    }
}

#[test]
fn one_value_is_a_kind_and_so_are_a_hundred_that_repeat() {
    assert_refused(cables(&[json!({"vaihe": "kesken"})]), "`vaihe`: `kesken` (0.10 km)");
    let with = |value: &dyn Fn(usize) -> Value| Town {
        sites: layer((0..2000).map(|own| point([own as f64 / 20.0, 0.0], json!({"code": value(own)})))),
        ..block()
    };
    assert_refused(with(&|own| json!(1000 + own % 100)), "and 80 more");
    let others: [&dyn Fn(usize) -> Value; 3] =
        [&|own| json!(own), &|own| json!(own as f64 % 40.0 + 0.5), &|own| {
            json!(format!("2020-01-{}", 1 + own % 28))
        }];
    for value in others {
        with(value).import(&Budget::unlimited()).unwrap();
    }
}

#[test]
fn one_refusal_has_all_the_questions_with_their_amounts() {
    let roads = road(json!({"class": "track", "art": "Fähre", "zone": "north"})).roads;
    let (sites, existing) = (
        homes(json!({"tila": 1}), json!({"tila": 4})).sites,
        cables(&[json!({"etat": "E"})]).existing.unwrap(),
    );
    let import = Import {
        roads: vec![dataset(&roads)],
        sites: vec![dataset(&sites)],
        existing: vec![dataset(&existing)],
        tariffs: Some(dataset(b"class,zone,price\ntrack,nroth,2\n*,,1\n")),
        ..Import::default()
    };
    let questions = import.run(&Budget::unlimited()).err().unwrap().questions;
    let topics = Vec::from_iter(questions.iter().map(|own| own.about));
    assert_eq!(topics, [Topic::Sites, Topic::Roads, Topic::Cable, Topic::Tariffs]);
    let values = |place: usize| {
        Vec::from_iter(questions[place].columns[0].values.iter().map(|own| (&*own.value, own.count, own.km)))
    };
    assert_eq!(values(0), [("1", 2, None), ("4", 1, None)]);
    assert_eq!(values(1), [("(blank)", 1, Some(0.3)), ("Fähre", 1, Some(0.1))]);
    assert_eq!((questions[1].columns.len(), questions[3].rows[0].row), (1, 2));
}

#[test]
fn an_answer_is_for_its_own_layer_and_frees_nothing_that_is_plainly_not_there() {
    let both = Town { existing: cables(&[json!({"etat": "E"})]).existing, ..road(json!({"art": "Fähre"})) };
    assert_refused(answered(both.clone(), &["built all"]), "which lines are roads");
    assert_refused(answered(both, &["dig all"]), "which cable is built");
    let planned = cables(&[json!({"status": "planned", "art": "Rohr"})]);
    answered(planned, &["built art=Rohr"]).plan().assert_costs(100.0);
    answered(road(json!({"status": "proposed", "art": "Weg"})), &["dig all"]).plan().assert_costs(300.0);
    answered(road(json!({"status": "proposed"})), &["dig status=proposed"]).plan().assert_costs(100.0);
    assert_refused(answered(block(), &["serve tila=1"]), "is for no site");
}

#[test]
fn a_planners_own_list_is_taken_row_for_row() {
    let sheet = town("lat,lon,sale,tila\n48,9,signed,1\n48,9.00134,called,4\n");
    sheet.plan().assert_costs(100.0);
    answered(sheet, &["serve tila=1"]).plan().assert_costs(0.0);
    homes(json!({"tila": 1, "serve": 1}), json!({"tila": 4, "serve": 1})).plan().assert_costs(100.0);
    assert_refused(town("lat,lon,address_lifecycle\n48,9,Current\n48,9.00134,Retired\n"), ASKED);
}

#[test]
fn a_site_that_is_gone_is_not_served_unless_it_is_required() {
    let gone = homes(json!({"status": "existing"}), json!({"status": "demolished"})).plan();
    gone.assert_costs(50.0);
    assert_eq!(gone.found("unwanted").len(), 1);
    homes(json!({}), json!({"status": "demolished", "required": 1})).plan().assert_costs(100.0);
    assert_refused(homes(json!({}), json!({"status": "planned"})), ASKED);
}

#[test]
fn a_sheet_for_many_maps_is_asked_about_only_where_a_price_is_in_doubt() {
    let with =
        |tariffs| Town { tariffs: Some(tariffs), ..road(json!({"class": "track", "setting": "town"})) };
    let roads = layer([line(&DIRECT, json!({"class": "track", "setting": "town"}))]);
    Town {
        roads,
        ..with("class,setting,price\nsubsea,bridge,9\n*,bridge,9\ntrack,town,1\ntrack,rock,7\ndrop,,50")
    }
    .plan()
    .assert_costs(100.0);
    with("class,surface,price\ntrack,gravel,7\ntrack,,1\nmotorway,,never\n*,,5")
        .all_roads()
        .plan()
        .assert_costs(100.0);
    let misspelt = with("class,setting,price\ntrack,Towns,7\ntrack,,1\n*,,5");
    assert_refused(misspelt.clone(), "asks for `Towns` under `setting`");
    assert_refused(answered(misspelt.clone(), &["row 3"]), "row 2");
    answered(misspelt, &["row 2"]).plan().assert_costs(100.0);
    let roads = layer([line(&DIRECT, json!({"class": "Autobahn"}))]);
    assert_refused(
        Town { roads, tariffs: Some("class,price\nmotorway,never\n*,1"), ..block() },
        "`autobahn`",
    );
}

/// Of 400 homes along 100 m. The last tenth have the `odd` value.
fn register(heading: &str, usual: impl Fn(u64) -> Value, odd: impl Fn(u64) -> Value) -> Town {
    let home =
        |own| point([own as f64 / 4.0, 0.0], json!({heading: if own < 360 { usual(own) } else { odd(own) }}));
    Town { sites: layer((0..400).map(home)), ..block() }
}

#[test]
fn a_date_may_be_counted_in_days_seconds_or_milliseconds() {
    for (past, to_come) in
        [(40_000, 90_000), (1_185_832_520, 5_185_832_520), (1_185_832_520_001, 5_185_832_520_001)]
    {
        let town = register("RFS_DATE", |own| json!(past + own), |own| json!(to_come + own));
        assert_refused(town.clone(), "`(past date)` (360), `(date to come)` (40)");
        answered(town, &["serve rfs_date!=(date to come)"]).plan().assert_costs(89.75);
        register("RFS_DATE", |own| json!(past + own), |own| json!(past - own)).plan().assert_costs(99.75);
    }
}

#[test]
fn milliseconds_are_dates_under_any_heading_but_an_ids() {
    let [past, to_come] =
        [1_185_832_520_001, 4_085_832_520_001].map(|first| move |own: u64| json!(first + 1000 * own));
    assert_refused(register("Expire", |_| json!(null), past), "`(past date)` (40)");
    assert_refused(register("aanlegdatum", past, to_come), "`(date to come)` (40)");
    register("asset_id", past, to_come).plan().assert_costs(99.75);
}

#[test]
fn years_that_only_some_have_are_asked_about_under_any_heading() {
    let town = register("GABBJ", |_| json!(null), |own| json!(1620 + own));
    assert_refused(town.clone(), "`(blank)` (360)");
    answered(town, &["serve gabbj=(blank)"]).plan().assert_costs(89.75);
}

#[test]
fn an_answer_about_a_column_of_many_values_must_fit_one() {
    let town = register("zustand", |own| json!(format!("Notiz {own}")), |_| json!("weg"));
    let sites = String::from_utf8(town.sites).unwrap().replace("\"zustand", "\"art\":\"Haus\",\"zustand");
    let town = Town { sites: sites.into(), ..town };
    assert_refused(answered(town.clone(), &["serve zustand!=wge"]), ASKED);
    answered(town, &["serve zustand!=weg"]).plan().assert_costs(89.75);
}
