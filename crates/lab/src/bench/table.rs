//! A suite's table: instances, and what is known of their optima.

use anyhow::{Context, Result};
use history::{Answer, Cost, Status};
use serde::Deserialize;
use std::path::Path;

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Row {
    #[serde(default)]
    pub suite: String,
    /// Relative to the table.
    pub file: String,
    pub optimum: Option<Cost>,
    pub known_lower: Option<Cost>,
    pub known_upper: Option<Cost>,
    pub rival_seconds: Option<f64>,
}

pub fn read(path: &Path) -> Result<Vec<Row>> {
    let read = || -> csv::Result<_> {
        let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path)?;
        let headings =
            reader.headers()?.iter().map(|name| name.to_lowercase().replace([' ', '-'], "_")).collect();
        reader.set_headers(headings);
        reader.deserialize().collect()
    };
    read().with_context(|| path.display().to_string())
}

impl Row {
    pub fn can_contradict(&self) -> bool {
        self.optimum.or(self.known_lower).or(self.known_upper).is_some()
    }

    /// How an answer, proved or not, contradicts what is known.
    pub fn contradiction(&self, answer: &Answer) -> Option<String> {
        let (lower, upper) = (self.optimum.or(self.known_lower), self.optimum.or(self.known_upper));
        let bound = if answer.status == Status::Optimal { answer.cost() } else { answer.lower_bound() };
        match (answer.status, answer.cost().zip(lower), bound.zip(upper)) {
            (Status::Infeasible, ..) if upper.is_some() => Some("a solution is known".into()),
            (Status::Optimal, ..) if answer.cost().is_none() => Some("optimal, with no cost".into()),
            (_, Some((cost, lower)), _) if cost < lower => {
                Some(format!("no solution costs less than {lower}"))
            }
            (_, _, Some((bound, upper))) if bound > upper => {
                Some(format!("a solution costs {upper}, not {bound} or more"))
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headings_are_read_whatever_their_case_and_spaces() {
        let table = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&table, "File, Optimum ,Known lower\na.stp, 7,5\nb.stp, ,\n").unwrap();
        let rows = read(table.path()).unwrap();
        assert_eq!((rows[0].optimum, rows[0].known_lower), (Some(7.into()), Some(5.into())));
        assert!(rows[0].can_contradict() && !rows[1].can_contradict());
    }

    #[test]
    fn answers_are_held_against_the_known_bounds() {
        let row = Row { known_lower: Some(10.into()), known_upper: Some(12.into()), ..Row::default() };
        for (status, cost, bound, wrong) in [
            ("optimal", "11", "11", false),
            ("optimal", "13", "12", true),
            ("optimal", "9", "9", true),
            ("optimal", "null", "11", true),
            ("time_limit", "20", "12", false),
            ("time_limit", "20", "13", true),
            ("infeasible", "null", "0", true),
        ] {
            let text =
                format!(r#"{{"job": "", "status": "{status}", "cost": {cost}, "lower_bound": {bound}}}"#);
            assert_eq!(row.contradiction(&Answer::parse(&text).unwrap()).is_some(), wrong, "{text}");
        }
    }
}
