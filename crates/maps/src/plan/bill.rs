//! The bill of materials: metres times the rate for each row of tariffs, new and existing. What is spent is kept apart from
//! revenue. It is added up from a plan's rows, so that anyone can do the same.

use super::bid::{Bid, Scope};
use super::columns::{WAS_SERVED, fee, to_centimetres};
use super::items::{Item, amount};
use crate::amounts::{decimal, float};
use crate::hashing::HashMap;
use crate::read::gis::write::{Keyed, Layer, Row};
use crate::read::gis::{Fields, RATE};
use crate::read::tags::level::structure;
use rayon::prelude::*;
use serde_json::value::RawValue;
use std::borrow::Cow;
use std::collections::BTreeMap;
use steiner::format::Amount;

pub const SERVED: &str = "served";
pub const DOES_NOT_PAY: &str = "does_not_pay";
pub const TOO_FAR: &str = "too_far";
pub(crate) use crate::read::gis::LEFT_OUT;
pub const UNPLANNED: &str = "unplanned";
pub const CONNECTION: &str = "connection";
pub const OPENING: &str = "opening";
const ROWS_PER_CHUNK: usize = 4096;
const COLUMNS: &[&str] = &[
    "class",
    "status",
    "metres",
    "cost",
    "sites",
    "revenue",
    "premises",
    "structure",
    "tariff_row",
    RATE,
    "rounding",
];

#[derive(Default)]
pub struct Bill {
    /// The answer's status, if it has no tree. Such a bill has no amounts.
    pub(super) lack: Option<String>,
    pub(super) has_sites: bool,
    items: BTreeMap<Heading, Item>,
    /// The fixed costs of connections.
    pub(super) fees: Part,
    /// Of exchanges, which count as sites here.
    pub(super) openings: Part,
    pub(super) bid: Bid,
    /// What is spent, and on how many.
    pub(super) total: Part,
    /// Each with the first row that names it, by which they are listed.
    by_exchange: HashMap<String, (Rank, Part)>,
    by_phase: BTreeMap<usize, Part>,
    /// All that went in, but for exchanges, and towns that are only there to be passed through.
    pub(super) wanted: Count,
    left_out: Count,
    /// Optional sites that no route within the limit leads to, whatever they would pay.
    too_far: Count,
    exchanges: usize,
    /// Those of the total that an earlier plan served. This one does not win them again.
    pub(super) earlier: Takings,
    /// Of the other sites that have a revenue.
    pub(super) won: Takings,
    pub(super) forgone: Takings,
    /// The answer's, if it has a price for each premise in place of the revenues.
    pub(super) cost_at_a_price: Option<Amount>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Heading {
    exists: bool,
    class: String,
    structure: Option<&'static str>,
    row: Option<usize>,
    rate: Option<Amount>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Count {
    pub sites: usize,
    pub premises: u64,
}

#[derive(Default)]
pub(super) struct Part {
    pub spent: Item,
    pub served: Count,
}

#[derive(Default)]
pub(super) struct Takings {
    pub count: Count,
    pub revenue: Amount,
}

/// Whether a row is a cable's, and its key.
type Rank = (bool, u32);

/// What a cable or a connection is booked to.
struct Account<'a> {
    rank: Rank,
    exchange: Option<Cow<'a, str>>,
    phase: Option<usize>,
}

impl<'a> Account<'a> {
    fn of(rank: Rank, fields: &'a Fields) -> Self {
        Self { rank, exchange: fields.cell("exchange"), phase: whole(fields, "phase") }
    }
}

impl Takings {
    fn add(&mut self, other: &Self) {
        self.count.add(other.count);
        self.revenue += &other.revenue;
    }
}

impl Count {
    fn add(&mut self, other: Self) {
        *self = Self { sites: self.sites + other.sites, premises: self.premises + other.premises };
    }

