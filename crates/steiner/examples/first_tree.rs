//! Times one file: what presolve left of it, when a tree within 0.1% of the last one came, and the proof.
//!
//! Usage: cargo run --release --example first_tree -- FILE [THREADS [SECONDS [TECHNIQUE_TO_SWITCH_OFF...]]]

use gridwise_steiner::{Instance, Settings};
use local::{Options, Outcome};
use search::{Cost, Failure, Plan, Presolver};
use std::error::Error;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

struct Watched {
    instance: Instance,
    started: Instant,
    /// The cost of each whole tree that the engine was given, and when.
    trees: Mutex<Vec<(Cost, f64)>>,
}

impl Watched {
    fn seconds(&self) -> f64 {
        self.started.elapsed().as_secs_f64()
    }

    fn seconds_to_good_tree(&self) -> Option<f64> {
        let trees = self.trees.lock().ok()?;
        let best = trees.iter().map(|&(cost, _)| cost).min()?;
        trees.iter().find(|&&(cost, _)| cost - best <= best / 1_000).map(|&(_, seconds)| seconds)
    }
}

impl search::Instance for Watched {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        let cost = self.instance.cost_of(solution)?;
        self.trees.lock().ok()?.push((cost, self.seconds()));
        Some(cost)
    }

    fn presolver(&self, seed: u64) -> Box<dyn Presolver> {
        self.instance.presolver(seed)
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        let plan = self.instance.open(plan)?;
        let vertices: usize = plan.parts().iter().map(|part| 8 * part.first_solution().bytes.len()).sum();
        print!("presolve {:.3} parts {} vertices {vertices} ", self.seconds(), plan.parts().len());
        Ok(plan)
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let path = arguments.first().ok_or("usage: first_tree FILE [THREADS [SECONDS [TECHNIQUE...]]]")?;
    let threads = arguments.get(1).map_or(Ok(1), |text| text.parse())?;
    let time_limit = arguments.get(2).map(|text| text.parse().map(Duration::from_secs)).transpose()?;
    let settings = Settings::default().without_named(arguments.get(3..).unwrap_or_default())?;

    let started = Instant::now();
    let instance = Instance::parse(&std::fs::read(path)?, settings)?;
    let watched = Arc::new(Watched { instance, started, trees: Mutex::default() });
    let outcome = local::solve(watched.clone(), &Options { threads, seed: 0, time_limit })?;
    print!(
        "good {:.3} seconds {:.3} ",
        watched.seconds_to_good_tree().unwrap_or(f64::NAN),
        watched.seconds()
    );
    match outcome {
        Outcome::Optimal { best, nodes } => println!("nodes {nodes} optimal {}", best.cost),
        Outcome::Stopped { best, lower_bound, nodes } => {
            println!("nodes {nodes} stopped {} bound {lower_bound}", best.cost);
        }
        Outcome::Infeasible => println!("infeasible"),
    }
    Ok(())
}
