//! Which way a change can move the cost.
//!
//! Along roads a site is offered only its nearest drops, so a change to the roads or the sites may offer it others. And a rule
//! gives way where the map leaves no choice, so a ban may loosen it. If the optimum then moves the wrong way,
//! the difference is not that of the change, and is never called proved.

use crate::earth::Position;
use crate::read::site::Site;

pub struct Trend {
    pub may_rise: bool,
    pub may_fall: bool,
}

pub struct Terms {
    /// `None` if it is no part of the problem.
    place: Option<Position>,
    is_source: bool,
    /// What it costs to leave it unserved.
    worth: f64,
}

impl Terms {
    const ABSENT: Self = Self { place: None, is_source: false, worth: 0.0 };

    pub fn of(site: &Site) -> Self {
        let revenue = site.prize().and_then(|revenue| revenue.to_string().parse().ok());
        match site.stays {
            true => {
                Self { place: site.at, is_source: site.is_source, worth: revenue.unwrap_or(f64::INFINITY) }
            }
            false => Self::ABSENT,
        }
    }
}

impl Trend {
    /// For a price or a revenue.
    pub fn add(&mut self, old: f64, new: f64) {
        self.may_rise |= new > old;
        self.may_fall |= new < old;
    }

    /// For a change that may go either way.
    pub fn add_doubt(&mut self, is_changed: bool) {
        self.may_rise |= is_changed;
        self.may_fall |= is_changed;
    }

    /// New sites come last. With `transit`, a site is also a way from one road to another.
    pub fn add_sites(&mut self, old: &[Terms], sites: &[Site], transit: bool) {
        for (number, new) in sites.iter().map(Terms::of).enumerate() {
            let old = old.get(number).unwrap_or(&Terms::ABSENT);
            let is_moved = old.place != new.place && (transit || old.place.and(new.place).is_some());
            self.add_doubt(is_moved || old.is_source != new.is_source);
            self.add(old.worth, new.worth);
        }
    }

    /// The variant's [`crate::model::lineage::Lineage::trend`], from its parent's.
    pub fn after(&self, before: i32) -> i32 {
        let own = i32::from(self.may_rise) - i32::from(self.may_fall);
        if own == before.signum() { before.saturating_add(own) } else { own }
    }
}
