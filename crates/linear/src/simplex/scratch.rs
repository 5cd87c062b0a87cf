//! The vectors of one pivot.

/// It is kept only for its memory.
#[derive(Default)]
pub struct Scratch {
    /// Over the steps: the pivot's row of the inverse, its column, and what the flips change.
    pub inverse: Vec<f64>,
    pub column: Vec<f64>,
    pub flipped: Vec<f64>,
    /// Over the variables, and all 0 between pivots.
    pub sums: Vec<f64>,
    pub touched: Vec<u32>,
    /// The pivot's row, signed so that reduced costs fall by it, and its column.
    pub row: Vec<(u32, f64)>,
    pub entries: Vec<(u32, f64)>,
    pub candidates: Vec<Candidate>,
    pub flips: Vec<u32>,
}

pub struct Candidate {
    pub variable: u32,
    /// Of its entry.
    pub size: f64,
    /// The step at which its reduced cost is 0.
    pub ratio: f64,
}
