//! Which of a file's cables are built. A plan's are, unless its planner has noted otherwise, and those notes are read as any
//! layer's columns are.

use super::progress::{self, NEW, is_planned_by_us, was_there};
use crate::parallel::in_order;
use crate::read::gis::{Fields, Geometry, PREMISES_BEYOND};
use crate::read::kinds::{Setting, Sieve, Status, with_folders};
use crate::read::schema::OURS;
use crate::read::sheet::renames::STATUS;
use crate::{Budget, ImportError};

/// Stands for a `status` that was rubbed out.
const EMPTIED: &str = "(empty)";

pub struct Cable<'a> {
    pub fields: Fields,
    pub folders: &'a [String],
    pub geometry: Option<&'a Geometry>,
}

/// Of each of one file's cables. `asked` is the layer or the folders that the user asked for.
pub fn of_cables<'a, T: Sync>(
    all: &'a [T],
    cable: impl Fn(&'a T) -> Cable<'a> + Sync,
    asked: Option<&str>,
    setting: Setting,
    budget: &Budget,
) -> Result<Vec<Status>, ImportError> {
    let setting = Setting { layer: asked, ..setting };
    let (mut has_status, mut has_emptied, mut has_finished) = (false, false, false);
    let is_emptied = |own: &Fields| own.text(&[STATUS]).is_none() && own.text(PREMISES_BEYOND).is_some();
    let signs = |own: &'a T| {
        let fields = Some(cable(own).fields).filter(is_planned_by_us)?;
        let status = fields.cell(STATUS);
        let is_finished =
            status.as_ref().is_some_and(|own| own != NEW && !was_there(&fields) && !OURS.is_unbuilt(own));
        Some([status.is_some(), is_emptied(&fields), is_finished])
    };
    for [is_stated, is_emptied, is_finished] in in_order(all, signs).flatten() {
        budget.go_on()?;
        has_status |= is_stated;
        has_emptied |= is_emptied;
        has_finished |= is_finished;
    }
    // A plan gives each cable a status, so whoever rubbed out some meant something by it. Beside `built`, its own `new`
    // may mean that it is not.
    let status = |fields: &Fields| match fields.text(&[STATUS]) {
        Some(own) => (own != NEW || has_finished || has_emptied).then_some(own),
        None => (has_status && is_emptied(fields)).then(|| EMPTIED.into()),
    };
    let notes = |own: &'a T| {
        let fields = Some(cable(own).fields).filter(|own| is_planned_by_us(own) && !was_there(own))?;
        Some(progress::notes(&fields, setting.hints).with(STATUS, status(&fields)))
    };
    let columns = |own: &'a T| {
        let Cable { fields, folders, .. } = cable(own);
        (!is_planned_by_us(&fields)).then(|| with_folders(fields, folders, asked))
    };
    // Where a plan and a layer were merged, a blank in the other's column says nothing.
    let metres = |own: &'a T| cable(own).geometry.map(Geometry::metres);
    let whole = |own: &'a T| cable(own).fields;
    let of_plan = Sieve::new(all, notes, whole, metres, Setting { is_of_notes: true, ..setting }, budget)?;
    let of_layer = Sieve::new(all, columns, whole, metres, setting, budget)?;
    let status = |own: &'a T| {
        let judged = columns(own).map(|own| (&of_layer, own)).or_else(|| Some((&of_plan, notes(own)?)));
        let status = judged.map(|(sieve, fields)| sieve.status(|heading| fields.text(&[heading])));
        Ok::<_, ImportError>(status.unwrap_or(Status::There))
    };
    budget.map(all, status).collect()
}
