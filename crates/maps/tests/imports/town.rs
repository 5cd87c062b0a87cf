//! Small towns, drawn in metres east and north of a point, and their plans.

use api::Answer;
use geo::{Destination, Geodesic};
use gridwise_maps::gis::{Dataset, Source};
use gridwise_maps::plan::{Detail, Drawing, Passed};
use gridwise_maps::variant::{Change, Variant};
use gridwise_maps::{Atlas, Budget, Hints, Import, Imported, Rules, TooFar};
use local::{Options, Outcome};
use serde_json::{Value, json};
use std::sync::Arc;
use steiner::{Assurance, Instance, Ruled, Settings};

pub type Metres = [f64; 2];

pub fn degrees([east, north]: Metres) -> [f64; 2] {
    degrees_from([9.0, 48.0], [east, north])
}

pub fn degrees_from(origin: [f64; 2], [east, north]: Metres) -> [f64; 2] {
    Geodesic.destination(origin.into(), east.atan2(north).to_degrees(), east.hypot(north)).into()
}

pub fn feature(kind: &str, coordinates: Value, properties: Value) -> Value {
    json!({"type": "Feature", "geometry": {"type": kind, "coordinates": coordinates}, "properties": properties})
}

pub fn line(polyline: &[Metres], properties: Value) -> Value {
    feature("LineString", polyline.iter().map(|&at| json!(degrees(at))).collect(), properties)
}

/// With no attributes.
pub fn lines(polylines: &[&[Metres]]) -> Vec<u8> {
    layer(polylines.iter().map(|polyline| line(polyline, json!({}))))
}

pub fn point(at: Metres, properties: Value) -> Value {
    feature("Point", json!(degrees(at)), properties)
}

pub fn area([west, south]: Metres, [east, north]: Metres, properties: Value) -> Value {
    let ring = [[west, south], [east, south], [east, north], [west, north], [west, south]];
    feature("Polygon", json!([ring.map(degrees)]), properties)
}

pub fn layer(features: impl IntoIterator<Item = Value>) -> Vec<u8> {
    json!({"type": "FeatureCollection", "features": Vec::from_iter(features)}).to_string().into()
}

pub fn sites(places: &[Metres]) -> Vec<u8> {
    layer(places.iter().map(|&at| point(at, json!({}))))
}

#[derive(Clone, Default)]
pub struct Town {
    pub roads: Vec<u8>,
    pub sites: Vec<u8>,
    pub tariffs: Option<&'static str>,
    pub existing: Option<Vec<u8>>,
    pub more_existing: Option<Vec<u8>>,
    pub avoid: Option<Vec<u8>>,
    pub barriers: Option<Vec<u8>>,
    pub rules: Rules,
    pub hints: Hints,
    pub keep: Vec<String>,
    pub max_route: Option<f64>,
    pub too_far: Option<TooFar>,
}

pub fn dataset(bytes: &[u8]) -> Dataset<'_> {
    Source { name: "file", bytes }.into()
}

impl Town {
    pub fn import(&self, budget: &Budget) -> Result<Imported, String> {
        self.request().run(budget).map_err(|error| error.to_string())
    }

    pub fn request(&self) -> Import<'_> {
        Import {
            name: "town",
            roads: vec![dataset(&self.roads)],
            sites: vec![dataset(&self.sites)],
            tariffs: self.tariffs.map(|text| dataset(text.as_bytes())),
            existing: self.existing.iter().chain(&self.more_existing).map(|bytes| dataset(bytes)).collect(),
            avoid: self.avoid.as_deref().map(dataset),
            rules: self.rules,
            barriers: self.barriers.as_deref().map(dataset),
            hints: self.hints.clone(),
            keep: self.keep.clone(),
            max_route: self.max_route,
            too_far: self.too_far,
            ..Import::default()
        }
    }

    /// With each question answered by `all`.
    pub fn whole(self) -> Self {
        let all = || vec!["all".into()];
        let hints = Hints { built: all(), serve: all(), as_written: all(), ..self.hints };
        Self { hints, ..self }.all_roads()
    }

    /// With only that about its roads answered so.
    pub fn all_roads(self) -> Self {
        Self { hints: Hints { dig: vec!["all".into()], ..self.hints }, ..self }
    }

    pub fn fault(&self) -> String {
        self.import(&Budget::unlimited()).err().expect("it was imported")
    }

    /// All that it prints.
    pub fn said(&self) -> String {
        let Imported { remarks, warnings, .. } = self.import(&Budget::unlimited()).unwrap();
        [remarks, warnings].concat().join("\n")
    }

    pub fn plan(&self) -> Solved {
        Solved::new(self.import(&Budget::unlimited()).unwrap().file)
    }
}

impl Solved {
    pub fn new(file: String) -> Self {
        Self::in_detail(file, Detail::default())
    }

