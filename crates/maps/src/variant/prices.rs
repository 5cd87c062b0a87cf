//! A variant of a file in pieces that differs only in its prices. Neither its graph nor its legend is ever whole in memory.

use super::trend::Trend;
use super::{Change, Variant, notes, origin};
use crate::import::Imported;
use crate::model::draft::Draft;
use crate::model::lineage::Lineage;
use crate::model::repricing::{Outline, Repricing};
use pieces::File;
use steiner::format::start;

impl Change {
    /// What [`Self::apply_in_its_form`] gives, with no import. `None` where one is needed, and for any fault, which that will name.
    pub fn reprice(&self, bytes: &[u8], [old_name, name]: [&str; 2]) -> Option<Variant<Vec<u8>>> {
        let Self {
            force,
            ban,
            tariff,
            reach,
            site,
            revenue_factor,
            max_route,
            too_far,
            per_premise,
            laid: _,
        } = self;
        let has_no_other = [force, ban, site].iter().all(|own| own.is_empty())
            && reach.or(*revenue_factor).or(*max_route).is_none()
            && too_far.is_none()
            && per_premise.is_none();
        let file = File::open(start::split(bytes).1).ok().filter(|_| has_no_other && !tariff.is_empty())?;
        file.ensure_whole().ok()?;
        let Outline { draft, front } = Outline::of(&file).filter(|own| !notes::tell_of_a_loss(&own.front))?;
        let (replaced, mut front) = (front.len(), Draft { legend: front, ..Draft::default() });
        let (origin, mut words) = notes::take(&mut front).unwrap_or((old_name.replace('`', "'"), Vec::new()));

        let old = origin::recipe(&draft).ok()?;
        let (mut new, mut trend) = (old.clone(), Trend { may_rise: false, may_fall: false });
        self.change_tariffs(&mut new, &draft, &mut words, &mut trend).ok()?;
        let repricing = Repricing::new(&file, &draft, [&old, &new])?;

        let (lineage, words) = (Lineage::of_hash(bytes, &file.short_hash()), words.join("; "));
        let lineage = Lineage {
            variant_of: lineage.hashes().cloned().collect(),
            trend: trend.after(lineage.trend),
            ..lineage
        };
        let has_prizes = file.manifest.total(|piece| piece.prizes) > 0;
        notes::write(&mut front.legend, has_prizes, lineage, [&origin, &words], None);
        let imported =
            Imported { file: repricing.write(name, &front.legend, replaced)?, ..Imported::default() };
        Some(Variant { imported, origin, words, rests_on_the_plan: false, keeps_numbers: true })
    }
}
