//! A user's file as the engine sees it, and the way from a solution back to the file's own numbers.

pub mod checking;
mod decimals;
mod given;

use crate::blueprint::{Blueprint, no_evidence};
use crate::evidence::{Reading, Text};
use crate::format::{self, Amount, Costs, LazyModel, Numbering, ParseError, Routes, Scale, Sites, Tolls};
use crate::graph::{EdgeId, Graph, Vertex};
use crate::heuristic::Tree;
use crate::presolve::Source;
use crate::{Assurance, Settings, Start, plan, presolve, tiles};
use search::{Cost, Failure, Presolver, Solution, Unrounded};
use std::sync::{Arc, OnceLock};

/// An edge in the file's own vertex numbers: from, to and cost.
pub type FileEdge = (u32, u32, Cost);

/// The same with its cost as the file states it, before any rounding.
pub type StatedEdge = (u32, u32, Amount);

/// Costs count in the file's finest decimal place, or in the one that they were rounded down to.
/// Its solutions do not depend on any plan.
pub struct Instance {
    name: Option<String>,
    hash: String,
    graph: Arc<Graph>,
    sites: Arc<Sites>,
    routes: Option<Routes>,
    protected: format::Protection,
    exchanges: Option<format::Exchanges>,
    model: LazyModel,
    numbering: Numbering,
    costs: Costs,
    tolls: Tolls,
    notes: Vec<String>,
    cut: Option<ParseError>,
    coordinates: OnceLock<Vec<(Vertex, [f64; 2])>>,
    is_new_kind: bool,
    settings: Settings,
    start: Option<Start>,
    /// Kept only for the checker, which reads it for itself.
    file: Option<Arc<Reading>>,
    slice: Option<u64>,
    shelf: OnceLock<Arc<tiles::Shelf>>,
}

impl Instance {
    /// Reads a SteinLib `.stp` file, a PACE `.gr` file or one in pieces, which may come after a [starting tree](format::start).
    pub fn parse(bytes: &[u8], settings: Settings) -> Result<Self, ParseError> {
        Self::parse_without_copy(bytes, settings, None)
    }

    /// For a caller that can give the same bytes `again`, if the checker should need them. Most peers only verify trees.
    pub fn parse_without_copy(
        bytes: &[u8],
        settings: Settings,
        again: Option<Text>,
    ) -> Result<Self, ParseError> {
        Self::parse_with(bytes, settings, again, |bytes| format::parse(bytes, settings.rounding))
    }

    /// For its own numbers and its map, and not to be solved. It leaves out any starting tree.
    pub fn read(bytes: &[u8]) -> Result<Self, ParseError> {
        let settings = Settings::default().with_assurance(Assurance::Plain);
        Self::parse_with(format::start::split(bytes).1, settings, None, format::parse_lazily)
    }

    /// For the map of some edges and sites of a file in pieces, which are numbered afresh. `places` rise.
    pub fn excerpt(
        facts: &pieces::Facts,
        graph: pieces::Graph,
        places: Vec<pieces::Place>,
    ) -> Result<Self, ParseError> {
        let settings = Settings::default().with_assurance(Assurance::Plain);
        let file = format::File { coordinates: places.into(), ..format::in_pieces::excerpt(facts, graph)? };
        Self::parse_with(&[], settings, None, |_| Ok(file))
    }

