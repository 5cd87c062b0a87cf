//! The sections of a file. Memory follows what the file holds, never what it declares.

use super::costs::{Count, StatedEdge, StatedEdges, StatedGraph, StatedPrize};
use super::decimal::Decimal;
use super::exchanges::ExchangesSection;
use super::line::{Line, unexpected};
use super::plain_line::PlainLine;
use super::protection::ProtectionSection;
use super::routes::RoutesSection;
use super::{Fault, File, MAX_EDGES, MAX_VERTICES, ParseError};
use crate::graph::Vertex;

pub(super) const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";
/// DOS ended a text so, and `copy` still does.
const CTRL_Z: u8 = 0x1a;
pub(super) const MAX_NAME_LETTERS: usize = 200;
const LONG_LIST: usize = 1 << 12;

/// Keywords and section names that only other Steiner variants use.
const VARIANT_KEYWORDS: &[(&[&str], &str)] = &[
    (&["a", "aa", "arcs"], "directed arcs"),
    (&["root"], "the root of a directed tree"),
    (&["tf", "tr", "prizes"], "prizes in another form than TP lines"),
    (&["nw", "nodeweights"], "node weights"),
    (&["hoplimit", "hopconstraint", "hopconstraints"], "a hop limit"),
    (&["md", "maximumdegrees"], "degree limits"),
    (&["obstacles", "rr"], "obstacles"),
    (&["tg"], "groups in another form than G lines"),
    (&["budget"], "a budget"),
];

/// Words that mark another variant in a comment's `Problem` line.
const VARIANT_PROBLEMS: &[&str] =
    &["directed", "arborescence", "maximum", "node", "hop", "degree", "group", "budget", "forest"];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Section {
    Comment,
    Graph,
    Terminals,
    Groups,
    Routes,
    Protection,
    Exchanges,
    Coordinates,
    /// Says nothing about the optimum.
    Skipped,
}

/// Something that can only be checked once the whole file is read, with its line.
type Located<T> = (usize, T);

#[derive(Default)]
struct Parser<'a> {
    line: usize,
    section: Option<Section>,
    has_graph: bool,
    has_terminals: bool,
    has_eof: bool,
    /// Whether it says that Gridwise wrote it.
    is_ours: bool,
    speaks_of_prizes: bool,
    doubts: Vec<String>,
    name: Option<String>,
    vertex_count: Option<u64>,
    edge_count: Option<u64>,
    terminal_count: Option<u64>,
    edges: Vec<StatedEdge<'a>>,
    terminals: Vec<Located<u64>>,
    roots: Vec<Located<u64>>,
    prizes: Vec<Located<(u64, Decimal<'a>)>>,
    group_count: Option<u64>,
    groups: Vec<Located<u64>>,
    routes: Option<RoutesSection>,
    protection: Option<ProtectionSection>,
    exchanges: Option<ExchangesSection>,
    coordinates: Vec<Located<(u64, [f64; 2])>>,
}

pub(super) fn parse(bytes: &[u8], count: Count) -> Result<File, ParseError> {
    read(bytes)?.finish(count)
}

fn read(bytes: &[u8]) -> Result<Parser<'_>, ParseError> {
    let bytes = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes);
    let last = bytes.iter().rposition(|&byte| byte != CTRL_Z && !byte.is_ascii_whitespace());
    let bytes = &bytes[..last.map_or(0, |last| last + 1)];
    let line_end = line_end(bytes);
    let (mut parser, mut unread) = (Parser::default(), Some(bytes));
    while let Some(text) = unread {
        parser.line += 1;
        if let Some(rest) = parser.read_plain_line(text, line_end) {
            unread = Some(rest);
            continue;
        }
        let length = memchr::memchr(line_end, text).unwrap_or(text.len());
        unread = text.get(length + 1..);
        let mut line = Line::new(&text[..length]);
        let Some(keyword) = line.word() else { continue };
        if is(keyword, "eof") {
            parser.has_eof = true;
            break;
        }
        parser.read(keyword, &mut line).map_err(|fault| ParseError { line: parser.line, fault })?;
    }
    let mut lines = unread.unwrap_or_default().split(|&byte| byte == line_end);
    if !parser.has_eof {
        parser.doubts.push(super::doubts::NO_EOF.into());
    } else if lines.any(|text| Line::new(text).word().is_some_and(|word| is(word, "section"))) {
        parser.doubts.push(super::doubts::after_eof(parser.line));
    }
    Ok(parser)
}

pub(super) fn line_end(bytes: &[u8]) -> u8 {
    if memchr::memchr(b'\n', bytes).is_some() { b'\n' } else { b'\r' }
}

pub(super) fn is(word: &[u8], keyword: &str) -> bool {
    word.eq_ignore_ascii_case(keyword.as_bytes())
}

