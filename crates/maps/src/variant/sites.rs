//! A site that is added, left out, or wanted on other terms.

use super::routes::{place, vertex};
use crate::draft::{Demand, Draft};
use crate::earth;
use crate::error::{ImportError, quote};
use crate::legend::Entry;
use crate::sites::Site;
use steiner::format::Amount;

/// Splits `SITE=TERMS`. No demand leaves the site out.
fn terms(text: &str) -> Result<(&str, Option<Demand>, String), ImportError> {
    let (site, terms) = text.rsplit_once('=').unwrap_or((text, "serve"));
    let (demand, words) = match (terms.trim(), Amount::parse(terms.trim())) {
        ("serve", _) => (Some(Demand::Required), "served".into()),
        ("skip", _) => (None, "left out".into()),
        ("source", _) => (Some(Demand::Root), "as an exchange".into()),
        (_, Some(revenue)) => (Some(Demand::Prize(revenue.clone())), format!("worth {revenue}")),
        _ => {
            return Err(ImportError(format!(
                "{}: expected serve, skip, source or a revenue after the =",
                quote(text)
            )));
        }
    };
    Ok((site.trim(), demand, words))
}

pub fn change_along_roads(sites: &mut Vec<Site>, text: &str) -> Result<String, ImportError> {
    let (named, demand, words) = terms(text)?;
    let placed =
        named.rsplit_once('@').and_then(|(id, at)| Some((id, Some(earth::to_centimetres(place(at)?)))));
    let (id, at) = placed.unwrap_or((named, None));
    let known = sites.iter().position(|site| site.id == id);
    if known.is_none() && at.is_none() {
        return Err(ImportError(format!("no site has the id {}; a new one is ID@LAT,LON", quote(id))));
    }
    sites.extend(known.is_none().then(|| Site { id: id.into(), name: id.into(), ..Site::default() }));
    let place = known.unwrap_or(sites.len() - 1);
    let site = &mut sites[place];
    (site.at, site.is_unwanted, site.is_source) =
        (at.or(site.at), demand.is_none(), demand == Some(Demand::Root));
    site.revenue = if let Some(Demand::Prize(revenue)) = demand { Some(revenue) } else { None };
    Ok(format!("{} {words}", site.name))
}

pub fn change_in_graph(draft: &mut Draft, text: &str) -> Result<String, ImportError> {
    let (named, demand, words) = terms(text)?;
    let unknown = || {
        format!(
            "nothing has the id or the number {}; a new town needs its routes, so import it",
            quote(named)
        )
    };
    let site = vertex(draft, named).ok_or_else(|| ImportError(unknown()))?;
    let is_held = |entry: &Entry| match entry {
        Entry::Forced(edge, _) => {
            draft.edges.get(edge.wrapping_sub(1)).is_some_and(|edge| edge.ends.contains(&site))
        }
        _ => false,
    };
    if draft.legend.iter().any(is_held) {
        return Err(ImportError(format!(
            "{} is on a forced route; change the original first",
            draft.name(site)
        )));
    }
    if demand == Some(Demand::Root) {
        draft.groups.remove(&site);
    }
    match demand {
        Some(demand) => draft.demands.insert(site, demand),
        None => draft.demands.remove(&site),
    };
    Ok(format!("{} {words}", draft.name(site).replace('`', "")))
}

pub fn multiply<'a>(
    revenues: impl Iterator<Item = &'a mut Amount>,
    factor: &Amount,
) -> Result<(), ImportError> {
    match revenues.map(|revenue| *revenue = revenue.times(factor)).count() {
        0 => Err(ImportError("no site has a revenue".into())),
        _ => Ok(()),
    }
}
