//! What the publishers of address files mean by a row, where that is not a premise.

use super::gis::Fields;
use super::sheet::columns::{ADDRESS_IDS, ID};
use super::sheet::without_zero;
use super::site::Site;
use super::table::{Renames, Table};
use crate::ImportError;
use crate::error::{first_few, quote};
use crate::hashing::{HashMap, HashSet};

const STREET: &[&str] = &["nom_voie", "voie_nom"];
const NUMBER: &str = "numero";
/// In France this number stands for a street or a place that has no addresses.
const NO_ADDRESS: &str = "99999";
/// A local address base has a row for each of these that is known of an address. Cable should end at the first.
const POSITIONS: [&str; 4] = ["logement", "cage d’escalier", "bâtiment", "entrée"];
const POSITION: &str = "position";

/// AddressBase keeps a row of each property that is gone. These codes say so, also under a Shapefile's short heading.
const HISTORICAL: [(&str, &str); 5] = [
    ("logical_status", "8"),
    ("logical_st", "8"),
    ("blpu_logical_status", "8"),
    ("blpu_state", "4"),
    ("state", "4"),
];
const PARENT: [&str; 2] = ["parent_uprn", "parent_upr"];
/// The class of a block, beside the rows of its flats.
const SHELL: &str = "pp";
const CLASS: [&str; 3] = ["classification_code", "classifica", "class"];

fn is_british(table: &Table) -> bool {
    table.has_heading(ADDRESS_IDS[0])
}

/// The rows of properties that are gone, and those of blocks whose flats are in the file too.
fn british_non_premises(table: &Table) -> [Vec<usize>; 2] {
    let has = |name: &str| is_british(table) && table.has_heading(name);
    if !HISTORICAL.iter().any(|own| has(own.0)) && !PARENT.into_iter().any(has) {
        return Default::default();
    }
    let (mut gone, mut shells, mut parents) = (Vec::new(), Vec::new(), HashSet::default());
    for (number, row) in table.rows.iter().enumerate() {
        let fields = table.fields(row);
        let code =
            |names: &[&str]| fields.text(names).map(|own| without_zero(&own).unwrap_or(&own).to_lowercase());
        if HISTORICAL.iter().any(|(name, own)| code(&[name]).as_deref() == Some(own)) {
            gone.push(number);
            continue;
        }
        parents.extend(code(&PARENT));
        shells.extend(code(&CLASS).filter(|own| own == SHELL).and(code(&ADDRESS_IDS[..1])).zip(Some(number)));
    }
    [gone, shells.into_iter().filter(|(id, _)| parents.contains(id)).map(|(_, number)| number).collect()]
}

fn is_french(table: &Table) -> bool {
    table.has_heading(NUMBER) && STREET.iter().any(|heading| table.has_heading(heading))
}

/// Besides those of any sites.
pub fn read_columns(table: &Table) -> &'static [&'static str] {
    const BRITISH: &[&str] = &[
        HISTORICAL[0].0,
        HISTORICAL[1].0,
        HISTORICAL[2].0,
        HISTORICAL[3].0,
        HISTORICAL[4].0,
        PARENT[0],
        PARENT[1],
    ];
    match (is_french(table), is_british(table)) {
        (true, _) => &[NUMBER, "rep", "suffixe", "nom_voie", "voie_nom", POSITION],
        (_, true) => BRITISH,
        _ => &[],
    }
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
    let [gone, shells] = british_non_premises(table);
    let has_id =
        |row: usize| !table.cell(&table.rows[row], ID).text.is_empty() && gone.binary_search(&row).is_err();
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
    for (mut rows, what) in [
        (streets, "streets with no addresses"),
        (repeats, "further positions of an address"),
        (gone, "historical addresses"),
        (shells, "blocks beside their flats"),
    ] {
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
