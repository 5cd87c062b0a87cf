//! A file in pieces is the instance that its text is, for the solver, the checker and the plan.

use crate::town::*;
use api::Answer;
use gridwise_maps::gis::write::Layer;
use gridwise_maps::plan::{Catalogue, Comparison, Country, Detail, Passed};
use gridwise_maps::variant::Change;
use gridwise_maps::{Atlas, Budget, Form, Rules, TooFar};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::io::Cursor;
use std::sync::Arc;
use steiner::format::{Amount, start};
use steiner::{Assurance, Instance, Settings};

/// Streets in a grid, with several exchanges, and a site that is too far from any street.
fn county(seed: u64, has_revenues: bool) -> Town {
    let mut dice = rand_pcg::Pcg64::seed_from_u64(seed);
    let street = |(number, step): (u32, u32)| {
        let (across, along) = (f64::from(number / 2 * 200), f64::from(step * 200));
        let ends = [[along, across], [along + 100.0, across + 7.0], [along + 200.0, across]];
        line(
            &ends.map(|[x, y]| if number % 2 == 0 { [x, y] } else { [y, x] }),
            json!({"highway": "residential"}),
        )
    };
    let roads = layer((0..10).flat_map(|number| (0..4).map(move |step| (number, step))).map(street));
    let site = |number: u32| {
        let at = if number == 9 { [5000.0; 2] } else { [0; 2].map(|_| dice.random_range(0.0..800.0)) };
        let revenue = (has_revenues && number > 9).then(|| f64::from(dice.random_range(1..900)) / 4.0);
        point(at, json!({"id": format!("s{number}"), "source": u8::from(number < 5), "revenue": revenue}))
    };
    Town { roads, sites: layer((0..45).map(site)), ..Town::default() }
}

/// Two more exchanges stand in fields, each on a rented duct that serves a neighbour from there.
fn with_tapped_ducts(town: Town) -> Town {
    let (spots, mut sites) =
        ([[300.0, 300.0], [700.0, 500.0]], serde_json::from_slice::<Value>(&town.sites).unwrap());
    for (number, [x, y]) in spots.into_iter().enumerate() {
        sites["features"].as_array_mut().unwrap().extend([
            point([x, y], json!({"id": format!("m{number}"), "source": 1})),
            point([x + 5.0, y], json!({"id": format!("n{number}"), "source": 0})),
        ]);
    }
    Town {
        sites: sites.to_string().into(),
        existing: Some(layer(spots.map(|[x, y]| line(&[[x, y - 93.0], [x, y + 20.0]], json!({}))))),
        tariffs: Some("class,price\nexisting,90\ndrop,90\n*,1"),
        rules: Rules { reach: Some(10.0), ..Rules::default() },
        ..town
    }
    .whole()
}

pub fn counties() -> Vec<Town> {
    let duct = Some(lines(&[&[[0.0, 0.0], [100.0, 7.0], [200.0, 0.0], [300.0, 7.0], [400.0, 0.0]]]));
    vec![
        county(1, false),
        county(2, true),
        Town { rules: Rules { reach: Some(40.0), ..Rules::default() }, ..county(3, true) },
        Town { existing: duct, ..county(4, true) }.whole(),
        Town { max_route: Some(450.0), too_far: Some(TooFar::Serve), ..county(5, true) },
        Town { max_route: Some(350.0), too_far: Some(TooFar::Leave), ..county(6, false) },
        with_tapped_ducts(county(7, false)),
    ]
}

pub fn written(import: &gridwise_maps::Import, form: Form) -> Vec<u8> {
    let mut file = Vec::new();
    import.prepare(&Budget::unlimited()).unwrap().file.write(Some(form), &mut file).unwrap();
    assert_eq!(Form::of(&file), form);
    file
}

fn parse(file: &[u8]) -> Instance {
    Instance::parse(file, Settings::default().with_assurance(Assurance::Verify)).unwrap()
}

/// All that the solver knows of it.
pub fn problem(file: &[u8]) -> String {
    let own = parse(file);
    own.read_coordinates(file).unwrap();
    let places =
        Vec::from_iter((1..=own.graph().vertex_count() as u32).map(|vertex| own.coordinates(vertex)));
    let rules = (own.routes(), own.protected(), own.name(), own.scale(), gridwise_maps::notes(file));
    format!("{:?}", (own.graph().edges(), own.graph().terminals(), own.sites(), rules, places))
}

