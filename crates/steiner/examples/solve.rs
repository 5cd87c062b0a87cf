//! Times one file, and shows what presolve left of it.
//!
//! Usage: solve FILE [THREADS [SECONDS [TECHNIQUE_TO_SWITCH_OFF...]]]

use gridwise_steiner::{Instance, Settings};
use search::local::{self, Options, Outcome};
use search::{Context, Cost, Failure, Plan, Presolved};
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Prints the size of the plan as it is opened.
struct Watched(Instance, Instant);

impl search::Instance for Watched {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.0.cost_of(solution)
    }

    fn presolve(&self, threads: usize, seed: u64, context: &mut dyn Context) -> Result<Presolved, Failure> {
        self.0.presolve(threads, seed, context)
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        let plan = self.0.open(plan)?;
        let vertices: usize = plan.parts().iter().map(|part| 8 * part.first_solution().bytes.len()).sum();
        print!(
            "presolve {:.3} parts {} vertices {vertices} ",
            self.1.elapsed().as_secs_f64(),
            plan.parts().len()
        );
        Ok(plan)
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let path = arguments.first().ok_or("usage: solve FILE [THREADS [SECONDS [TECHNIQUE...]]]")?;
    let threads = arguments.get(1).map_or(Ok(1), |text| text.parse())?;
    let time_limit = arguments.get(2).map(|text| text.parse().map(Duration::from_secs)).transpose()?;
    let settings = Settings::default().without_named(arguments.get(3..).unwrap_or_default())?;

    let started = Instant::now();
    let instance = Watched(Instance::parse(&std::fs::read(path)?, settings)?, started);
    let outcome = local::solve(&instance, &Options { threads, seed: 0, time_limit }, |_| true)?;
    print!("seconds {:.3} ", started.elapsed().as_secs_f64());
    match outcome {
        Outcome::Optimal { best, nodes } => println!("nodes {nodes} optimal {}", best.cost),
        Outcome::Stopped { best, lower_bound, nodes } => {
            println!("nodes {nodes} stopped {} bound {lower_bound}", best.cost);
        }
        Outcome::Infeasible => println!("infeasible"),
    }
    Ok(())
}