    fn parse_with(
        bytes: &[u8],
        settings: Settings,
        again: Option<Text>,
        parse: impl FnOnce(&[u8]) -> Result<format::File, ParseError>,
    ) -> Result<Self, ParseError> {
        let (section, bytes) = format::start::split(bytes);
        let given = (!section.is_empty()).then(|| format::start::parse(section)).transpose()?;
        let format::File {
            name,
            graph,
            sites,
            routes,
            protected,
            exchanges,
            model,
            numbering,
            costs,
            doubts: mut notes,
            cut,
            coordinates,
            has_new_lines,
        } = parse(bytes)?;
        let rounded_to = (costs.finest.places > costs.scale.places).then_some(costs.scale.places);
        let skipped = section.len();
        let without_start = move |mut text: Vec<u8>| {
            text.drain(..skipped);
            text
        };
        let (hash, problem) =
            match pieces::is_in_pieces(bytes).then(|| pieces::File::open(bytes)).transpose()? {
                Some(file) => (file.hash.into(), &bytes[..file.graph_bytes()]),
                None => (blake3::hash(bytes), bytes),
            };
        let file = (settings.assurance != Assurance::Plain).then(|| match again {
            Some(again) => {
                Reading::of(Box::new(move || again().map(without_start)), problem.len(), rounded_to)
            }
            None => Reading::new(problem, rounded_to),
        });
        // Whatever may not fit has had its model built.
        let lacks_penalties = LazyModel::get(&model).is_some_and(|model| model.lacks_penalties);
        let file = file.map(|file| file.lacking_penalties(lacks_penalties).into());
        let model = if routes.is_some() && Graph::is_large(graph.edges()) {
            format::Model::lazy(&graph, &sites)
        } else {
            model
        };
        let may_have_tolls = sites.are_plain() && !pieces::is_in_pieces(bytes);
        let tolls = may_have_tolls
            .then(|| Tolls::read(bytes, settings.accepted_tolls, &graph, &numbering, costs.scale));
        let tolls = tolls.unwrap_or_default();
        notes.extend(tolls.note(if pieces::is_in_pieces(bytes) { &[] } else { bytes }));
        let instance = Self {
            shelf: OnceLock::new(),
            name,
            hash: hash.to_hex()[..32].to_owned(),
            graph,
            sites,
            routes,
            protected,
            exchanges,
            model,
            numbering,
            costs,
            tolls,
            notes,
            cut,
            coordinates,
            is_new_kind: has_new_lines,
            settings,
            start: None,
            file,
            slice: None,
        };
        let price = |edges: &[EdgeId]| {
            let ends = Vec::from_iter(edges.iter().map(|&edge| instance.graph.edges()[edge as usize].ends));
            instance.check_shape(&ends).ok()?;
            Some(instance.total(&instance.in_numbers(edges, |edge| instance.stated_cost(edge))))
        };
        let mend = |given: Vec<_>| {
            Start::mend(&instance.graph, &instance.model, instance.given_edges(&given), &price)
        };
        Ok(Self { start: given.and_then(mend), ..instance })
    }

    /// For its map: the same with these edges between other vertices, which are in the file's own numbers.
    #[must_use]
    pub fn with_ends(&self, moved: &[(EdgeId, [u32; 2])]) -> Self {
        let mut edges = self.graph.edges().to_vec();
        for &(edge, ends) in moved {
            if let (Some(edge), [Some(from), Some(to)]) =
                (edges.get_mut(edge as usize), ends.map(|end| self.vertex_of(end)))
            {
                edge.ends = [from, to];
            }
        }
        let graph = Arc::new(self.graph.restricted(edges, self.graph.terminals().to_vec()));
        Self {
            model: format::Model::lazy(&graph, &self.sites),
            graph,
            name: self.name.clone(),
            hash: self.hash.clone(),
            sites: self.sites.clone(),
            routes: self.routes.clone(),
            protected: self.protected.clone(),
            exchanges: self.exchanges.clone(),
            numbering: self.numbering.clone(),
            costs: self.costs.clone(),
            tolls: Tolls::default(),
            notes: self.notes.clone(),
            cut: None,
            coordinates: self.coordinates.clone(),
            start: None,
            file: None,
            shelf: OnceLock::new(),
            ..*self
        }
    }

    /// Has presolve make a draft after this much work, so that a test needs no large graph to see one.
    pub fn with_slice(self, work: u64) -> Self {
        Self { slice: Some(work), ..self }
    }

    #[must_use]
    pub fn with_notes(mut self, notes: Vec<String>) -> Self {
        self.notes.extend(notes);
        self
    }

    /// What an answer must say of how the file was made and read (rule 12).
    pub fn notes(&self) -> &[String] {
        &self.notes
    }

    /// Those of its notes that say that the file may not have been read whole.
    pub fn doubts(&self) -> impl Iterator<Item = &String> {
        self.notes.iter().filter(|own| format::doubt_in(own).is_some())
    }