fn rows(layer: &Layer) -> Vec<String> {
    let mut rows = Vec::from_iter(layer.rows.iter().map(|row| json!([row.polyline, row.fields]).to_string()));
    rows.sort();
    rows
}

fn check(file: &[u8], answer: &Answer) -> Result<Option<usize>, String> {
    let edges = answer.edges.iter().flatten().map(|(from, to, cost)| ([*from, *to], cost.as_str())).collect();
    let cost = answer.cost.as_ref().unwrap().as_str();
    let answer = proof::Answer { edges, cost, lower_bound: None, says_optimal: false, rounded: None };
    answer.check(file).map_err(|why| why.to_string())
}

#[test]
fn each_site_keeps_only_the_duct_that_serves_it() {
    let plan = with_tapped_ducts(county(7, false)).plan();
    let tapped = |id| &plan.those("site", id).last().unwrap()["tapped_2"];
    // The other duct is rented for a site beyond, so the plan shows it.
    assert!(tapped("n1").is_string() && tapped("n0").is_null() && tapped("s20").is_null());
    assert_eq!(tapped("n1"), tapped("m1"));
}

#[test]
fn pieces_hold_the_problem_and_give_the_plan_of_their_text() {
    for town in counties() {
        let (file, solved) = (written(&town.request(), Form::Pieces), town.plan());
        assert_eq!(problem(&file), problem(solved.file.as_bytes()));
        assert_eq!(
            check(&file, &solved.answer).unwrap(),
            check(solved.file.as_bytes(), &solved.answer).unwrap()
        );
        let plans = [&Atlas::new(&file, Arc::new(parse(&file))), &solved.atlas].map(|atlas| {
            let plan = atlas.plan(&solved.answer);
            ([&plan.cables, &plan.sites, &plan.report, &plan.bill.layer()].map(rows), plan.notes)
        });
        assert_eq!(plans[0], plans[1]);
    }
}

fn drawn(file: &[u8], answer: &Answer, threads: usize) -> Result<Vec<u8>, String> {
    let (country, mut geopackage) = (Country::new(file.into(), Detail::default()).unwrap(), Vec::new());
    rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| {
        let answer = &Passed::new(file, answer).map_err(|error| error.to_string())?;
        let laying = country.lay(answer).ok_or("it cannot be laid")?;
        let plan = laying.draw(answer, &|_| ()).map_err(|error| error.to_string())?;
        plan.write_geopackage(Cursor::new(&mut geopackage)).map_err(|error| error.to_string())
    })?;
    Ok(geopackage)
}

#[test]
fn a_plan_by_districts_is_that_of_the_whole_byte_for_byte_on_any_threads() {
    let fees =
        Town { tariffs: Some("class,price\nresidential,1\ndrop,1\nconnection,20\n"), ..county(8, true) };
    let transit = Town { rules: Rules { transit: true, snap: 5.0, ..Rules::default() }, ..county(9, true) };
    let others = (10..22).map(|seed| Town {
        rules: Rules { reach: (seed % 3 == 0).then_some(60.0), ..Rules::default() },
        ..county(seed, seed % 2 == 0)
    });
    for (number, town) in counties().into_iter().chain([fees, transit]).chain(others).enumerate() {
        let (mut file, mut solved) = (written(&town.request(), Form::Pieces), town.plan());
        if number % 4 == 1 {
            let change = json!({"tariff": ["residential=3"]});
            solved = solved.what_if(change.clone());
            let change: Change = serde_json::from_value(change).unwrap();
            let variant =
                change.apply_in_its_form(&file, &parse(&file), ["old", "new"], &Budget::unlimited());
            file = variant.unwrap().imported.file;
        }
        let mut whole = Vec::new();
        let plan = Atlas::new(&file, Arc::new(parse(&file))).plan_of_its_job(&solved.answer);
        plan.write_geopackage(Cursor::new(&mut whole)).unwrap();
        assert!(drawn(&file, &solved.answer, 1 + number % 3).unwrap() == whole, "{number}");
    }
}

