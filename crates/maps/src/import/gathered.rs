//! The sites of several files as one list. Files that are published in parts often overlap, and one may say more of a site than another.

use crate::earth::{self, Position};
use crate::error::quote;
use crate::hashing::{HashMap, HashSet, Hasher};
use crate::read::gis::is_same_word;
use crate::read::sheet::columns::CAPACITY;
use crate::read::site::Site;
use crate::read::sites::Stated;
use std::hash::BuildHasher;

/// Two files may round a site's place differently.
const SAME_METRES: f64 = 1.0;
/// Of latitude. It is over that.
const BAND_DEGREES: f64 = 1e-5;

/// What shows that two rows are one site, from the surest.
#[derive(Clone, Copy, PartialEq)]
enum Sign {
    Id,
    /// Their place, their name and their terms.
    All,
    /// Their name, or their place if they have none.
    Name,
}

/// What a site is looked up by.
#[derive(Hash)]
enum Label<'a> {
    Id(&'a str),
    Name(&'a str),
    Place([u64; 2]),
}

#[derive(Default)]
pub struct Gathered {
    pub all: Vec<Site>,
    stated: Vec<Stated>,
    /// By the hash of a label, and a band of latitude. These are made only once there is a second file.
    index: HashMap<(u64, i32), Vec<usize>>,
    ids: HashSet<u64>,
    hasher: Hasher,
    indexed: usize,
}

/// How many of a file's sites were there already.
#[derive(Default)]
pub struct Repeats {
    pub merged: usize,
    /// These have an earlier one's place, nothing to tell them from it, and other terms.
    pub doubtful: usize,
}

fn band(at: Position) -> i32 {
    (at[1] / BAND_DEGREES).floor() as i32
}

fn name(site: &Site, at: Position) -> Label<'_> {
    if site.name == site.id { Label::Place(earth::key(at)) } else { Label::Name(&site.name) }
}

impl Gathered {
    /// `stem` goes before a row's number that another site has. Fails with what a site and its earlier self disagree on.
    pub fn add(&mut self, sites: Vec<Site>, stated: Vec<Stated>, stem: &str) -> Result<Repeats, String> {
        if self.all.is_empty() {
            (self.all, self.stated) = (sites, stated);
            return Ok(Repeats::default());
        }
        (self.indexed..self.all.len()).for_each(|own| self.enter(own));
        self.indexed = self.all.len();
        // Two flats at one place in both files are still two.
        let (mut twins, mut taken) = (vec![None; sites.len()], HashSet::default());
        let mut repeats = Repeats::default();
        for sign in [Sign::Id, Sign::All, Sign::Name] {
            for ((site, own), twin) in sites.iter().zip(&stated).zip(&mut twins).filter(|own| own.1.is_none())
            {
                let mut alike = self.alike(site, own, sign).filter(|own| !taken.contains(own)).peekable();
                let has_any = alike.peek().is_some();
                // Homes and shops may be two lists of the same places.
                let is_sure = sign == Sign::Id || site.name != site.id;
                *twin = alike.find(|&other| {
                    (is_sure && sign != Sign::All)
                        || clash((&self.all[other], &self.stated[other]), (site, own)).is_none()
                });
                drop(alike);
                let has_two_ids = |&other: &usize| {
                    let theirs = &self.stated[other];
                    sign == Sign::All
                        && own.has_id
                        && theirs.has_id
                        && (own.is_in_column || theirs.is_in_column)
                };
                if let Some(other) = twin.filter(has_two_ids) {
                    let [own, other] = [site, &self.all[other]].map(|own| quote(&own.id));
                    return Err(format!(
                        "the site {own} is just like {other} of an earlier file, and both files' ids only count their rows. \
                         If they are one site, remove those ids; if two, let no id be in both files"
                    ));
                }
                taken.extend(*twin);
                repeats.doubtful += usize::from(sign == Sign::Name && has_any && twin.is_none());
            }
        }
        for ((mut site, own), twin) in sites.into_iter().zip(stated).zip(twins) {
            let Some(twin) = twin else {
                if (!own.has_id || own.counts_from.is_some())
                    && self.ids.contains(&self.hasher.hash_one(&site.id))
                {
                    let id = format!("{stem}-{}", site.id);
                    rename(&mut site, id);
                }
                self.all.push(site);
                self.stated.push(own);
                continue;
            };
            if let Some(term) = clash((&self.all[twin], &self.stated[twin]), (&site, &own)) {
                let what = if site.is_source { "exchange" } else { "site" };
                let label = quote(if own.has_id { &site.id } else { &site.name });
                return Err(format!("the {what} {label} is in an earlier file too, with another `{term}`"));
            }
            merge((&mut self.all[twin], &mut self.stated[twin]), (site, own));
            self.enter(twin);
        }
        Ok(Repeats { merged: taken.len(), ..repeats })
    }

    fn enter(&mut self, number: usize) {
        let site = &self.all[number];
        self.ids.insert(self.hasher.hash_one(&site.id));
        let Some(at) = site.at else { return };
        for label in
            [name(site, at)].into_iter().chain(self.stated[number].has_id.then_some(Label::Id(&site.id)))
        {
            let all = self.index.entry((self.hasher.hash_one(label), band(at))).or_default();
            if let Err(place) = all.binary_search(&number) {
                all.reserve_exact(all.is_empty().into());
                all.insert(place, number);
            }
        }
    }