    fn onto(self, fields: Fields) -> Fields {
        fields.with("sites", self.sites).with("premises", self.premises)
    }
}

impl Part {
    fn add(&mut self, spent: &Item, served: Count) {
        self.spent.add_rounded(spent);
        self.served.add(served);
    }
}

#[inline(always)]
fn whole(fields: &Fields, name: &str) -> Option<usize> {
    fields.cell(name)?.parse::<f64>().ok().map(|number| number as u32 as usize)
}

/// Of a site. In a plan from before 0.4 each is one.
pub fn premises(site: &Fields) -> u64 {
    if site.flag("source") == Some(true) { 0 } else { whole(site, "premises").unwrap_or(1) as u64 }
}

pub fn class(cable: &Fields) -> String {
    cable.text(&["class"]).unwrap_or_else(|| "route".into())
}

impl Bill {
    pub(super) fn of(cables: &[Row], sites: &[Row], lack: Option<String>) -> Self {
        let keys = Vec::from_iter(0..cables.len().max(sites.len()) as u32);
        let mut bill = Self { lack, ..Self::default() };
        bill.merge(Self::of_some([cables, sites].map(|rows| Keyed { keys: &keys[..rows.len()], rows })));
        bill
    }

    /// Of any cables and sites of a plan.
    pub(super) fn of_some([cables, sites]: [Keyed; 2]) -> Self {
        let of = |some: Keyed, add: fn(&mut Self, u32, &Fields)| {
            let chunks = some.keys.par_chunks(ROWS_PER_CHUNK).zip(some.rows.par_chunks(ROWS_PER_CHUNK));
            Vec::from_par_iter(chunks.map(|(keys, rows)| {
                let mut own = Self::default();
                keys.iter().zip(rows).for_each(|(&key, row)| add(&mut own, key, &row.fields));
                own
            }))
        };
        let mut bill = Self { has_sites: !sites.rows.is_empty(), ..Self::default() };
        of(sites, Self::add_site)
            .into_iter()
            .chain(of(cables, Self::add_cable))
            .for_each(|own| bill.merge(own));
        bill
    }

    /// The order in which a plan's parts come changes nothing.
    pub(super) fn merge(&mut self, other: Self) {
        let Self {
            lack,
            has_sites,
            items,
            fees,
            openings,
            bid,
            total,
            by_exchange,
            by_phase,
            wanted,
            left_out,
            too_far,
            exchanges,
            earlier,
            won,
            forgone,
            cost_at_a_price: _,
        } = other;
        self.lack = self.lack.take().or(lack);
        self.has_sites |= has_sites;
        self.exchanges += exchanges;
        self.bid.merge(bid);
        items.into_iter().for_each(|(heading, own)| self.items.entry(heading).or_default().add_rounded(&own));
        for (own, other) in [(&mut self.fees, fees), (&mut self.openings, openings), (&mut self.total, total)]
        {
            own.add(&other.spent, other.served);
        }
        by_exchange.into_iter().for_each(|(id, (rank, own))| self.book(&id, rank, &own.spent, own.served));
        for (phase, own) in by_phase {
            self.by_phase.entry(phase).or_default().add(&own.spent, own.served);
        }
        for (own, other) in
            [(&mut self.wanted, wanted), (&mut self.left_out, left_out), (&mut self.too_far, too_far)]
        {
            own.add(other);
        }
        for (own, other) in [(&mut self.earlier, earlier), (&mut self.won, won), (&mut self.forgone, forgone)]
        {
            own.add(&other);
        }
    }

    fn book(&mut self, exchange: &str, rank: Rank, spent: &Item, served: Count) {
        let (first, part) = match self.by_exchange.get_mut(exchange) {
            Some(known) => known,
            None => self.by_exchange.entry(exchange.into()).or_insert((rank, Part::default())),
        };
        *first = rank.min(*first);
        part.add(spent, served);
    }

    fn add_cable(&mut self, key: u32, fields: &Fields) {
        let heading = Heading {
            exists: fields.cell("status").as_deref() == Some("existing"),
            class: class(fields),
            structure: structure(fields),
            row: whole(fields, "tariff_row"),
            rate: amount(fields, RATE),
        };
        let item = Item::of(fields);
        self.items.entry(heading).or_default().add_rounded(&item);
        self.spend(Account::of((true, key), fields), &item, Count::default());
    }