#[test]
fn districts_open_the_same_exchanges_and_place_the_same_equipment() {
    let mut detail = Detail::default();
    let sheet = b"kind,capacity,price\ncabinet,8,100\nsplitter,4,10\ncable,8,2\n";
    detail.equipment = Some(Catalogue::read(&dataset(sheet), &Budget::unlimited()).unwrap());
    for seed in 0..6 {
        let mut town = county(seed, seed % 2 == 0);
        let mut sites: serde_json::Value = serde_json::from_slice(&town.sites).unwrap();
        (0..5).for_each(|own| sites["features"][own]["properties"]["opening_cost"] = json!(60 * own * own));
        town.sites = sites.to_string().into();
        let (file, solved) = (written(&town.request(), Form::Pieces), town.plan());
        assert!((1.0..4.0).contains(&solved.billed("opening", "count")), "seed {seed}");
        let (mut whole, mut parted) = (Vec::new(), Vec::new());
        let atlas = Atlas::new(&file, Arc::new(parse(&file))).in_detail(detail.clone());
        atlas.plan_of_its_job(&solved.answer).write_geojson(&mut whole).unwrap();
        let country = Country::new(file, detail.clone()).unwrap();
        let laying = country.lay(&solved.answer).unwrap();
        laying.draw(&solved.answer, &|_| ()).unwrap().write_geojson(&mut parted).unwrap();
        assert!(whole == parted, "seed {seed}");
    }
}

#[test]
fn countries_compare_as_their_whole_plans_do() {
    for (number, town) in counties().into_iter().enumerate() {
        let other = county(number as u64 + 1 + u64::from(number == 3), number % 2 == 0);
        let other = Town { tariffs: Some("class,price\nresidential,1\ndrop,7\n"), ..other };
        let solved = [town, other].map(|own| (written(&own.request(), Form::Pieces), own.plan().answer));
        let countries = solved.map(|(file, answer)| (Country::new(file, Detail::default()).unwrap(), answer));
        let plans =
            countries.each_ref().map(|(own, answer)| own.lay(answer).unwrap().draw(answer, &|_| ()).unwrap());
        let parted = Comparison::of_countries(plans.each_ref()).unwrap();
        let [a, b] = plans.map(|own| own.unpacked().into_drawing());
        let whole = Comparison::new(&a, &b, &Budget::unlimited()).unwrap();
        assert_eq!(json!(parted.summary()), json!(whole.summary()), "{number}");
        assert!(number == 3 || parted.sites.rows.len() < whole.sites.rows.len());
    }
}

#[test]
fn districts_refuse_what_is_no_plan() {
    let town = county(1, false);
    let (file, answer) = (written(&town.request(), Form::Pieces), town.plan().answer.into_answer());
    let edges = answer.edges.clone().unwrap();
    for place in 0..edges.len() {
        let (mut fewer, mut dearer) = (edges.clone(), edges.clone());
        let cost = |text: &str| steiner::format::Amount::parse(text).unwrap();
        let rest = cost(answer.cost.as_ref().unwrap().as_str()).minus(&cost(fewer.remove(place).2.as_str()));
        let shorter = Answer { edges: Some(fewer), cost: rest.to_string().parse().ok(), ..answer.clone() };
        assert_eq!(drawn(&file, &shorter, 1).is_ok(), check(&file, &shorter).is_ok(), "{place}");
        dearer[place].2 = "123456".parse().unwrap();
        assert!(drawn(&file, &Answer { edges: Some(dearer), ..answer.clone() }, 1).is_err());
    }
    let twice = Answer { edges: Some([&edges[..], &edges[..1]].concat()), ..answer.clone() };
    assert!(drawn(&file, &twice, 1).is_err());
    assert!(drawn(&file, &Answer { cost: "1".parse().ok(), ..answer }, 1).unwrap_err().contains(", not 1"));
}

#[test]
fn the_checker_reads_the_same_protected_sites_and_limits() {
    let (protected, limited) = (county(7, false), &counties()[4]);
    for import in [gridwise_maps::Import { protects_all: true, ..protected.request() }, limited.request()] {
        let files = [Form::Pieces, Form::Stp].map(|form| written(&import, form));
        assert_eq!(problem(&files[0]), problem(&files[1]));
        let [one, other] = files.map(|file| proof::Instance::parse(&file).unwrap());
        assert_eq!(
            [one.rings().is_some(), one.routes().is_some()],
            [import.protects_all, !import.protects_all]
        );
        assert_eq!(one.is_feasible(), other.is_feasible());
    }
}