    /// For a file that no job has yet.
    pub fn ensure_whole(&self) -> Result<(), &ParseError> {
        self.cut.as_ref().map_or(Ok(()), Err)
    }

    /// Whether release 0.2 refuses the file. Only in other files can an offset stand for `#toll` lines.
    pub fn is_new_kind(&self) -> bool {
        self.is_new_kind
    }

    /// `None` if none was given, or there is no tree at all.
    pub fn start(&self) -> Option<&Start> {
        self.start.as_ref()
    }

    /// Its edges, at the file's own costs.
    pub fn stated_edges_of_start(&self) -> Option<Vec<StatedEdge>> {
        Some(self.in_numbers(&self.start()?.edges, |edge| self.stated_cost(edge)))
    }

    /// The most memory that a file of this size takes while it is parsed, its text included. In the model a prize is
    /// several vertices and edges.
    pub fn bytes_to_parse(bytes: u64, lines: u64, prizes: u64) -> u64 {
        2 * bytes + 140 * lines.min(bytes / "T 1\n".len() as u64) + 340 * prizes
    }

    /// What parsing this text surely takes, with the text: each edge as it is stated, and in the graph.
    pub fn least_bytes_to_parse(text: &[u8]) -> u64 {
        text.len() as u64
            + match pieces::File::open(format::start::split(text).1) {
                Ok(file) => 64 * file.manifest.total(|piece| piece.edges),
                Err(_) => 88 * memchr::memmem::find_iter(text, b"\nE ").count() as u64,
            }
    }

    /// The memory that a presolve takes even if it is stopped at once, this instance included.
    pub fn bytes_to_start(&self) -> u64 {
        let (vertices, edges) =
            (self.model.graph.vertex_count() as u64, self.model.graph.edges().len() as u64);
        let to_check = self.file.as_ref().map_or(0, |file| 2 * file.file_bytes() as u64 + 80 * edges);
        100 * vertices + 280 * edges + to_check
    }

    /// The name in the file's comment.
    pub fn name(&self) -> Option<&str> {
        self.name.as_deref()
    }

    /// Of the file without its starting tree: 32 hexadecimal digits of BLAKE3.
    pub fn hash(&self) -> &str {
        &self.hash
    }

    /// What the file calls a vertex of the graph.
    pub fn number_of(&self, vertex: Vertex) -> u32 {
        self.numbering.number_of(vertex)
    }

    /// `None` for a number that no edge or site of the file needs.
    pub fn vertex_of(&self, number: u32) -> Option<Vertex> {
        self.numbering.vertex_of(number)
    }

    /// Its edges are in the file's order. Its terminals are the roots and the sites that must be served.
    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    pub fn sites(&self) -> &Sites {
        &self.sites
    }

    /// Whether it has no groups or prizes, stated or in disguise, and one root at most.
    pub fn is_plain(&self) -> bool {
        self.sites.are_plain() && self.model.graph.roles().next().is_none()
    }

    /// This instance does not keep that rule: see [`crate::Ruled`].
    pub fn routes(&self) -> Option<&Routes> {
        self.routes.as_ref()
    }

    /// The sites that no single cut may part from the roots, sorted. Nor does it keep this rule.
    pub fn protected(&self) -> &[Vertex] {
        &self.protected.sites
    }

    /// The junctions that lie in a shared trench, each with its number.
    pub fn shared_trenches(&self) -> &[(Vertex, u32)] {
        &self.protected.shared
    }

    /// Nor does it keep these terms.
    pub fn exchanges(&self) -> Option<&format::Exchanges> {
        self.exchanges.as_ref()
    }

    /// The sites that a plan with these edges leaves out, with their prizes. All are in the file's own numbers.
    pub fn forgone<T>(&self, edges: &[(u32, u32, T)]) -> Vec<(u32, &Amount)> {
        let ends =
            edges.iter().flat_map(|edge| [edge.0, edge.1]).filter_map(|end| self.numbering.vertex_of(end));
        let prizes = self.sites.forgone(&self.graph, ends);
        prizes.into_iter().map(|prize| (self.number_of(prize.site), &prize.stated)).collect()
    }