    fn add_site(&mut self, key: u32, site: &Fields) {
        // Such a town is only there to be passed through.
        if site.flag("serve") == Some(false) {
            return;
        }
        // The towns of a plan from before 0.3 have no status.
        let status =
            site.cell("status").or_else(|| (site.flag("connected") == Some(true)).then(|| SERVED.into()));
        let (status, was_served) = (status.as_deref(), site.flag(WAS_SERVED) == Some(true));
        let count = Count { sites: usize::from(site.flag("source") != Some(true)), premises: premises(site) };
        let (fee, revenue, account) = (fee(site), amount(site, "revenue"), Account::of((false, key), site));
        self.wanted.add(count);
        if count.sites == 0 && status == Some(DOES_NOT_PAY) {
            return;
        }
        self.exchanges += 1 - count.sites;
        let takings = match status {
            Some(SERVED) if was_served => {
                self.spend(Account { phase: None, ..account }, &Item::default(), count);
                self.earlier.count.add(count);
                return revenue.iter().for_each(|revenue| self.earlier.revenue += revenue);
            }
            Some(SERVED) => {
                let fee = fee.map(|cost| Item { metres: 0.0, cost });
                let part = if count.sites == 0 { &mut self.openings } else { &mut self.fees };
                fee.iter().for_each(|fee| part.add(fee, Count { sites: 1, ..count }));
                self.spend(account, &fee.unwrap_or_default(), count);
                &mut self.won
            }
            Some(DOES_NOT_PAY) => &mut self.forgone,
            Some(TOO_FAR) => {
                self.too_far.add(count);
                &mut self.forgone
            }
            Some(LEFT_OUT) => return self.left_out.add(count),
            Some(UNPLANNED) => {
                // A GIS may have saved the plan without its head.
                self.lack.get_or_insert_with(|| UNPLANNED.into());
                return;
            }
            _ => return,
        };
        if let Some(revenue) = revenue {
            takings.count.add(count);
            takings.revenue += &revenue;
        }
    }

    fn spend(&mut self, on: Account, item: &Item, served: Count) {
        self.total.add(item, served);
        on.exchange.into_iter().for_each(|id| self.book(&id, on.rank, item, served));
        on.phase.into_iter().for_each(|phase| self.by_phase.entry(phase).or_default().add(item, served));
    }

    pub(super) fn has_plan(&self) -> bool {
        self.lack.is_none()
    }

    pub fn has_phases(&self) -> bool {
        !self.by_phase.is_empty()
    }

    pub fn has_revenues(&self) -> bool {
        self.won.count.sites + self.forgone.count.sites > 0 || self.revenue() != Amount::default()
    }

    /// Of all that are served.
    pub(super) fn revenue(&self) -> Amount {
        [&self.won.revenue, &self.earlier.revenue].into_iter().sum()
    }

    /// Those that no earlier plan served.
    pub(super) fn newly_served(&self) -> Count {
        let (all, earlier) = (self.total.served, self.earlier.count);
        Count { sites: all.sites - earlier.sites, premises: all.premises - earlier.premises }
    }

    /// Of the spend over so many: to hundredths, or to four digits if that is finer.
    pub(super) fn each_of(&self, count: u64) -> Option<Amount> {
        let cost = float(&self.total.spent.cost) / count as f64;
        let places = (3.0 - cost.log10().floor()).clamp(2.0, 12.0) as usize;
        Amount::parse(&format!("{cost:.places$}"))
    }

    /// Every site that went in is counted.
    pub fn tally(&self) -> String {
        let (Self { wanted, left_out, too_far, .. }, served) = (self, self.total.served);
        let unpaying = wanted.sites - served.sites - left_out.sites - too_far.sites;
        let others =
            [(unpaying, "not paying"), (too_far.sites, "too far"), (left_out.sites, "left out")].into_iter();
        let others =
            others.filter(|&(count, _)| count > 0).map(|(count, words)| format!(", {count} {words}"));
        let exchanges = match self.exchanges {
            0 => String::new(),
            1 => " from 1 exchange".into(),
            count => format!(" from {count} exchanges"),
        };
        let premises = self
            .has_premises()
            .then(|| format!(" That is {} of {} premises.", served.premises, wanted.premises));
        let (others, premises) = (others.collect::<String>(), premises.unwrap_or_default());
        let earlier = match self.earlier.count.sites {
            0 => String::new(),
            count => format!(" Sites that were served before: {count}."),
        };
        format!("{} of {} sites served{exchanges}{others}.{premises}{earlier}", served.sites, wanted.sites)
    }

    fn has_premises(&self) -> bool {
        [self.wanted, self.total.served].iter().any(|count| count.premises != count.sites as u64)
    }