#[test]
fn costs_are_rounded_alike_in_either_form() {
    let mut settings = Settings::default().with_assurance(Assurance::Verify);
    settings.rounding = Some(steiner::format::Rounding::Decimals(0));
    let [one, other] = [Form::Pieces, Form::Stp].map(|form| {
        let own = Arc::new(Instance::parse(&written(&county(2, true).request(), form), settings).unwrap());
        let Ok(local::Outcome::Optimal { best, .. }) = local::solve(own.clone(), &local::Options::default())
        else {
            panic!("no optimum")
        };
        (own.rounded_to(), best.cost, own.stated_edges(&Vec::from_iter(0..own.graph().edges().len() as u32)))
    });
    assert!(one == other && one.0 == Some(0));
}

#[test]
fn a_variant_of_pieces_is_in_pieces_and_is_that_of_the_text() {
    for change in
        [json!({"tariff": ["residential=3"]}), json!({"site": ["s20=skip"]}), json!({"per_premise": 90})]
    {
        let change: Change = serde_json::from_str(&change.to_string()).unwrap();
        let [one, other] = [Form::Pieces, Form::Stp].map(|form| {
            let file = written(&county(2, true).request(), form);
            let variant =
                change.apply_in_its_form(&file, &parse(&file), ["old", "new"], &Budget::unlimited());
            let variant = variant.unwrap().imported.file;
            assert_eq!(Form::of(&variant), form);
            problem(&variant)
        });
        assert_eq!(one, other);
    }
}

#[test]
fn the_graph_alone_can_be_solved_but_is_no_whole_file() {
    let file = written(&county(1, false).request(), Form::Pieces);
    let graph = &file[..pieces::File::open(&file).unwrap().graph_bytes()];
    let (whole, part) = (parse(&file), parse(graph));
    assert_eq!((whole.hash(), whole.graph().edges()), (part.hash(), part.graph().edges()));
    assert_eq!(gridwise_maps::notes(graph), gridwise_maps::notes(&file));
    assert!(part.checkers_reading().unwrap().is_ok() && whole.ensure_whole().is_ok());
    assert!(part.ensure_whole().unwrap_err().to_string().starts_with("the file is truncated"));
    assert!(gridwise_maps::ensure_legend_fits(graph, &part).is_err());
}

#[test]
fn any_damage_is_refused() {
    let file = written(&county(1, false).request(), Form::Pieces);
    let is_refused = |file: &[u8]| !Instance::read(file).is_ok_and(|own| own.ensure_whole().is_ok());
    for place in (0..file.len()).step_by(37) {
        let mut damaged = file.clone();
        damaged[place] ^= 1 << (place % 8);
        assert!(is_refused(&damaged) && is_refused(&file[..place]), "{place}");
    }
    assert!(is_refused(&[&file[..], b"\n"].concat()));
}

#[test]
fn a_tiny_file_cannot_claim_a_country() {
    let file = written(&county(1, false).request(), Form::Pieces);
    let own = pieces::File::open(&file).unwrap();
    for bytes in [own.manifest.pieces[0].graph.bytes, 1 << 30] {
        let mut manifest = own.manifest.clone();
        (manifest.pieces[0].edges, manifest.pieces[0].graph.bytes) = (250_000_000, bytes);
        let manifest = postcard::to_stdvec(&manifest).unwrap();
        let (length, hash) = ((manifest.len() as u32).to_le_bytes(), blake3::hash(&manifest));
        let forged =
            [&file[..36], &length, hash.as_bytes(), &manifest, &file[own.manifest_bytes()..]].concat();
        let faults = [
            Instance::read(&forged).err().unwrap().to_string(),
            proof::Instance::parse(&forged).err().unwrap().to_string(),
        ];
        let words = if bytes == 1 << 30 { ["truncated"; 2] } else { ["damaged", "too short for its counts"] };
        assert!(faults.iter().zip(words).all(|(fault, word)| fault.contains(word)), "{faults:?}");
    }
}

#[test]
fn the_checker_bounds_a_manifests_decimals() {
    let file = written(&county(1, false).request(), Form::Pieces);
    let own = pieces::File::open(&file).unwrap();
    let mut manifest = own.manifest.clone();
    manifest.facts.decimals = 100_000_000;
    let manifest = postcard::to_stdvec(&manifest).unwrap();
    let (length, hash) = ((manifest.len() as u32).to_le_bytes(), blake3::hash(&manifest));
    let forged = [&file[..36], &length, hash.as_bytes(), &manifest, &file[own.manifest_bytes()..]].concat();
    let answer =
        proof::Answer { edges: Vec::new(), cost: "3", lower_bound: None, says_optimal: false, rounded: None };
    assert!(answer.check(&forged).unwrap_err().to_string().contains("too many decimals"));
}

