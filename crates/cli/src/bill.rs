//! A plan's bill on the terminal.

use crate::show;
use anyhow::Result;
use maps::gis::write::Layer;
use maps::plan::Bill;

/// `with_case` adds a table of the business case.
pub fn show_bill(bill: &Bill, with_case: bool) -> Result<()> {
    let columns = &["class", "status", "structure", "metres", "rate", "cost", "sites", "premises", "revenue"];
    let mut table = Layer { columns, ..bill.layer() };
    if table.rows.iter().any(|row| row.fields.get("count").is_some()) {
        table.columns = &[
            "class",
            "status",
            "structure",
            "metres",
            "count",
            "rate",
            "cost",
            "sites",
            "premises",
            "revenue",
        ];
        show::layer::<10>(&table, 3)?;
    } else {
        show::layer::<9>(&table, 3)?;
    }
    table.rows.retain(|row| ["outlay", "passed"].iter().any(|name| row.fields.get(name).is_some()));
    for row in table.rows.iter_mut().filter(|row| row.fields.get("outlay").is_none()) {
        row.fields.set("outlay", row.fields.get("cost").map(ToOwned::to_owned));
    }
    if with_case && !table.rows.is_empty() {
        table.columns =
            &["class", "outlay", "passed", "connected", "income", "margin", "payback_years", "subsidy"];
        show::line("")?;
        show::layer::<8>(&table, 1)?;
    }
    Ok(show::line(bill.tally())?)
}
