//! A `required` site that no road leads to. No plan may leave it out, so the import stops, and says where the way ends.

use super::pieces::Piece;
use super::rules::Rules;
use super::streets::Streets;
use crate::ImportError;
use crate::earth::{Plane, Position};
use crate::error::quote;
use crate::join::{Crowded, NEAR_METRES};
use crate::read::site::Site;

/// `left_out` are the sites that have no access, once the streets have lost their islands.
pub fn refuse<'a>(
    left_out: impl Iterator<Item = &'a Site>,
    streets: &Streets,
    rules: Rules,
) -> Result<(), ImportError> {
    let stranded = Vec::from_iter(left_out.filter(|site| site.is_required && !site.is_unwanted));
    let Some(site) = stranded.first() else { return Ok(()) };
    let most = rules.longest_drop;
    let cause = match site.at.map(|at| island_of(at, streets, most)) {
        None => "its outline is not in the file".into(),
        Some(None) => {
            format!("no drop of up to {most} m leads from it to a usable road; raise --longest-drop")
        }
        Some(Some(part)) => match narrowest_gap(part, streets)? {
            Some((metres, [longitude, latitude])) => format!(
                "a gap of {metres:.2} m at lat {latitude:.6}, lon {longitude:.6} parts its road from the rest; \
                 draw the road across it, or use --snap {}",
                metres.ceil().max(1.0)
            ),
            None => {
                format!("its road comes nowhere within {NEAR_METRES} m of the rest; draw the road between")
            }
        },
    };
    Err(ImportError(format!(
        "the site {} is required, but cannot be served: {cause}. Required sites out of reach: {}",
        quote(&site.name),
        stranded.len()
    )))
}

/// The part of the nearest road that no plan can use.
fn island_of(at: Position, streets: &Streets, most: f64) -> Option<usize> {
    let plane = Plane::at(at);
    let metres = |piece: &Piece| {
        piece.polyline.windows(2).map(|leg| plane.foot([leg[0].0, leg[1].0]).1).fold(f64::INFINITY, f64::min)
    };
    let islands =
        streets.pieces.iter().filter(|piece| !piece.is_used).map(|piece| (metres(piece), piece.part));
    islands.filter(|own| own.0 <= most).min_by(|one, other| one.0.total_cmp(&other.0)).map(|own| own.1)
}

/// Its width, and the island's side of it.
fn narrowest_gap(part: usize, streets: &Streets) -> Result<Option<(f64, Position)>, Crowded> {
    let mut gaps = Vec::new();
    for piece in streets.pieces.iter().filter(|piece| piece.part == part) {
        for leg in piece.polyline.windows(2).map(|leg| [leg[0].0, leg[1].0]) {
            for end in leg {
                gaps.extend(streets.feet(end, NEAR_METRES, |_| true)?.first().map(|foot| (foot.metres, end)));
            }
        }
    }
    Ok(gaps.into_iter().min_by(|one, other| one.0.total_cmp(&other.0)))
}