    /// The earlier sites that bear this sign of being it, but for their terms.
    fn alike<'a>(&'a self, site: &'a Site, own: &'a Stated, sign: Sign) -> impl Iterator<Item = usize> + 'a {
        let near = move |at: Position| {
            let label =
                self.hasher.hash_one(if sign == Sign::Id { Label::Id(&site.id) } else { name(site, at) });
            let bands =
                [0, -1, 1].into_iter().filter_map(move |step| self.index.get(&(label, band(at) + step)));
            bands.flatten().copied().filter(move |&number| {
                let (other, theirs) = (&self.all[number], &self.stated[number]);
                let Some(there) = other.at.filter(|&own| earth::is_within(own, at, SAME_METRES)) else {
                    return false;
                };
                // Tiles that each count their rows give one site two numbers.
                let both_count = own.counts_from.is_some_and(|own| Some(own) == theirs.counts_from);
                let is_sure = !own.is_in_column && !theirs.is_in_column;
                let may_be_one = !own.has_id
                    || !theirs.has_id
                    || (both_count && (is_sure || (sign == Sign::All && site.is_source == other.is_source)));
                let is_named_alike =
                    other.name == site.name || (other.name == other.id && site.name == site.id);
                match sign {
                    _ if is_in_a_customer(site, other) || is_in_a_customer(other, site) => false,
                    Sign::Id => own.has_id && theirs.has_id && other.id == site.id,
                    Sign::All => may_be_one && is_named_alike && earth::key(there) == earth::key(at),
                    Sign::Name => may_be_one && is_named_alike,
                }
            })
        };
        site.at.into_iter().flat_map(near)
    }
}

/// A candidate may stay closed, and its building must then still be served. So those are two sites.
fn is_in_a_customer(candidate: &Site, building: &Site) -> bool {
    candidate.opening().is_some() && !candidate.is_required && !building.is_source && !building.is_unwanted
}

fn rename(site: &mut Site, id: String) {
    if site.name == site.id {
        site.name.clone_from(&id);
    }
    site.id = id;
}

/// A column in which two rows of one site disagree. What a customer would bring says nothing of an exchange.
fn clash((one, first): (&Site, &Stated), (other, second): (&Site, &Stated)) -> Option<&'static str> {
    fn differ<T: PartialEq>(one: &Option<T>, other: &Option<T>) -> bool {
        one.is_some() && other.is_some() && one != other
    }
    let terms: &[_] = match (one.is_source, other.is_source) {
        (false, false) => &[
            ("serve", one.is_unwanted != other.is_unwanted),
            ("revenue", one.revenue != other.revenue),
            ("premises", one.premises() != other.premises()),
            ("required", one.is_required != other.is_required),
            ("protect", differ(&first.protect, &second.protect)),
        ],
        (true, true) => &[
            ("opening_cost", differ(&one.opening_cost, &other.opening_cost)),
            ("capacity", differ(&one.capacity, &other.capacity)),
            ("required", differ(&first.required, &second.required)),
        ],
        (is_first, _) => {
            let (exchange, customer) = if is_first { (one, second) } else { (other, first) };
            &[("capacity", exchange.capacity.is_none() && customer.capacity == Some(None))]
        }
    };
    terms.iter().find(|own| own.1).map(|own| own.0)
}

/// Of two rows that do not clash. The site gets all that either states, whichever came first.
fn merge((site, stated): (&mut Site, &mut Stated), (mut later, mut own): (Site, Stated)) {
    if later.is_source && !site.is_source {
        // What the exchange's row says comes first, but an earlier plan knows the site by its id.
        let (id, at) = (site.id.clone(), site.at);
        std::mem::swap(site, &mut later);
        std::mem::swap(stated, &mut own);
        if own.has_id || !stated.has_id {
            rename(site, id);
            (stated.has_id, stated.counts_from) = (own.has_id, own.counts_from);
        }
        site.at = if site.outline.is_empty() { at } else { site.at };
    }
    let is_of_its_kind = later.is_source == site.is_source;
    // Nothing is left out here, so that a new term cannot be forgotten.
    let Site {
        id,
        name,
        at,
        outline,
        is_building,
        attributes,
        revenue,
        premises,
        opening_cost,
        capacity,
        is_required: _,
        is_protected: _,
        is_source: _,
        is_unwanted: _,
        // An import finds these later.
        vertex: _,
        stated_revenue: _,
        fee: _,
        gate: _,
        is_connected: _,
        may_be_connected: _,
        fed_by: _,
        is_kept: _,
        load: _,
        was_protected: _,
        built_route: _,
        stays: _,
        is_too_far: _,
    } = later;
    if site.name == site.id && name != id {
        site.name = name;
    }
    if own.has_id && !stated.has_id {
        rename(site, id);
        (stated.has_id, stated.counts_from) = (true, own.counts_from);
    }
    if is_building && !site.is_building {
        (site.at, site.outline, site.is_building) = (at, outline, true);
    }
    if attributes.json() != site.attributes.json() {
        let mut all = attributes.fields();
        all.extend(&site.attributes.fields());
        all.retain(|name| !site.is_source || !is_same_word(name, CAPACITY[0]));
        site.attributes = all.into();
    }
    site.revenue = site.revenue.take().or(revenue);
    site.premises = site.premises.or(premises);
    site.opening_cost = site.opening_cost.take().or(opening_cost.filter(|_| is_of_its_kind));
    site.capacity = site.capacity.or(capacity).or(own.capacity.flatten().filter(|_| site.is_source));
    stated.capacity = stated.capacity.or(own.capacity);
    // A customer's 0 does not speak for an exchange.
    stated.required = stated.required.or(own.required.filter(|&yes| yes || is_of_its_kind));
    stated.protect = stated.protect.or(own.protect);
    (site.is_required, site.is_protected) = (stated.required == Some(true), stated.protect == Some(true));
}
