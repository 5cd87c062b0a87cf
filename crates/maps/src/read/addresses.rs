//! What the publishers of address files mean by a row, where that is not a premise.

use super::gis::Fields;
use super::sheet::columns::{ADDRESS_IDS, ID};
use super::site::Site;
use super::table::{Renames, Table};
use crate::ImportError;
use crate::error::{first_few, quote};
use crate::hashing::HashMap;

const STREET: &[&str] = &["nom_voie", "voie_nom"];
const NUMBER: &str = "numero";
/// In France this number stands for a street or a place that has no addresses.
const NO_ADDRESS: &str = "99999";
/// A local address base has a row for each of these that is known of an address. Cable should end at the first.
const POSITIONS: [&str; 4] = ["logement", "cage d’escalier", "bâtiment", "entrée"];
const POSITION: &str = "position";

fn is_french(table: &Table) -> bool {
    table.has_heading(NUMBER) && STREET.iter().any(|heading| table.has_heading(heading))
}

/// Besides those of any sites.
pub fn read_columns(table: &Table) -> &'static [&'static str] {
    if is_french(table) { &[NUMBER, "rep", "suffixe", "nom_voie", "voie_nom", POSITION] } else { &[] }
}

pub fn french_name(fields: &Fields) -> Option<String> {
    let street = fields.text(STREET)?;
    let parts = [fields.text(&[NUMBER]), fields.text(&["rep", "suffixe"]), Some(street)];
    Some(Vec::from_iter(parts.into_iter().flatten()).join(" "))
}

/// They stay in the plan, as sites that are not wanted, unless they are `required`.
pub fn leave_out_non_premises(
    table: &Table,
    renames: &Renames,
    sites: &mut [Site],
) -> Result<(), ImportError> {
    let text =
        |row: usize, name| table.fields(&table.rows[row]).text(&[name]).unwrap_or_default().to_lowercase();
    let rows = if is_french(table) { 0..sites.len() } else { 0..0 };
    let streets = rows.filter(|&row| text(row, NUMBER).trim_end_matches(".0") == NO_ADDRESS).collect();
    let has_positions = is_french(table) && table.has_heading(POSITION);
    let has_own_ids =
        table.heading(ID).is_some_and(|heading| ADDRESS_IDS.contains(&heading) && !renames.names(heading));
    let rank = |row| {
        POSITIONS
            .iter()
            .position(|own| *own == text(row, POSITION).replace('\'', "’"))
            .unwrap_or(POSITIONS.len())
    };
    let (mut best, mut repeats) = (HashMap::default(), Vec::new());
    let has_id = |row: usize| !table.cell(&table.rows[row], ID).text.is_empty();
    for (row, site) in
        sites.iter().enumerate().filter(|&(row, _)| (has_positions || has_own_ids) && has_id(row))
    {
        let kept = best.entry(&site.id).or_insert(row);
        if *kept != row && has_positions {
            repeats.push(if rank(row) < rank(*kept) { std::mem::replace(kept, row) } else { row });
        } else if *kept != row {
            let (id, first) = (quote(&site.id), table.row_name(table.rows[*kept].number));
            let advice = "keep one row of each address, or name the column as --column id=HEADING if each row is a site";
            return Err(table
                .cell(&table.rows[row], ID)
                .fault(&format!("{id} is also the id in {first}; {advice}")));
        }
    }
    for (mut rows, what) in
        [(streets, "streets with no addresses"), (repeats, "further positions of an address")]
    {
        let is_own_word = |row: usize| sites[row].is_source || sites[row].is_required;
        rows.retain(|&row| !is_own_word(row));
        rows.iter().for_each(|&row| (sites[row].is_unwanted, sites[row].premises) = (true, Some(0)));
        if !rows.is_empty() {
            let rows = first_few(rows.iter().map(|&row| table.row_name(table.rows[row].number)));
            table.account.note(format!("has {what}, which count as `serve` 0: {rows}"));
        }
    }
    Ok(())
}