    pub fn in_detail(file: String, detail: Detail) -> Self {
        let assurance = if file.contains("\nSECTION Routes\n") || file.contains("\nSECTION Exchanges\n") {
            Assurance::Verify
        } else {
            Assurance::Plain
        };
        let instance = Arc::new(
            Instance::parse(file.as_bytes(), Settings::default().with_assurance(assurance)).unwrap(),
        );
        let ruled: Option<Arc<dyn Ruled>> = match (instance.routes(), instance.protected()) {
            (None, []) => instance
                .exchanges()
                .map(|_| Arc::new(exchanges::Instance::new(instance.clone()).unwrap()) as _),
            (Some(_), _) => Some(Arc::new(rules::Instance::new(instance.clone()).unwrap())),
            (None, _) => Some(Arc::new(rings::Instance::new(instance.clone()).unwrap())),
        };
        let problem: Arc<dyn search::Instance> =
            ruled.clone().map_or(instance.clone() as _, |ruled| ruled as _);
        let Ok(Outcome::Optimal { best, .. }) = local::solve(problem.clone(), &Options::default()) else {
            panic!("no optimum:\n{file}")
        };
        let edges =
            ruled.map_or_else(|| instance.edge_ids_of(&best.bytes), |ruled| ruled.edges_of(&best.bytes));
        let edges = instance.stated_edges(&edges.unwrap()).into_iter();
        let edges = edges.map(|edge| instance.tolls().net(edge));
        let edges: Vec<_> = edges.map(|(from, to, cost)| format!("[{from},{to},{cost}]")).collect();
        let rest =
            r#""job":"","name":"town","status":"optimal","nodes":0,"seconds":0,"share_done":1,"priority":0"#;
        let answer: Answer =
            serde_json::from_str(&format!(r#"{{{rest},"edges":[{}]}}"#, edges.join(","))).unwrap();
        let stated = instance.scale().format(best.cost - problem.offset());
        let hash = Some(instance.hash().into());
        let (cost, atlas) =
            (stated.parse().unwrap(), Atlas::new(file.as_bytes(), instance).in_detail(detail));
        let answer =
            Answer { instance: hash, cost: stated.parse().ok(), lower_bound: stated.parse().ok(), ..answer };
        let answer = Passed::owning(file.as_bytes(), answer).unwrap();
        let (plan, mut geojson, mut geopackage, mut report) =
            (atlas.plan(&answer), Vec::new(), Vec::new(), Vec::new());
        plan.write_geojson(&mut geojson).unwrap();
        plan.write_geopackage(std::io::Cursor::new(&mut geopackage)).unwrap();
        plan.write_layer(&plan.report, &mut report).unwrap();
        let [map, report] = [&geojson, &report].map(|bytes| serde_json::from_slice(bytes).unwrap());
        Solved { file, atlas, answer, cost, geojson, geopackage, map, report }
    }
}

pub struct Solved {
    pub file: String,
    pub atlas: Atlas,
    pub answer: Passed<'static>,
    pub cost: f64,
    pub geojson: Vec<u8>,
    pub geopackage: Vec<u8>,
    pub map: Value,
    report: Value,
}

fn properties<'a>(layer: &'a Value, name: &str, value: &str) -> Vec<&'a Value> {
    let all = layer["features"].as_array().unwrap().iter().map(|feature| &feature["properties"]);
    all.filter(|properties| properties[name] == value).collect()
}

impl Solved {
    pub fn those(&self, name: &str, value: &str) -> Vec<&Value> {
        properties(&self.map, name, value)
    }

    /// The features that have findings of this kind.
    pub fn found(&self, kind: &str) -> Vec<&str> {
        properties(&self.report, "finding", kind)
            .iter()
            .map(|found| found["feature"].as_str().unwrap())
            .collect()
    }

    /// 0 if the bill has no such row.
    pub fn billed(&self, class: &str, column: &str) -> f64 {
        let row = self.map["bill"].as_array().unwrap().iter().find(|row| row["class"] == class);
        row.map_or(0.0, |row| row[column].as_f64().unwrap())
    }

    pub fn variant(&self, change: Value) -> Result<Variant, String> {
        apply(
            &self.file,
            &Change { laid: self.atlas.laid_edges(&self.answer), ..serde_json::from_value(change).unwrap() },
        )
    }

    pub fn what_if(&self, change: Value) -> Self {
        let mut variant = self.variant(change).unwrap();
        variant.start_from(&self.atlas, &self.answer).unwrap();
        Self::new(variant.imported.file)
    }

    /// Of its answer with this change.
    pub fn plan_if(&self, change: impl FnOnce(&mut Answer)) -> gridwise_maps::plan::Plan {
        let mut answer = Answer::clone(&self.answer);
        change(&mut answer);
        self.atlas.plan(&Passed::owning(self.file.as_bytes(), answer).unwrap())
    }

    pub fn drawing(&self) -> Drawing {
        Drawing::read(&dataset(&self.geopackage), &Budget::unlimited()).unwrap()
    }

    #[track_caller]
    pub fn assert_costs(&self, expected: f64) {
        assert!((self.cost - expected).abs() <= 0.1 + expected * 1e-4, "{} is not {expected}", self.cost);
    }
}

/// `change` is JSON.
pub fn variant(file: &str, change: Value) -> Result<Variant, String> {
    apply(file, &serde_json::from_value(change).unwrap())
}

fn apply(file: &str, change: &Change) -> Result<Variant, String> {
    let instance = Instance::parse(file.as_bytes(), Settings::default()).unwrap();
    change
        .apply(file.as_bytes(), &instance, ["old", "new"], &Budget::unlimited())
        .map_err(|error| error.to_string())
}
