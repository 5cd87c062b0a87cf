//! A file stores costs, and rates are looked up again. One is shown only if it explains the cost of each edge, so that a bill
//! calls nothing else rounding.

use super::atlas::{Atlas, Laid};
use super::feed::Feed;
use crate::amounts::float;
use crate::earth;
use crate::model::legend::Stretch;
use crate::price::quote::{Quote, Rates};
use std::sync::OnceLock;

pub(super) struct Audit<'a> {
    atlas: &'a Atlas,
    /// Of each stretch.
    skews: Vec<OnceLock<f64>>,
}

impl<'a> Audit<'a> {
    pub fn new(atlas: &'a Atlas) -> Self {
        Self { atlas, skews: vec![OnceLock::new(); atlas.stretches.len()] }
    }

    /// What priced these of the edges, which are of one kind and for which today's rules give `quote`.
    pub fn borne_out(&self, quote: Quote, feed: &Feed, laid: impl Iterator<Item = usize> + Clone) -> Quote {
        let Self { atlas, skews } = self;
        let explaining = |skew: &dyn Fn(usize) -> f64| {
            let (mut rates, mut last) = (Rates::ANY, None);
            for (Laid { edge, ends, cost, .. }, metres) in
                laid.clone().map(|own| (&feed.laid[own], feed.metres[own]))
            {
                let Some(place) = atlas.place_of_stretch(*edge) else { continue };
                last = Some(&atlas.stretches[place]);
                let metres = if atlas.is_geographic {
                    metres
                } else {
                    earth::length_about(&atlas.polyline(*edge, *ends))
                };
                rates = rates.with(float(cost), metres, skew(place));
            }
            (rates, last)
        };
        // Nearly every rate needs no allowance for skew.
        if quote.rate.is_none_or(|rate| explaining(&|_| 0.0).0.allow(rate)) {
            return quote;
        }
        let (rates, last) =
            explaining(&|place| *skews[place].get_or_init(|| self.skew(&atlas.stretches[place])));
        match (&atlas.recipe, last, quote.rate) {
            (Some(recipe), Some(Stretch(_, role, class, attributes)), Some(rate)) if !rates.allow(rate) => {
                recipe.quote_within(rates, *role, class, &attributes.fields())
            }
            _ => quote,
        }
    }

    /// A line is cut by shares of its degrees, and those are wider towards the equator.
    fn skew(&self, &Stretch((first, count), ..): &Stretch) -> f64 {
        let polyline = |edge| Some(self.atlas.polyline(edge, self.atlas.ends(edge)?));
        let widths =
            (first..).take(count).map_while(polyline).flatten().map(|at| earth::metres_per_degree(at)[0]);
        let (least, most) =
            widths.fold((f64::MAX, 0.0), |(least, most), own| (own.min(least), own.max(most)));
        (most / least - 1.0).max(0.0)
    }
}
