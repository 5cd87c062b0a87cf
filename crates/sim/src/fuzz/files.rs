//! Mutants of what the solver, the importer and the proof checker decode.

use super::mutate::{VARINTS, mutate};
use crate::dice::Dice;
use crate::workload::reference::{part_size, presolve};
use crate::workload::weak_settings;
use maps::gis::Source;
use maps::{Atlas, Budget, Import, Imported};
use oracle::Case;
use proof::{Proved, frame};
use search::synthetic::Synthetic;
use search::{Archive, Instance};
use std::io::{Read, Seek};
use std::sync::Arc;
use steiner::{Assurance, Settings};

const INPUTS: u64 = 500;

const WORDS: &str = "0|1|-1|2|0.5|1e9|.|4294967295|4294967296|2147483648|18446744073709551615|9223372036854775807|\
    99999999999999999999999|0.00000000000000000001|1000000000|NaN|inf|\n|\r\n| |\t|#|\"|\u{feff}|\u{e9}|=|E|A|T|DD|TP|Root|\
    END|EOF|Nodes|Edges|Arcs|Terminals|SECTION|Graph|Comment|Name|Coordinates|\nSECTION Coordinates\nDD 1 2 3\nEND\n|\
    \nSECTION Comment\nName \"x\"\nEND\n|\nE 1 1 0\n|\nT 1\n|nodes|seed|plan_bytes|solution_bytes";

/// Steiner files in both formats, and synthetic ones. Some of those that load are also presolved.
pub(super) fn instances(dice: &mut Dice) -> u64 {
    let words: Vec<&[u8]> = WORDS.split('|').map(str::as_bytes).collect();
    let (case, synthetic) = (Case::any(dice.number()), Synthetic::new(99, dice.number()).to_string());
    let files = [case.stp(), case.gr(), Case::small(dice.number()).stp(), synthetic];
    let settings = weak_settings(dice);
    for _ in 0..INPUTS {
        let file = mutate(files[dice.below(4)].as_bytes(), files[dice.below(4)].as_bytes(), &words, dice);
        _ = proof::Instance::parse(&file);
        if Synthetic::is_synthetic(&file) {
            _ = Synthetic::parse(&file);
        } else if let Ok(instance) = steiner::Instance::parse(&file, settings)
            && dice.percent(5)
        {
            presolve(&instance);
        }
    }
    INPUTS
}

/// Plans and solutions come from other peers and from disks.
pub(super) fn plans(dice: &mut Dice) -> u64 {
    let file = Case::any(dice.number()).stp();
    let instance =
        steiner::Instance::parse(file.as_bytes(), weak_settings(dice)).expect("the oracle's files load");
    let Some(good) = presolve(&instance) else { return 0 };
    for _ in 0..INPUTS {
        let Ok(plan) = instance.open(&mutate(&good, &good, VARINTS, dice)) else { continue };
        let solutions: Vec<_> = plan.parts().iter().map(|part| part.first_solution().bytes).collect();
        for (part, solution) in plan.parts().iter().zip(&solutions) {
            part.cost_of(&mutate(solution, &good, VARINTS, dice));
            if dice.percent(10) {
                part_size(part, 5);
            }
        }
        let whole = plan.assemble(&solutions.iter().map(Vec::as_slice).collect::<Vec<_>>());
        let whole = mutate(&whole, &good, VARINTS, dice);
        _ = (instance.cost_of(&whole), instance.edges_of(&whole));
    }
    INPUTS
}

const TOWNS: &str = "id,name,lat,lon,serve\na,Aachen,50.78,6.08,1\nb,\"Bonn, Stadt\",50.73,7.1,1\n\
    c,Celle,52.62,10.08,0\nd,Dessau,51.83,12.24,yes\ne,Essen,51.46,7.01,1\n";