#[test]
fn pieces_travel_as_they_are_with_a_start_or_without() {
    let file = written(&county(1, false).request(), Form::Pieces);
    for front in [Vec::new(), start::write([[1, 50]].into_iter())] {
        let whole = [&front[..], &file].concat();
        let upload = api::Upload::new(&whole).unwrap().0;
        assert!(upload.starts_with(&file) && api::Upload::unpack(&upload).unwrap() == whole);
        assert!(api::Upload::measure(&upload).unwrap().lines > parse(&whole).graph().edges().len() as u64);
        assert_eq!(parse(&whole).start().is_some(), !front.is_empty());
    }
}

#[test]
fn the_checker_finds_the_same_piece_by_piece_as_in_the_whole_text() {
    let (mut dice, mut verdicts) = (rand_pcg::Pcg64::seed_from_u64(1), [0; 2]);
    for town in counties() {
        let (file, solved) = (written(&town.request(), Form::Pieces), town.plan());
        let instance = parse(&file);
        let all = instance.stated_edges(&Vec::from_iter(0..instance.graph().edges().len() as u32));
        let laid = solved.answer.edges.iter().flatten();
        let laid = Vec::from_iter(laid.map(|(a, b, cost)| (*a, *b, Amount::parse(cost.as_str()).unwrap())));
        for round in 0..400 {
            let mut edges = laid.clone();
            // Another way into one vertex often leaves a plan, and with a limit one that is too long.
            for _ in 0..round % 3 {
                let new = all[dice.random_range(0..all.len())].clone();
                let meets = |own: &(u32, u32, _)| [own.0, own.1].contains(&new.0);
                let near = Vec::from_iter((0..edges.len()).filter(|&own| meets(&edges[own])));
                if !near.is_empty() && dice.random_bool(0.8) {
                    edges.swap_remove(near[dice.random_range(0..near.len())]);
                }
                edges.extend(dice.random_bool(0.8).then_some(new));
            }
            match round % 23 {
                0 => edges[0].2 = edges[0].2.plus(1),
                1 => edges[0].1 += dice.random_range(1..3) * (round % 2 * 100_000 + 1),
                _ => {}
            }
            let cost = instance.total(&edges).plus(u64::from(round % 23 == 2)).to_string().parse().ok();
            let edges =
                edges.iter().map(|(a, b, cost)| Some((*a, *b, cost.to_string().parse().ok()?))).collect();
            let answer = Answer { cost, edges, ..Answer::default() };
            let [piecewise, whole] = [&file, solved.file.as_bytes()].map(|file| check(file, &answer));
            assert_eq!(piecewise.as_ref().ok(), whole.as_ref().ok(), "{round}: {piecewise:?}, {whole:?}");
            verdicts[usize::from(whole.is_ok())] += usize::from(round % 3 > 0);
        }
    }
    assert!(verdicts.iter().all(|&count| count > 100), "{verdicts:?}");
}

#[test]
fn a_set_of_vertices_is_the_same_plan_with_the_model_and_without() {
    let (mut dice, mut plans) = (rand_pcg::Pcg64::seed_from_u64(2), 0);
    let transit = Town { rules: Rules { transit: true, ..Rules::default() }, ..county(9, true) };
    for town in counties().into_iter().take(4).chain([transit]) {
        let file = written(&town.request(), Form::Pieces);
        let (instance, pieces) = (parse(&file), pieces::File::open(&file).unwrap());
        for round in 0..40 {
            let chosen = (0..instance.graph().vertex_count()).map(|_| dice.random_range(0..400) >= round);
            let solution = instance.solution_on(chosen.collect());
            let Some((edges, solution)) =
                solution.and_then(|own| Some((instance.edges_if_valid(&own)?, own)))
            else {
                continue;
            };
            let listed = steiner::format::plans::of_vertices(&pieces, &solution.bytes).unwrap();
            assert_eq!(Vec::from_iter(listed.iter().map(|own| own.0)), edges, "{round}");
            plans += 1;
        }
    }
    assert!(plans > 30, "{plans}");
}

#[test]
fn a_map_that_has_been_read_has_a_plan_with_no_search() {
    for town in counties().into_iter().take(4) {
        let instance = parse(&written(&town.request(), Form::Pieces));
        let edges =
            instance.stated_edges(&instance.edges_if_valid(&instance.simplest_solution().unwrap()).unwrap());
        assert_eq!(instance.check(&edges, &instance.total(&edges)), Ok(()));
    }
}
