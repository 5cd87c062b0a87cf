//! Damaged and hostile files never panic, and an import takes no memory that it has not asked for.
//!
//! There is only one test, since it measures the heap of the whole process.

#[path = "imports/files.rs"]
#[expect(dead_code, reason = "it is shared with other tests")]
mod files;
#[path = "imports/town.rs"]
#[expect(dead_code, reason = "it is shared with other tests")]
mod town;

use gridwise_maps::{Atlas, Budget, Rules};
use peak_alloc::PeakAlloc;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::json;
use std::cell::Cell;
use std::io::{Read, Write};
use town::{Town, area, layer, line, point, sites};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const MOST_BYTES: u64 = 200 << 20;
const MUTANTS: usize = 1500;
const KML: &str = r#"<?xml version="1.0"?><kml><Folder><name>a &amp; b</name><Placemark><ExtendedData><Data name="highway"><value>lane</value></Data></ExtendedData><MultiGeometry><LineString><coordinates>9.5,48,0 9.51,48,0 9.51,48.01,0</coordinates></LineString></MultiGeometry></Placemark></Folder></kml>"#;
const WKT: &str = "Roads\nwkt;highway\nLINESTRING Z (9.5 48 1,9.51 48 2);lane\nCOMPOUNDCURVE(CIRCULARSTRING(9.51 48,9.512 48.005,9.51 48.01));lane\n";

/// Returns whether it was imported.
fn survives(what: &str, town: &Town) -> bool {
    let granted = Cell::new(0);
    let grant = |bytes| (bytes <= MOST_BYTES).then(|| granted.set(bytes)).is_some();
    let before = HEAP.current_usage();
    HEAP.reset_peak_usage();
    let outcome = town.import(&Budget::new(&grant));
    let (taken, granted) = (HEAP.peak_usage().saturating_sub(before) as u64, granted.get());
    assert!(taken <= granted.max(1 << 20), "{what} took {taken} bytes, and was granted {granted}");
    let Ok(imported) = outcome else { return false };
    let instance = steiner::Instance::parse(imported.file.as_bytes(), Default::default());
    Atlas::new(imported.file.as_bytes(), instance.unwrap_or_else(|error| panic!("{what}: {error}")).into());
    true
}

fn mutant(mut file: Vec<u8>, dice: &mut Pcg64Mcg) -> Vec<u8> {
    for _ in 0..dice.random_range(1..4) {
        let used: Vec<_> = (0..file.len()).filter(|&at| file[at] != 0 || dice.random_bool(0.2)).collect();
        let Some(&at) = used.get(dice.random_range(0..used.len().max(1))) else { break };
        match dice.random_range(0..12) {
            0 => file.truncate(at),
            1..4 => file[at..].iter_mut().zip([0xff, 0xff, 0xff, 0x7f]).for_each(|(byte, new)| *byte = new),
            4..7 => file[at] = dice.random_range(b'0'..=b'9'),
            _ => file[at] = dice.random(),
        }
    }
    file
}

/// Inside the archive, whose checksums would catch it all.
fn zipped_mutant(file: &[u8], dice: &mut Pcg64Mcg) -> Vec<u8> {
    let mut archive = zip::ZipArchive::new(std::io::Cursor::new(file)).unwrap();
    let damaged = dice.random_range(0..archive.len());
    let members = Vec::from_iter((0..archive.len()).map(|index| {
        let (mut member, mut content) = (archive.by_index(index).unwrap(), Vec::new());
        member.read_to_end(&mut content).unwrap();
        (member.name().unwrap().to_string(), if index == damaged { mutant(content, dice) } else { content })
    }));
    files::zipped(&Vec::from_iter(members.iter().map(|(name, content)| (&name[..], &content[..]))))
}

fn damaged_files() {
    let mut dice = Pcg64Mcg::seed_from_u64(1);
    let [roads, ..] = files::all();
    let workbook = files::workbook(&[("a", "id|lat|lon\na|#48|#9.5\nb|#48.01|#9.51")]);
    for (format, file) in
        files::all().into_iter().chain([workbook.clone(), KML.into(), WKT.into()]).enumerate()
    {
        let mut imported = 0;
        for number in 0..MUTANTS {
            let is_inside = file.starts_with(b"PK") && number % 4 > 0;
            let bytes =
                if is_inside { zipped_mutant(&file, &mut dice) } else { mutant(file.clone(), &mut dice) };
            let (roads, sites) =
                if file == workbook { (roads.clone(), bytes) } else { (bytes, files::SITES.into()) };
            let town = Town { roads, sites, ..Town::default().all_roads() };
            imported += usize::from(survives(&format!("mutant {number} of format {format}"), &town));
        }
        assert!((10..MUTANTS - 10).contains(&imported), "{imported} of format {format}");
    }
}