    /// The rows that have a `status` add up to its `total`, which is what is spent. With the revenue that is forgone, that makes
    /// the answer's cost.
    pub fn layer(&self) -> Layer {
        let rows = match &self.lack {
            Some(status) => vec![row("no plan").with("status", status)],
            None => self.rows(),
        };
        Layer {
            name: "bill",
            shape: None,
            columns: COLUMNS,
            rows: rows.into_iter().map(Row::plain).collect(),
        }
    }

    fn rows(&self) -> Vec<Fields> {
        let (spent, served) = (&self.total.spent, self.newly_served());
        let has_metres = spent.metres > 0.0 || self.items.keys().any(|heading| heading.rate.is_some());
        let priced = |fields: Fields, item: &Item| {
            let metres = has_metres.then(|| to_centimetres(item.metres));
            fields.with("metres", metres).with("cost", decimal(&item.cost))
        };
        let part = |class: &str, scope, part: &Part| {
            let fields = part.served.onto(priced(row(class), &part.spent));
            self.bid.onto(fields, &scope, &part.spent.cost, self.has_revenues())
        };
        let mut rows = Vec::new();
        for (Heading { exists, class, structure, row: number, rate }, item) in &self.items {
            let fields = priced(row(class).with("status", if *exists { "existing" } else { "new" }), item);
            let fields = fields.with("structure", structure).with("tariff_row", number);
            let rounding = rate.as_ref().and_then(|rate| rounding(item, rate));
            rows.push(fields.with(RATE, rate.as_ref().and_then(decimal)).with("rounding", rounding));
        }
        if self.fees.served.sites > 0 {
            let fields = row(CONNECTION).with("status", "new").with("cost", decimal(&self.fees.spent.cost));
            rows.push(self.fees.served.onto(fields));
        }
        if let count @ 1.. = self.openings.served.sites {
            let fields = row(OPENING).with("status", "new").with("cost", decimal(&self.openings.spent.cost));
            rows.push(fields.with("count", count));
        }
        rows.push(part("total", Scope::Whole, &self.total));
        if self.earlier.count.sites > 0 || self.earlier.revenue != Amount::default() {
            let revenue = decimal(&self.earlier.revenue).filter(|_| self.has_revenues());
            rows.push(self.earlier.count.onto(row("served before")).with("revenue", revenue));
        }
        let premises = self.has_premises().then_some(("per premise served", served.premises));
        // What is there already is mostly for those that were served before.
        let theirs = self.items.iter().filter(|own| own.0.exists && self.earlier.count.sites > 0);
        let metres = (spent.metres - theirs.map(|own| own.1.metres).sum::<f64>()).max(0.0);
        for (class, count) in [("per site served", served.sites as u64)].into_iter().chain(premises) {
            let each = |cost| priced(row(class), &Item { metres: metres / count as f64, cost });
            rows.extend(self.each_of(count).map(each));
        }
        let takings = [("revenue won", &self.won), ("revenue forgone", &self.forgone)];
        for (class, takings) in takings.into_iter().filter(|_| self.has_revenues()) {
            rows.push(takings.count.onto(row(class)).with("revenue", decimal(&takings.revenue)));
        }
        let unserved =
            self.cost_at_a_price.as_ref().and_then(|cost| Amount::parse(&cost.change_from(&spent.cost)));
        rows.extend(unserved.map(|amount| row("forgone at the price").with("revenue", decimal(&amount))));
        rows.extend((self.left_out.sites > 0).then(|| self.left_out.onto(row("left out"))));
        rows.extend(self.bid.rows());
        let is_news = self.by_exchange.len() > 1 || self.openings.served.sites > 0;
        let mut exchanges = Vec::from_iter(self.by_exchange.iter().filter(|_| is_news));
        exchanges.sort_unstable_by_key(|(_, (rank, _))| rank);
        for (id, (_, own)) in exchanges {
            rows.push(part(&format!("exchange {id}"), Scope::Exchange(id.clone()), own));
        }
        rows.extend(
            self.by_phase
                .iter()
                .map(|(phase, own)| part(&format!("phase {phase}"), Scope::Phase(*phase), own)),
        );
        rows
    }
}

fn row(class: &str) -> Fields {
    Fields::default().with("class", class)
}

/// What the cost has beyond the metres that are shown, times the rate. Each stretch was priced by itself.
fn rounding(item: &Item, rate: &Amount) -> Option<Box<RawValue>> {
    let product = Amount::parse(&format!("{:.2}", item.metres))?.times(rate);
    RawValue::from_string(item.cost.change_from(&product)).ok()
}
