//! Rows of an address file that are no premises, since other rows are. What one row shows by itself is in the file's schema.

use super::gis::Fields;
use super::sheet::columns::{ADDRESS_IDS, ID};
use super::sheet::without_zero;
use super::site::Site;
use super::table::Table;
use crate::ImportError;
use crate::error::{first_few, quote};
use crate::hashing::{HashMap, HashSet};
use indexmap::IndexMap;

const STREET: &[&str] = &["nom_voie", "voie_nom"];
const NUMBER: &str = "numero";
/// A local address base has a row for each of these that is known of an address. Cable should end at the first.
const POSITIONS: [&str; 4] = ["logement", "cage d’escalier", "bâtiment", "entrée"];
const POSITION: &str = "position";

const PARENT: [&str; 2] = ["parent_uprn", "parent_upr"];
/// The class of a block, beside the rows of its flats.
const SHELL: &str = "pp";
const CLASS: [&str; 3] = ["classification_code", "classifica", "class"];

fn is_british(table: &Table) -> bool {
    table.has_heading(ADDRESS_IDS[0])
}

/// The rows of blocks whose flats are in the file too, and are not `gone`.
fn british_shells(table: &Table, gone: &HashSet<usize>) -> Vec<usize> {
    if !is_british(table) || !PARENT.iter().any(|own| table.has_heading(own)) {
        return Vec::new();
    }
    let (mut shells, mut parents) = (Vec::new(), HashSet::default());
    for (number, row) in table.rows.iter().enumerate().filter(|(number, _)| !gone.contains(number)) {
        let fields = table.fields(row);
        let code =
            |names: &[&str]| fields.text(names).map(|own| without_zero(&own).unwrap_or(&own).to_lowercase());
        parents.extend(code(&PARENT));
        shells.extend(code(&CLASS).filter(|own| own == SHELL).and(code(&ADDRESS_IDS[..1])).zip(Some(number)));
    }
    shells.into_iter().filter(|(id, _)| parents.contains(id)).map(|(_, number)| number).collect()
}

fn is_french(table: &Table) -> bool {
    table.has_heading(NUMBER) && STREET.iter().any(|heading| table.has_heading(heading))
}

/// Besides those of any sites.
pub fn read_columns(table: &Table) -> &'static [&'static str] {
    match (is_french(table), is_british(table)) {
        (true, _) => &[NUMBER, "rep", "suffixe", "nom_voie", "voie_nom", POSITION],
        (_, true) => &PARENT,
        _ => &[],
    }
}

pub fn french_name(fields: &Fields) -> Option<String> {
    let street = fields.text(STREET)?;
    let parts = [fields.text(&[NUMBER]), fields.text(&["rep", "suffixe"]), Some(street)];
    Some(Vec::from_iter(parts.into_iter().flatten()).join(" "))
}

/// With those that are `left` out already, of which some are `standing`. They stay in the plan, as sites that are not wanted, unless they are `required`.
pub fn leave_out_non_premises(
    table: &Table,
    mut left: IndexMap<String, Vec<usize>>,
    standing: &HashSet<usize>,
    sites: &mut [Site],
) -> Result<(), ImportError> {
    let text =
        |row: usize, name| table.fields(&table.rows[row]).text(&[name]).unwrap_or_default().to_lowercase();
    let has_positions = is_french(table) && table.has_heading(POSITION);
    let has_own_ids = table
        .heading(ID)
        .is_some_and(|heading| ADDRESS_IDS.contains(&heading) && !table.renames.names(heading));
    let rank = |row| {
        POSITIONS
            .iter()
            .position(|own| *own == text(row, POSITION).replace('\'', "’"))
            .unwrap_or(POSITIONS.len())
    };
    let (mut best, mut repeats) = (HashMap::default(), Vec::new());
    let gone = HashSet::from_iter(left.values().flatten().copied());
    let has_id = |row: usize| !table.cell(&table.rows[row], ID).text.is_empty() && !gone.contains(&row);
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
    left.insert("further positions of an address".into(), repeats);
    left.insert("blocks beside their flats".into(), british_shells(table, &gone));
    for (what, mut rows) in left {
        let is_own_word = |row: usize| sites[row].is_source || sites[row].is_required;
        let kept = rows.extract_if(.., |&mut row| is_own_word(row));
        let kept = first_few(kept.map(|row| table.row_name(table.rows[row].number)));
        if !kept.is_empty() {
            table.account.warn(format!(
                "these are exchanges or required, and count though they would be {what}: {kept}"
            ));
        }
        for &row in &rows {
            let site = &mut sites[row];
            site.is_unwanted = true;
            // A forest, or a house that is gone, is in the way of no drop.
            if !standing.contains(&row) {
                (site.premises, site.is_building, site.outline) = (Some(0), false, Default::default());
            }
        }
        if !rows.is_empty() {
            let rows = first_few(rows.iter().map(|&row| table.row_name(table.rows[row].number)));
            table.account.note(format!("has {what}, which count as `serve` 0: {rows}"));
        }
    }
    Ok(())
}