const ROUTES: &str = "from,to,cost\na,b,91.5\nb,c,270\nc,d,170.25\na,e,100\ne,c,0\n";
const GEOJSON: &str = r#"{"type":"FeatureCollection","features":[
    {"id":"a","geometry":{"type":"Point","coordinates":[6.08,50.78]},"properties":{"name":"Aachen","serve":true}},
    {"id":"b","geometry":{"type":"Point","coordinates":[7.1,50.73,60]},"properties":{"name":"Bonn"}},
    {"id":"c","geometry":{"type":"MultiPoint","coordinates":[[10.08,52.62]]},"properties":{"serve":0}},
    {"geometry":{"type":"LineString","coordinates":[[6.08,50.78],[6.5,50.7],[7.1,50.73]]},
     "properties":{"from":"a","to":"b","cost":91.5}}]}"#;
const MAP_WORDS: &str =
    "|,|;|[|]|{|}|:|null|[]|[[]]|90|-90|180|-180|1e308|1e-320|50.78|6.08|a|b|LineString|MultiLineString";

/// Towns and routes, as CSV and GeoJSON. Whatever is imported must load.
pub(super) fn maps(dice: &mut Dice) -> u64 {
    let words: Vec<&[u8]> = WORDS.split('|').chain(MAP_WORDS.split('|')).map(str::as_bytes).collect();
    for _ in 0..INPUTS {
        let mut files = dice.pick(&[[TOWNS, ROUTES], [GEOJSON, GEOJSON], [GEOJSON, ROUTES]]).map(Vec::from);
        let which = dice.below(2);
        files[which] = mutate(&files[which], &files[which], &words, dice);
        let [towns, routes] = files.each_ref().map(|bytes| Source { name: "file", bytes }.into());
        let routes = (which == 1 || dice.percent(50)).then_some(routes);
        let junctions = dice.percent(50) && routes.is_none();
        let import = Import { name: "map", towns: Some(towns), routes, junctions, ..Import::default() };
        if let Ok(Imported { file, .. }) = import.run(&Budget::unlimited()) {
            let loaded = steiner::Instance::parse(file.as_bytes(), Settings::default());
            Atlas::new(file.as_bytes(), loaded.unwrap_or_else(|error| panic!("{error}:\n{file}")).into());
        }
    }
    INPUTS
}

/// One record of a real certificate is mutated inside its compression. What is accepted must be true.
pub(super) fn certificates(dice: &mut Dice) -> u64 {
    let case = dice.pick(&[Case::small, Case::tied])(dice.number());
    let (file, settings) = (case.stp().into_bytes(), weak_settings(dice).with_assurance(Assurance::Certify));
    let solver = steiner::Instance::parse(&file, settings).expect("the oracle's files load");
    let checker = proof::Instance::parse(&file).expect("the oracle's files load");
    let truth = case.optimum().and_then(|cost| checker.parse_cost(&case.format_cost(cost)).ok());
    let records = certify(solver);
    for _ in 0..INPUTS {
        let (mut records, which) = (records.clone(), dice.below(records.len()));
        let plain = zstd::decode_all(&records[which][..]).expect("a fresh record unpacks");
        records[which] =
            zstd::bulk::compress(&mutate(&plain, &plain, VARINTS, dice), 1).expect("bytes compress");
        // Or the mutant might be refused for its length alone.
        frame::pad(&mut records[which], 4 * plain.len());
        let framed =
            records.iter().flat_map(|record| [&(record.len() as u32).to_le_bytes(), &record[..]].concat());
        let certificate: Vec<u8> = frame::MAGIC.iter().copied().chain(framed).collect();
        if let Ok(proved) = proof::check(&checker, &mut &certificate[..], 1) {
            assert_eq!(proved, truth.map_or(Proved::Infeasible, Proved::Optimum));
        }
    }
    INPUTS
}

/// A certificate's records, compressed.
fn certify(instance: steiner::Instance) -> Vec<Vec<u8>> {
    let mut fragments = tempfile::tempfile().unwrap();
    let archive = Archive::new(fragments.try_clone().unwrap(), u64::MAX);
    let options = local::Options { threads: 1, ..Default::default() };
    let preamble = local::certify(Arc::new(instance), &options, &archive).unwrap().1.unwrap();
    fragments.seek(std::io::SeekFrom::Start(archive.start())).unwrap();
    let mut certificate = preamble[frame::MAGIC.len()..].chain(fragments);
    std::iter::from_fn(|| frame::read(&mut certificate).unwrap()).collect()
}
