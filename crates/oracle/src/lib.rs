//! Small seeded Steiner instances and their true optima, for tests.
//!
//! This crate must never depend on the solver: it is the second opinion.

mod brute_force;
mod check;
mod families;
mod sites;
mod text;

pub use sites::Request;

/// An instance whose vertices count from 0. Its files count them from 1.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Case {
    pub vertices: usize,
    /// `(from, to, cost)`, with the cost in units of `10^-decimals`.
    pub edges: Vec<(u32, u32, u64)>,
    /// At least one, without repeats.
    pub terminals: Vec<u32>,
    pub decimals: u32,
}

/// Which vertices are joined so far.
struct Components(Vec<u32>);

impl Components {
    fn new(vertices: usize) -> Self {
        Self((0..vertices as u32).collect())
    }

    fn of(&self, mut vertex: u32) -> u32 {
        while self.0[vertex as usize] != vertex {
            vertex = self.0[vertex as usize];
        }
        vertex
    }

    /// False if they were joined already.
    fn join(&mut self, from: u32, to: u32) -> bool {
        let (from, to) = (self.of(from), self.of(to));
        self.0[from.max(to) as usize] = from.min(to);
        from != to
    }

    fn connects(&self, vertices: &[u32]) -> bool {
        vertices.windows(2).all(|pair| self.of(pair[0]) == self.of(pair[1]))
    }
}

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
