//! The checker's own reading of a SteinLib or PACE file. It refuses whatever might change the problem.

use crate::network::{Edge, Limits, Network};
use crate::rejection::{ensure, rejection};
use crate::sets::Sets;
use crate::sites::{Plain, Sites, cost_among};
use crate::trenches::Trenches;
use crate::units::Ends;
use crate::{Checked, Cost, Fingerprint, MAX_COST, Vertex};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

const MAX_VERTICES: usize = 50_000_000;
/// A file that declares more than this many vertices that it cannot have named keeps only those that it does name.
const SPARE_VERTICES: usize = 1 << 16;
pub(crate) const MAX_PLACES: i64 = 400;
const IGNORED_SECTIONS: &[&str] =
    &["comment", "comments", "coordinates", "tree", "treedecomposition", "drawing", "presolve", "solutions"];

/// Its graph is a plain one, which stands for any roots, prizes and groups.
#[derive(Default)]
pub struct Instance {
    pub(crate) hash: [u8; 32],
    pub(crate) vertex_count: usize,
    /// Sorted, lower end first, without loops, and only the cheapest of parallel edges.
    pub(crate) edges: Vec<(Ends, Cost)>,
    pub(crate) terminals: Vec<Vertex>,
    /// Those that stand for groups and prizes.
    pub(crate) leaves: Vec<Vertex>,
    /// The file as it is written, unless it is plain, with the graph's offset and toll.
    written: Option<(Sites, Cost, Cost)>,
    /// A longest route, which the graph knows nothing of.
    routes: Option<Arc<Network>>,
    /// Nor does it know of protected sites.
    rings: Option<Arc<Trenches>>,
    places: i64,
    kept: Kept,
    fingerprint: OnceLock<Fingerprint>,
}

/// The file's numbers, less one, of the vertices that were kept, unless all were.
#[derive(Default)]
pub(crate) struct Kept(Option<Vec<Vertex>>);

impl Kept {
    pub fn vertex(&self, number: u32) -> Option<Vertex> {
        let index = number.checked_sub(1)?;
        self.0
            .as_ref()
            .map_or(Some(index), |kept| kept.binary_search(&index).ok().map(|place| place as Vertex))
    }

    pub fn number(&self, vertex: Vertex) -> u32 {
        1 + self.0.as_ref().map_or(vertex, |kept| kept[vertex as usize])
    }
}

/// The digits, perhaps with a point that means nothing, and the power of ten that they are multiplied by.
pub(crate) type Number<'a> = (&'a str, i64);

