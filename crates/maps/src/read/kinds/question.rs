//! What the user is asked about a layer, and all the questions of an import as one message.

use super::answers::{self, BLANK};
use super::census::{Census, Kinds};
use super::reading::{Reading, Says};
use crate::error::{first_few, quote};
use crate::read::gis::{Fields, Purpose};
use api::{AskedColumn, AskedRow, AskedValue, Question, Topic};
use rayon::prelude::*;

const FEATURES_AT_ONCE: usize = 4096;
/// The rest of a hostile file's are only counted.
const MOST_COLUMNS: usize = 100;

pub fn of<'f, T: Sync>(
    open: &[&Reading],
    census: &Census,
    features: &'f [T],
    fields: &(impl Fn(&'f T) -> Option<Fields> + Sync),
    metres: impl Fn(&'f T) -> Option<f64> + Sync,
    (purpose, file): (Purpose, &str),
    kinds: &Kinds,
) -> Question {
    let (unlisted, open) = (open.len().saturating_sub(MOST_COLUMNS), &open[..open.len().min(MOST_COLUMNS)]);
    let values = |own: &Reading| &census.columns[&own.heading];
    // The metres of each column's values, and lastly of its blanks.
    let nothing = || Vec::from_iter(open.iter().map(|own| vec![0.0; values(own).counts.len() + 1]));
    let measure = |some: &'f [T]| {
        let mut sums = nothing();
        for (metres, fields) in some.iter().filter_map(|own| Some((metres(own)?, fields(own)?))) {
            for (own, sums) in open.iter().zip(&mut sums) {
                let (text, counts) = (fields.text(&[&own.heading]).unwrap_or_default(), &values(own).counts);
                let place = match kinds.of(&own.heading, &text) {
                    "" => Some(counts.len()),
                    value => counts.get_index_of(value),
                };
                place.into_iter().for_each(|place| sums[place] += metres);
            }
        }
        sums
    };
    let add = |mut sums: Vec<Vec<f64>>, more: Vec<Vec<f64>>| {
        sums.iter_mut().flatten().zip(more.iter().flatten()).for_each(|(sum, more)| *sum += more);
        sums
    };
    let sums = features.par_chunks(FEATURES_AT_ONCE).map(measure).reduce(nothing, add);
    let column = |(own, sums): (&&Reading, Vec<f64>)| {
        let known = values(own);
        let blanks = ("", census.features.saturating_sub(known.filled));
        let counts = known.counts.iter().map(|(value, &count)| (&**value, count)).chain([blanks]);
        let value = |((value, count), metres): ((&str, usize), f64)| AskedValue {
            value: if value.is_empty() { BLANK } else { value }.into(),
            count,
            km: (metres > 0.0).then_some(metres.round() / 1000.0),
            is_left_out: own.says(value, purpose, kinds.today) == Says::NotThere,
        };
        let mut values = Vec::from_iter(counts.zip(sums).map(value).filter(|own| own.count > 0));
        values.sort_by(|one, other| {
            other.km.unwrap_or(0.0).total_cmp(&one.km.unwrap_or(0.0)).then(other.count.cmp(&one.count))
        });
        AskedColumn { heading: own.heading.clone(), values, has_more: known.has_more }
    };
    let mut columns = Vec::from_iter(open.iter().zip(sums).map(column));
    // A column with one value sorts nothing, and is the least likely to matter.
    columns.sort_by_key(|own| own.values.len() == 1);
    Question {
        file: file.into(),
        about: match purpose {
            Purpose::Cables => Topic::Cable,
            Purpose::Sites => Topic::Sites,
            _ => Topic::Roads,
        },
        field: answers::flag(purpose).into(),
        columns,
        more_columns: unlisted,
        rows: Vec::new(),
    }
}

pub fn of_tariffs(file: &str, rows: Vec<AskedRow>) -> Option<Question> {
    let (file, field) = (file.into(), "as_written".into());
    (!rows.is_empty()).then(|| Question {
        file,
        about: Topic::Tariffs,
        field,
        columns: Vec::new(),
        more_columns: 0,
        rows,
    })
}

pub fn in_words(questions: &[Question]) -> String {
    let mut lines = Vec::new();
    for Question { file, about, field, columns, more_columns, rows } in questions {
        let file = file.replace(char::is_control, " ");
        let (what, kept, all) = match about {
            Topic::Cable => {
                ("which cable is built", "means built", "all of it is built, give --column status=none")
            }
            Topic::Roads => ("which lines are roads", "may be dug", "all are roads, give --dig all"),
            Topic::Sites => ("which sites are to be served", "is to be served", "all are, give --serve all"),
            Topic::Tariffs => {
                lines.push(format!("{file}: these rows may not do what they were meant to:"));
                lines.extend(rows.iter().map(|own| format!("  {}", own.doubt)));
                lines.push("Mend each, or give --as-written ROW for one that is right. For a sheet that serves many maps, give --as-written all.".into());
                continue;
            }
        };
        lines.push(format!("{file}: it is not known {what}. These columns may say:"));
        lines.extend(columns.iter().map(column_in_words));
        lines.extend((*more_columns > 0).then(|| format!("  and {more_columns} more columns")));
        lines.push(format!(
            "Give each value that {kept} as --{field} HEADING=VALUE, or each other as --{field} HEADING!=VALUE. If {all}."
        ));
    }
    lines.push("The answers can be kept in a --config file.".into());
    lines.join("\n")
}

fn column_in_words(AskedColumn { heading, values, has_more }: &AskedColumn) -> String {
    let value = |AskedValue { value, count, km, is_left_out }: &AskedValue| {
        let amount = km.map_or(count.to_string(), |km| format!("{km:.*} km", if km < 10.0 { 2 } else { 0 }));
        format!("{} ({amount}{})", quote(value), if *is_left_out { ", left out" } else { "" })
    };
    format!(
        "  {}: {}{}",
        quote(heading),
        first_few(values.iter().map(value)),
        if *has_more { ", and others" } else { "" }
    )
}
