use std::sync::Arc;
use tracing::{Event, Metadata, span};
struct S;
impl tracing::Subscriber for S {
    fn enabled(&self, m: &Metadata<'_>) -> bool {
        m.target().contains("areas")
    }
    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn event(&self, e: &Event<'_>) {
        let mut s = String::new();
        e.record(&mut |f: &tracing::field::Field, v: &dyn std::fmt::Debug| {
            if f.name() == "message" { s += &format!("{v:?}") } else { s += &format!(" {}={v:?}", f.name()) }
        });
        eprintln!("{s}");
    }
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
fn main() {
    tracing::subscriber::set_global_default(S).unwrap();
    let a: Vec<String> = std::env::args().collect();
    let t = std::time::Instant::now();
    let i = steiner::Instance::parse(
        &std::fs::read(&a[2]).unwrap(),
        steiner::Settings::default().with_assurance(steiner::Assurance::Verify),
    )
    .unwrap();
    eprintln!("read {:?}", t.elapsed());
    let threads = a.get(6).map_or(4, |t| t.parse().unwrap());
    let o = local::Options {
        threads,
        seed: 0,
        time_limit: Some(std::time::Duration::from_secs(a[4].parse().unwrap())),
    };
    let r = local::solve(Arc::new(gridwise_areas::Divisible::forced(Arc::new(i))), &o);
    eprintln!("END {} {:?}", matches!(r, Ok(local::Outcome::Optimal { .. })), r.err());
    std::process::exit(0);
}