    /// What is minimised: the edges, and the prizes that they forgo.
    pub fn total(&self, edges: &[StatedEdge]) -> Amount {
        let prizes = self.forgone(edges).into_iter().map(|(_, prize)| prize);
        edges.iter().map(|(.., cost)| cost).chain(prizes).sum()
    }

    /// A file in pieces has no coordinates until this is called, since no solve needs them. `file` is what this was parsed from.
    pub fn read_coordinates(&self, file: &[u8]) -> Result<(), ParseError> {
        if self.coordinates.get().is_none() {
            _ = self
                .coordinates
                .set(format::in_pieces::coordinates(&pieces::File::open(format::start::split(file).1)?)?);
        }
        Ok(())
    }

    /// The first two coordinates of a vertex, which is in the file's own numbers.
    pub fn coordinates(&self, vertex: u32) -> Option<[f64; 2]> {
        let coordinates = self.coordinates.get()?;
        // Most files place every vertex.
        let in_place = coordinates.get(vertex.checked_sub(1)? as usize);
        if let Some(&(_, place)) = in_place.filter(|(known, _)| known + 1 == vertex) {
            return Some(place);
        }
        let found = coordinates.binary_search_by_key(&vertex, |&(known, _)| known + 1);
        found.ok().map(|index| coordinates[index].1)
    }

    /// A solution's edges in the file's order, or `None` if the bytes are not a solution.
    pub fn edges_of(&self, solution: &[u8]) -> Option<Vec<FileEdge>> {
        Some(self.list(self.tree_of(solution)?, |edge| self.graph.edges()[edge as usize].cost))
    }

    /// The same, at the file's own costs.
    pub fn stated_edges_of(&self, solution: &[u8]) -> Option<Vec<StatedEdge>> {
        Some(self.list(self.tree_of(solution)?, |edge| self.stated_cost(edge)))
    }

    /// A solution's edges, by their places in the file.
    pub fn edge_ids_of(&self, solution: &[u8]) -> Option<Vec<EdgeId>> {
        Some(self.own_edges(self.tree_of(solution)?))
    }

    /// The same, if it costs what it says.
    pub fn edges_if_valid(&self, solution: &Solution) -> Option<Vec<EdgeId>> {
        self.tree_of(&solution.bytes)
            .filter(|tree| tree.cost == solution.cost)
            .map(|tree| self.own_edges(tree))
    }

    /// In the file's own numbers, and at its own costs.
    pub fn stated_edges(&self, edges: &[EdgeId]) -> Vec<StatedEdge> {
        self.in_numbers(edges, |edge| self.stated_cost(edge))
    }

    /// What a plan costs, counted in the file's finest place.
    pub fn unrounded(&self, edges: &[StatedEdge]) -> Option<Unrounded> {
        self.total(edges).counted_in(self.costs.finest)
    }

    fn list<T>(&self, tree: Tree, cost: impl Fn(EdgeId) -> T) -> Vec<(u32, u32, T)> {
        self.in_numbers(&self.own_edges(tree), cost)
    }

    fn own_edges(&self, Tree { mut edges, .. }: Tree) -> Vec<EdgeId> {
        edges.retain(|&edge| (edge as usize) < self.graph.edges().len());
        edges.sort_unstable();
        edges
    }

    fn tree_of(&self, solution: &[u8]) -> Option<Tree> {
        self.model.tree_of(solution).filter(|tree| self.model.admits(tree))
    }

    fn in_numbers<T>(&self, edges: &[EdgeId], cost: impl Fn(EdgeId) -> T) -> Vec<(u32, u32, T)> {
        let entry = |edge: EdgeId| {
            let [from, to] = self.graph.edges()[edge as usize].ends;
            (self.number_of(from), self.number_of(to), cost(edge))
        };
        edges.iter().copied().map(entry).collect()
    }

    pub fn stated_cost(&self, edge: EdgeId) -> Amount {
        self.costs.stated(&self.graph, edge)
    }

    pub fn tolls(&self) -> &Tolls {
        &self.tolls
    }

