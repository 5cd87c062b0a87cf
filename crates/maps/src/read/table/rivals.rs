//! Features with no property `id` go by their numbers. Another file that names them may mean some other property.

use super::rows::{Row, Table};
use crate::read::sheet::columns::ID;
use std::collections::HashMap;

/// The last words of properties that put places in an order, and that nobody names one by.
const ORDERS: [&str; 4] = ["order", "phase", "priority", "rank"];

/// A property that gives each feature another whole number than it gives the rest.
pub struct Rival {
    pub name: String,
    /// Each of those, and whether it is that feature's own number too.
    numbers: HashMap<i64, bool>,
}

impl Table<'_> {
    pub fn rivals_of_numbers(&self) -> Vec<Rival> {
        let text = |row: &Row, names: &[&str]| row.attributes.as_ref()?.fields().text(names);
        let rival = |name: &String| {
            let mut numbers = HashMap::new();
            for row in &self.rows {
                let number = whole(&text(row, &[name])?)?;
                numbers
                    .insert(number, whole(self.cell(row, ID).text) == Some(number))
                    .is_none()
                    .then_some(())?;
            }
            Some(Rival { name: name.clone(), numbers })
        };
        let has_ids = self.heading(ID).is_some();
        let is_order = |name: &str| name.rsplit(['_', ' ']).next().is_some_and(|word| ORDERS.contains(&word));
        self.other_headings.iter().filter(|name| !has_ids && !is_order(name)).filter_map(rival).collect()
    }
}

impl Rival {
    /// Whether it has all these ids, and some of them for other features.
    pub fn is_other_reading_of(&self, ids: &[&str]) -> bool {
        let agree: Option<Vec<_>> = ids.iter().map(|id| self.numbers.get(&whole(id)?)).collect();
        agree.is_some_and(|agree| agree.contains(&&false))
    }
}

/// A GIS may keep it as a float.
fn whole(text: &str) -> Option<i64> {
    text.strip_suffix(".0").unwrap_or(text).parse().ok()
}