#[derive(Default)]
pub(crate) struct Listing<'a> {
    section: Option<String>,
    vertex_count: Option<usize>,
    edge_count: Option<usize>,
    terminal_count: Option<usize>,
    pub edges: Vec<(Ends, Number<'a>)>,
    terminals: Vec<Vertex>,
    roots: Vec<Vertex>,
    pub prizes: Vec<(Vertex, Number<'a>)>,
    group_count: Option<usize>,
    groups: Vec<Vertex>,
    has_routes: bool,
    limit: Option<usize>,
    pub lengths: Vec<u32>,
    allowances: BTreeMap<Vertex, u32>,
    pub protected: Vec<Vertex>,
}

/// A file, counted in so many decimal places.
pub(crate) struct Counted {
    pub sites: Sites,
    pub routes: Option<Network>,
    pub rings: Option<Trenches>,
    pub places: i64,
    pub kept: Kept,
}

impl Instance {
    pub fn parse(file: &[u8]) -> Checked<Self> {
        Self::parse_rounded(file, None)
    }

    /// With every cost rounded down to this many decimals. No tree of the file costs less than the optimum then.
    pub fn parse_rounded(file: &[u8], decimals: Option<u32>) -> Checked<Self> {
        let text = String::from_utf8_lossy(file).to_ascii_lowercase();
        let Counted { sites, routes, rings, places, kept } =
            Listing::of(&text)?.finish(decimals).map_err(|why| why.at("the file"))?;
        let (routes, rings) = (routes.map(Arc::new), rings.map(Arc::new));
        let instance =
            Self { hash: blake3::hash(file).into(), routes, rings, places, kept, ..Self::default() };
        if sites.are_plain() {
            let Sites { vertex_count, edges, required, .. } = sites;
            return Ok(Self { vertex_count, edges, terminals: required.into_iter().collect(), ..instance });
        }
        Ok(instance.with(sites.as_plain(), sites))
    }

    fn with(
        self,
        Plain { vertex_count, edges, terminals, leaves, offset, toll }: Plain,
        sites: Sites,
    ) -> Self {
        let (edges, written) = (simplified(edges), Some((sites, offset, toll)));
        Self { vertex_count, edges, terminals, leaves, written, fingerprint: OnceLock::new(), ..self }
    }

    /// For a file whose tolls fit, but leave no room for a plan. Only the solver knows a plan, so it chooses, and its claim
    /// tells by the hash. Either graph has every optimum.
    #[must_use]
    pub fn without_penalties(mut self) -> Self {
        let Some(plain) = self.written.as_ref().and_then(|own| own.0.without_penalties()) else {
            return self;
        };
        match self
            .written
            .take_if(|own| own.1 != plain.offset || self.edges != simplified(plain.edges.clone()))
        {
            Some((sites, ..)) => Self { hash: self.hash_without_penalties(), ..self }.with(plain, sites),
            None => self,
        }
    }

    pub(crate) fn hash_without_penalties(&self) -> [u8; 32] {
        blake3::keyed_hash(&self.hash, b"without penalties").into()
    }

    /// The file as it is written, unless it is plain.
    pub(crate) fn sites(&self) -> Option<&Sites> {
        self.written.as_ref().map(|written| &written.0)
    }

    /// What a tree costs beyond its plan.
    pub(crate) fn offset(&self) -> Cost {
        self.written.as_ref().map_or(0, |written| written.1)
    }

    pub fn hash(&self) -> [u8; 32] {
        self.hash
    }

    pub fn routes(&self) -> Option<&Arc<Network>> {
        self.routes.as_ref()
    }

    pub fn rings(&self) -> Option<&Arc<Trenches>> {
        self.rings.as_ref()
    }

    /// The vertex that the file calls `number`.
    pub fn vertex(&self, number: u32) -> Option<Vertex> {
        self.kept.vertex(number)
    }

    /// What the file calls a vertex, which must be in range.
    pub fn number(&self, vertex: Vertex) -> u32 {
        self.kept.number(vertex)
    }

    /// Reads a plan's cost that is written in the file's units, as that of its tree.
    pub fn parse_cost(&self, text: &str) -> Checked<Cost> {
        let text = text.to_ascii_lowercase();
        let number = number(&text)?;
        let cost = in_units(&number, self.places) + self.offset();
        ensure!(-number.1 <= self.places && cost < MAX_COST, "a cost does not fit the file's units");
        Ok(cost)
    }

    /// What the tree costs that stands for these of the file's edges, if they are a plan.
    pub fn cost_of_plan(&self, plan: &[Ends]) -> Checked<Cost> {
        let Some((sites, offset, _)) = &self.written else { return self.cost_of(plan) };
        let cost = sites.cost_of(plan, &|vertex| self.number(vertex))? + offset;
        ensure!(cost < MAX_COST, "the plan costs too much");
        Ok(cost)
    }

    /// The edges of a tree that are the file's own.
    pub fn plan_of(&self, tree: &[Ends]) -> Vec<Ends> {
        let Some((sites, _, toll)) = &self.written else { return tree.to_vec() };
        let is_written = |ends: &Ends| {
            let toll = Cost::from(ends.iter().any(|end| sites.groups.contains(end))) * toll;
            cost_among(&sites.edges, *ends)
                .is_some_and(|cost| cost_among(&self.edges, *ends) == Some(cost + toll))
        };
        tree.iter().copied().filter(is_written).collect()
    }

    /// The cost of edges that form one tree with all the terminals.
    pub fn cost_of(&self, tree: &[Ends]) -> Checked<Cost> {
        let mut sets = Sets::new(self.vertex_count);
        let mut members = self.terminals.clone();
        let mut total = 0;
        for &[a, b] in tree {
            let name = || format!("edge {}-{}", u64::from(a) + 1, u64::from(b) + 1);
            total +=
                cost_among(&self.edges, [a, b]).ok_or_else(|| rejection!("the file has no {}", name()))?;
            ensure!(sets.join(a, b, 0), "{} closes a cycle", name());
            members.push(a);
            ensure!(total < MAX_COST, "the tree costs too much");
        }
        ensure!(sets.holds_together(&members), "the edges do not join all the terminals in one tree");
        Ok(total)
    }

    pub(crate) fn fingerprint(&self) -> Fingerprint {
        let terminals = || BTreeSet::from_iter(self.terminals.iter().copied()).into_iter();
        *self.fingerprint.get_or_init(|| Fingerprint::of(self.edges.iter().copied(), terminals()))
    }

    pub fn is_feasible(&self) -> bool {
        if let Some(rings) = self.rings() {
            return rings.is_feasible();
        }
        let mut sets = Sets::new(self.vertex_count);
        for &([a, b], _) in &self.edges {
            sets.join(a, b, 0);
        }
        sets.holds_together(&self.terminals) && self.routes().is_none_or(|routes| routes.is_feasible())
    }
}

impl<'a> Listing<'a> {
    /// The text is in lower case.
    pub fn of(text: &'a str) -> Checked<Self> {
        let is_padding = |letter: char| letter == '\x1a' || letter.is_ascii_whitespace();
        let text = text.trim_start_matches('\u{feff}').trim_end_matches(is_padding);
        let (mut listing, mut words) = (Self::default(), Vec::new());
        for (index, line) in text.split(if text.contains('\n') { '\n' } else { '\r' }).enumerate() {
            words.clear();
            // One more than the longest line that is read whole has.
            words.extend(line.split('#').next().unwrap_or_default().split_ascii_whitespace().take(5));
            if words.first() == Some(&"eof") {
                break;
            }
            listing.read(&words).map_err(|why| why.at(format_args!("line {} of the file", index + 1)))?;
        }
        Ok(listing)
    }

    fn read(&mut self, words: &[&'a str]) -> Checked {
        match (self.section.as_deref(), words) {
            (_, []) | (None, ["33d32945", ..]) => {}
            (None, ["section", name, ..]) => {
                self.has_routes |= *name == "routes";
                self.section = Some((*name).to_owned());
            }
            (Some("graph"), ["nodes", count]) => declare(&mut self.vertex_count, count)?,
            (Some("graph"), ["edges", count]) => declare(&mut self.edge_count, count)?,
            (Some("graph"), ["e", a, b, cost]) => self.edges.push(([vertex(a)?, vertex(b)?], number(cost)?)),
            (Some("terminals"), ["terminals", count]) => declare(&mut self.terminal_count, count)?,
            (Some("terminals"), ["t", terminal]) => self.terminals.push(vertex(terminal)?),
            (Some("terminals"), ["tp", site, prize]) => self.prizes.push((vertex(site)?, number(prize)?)),
            (Some("terminals"), ["rootp", root]) => self.roots.push(vertex(root)?),
            (Some("groups"), ["groups", count]) => declare(&mut self.group_count, count)?,
            (Some("groups"), ["g", site]) => self.groups.push(vertex(site)?),
            (Some("routes"), ["limit", limit]) => declare(&mut self.limit, limit)?,
            (Some("routes"), ["l", own]) => self.lengths.push(length(own)?),
            (Some("routes"), ["a", site, limit]) => {
                ensure!(
                    self.allowances.insert(vertex(site)?, length(limit)?).is_none(),
                    "a site has two limits"
                )
            }
            (Some("protection"), ["p", site]) => self.protected.push(vertex(site)?),
            (Some(_), ["end", ..]) => self.section = None,
            (Some(name), [first, ..]) if IGNORED_SECTIONS.contains(&name) && *first != "section" => {}
            _ => return Err(rejection!("this is not part of a problem that the checker knows")),
        }
        Ok(())
    }

    pub fn finish(mut self, decimals: Option<u32>) -> Checked<Counted> {
        let vertex_count = self.vertex_count.filter(|&count| count <= MAX_VERTICES);
        let vertex_count = vertex_count.ok_or_else(|| rejection!("no usable count of vertices"))?;
        ensure!(self.section.is_none(), "a section does not end");
        ensure!(self.edge_count == Some(self.edges.len()), "the count of edges is wrong");
        let sites = self.terminals.len() + self.prizes.len();
        let counts = [sites, sites + self.roots.len()];
        ensure!(
            self.terminal_count.is_some_and(|count| counts.contains(&count)),
            "the count of terminals is wrong"
        );
        ensure!(self.group_count.unwrap_or(0) == self.groups.len(), "the count of groups is wrong");
        ensure!(self.named().all(|vertex| (*vertex as usize) < vertex_count), "a vertex is out of range");
        let is_sparse = vertex_count > self.named().count() + SPARE_VERTICES;
        let kept = is_sparse.then(|| self.keep_named_vertices());
        let vertex_count = kept.as_ref().map_or(vertex_count, Vec::len);

        let costs = self.edges.iter().map(|(_, cost)| cost).chain(self.prizes.iter().map(|(_, prize)| prize));
        let places = costs.fold(0, |places, (_, power)| places.max(-power));
        ensure!(places <= MAX_PLACES, "a cost has too many decimal places");
        let places = decimals.map_or(places, |decimals| places.min(decimals.into()));
        let kept = Kept(kept);
        let routes = self.has_routes.then(|| self.routes(places, &kept)).transpose()?;
        let protected = BTreeSet::from_iter(self.protected.iter().copied());
        ensure!(protected.is_empty() || routes.is_none(), "it has both protected sites and a longest route");
        let trenches = self.edges.iter().filter(|_| !protected.is_empty());
        let trenches = trenches.map(|(ends, cost)| (*ends, in_units(cost, places))).collect();
        let sites = self.into_sites(vertex_count, places)?;
        let is_site = |site| sites.required.contains(site) || sites.prizes.contains_key(site);
        ensure!(protected.iter().all(is_site), "a protected vertex is no site");
        let rings =
            (!protected.is_empty()).then(|| Trenches::of_file(trenches, &sites, &protected)).transpose()?;
        let routes = routes.map(|(edges, limits)| Network::new(edges, &sites, &limits)).transpose()?;
        Ok(Counted { sites, routes, rings, places, kept })
    }

    fn routes(&self, places: i64, kept: &Kept) -> Checked<(Vec<Edge>, Limits)> {
        ensure!(self.lengths.len() == self.edges.len(), "the count of lengths is wrong");
        let usual = self.limit.and_then(|limit| limit.try_into().ok());
        let usual = usual.ok_or_else(|| rejection!("no usable limit of routes"))?;
        let own = self.allowances.iter().filter_map(|(&site, &limit)| Some((kept.vertex(site + 1)?, limit)));
        let edges = self.edges.iter().zip(&self.lengths);
        let edges =
            edges.map(|((ends, cost), &length)| Edge { ends: *ends, cost: in_units(cost, places), length });
        Ok((edges.collect(), Limits { usual, own: own.collect() }))
    }

    fn into_sites(self, vertex_count: usize, places: i64) -> Checked<Sites> {
        let mut sites = Sites {
            vertex_count,
            edges: simplified(
                self.edges.into_iter().map(|(ends, cost)| (ends, in_units(&cost, places))).collect(),
            ),
            required: self.terminals.iter().chain(&self.roots).copied().collect(),
            roots: self.roots.into_iter().collect(),
            prizes: self.prizes.iter().map(|(site, prize)| (*site, in_units(prize, places))).collect(),
            groups: self.groups.into_iter().collect(),
        };
        ensure!(sites.prizes.len() == self.prizes.len(), "a site has two prizes");
        ensure!(sites.roots.is_disjoint(&sites.groups), "a root is a group");
        let is_group = |end: &Vertex| sites.groups.contains(end);
        ensure!(!sites.edges.iter().any(|(ends, _)| ends.iter().all(is_group)), "an edge joins two groups");
        sites.prizes.retain(|site, _| !sites.required.contains(site));
        Ok(sites)
    }

    fn named(&mut self) -> impl Iterator<Item = &mut Vertex> {
        let ends = self.edges.iter_mut().flat_map(|(ends, _)| ends);
        let prized = self.prizes.iter_mut().map(|(site, _)| site);
        let sites = self.terminals.iter_mut().chain(&mut self.roots).chain(prized);
        ends.chain(sites).chain(&mut self.groups).chain(&mut self.protected)
    }

    fn keep_named_vertices(&mut self) -> Vec<Vertex> {
        let kept = Vec::from_iter(self.named().map(|vertex| *vertex).chain([0]).collect::<BTreeSet<_>>());
        for vertex in self.named() {
            *vertex = kept.partition_point(|other| other < vertex) as Vertex;
        }
        kept
    }
}

fn simplified(mut edges: Vec<(Ends, Cost)>) -> Vec<(Ends, Cost)> {
    edges.retain(|([a, b], _)| a != b);
    edges.iter_mut().for_each(|(ends, _)| ends.sort_unstable());
    edges.sort_unstable();
    edges.dedup_by_key(|&mut (ends, _)| ends);
    edges
}

fn declare(slot: &mut Option<usize>, word: &str) -> Checked {
    let count = word.parse().map_err(|_| rejection!("a count is malformed"))?;
    ensure!(slot.replace(count).is_none(), "a count is given twice");
    Ok(())
}

fn length(word: &str) -> Checked<u32> {
    word.parse().map_err(|_| rejection!("a length is malformed"))
}

fn vertex(word: &str) -> Checked<Vertex> {
    word.parse::<Vertex>().ok().and_then(|name| name.checked_sub(1)).ok_or_else(|| rejection!("bad vertex"))
}

/// Reads `12`, `0.50` or `1.5e3`, and leaves no trailing zero in the digits.
pub(crate) fn number(word: &str) -> Checked<Number<'_>> {
    let malformed = || rejection!("a cost is malformed or negative");
    let (mantissa, exponent) = word.split_once('e').unwrap_or((word, "0"));
    let exponent: i32 = exponent.parse().map_err(|_| malformed())?;
    let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = || whole.bytes().chain(fraction.bytes());
    if digits().next().is_none() || !digits().all(|digit| digit.is_ascii_digit()) {
        return Err(malformed());
    }
    match digits().rev().position(|digit| digit != b'0') {
        None => Ok(("", 0)),
        _ if mantissa.starts_with('-') => Err(malformed()),
        Some(zeros) => {
            let power = i64::from(exponent) + zeros as i64 - fraction.len() as i64;
            Ok((unsigned.trim_end_matches(['0', '.']), power))
        }
    }
}

/// Rounded down, and [`MAX_COST`] at most.
fn in_units((digits, power): &Number, places: i64) -> Cost {
    // Twenty zeros take any cost but 0 past the cap.
    let digits = digits.bytes().filter(u8::is_ascii_digit);
    let length = digits.clone().count() as i64 + (power + places).min(20);
    let kept = digits.chain(std::iter::repeat(b'0')).take(length.max(0) as usize);
    kept.fold(0, |units, digit| MAX_COST.min(10 * units + Cost::from(digit - b'0')))
}