    pub fn scale(&self) -> Scale {
        self.costs.scale
    }

    /// In the file's units, exactly, and valid as a JSON number.
    pub fn format_cost(&self, cost: Cost) -> String {
        self.scale().format(cost)
    }

    /// The inverse of [`Instance::format_cost`]. `None` for a number that no tree of this file could cost.
    pub fn parse_cost(&self, text: &str) -> Option<Cost> {
        self.scale().parse(text)
    }

    pub fn settings(&self) -> Settings {
        self.settings
    }

    /// The checker's own reading of the file. `None` if nothing is checked.
    pub fn checkers_reading(&self) -> Option<Result<Arc<proof::Instance>, Failure>> {
        self.file.as_ref().map(|file| file.instance())
    }

    /// The cheapest solution on these of the graph's vertices, for a file that has a root.
    pub fn solution_on(&self, mut chosen: Vec<bool>) -> Option<Solution> {
        let graph = &self.model.graph;
        chosen.resize(graph.vertex_count(), false);
        graph.terminals().iter().for_each(|&terminal| chosen[terminal as usize] = true);
        let bytes = crate::bitmap::pack(&chosen);
        Some(Solution { cost: self.tree_of(&bytes)?.cost, bytes })
    }

    /// A solution's tree as the checker knows it, with the edges that stand for prizes and roots.
    pub fn checkers_tree(&self, solution: &[u8]) -> Option<Vec<[Vertex; 2]>> {
        let edges = self.tree_of(solution)?.edges.into_iter();
        Some(edges.map(|edge| self.model.graph.edges()[edge as usize].ends).collect())
    }

    /// A fair solution in a few passes over the graph, on this thread.
    pub fn first_solution(&self, stop: &dyn Fn() -> bool) -> Option<Solution> {
        presolve::first_solution(&self.source(), stop)
    }

    /// The one that its model was built with, if it has sites. It takes no search at all.
    pub fn simplest_solution(&self) -> Option<Solution> {
        crate::bitmap::solution(&self.model.graph, self.model.ceiling.as_deref()?)
    }

    /// Whether any tree joins the terminals.
    pub fn is_feasible(&self) -> bool {
        self.model.graph.is_feasible()
    }

    pub(crate) fn source(&self) -> Source {
        let start = self.start.as_ref().and_then(|start| start.solution.clone());
        let file = self.file.clone();
        Source {
            graph: self.model.graph.clone(),
            model: self.model.clone(),
            settings: self.settings,
            start,
            slice: self.slice,
            file,
            shelf: self
                .shelf
                .get_or_init(|| tiles::Shelf::new(self.model.graph.clone(), self.settings).into())
                .clone(),
        }
    }
}

impl search::Instance for Instance {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.tree_of(solution).map(|tree| tree.cost)
    }

    fn has_solution(&self) -> bool {
        self.is_feasible()
    }

    fn offset(&self) -> Cost {
        self.model.offset + self.tolls.in_units(self.scale())
    }

    fn unrounded_cost_of(&self, solution: &[u8]) -> Option<Unrounded> {
        self.rounded_to()?;
        self.unrounded(&self.stated_edges_of(solution)?)
    }

    fn presolver(&self, seed: u64) -> Box<dyn Presolver> {
        Box::new(presolve::Presolver::new(self.source(), seed))
    }

    fn runner(&self) -> search::tasks::Runner {
        crate::kinds::run_task
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn search::Plan>, Failure> {
        Ok(Arc::new(plan::Plan::open(self.model.clone(), self.file.clone(), plan, &self.settings)?))
    }

    fn without_proof(&self, plan: &[u8]) -> Option<Vec<u8>> {
        let mut plan = Blueprint::decode(&self.model.graph, plan, self.settings).ok()?;
        plan.evidence.as_mut()?.leave_out_steps();
        plan.encode().ok()
    }

    fn certify_infeasible(&self) -> Result<Vec<u8>, Failure> {
        let derivation = self.source().derivation()?.ok_or_else(no_evidence)?;
        derivation.conclude()?.preamble(None, Vec::new())
    }
}