fn grid(side: usize) -> Town {
    let corners =
        || (0..side * side).map(move |at| [at % side, at / side].map(|blocks| 50.0 * blocks as f64));
    let roads = corners().flat_map(|[x, y]| [[[x, y], [x + 50.0, y]], [[x, y], [x, y + 50.0]]]);
    Town {
        roads: layer(roads.map(|ends| line(&ends, json!({"highway": "street"})))),
        sites: layer(corners().map(|[x, y]| point([x + 20.0, y + 10.0], json!({"revenue": 70})))),
        ..Town::default()
    }
}

fn bombs() -> Vec<(&'static str, Town)> {
    let with_roads = |roads| Town { roads, sites: sites(&[[0.0, 0.0], [9.0, 9.0]]), ..Town::default() };
    let with_sites = |sites: String| Town { sites: sites.into(), ..grid(2) };
    let mut packer = flate2::write::ZlibEncoder::new(Vec::new(), Default::default());
    packer.write_all(&files::bytes(2, &[]).repeat(8 << 20)).unwrap();
    let lines =
        |polyline: fn(f64) -> [[f64; 2]; 2]| layer((0..2000).map(|at| line(&polyline(at.into()), json!({}))));
    let long_sheet = (0..20_000).fold("lat|lon".to_owned(), |rows, row| format!("{rows}\n#48|#9.0{row}"));
    let zeros = vec![0; 50 << 20];
    let strips = (0..500).map(|at| area([f64::from(at), -9.0], [f64::from(at) + 0.5, 3000.0], json!({})));
    vec![
        ("a packed block", with_roads(files::osm_of(&files::bytes(3, &packer.finish().unwrap())))),
        ("empty groups", with_roads(files::osm_of(&files::bytes(1, &files::bytes(2, &[]).repeat(300_000))))),
        ("a packed Shapefile", with_roads(files::zipped(&[("r.shp", &zeros), ("r.dbf", &zeros)]))),
        (
            "nesting",
            with_roads(format!(r#"{{"features":[{}{}]}}"#, "[".repeat(99_999), "]".repeat(99_999)).into()),
        ),
        ("empty features", with_roads(format!(r#"{{"features":[{}0]}}"#, "0,".repeat(200_000)).into())),
        ("roads on one another", with_roads(lines(|at| [[at, 0.0], [at + 2000.0, 0.0]]))),
        ("roads across one another", with_roads(lines(|at| [[at, 0.0], [2000.0 - at, 900.0 + at]]))),
        (
            "roads cut to pieces",
            Town { avoid: Some(layer(strips)), ..with_roads(lines(|at| [[-9.0, at], [900.0, at]])) },
        ),
        (
            "a reach over everything",
            Town { rules: Rules { reach: Some(900.0), ..Rules::default() }, ..grid(40) },
        ),
        ("many drops", Town { rules: Rules { drops: 20, ..Rules::default() }, ..grid(60) }),
        ("cable on every road", Town { existing: Some(grid(60).roads), ..grid(60) }),
        ("empty elements", with_roads(format!("<kml><Placemark>{}", "<a/>".repeat(200_000)).into())),
        ("empty placemarks", with_roads(format!("<kml>{}</kml>", "<Placemark/>".repeat(50_000)).into())),
        ("circles", with_roads(format!("wkt;a\nCIRCULARSTRING({}9 48);", "9 48,9.1 48,".repeat(900)).into())),
        (
            "nested text",
            with_roads(
                format!("wkt;a\n{0}POINT(1 2){1};", "MULTICURVE(".repeat(9999), ")".repeat(9999)).into(),
            ),
        ),
        ("bad rows", with_sites(format!("lat,lon\n48,9\n{}", "x\n".repeat(100_000)))),
        ("short rows", with_sites(format!("lat,lon\n{}", "48,9\n".repeat(50_000)))),
        ("a long workbook", Town { sites: files::workbook(&[("a", &long_sheet)]), ..grid(2) }),
        ("a wide sheet", with_sites(format!("lat,lon{0}\n48,9{0}", ",1".repeat(5000)))),
    ]
}

#[test]
fn nothing_panics_or_outgrows_its_budget() {
    // A reader catches the panics of other people's decoders, but each would still be logged.
    let (log, panics) =
        (std::panic::take_hook(), &*Box::leak(Box::new(std::sync::atomic::AtomicBool::new(false))));
    std::panic::set_hook(Box::new(move |panic| {
        panics.store(true, std::sync::atomic::Ordering::Relaxed);
        log(panic);
    }));
    assert!(survives("a town", &grid(100)));
    assert!(!survives("a city", &grid(300)));
    bombs().iter().for_each(|(what, town)| _ = survives(what, town));
    damaged_files();
    assert!(!panics.load(std::sync::atomic::Ordering::Relaxed));
}