fn refuse(word: &[u8], expected: &'static str) -> Fault {
    let variant = VARIANT_KEYWORDS.iter().find(|(keywords, _)| keywords.iter().any(|known| is(word, known)));
    variant.map_or_else(|| unexpected(expected, Some(word)), |&(_, feature)| Fault::Variant(feature))
}

fn declare(slot: &mut Option<u64>, line: &mut Line, what: &'static str, limit: u64) -> Result<(), Fault> {
    let count = line.integer("a count")?;
    if count > limit {
        return Err(Fault::TooLarge { what, limit });
    }
    if slot.replace(count).is_some() {
        return Err(Fault::Repeated("a count"));
    }
    line.end()
}

fn in_range(vertex: u64, vertices: u64) -> Result<Vertex, Fault> {
    if (1..=vertices).contains(&vertex) {
        Ok((vertex - 1) as Vertex)
    } else {
        Err(Fault::OutOfRange { vertex, vertices })
    }
}

/// Once a list is long, it grows to its `declared` length at once, as far as the `rest` of the file could fill it.
#[inline]
fn make_room<T>(list: &mut Vec<T>, declared: Option<u64>, rest: &[u8]) {
    if list.len() == LONG_LIST {
        let more = (declared.unwrap_or(0) as usize).saturating_sub(LONG_LIST);
        _ = list.try_reserve_exact(more.min(rest.len() / "E 1 2 3\n".len()));
    }
}

impl<'a> Parser<'a> {
    /// Takes the first line in one pass if it is a sound edge or place in the usual spelling, as nearly all are, and
    /// returns what follows it. [`Self::read`] would make the same of it.
    #[inline]
    fn read_plain_line(&mut self, text: &'a [u8], line_end: u8) -> Option<&'a [u8]> {
        match (self.section?, text) {
            (Section::Graph, [b'E', rest @ ..]) if (self.edges.len() as u64) < MAX_EDGES => {
                let (mut line, vertices) = (PlainLine(rest), self.vertex_count?);
                let ends =
                    [in_range(line.integer()?, vertices).ok()?, in_range(line.integer()?, vertices).ok()?];
                let (cost, rest) = (line.cost()?, line.end(line_end)?);
                make_room(&mut self.edges, self.edge_count, text);
                self.edges.push(StatedEdge { line: self.line, ends, cost });
                Some(rest)
            }
            (Section::Coordinates, [b'D', b'D', rest @ ..]) => {
                let mut line = PlainLine(rest);
                let (place, rest) =
                    ((line.integer()?, [line.coordinate()?, line.coordinate()?]), line.end(line_end)?);
                make_room(&mut self.coordinates, self.vertex_count, text);
                self.coordinates.push((self.line, place));
                Some(rest)
            }
            _ => None,
        }
    }

    fn read(&mut self, keyword: &[u8], line: &mut Line<'a>) -> Result<(), Fault> {
        match self.section {
            None if is(keyword, "33d32945") => Ok(()),
            None if is(keyword, "section") => self.open_section(line),
            None => Err(refuse(keyword, "SECTION")),
            Some(section) if is(keyword, "end") => self.close_section(section),
            Some(_) if is(keyword, "section") => Err(unexpected("END", Some(keyword))),
            Some(Section::Comment) => self.read_comment(keyword, line),
            Some(Section::Graph) => self.read_graph(keyword, line),
            Some(Section::Terminals) => self.read_terminal(keyword, line),
            Some(Section::Groups) => self.read_group(keyword, line),
            Some(Section::Routes) => self.routes.get_or_insert_default().read(self.line, keyword, line),
            Some(Section::Protection) => {
                self.protection.get_or_insert_default().read(self.line, keyword, line)
            }
            Some(Section::Exchanges) => self.exchanges.get_or_insert_default().read(self.line, keyword, line),
            Some(Section::Coordinates) => self.read_coordinates(keyword, line),
            Some(Section::Skipped) => Ok(()),
        }
    }

    fn open_section(&mut self, line: &mut Line) -> Result<(), Fault> {
        let name = line.word().ok_or_else(|| unexpected("a section's name", None))?;
        self.section = Some(match &name.to_ascii_lowercase()[..] {
            b"graph" if self.has_graph => return Err(Fault::Repeated("the Graph section")),
            b"terminals" if self.has_terminals => return Err(Fault::Repeated("the Terminals section")),
            b"comment" | b"comments" => Section::Comment,
            b"graph" => Section::Graph,
            b"terminals" => Section::Terminals,
            b"groups" => Section::Groups,
            b"routes" if self.routes.replace(RoutesSection::opening_at(self.line)).is_some() => {
                return Err(Fault::Repeated("the Routes section"));
            }
            b"routes" => Section::Routes,
            b"protection" if self.protection.replace(ProtectionSection::opening_at(self.line)).is_some() => {
                return Err(Fault::Repeated("the Protection section"));
            }
            b"protection" => Section::Protection,
            b"exchanges" if self.exchanges.replace(ExchangesSection::opening_at(self.line)).is_some() => {
                return Err(Fault::Repeated("the Exchanges section"));
            }
            b"exchanges" => Section::Exchanges,
            b"coordinates" => Section::Coordinates,
            b"tree" | b"treedecomposition" | b"drawing" | b"presolve" | b"solutions" => Section::Skipped,
            // A section that we do not know might change the problem.
            _ => return Err(refuse(name, "a known section")),
        });
        Ok(())
    }

    fn close_section(&mut self, section: Section) -> Result<(), Fault> {
        self.section = None;
        let (what, declared, found) = match section {
            Section::Graph => {
                self.has_graph = true;
                self.edges.shrink_to_fit();
                self.vertex_count.ok_or(Fault::Missing("the Nodes line"))?;
                ("edges", self.edge_count.ok_or(Fault::Missing("the Edges line"))?, self.edges.len())
            }
            Section::Terminals => {
                self.has_terminals = true;
                let declared = self.terminal_count.ok_or(Fault::Missing("the Terminals line"))?;
                // Files differ on whether a root counts.
                let sites = self.terminals.len() + self.prizes.len();
                (
                    "terminals",
                    declared,
                    if declared == sites as u64 { sites } else { sites + self.roots.len() },
                )
            }
            Section::Groups => {
                ("groups", self.group_count.ok_or(Fault::Missing("the Groups line"))?, self.groups.len())
            }
            _ => return Ok(()),
        };
        let found = found as u64;
        if declared == found { Ok(()) } else { Err(Fault::WrongCount { what, declared, found }) }
    }

    fn read_comment(&mut self, keyword: &[u8], line: &Line) -> Result<(), Fault> {
        if is(keyword, "name") {
            let name: String = line.text().chars().take(MAX_NAME_LETTERS).collect();
            self.name = (!name.is_empty()).then_some(name);
        } else if is(keyword, "creator") {
            self.is_ours = line.text() == "gridwise";
        } else if is(keyword, "problem") {
            let problem = line.text().to_ascii_lowercase();
            let mut words = problem.split(|letter: char| !letter.is_ascii_alphabetic());
            self.speaks_of_prizes |= words.clone().any(|word| word == "prize");
            if words.any(|word| VARIANT_PROBLEMS.contains(&word)) {
                return Err(Fault::Variant("a Problem line that names another"));
            }
        }
        Ok(())
    }

    fn read_graph(&mut self, keyword: &[u8], line: &mut Line<'a>) -> Result<(), Fault> {
        if is(keyword, "e") {
            self.read_edge(line)
        } else if is(keyword, "nodes") {
            declare(&mut self.vertex_count, line, "vertices", MAX_VERTICES)
        } else if is(keyword, "edges") {
            declare(&mut self.edge_count, line, "edges", MAX_EDGES)
        } else {
            Err(refuse(keyword, "Nodes, Edges, E or END"))
        }
    }

    fn read_edge(&mut self, line: &mut Line<'a>) -> Result<(), Fault> {
        let vertices = self.vertex_count.ok_or(Fault::Missing("the Nodes line"))?;
        if self.edges.len() as u64 == MAX_EDGES {
            return Err(Fault::TooLarge { what: "edges", limit: MAX_EDGES });
        }
        let from = in_range(line.integer("a vertex")?, vertices)?;
        let to = in_range(line.integer("a vertex")?, vertices)?;
        self.edges.push(StatedEdge { line: self.line, ends: [from, to], cost: line.cost()? });
        line.end()
    }

    fn read_terminal(&mut self, keyword: &[u8], line: &mut Line<'a>) -> Result<(), Fault> {
        if is(keyword, "t") {
            self.terminals.push((self.line, line.integer("a vertex")?));
            line.end()
        } else if is(keyword, "tp") {
            let site = line.integer("a vertex")?;
            let as_prize = |fault| if fault == Fault::NegativeCost { Fault::NegativePrize } else { fault };
            self.prizes.push((self.line, (site, line.cost().map_err(as_prize)?)));
            line.end()
        } else if is(keyword, "rootp") {
            self.roots.push((self.line, line.integer("a vertex")?));
            line.end()
        } else if is(keyword, "terminals") {
            declare(&mut self.terminal_count, line, "terminals", MAX_VERTICES)
        } else {
            Err(refuse(keyword, "Terminals, T, TP, RootP or END"))
        }
    }

    fn read_group(&mut self, keyword: &[u8], line: &mut Line) -> Result<(), Fault> {
        if is(keyword, "g") {
            self.groups.push((self.line, line.integer("a vertex")?));
            line.end()
        } else if is(keyword, "groups") {
            declare(&mut self.group_count, line, "groups", MAX_VERTICES)
        } else {
            Err(refuse(keyword, "Groups, G or END"))
        }
    }

    /// The keyword has a `D` for each dimension. Only the first two are kept.
    fn read_coordinates(&mut self, keyword: &[u8], line: &mut Line) -> Result<(), Fault> {
        if !keyword.iter().all(|byte| byte.eq_ignore_ascii_case(&b'd')) {
            return Err(refuse(keyword, "DD or END"));
        }
        if keyword.len() >= 2 {
            let vertex = line.integer("a vertex")?;
            self.coordinates.push((self.line, (vertex, [line.coordinate()?, line.coordinate()?])));
        }
        Ok(())
    }

    fn finish(self, count: Count) -> Result<File, ParseError> {
        let at_end = |fault| ParseError { line: self.line, fault };
        if self.section.is_some() {
            return Err(at_end(Fault::Truncated));
        }
        let vertices = self.vertex_count.ok_or_else(|| at_end(Fault::Missing("the Graph section")))?;
        if !self.has_terminals {
            return Err(at_end(Fault::Missing("the Terminals section")));
        }
        // Its groups come last, and the rest is a problem without them.
        let cut = (self.is_ours && !self.has_eof).then(|| at_end(Fault::NoEof));
        let checked = |line, vertex| in_range(vertex, vertices).map_err(|fault| ParseError { line, fault });
        let terminals = self.terminals.iter().map(|&(line, vertex)| checked(line, vertex));
        let terminals = terminals.collect::<Result<_, _>>()?;
        let places = self.coordinates.iter().map(|&(line, (vertex, at))| Ok((checked(line, vertex)?, at)));
        let mut coordinates = places.collect::<Result<Vec<_>, ParseError>>()?;
        coordinates.sort_by_key(|&(vertex, _)| vertex);
        let groups = self.groups.iter().map(|&(line, vertex)| checked(line, vertex));
        let mut groups = groups.collect::<Result<Vec<_>, _>>()?;
        groups.sort_unstable();
        let (roots, prizes) = (self.roots(vertices, &groups)?, self.prizes(vertices)?);
        let span = groups.first().zip(groups.last()).map_or(0..0, |(&first, &last)| first..last + 1);
        let joins_groups = |&&StatedEdge { ends, .. }: &&StatedEdge| {
            ends[0] != ends[1]
                && ends.iter().all(|end| span.contains(end))
                && ends.iter().all(|end| groups.binary_search(end).is_ok())
        };
        if let Some(edge) = self.edges.iter().find(joins_groups) {
            return Err(ParseError { line: edge.line, fault: Fault::EdgeBetweenGroups });
        }
        let has_new_lines =
            self.speaks_of_prizes || self.group_count.is_some() || !roots.is_empty() || !prizes.is_empty();
        let edges = StatedEdges::Lines(self.edges);
        let stated = StatedGraph {
            vertices: vertices as usize,
            edges,
            terminals,
            roots,
            prizes,
            groups,
            has_routes: false,
        };
        let file = File::of(stated, self.routes, self.protection, self.exchanges, count)?;
        Ok(File {
            name: self.name,
            doubts: [self.doubts, file.doubts].concat(),
            cut,
            coordinates: coordinates.into(),
            has_new_lines,
            ..file
        })
    }

    fn roots(&self, vertices: u64, groups: &[Vertex]) -> Result<Vec<Vertex>, ParseError> {
        let root = |&(line, vertex): &Located<u64>| match in_range(vertex, vertices) {
            Ok(root) if groups.binary_search(&root).is_err() => Ok(root),
            Ok(_) => Err(ParseError { line, fault: Fault::RootIsGroup }),
            Err(_) => Err(ParseError { line, fault: Fault::UnknownRoot { vertex, vertices } }),
        };
        let mut roots = self.roots.iter().map(root).collect::<Result<Vec<_>, _>>()?;
        roots.sort_unstable();
        Ok(roots)
    }

    fn prizes(&self, vertices: u64) -> Result<Vec<StatedPrize<'a>>, ParseError> {
        let prize = |&(line, (vertex, prize)): &Located<_>| match in_range(vertex, vertices) {
            Ok(site) => Ok(StatedPrize { line, site, prize }),
            Err(fault) => Err(ParseError { line, fault }),
        };
        let mut prizes = self.prizes.iter().map(prize).collect::<Result<Vec<_>, _>>()?;
        prizes.sort_by_key(|prize| prize.site);
        match prizes.windows(2).find(|pair| pair[0].site == pair[1].site) {
            Some(pair) => Err(ParseError { line: pair[1].line, fault: Fault::TwoPrizes }),
            None => Ok(prizes),
        }
    }
}
