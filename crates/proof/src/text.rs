//! The checker's own reading of a SteinLib or PACE file.

use crate::listing::{Listing, MAX_PLACES, Number};
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, MAX_COST, Vertex};
use bigdecimal::BigDecimal;

const IGNORED_SECTIONS: &[&str] =
    &["comment", "comments", "coordinates", "tree", "treedecomposition", "drawing", "presolve", "solutions"];

/// The digits, perhaps with a point that means nothing, and the power of ten that they are multiplied by.
pub(crate) type Written<'a> = (&'a str, i64);

#[derive(Default)]
struct Reader<'a> {
    listing: Listing<Written<'a>>,
    section: Option<String>,
    vertex_count: Option<usize>,
    edge_count: Option<usize>,
    terminal_count: Option<usize>,
    group_count: Option<usize>,
    has_routes: bool,
    limit: Option<usize>,
}

/// The text is in lower case.
pub(crate) fn read(text: &str) -> Checked<Listing<Written<'_>>> {
    let is_padding = |letter: char| letter == '\x1a' || letter.is_ascii_whitespace();
    let text = text.trim_start_matches('\u{feff}').trim_end_matches(is_padding);
    let (mut reader, mut words) = (Reader::default(), Vec::new());
    for (index, line) in text.split(if text.contains('\n') { '\n' } else { '\r' }).enumerate() {
        words.clear();
        // One more than the longest line that is read whole has.
        words.extend(line.split('#').next().unwrap_or_default().split_ascii_whitespace().take(5));
        if words.first() == Some(&"eof") {
            break;
        }
        reader.read(&words).map_err(|why| why.at(format_args!("line {} of the file", index + 1)))?;
    }
    reader.finish().map_err(|why| why.at("the file"))
}

impl<'a> Reader<'a> {
    fn read(&mut self, words: &[&'a str]) -> Checked {
        match (self.section.as_deref(), words) {
            (_, []) | (None, ["33d32945", ..]) => {}
            (None, ["section", name, ..]) => {
                self.has_routes |= *name == "routes";
                self.listing.terms =
                    self.listing.terms.take().or((*name == "exchanges").then(Default::default));
                self.section = Some((*name).to_owned());
            }
            (Some("graph"), ["nodes", count]) => declare(&mut self.vertex_count, count)?,
            (Some("graph"), ["edges", count]) => declare(&mut self.edge_count, count)?,
            (Some("graph"), ["e", a, b, cost]) => {
                self.listing.edges.push(([vertex(a)?, vertex(b)?], number(cost)?))
            }
            (Some("terminals"), ["terminals", count]) => declare(&mut self.terminal_count, count)?,
            (Some("terminals"), ["t", terminal]) => self.listing.terminals.push(vertex(terminal)?),
            (Some("terminals"), ["tp", site, prize]) => {
                self.listing.prizes.push((vertex(site)?, number(prize)?))
            }
            (Some("terminals"), ["rootp", root]) => self.listing.roots.push(vertex(root)?),
            (Some("groups"), ["groups", count]) => declare(&mut self.group_count, count)?,
            (Some("groups"), ["g", site]) => self.listing.groups.push(vertex(site)?),
            (Some("routes"), ["limit", limit]) => declare(&mut self.limit, limit)?,
            (Some("routes"), ["l", own]) => self.listing.lengths.push(length(own)?),
            (Some("routes"), ["a", site, limit]) => {
                ensure!(
                    self.listing.allowances.insert(vertex(site)?, length(limit)?).is_none(),
                    "a site has two limits"
                )
            }
            (Some("protection"), ["p", site]) => self.listing.protected.push(vertex(site)?),
            (Some("protection"), ["s", junction, trench]) => {
                let trench = trench.parse().map_err(|_| rejection!("a trench's number is malformed"))?;
                self.listing.shared.push((vertex(junction)?, trench))
            }
            (Some("exchanges"), [kind @ ("c" | "w"), site, count]) => {
                let terms = self.listing.terms.get_or_insert_default();
                let count = count.parse().map_err(|_| rejection!("a count is malformed"))?;
                if *kind == "c" { &mut terms.capacities } else { &mut terms.premises }
                    .push((vertex(site)?, count))
            }
            (Some("exchanges"), ["y", yard, gate]) => {
                self.listing.terms.get_or_insert_default().yards.push([vertex(yard)?, vertex(gate)?])
            }
            (Some("exchanges"), ["o", gate]) => {
                self.listing.terms.get_or_insert_default().gates.push(vertex(gate)?)
            }
            (Some(_), ["end", ..]) => self.section = None,
            (Some(name), [first, ..]) if IGNORED_SECTIONS.contains(&name) && *first != "section" => {}
            _ => return Err(rejection!("this is not part of a problem that the checker knows")),
        }
        Ok(())
    }

    fn finish(self) -> Checked<Listing<Written<'a>>> {
        let vertex_count = self.vertex_count.ok_or_else(|| rejection!("no usable count of vertices"))?;
        ensure!(self.section.is_none(), "a section does not end");
        ensure!(self.edge_count == Some(self.listing.edges.len()), "the count of edges is wrong");
        let sites = self.listing.terminals.len() + self.listing.prizes.len();
        let counts = [sites, sites + self.listing.roots.len()];
        ensure!(
            self.terminal_count.is_some_and(|count| counts.contains(&count)),
            "the count of terminals is wrong"
        );
        ensure!(self.group_count.unwrap_or(0) == self.listing.groups.len(), "the count of groups is wrong");
        let limit = self.limit.and_then(|limit| limit.try_into().ok());
        ensure!(limit.is_some() == self.has_routes, "no usable limit of routes");
        Ok(Listing { vertex_count, limit, ..self.listing })
    }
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
pub(crate) fn number(word: &str) -> Checked<Written<'_>> {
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

impl Number for Written<'_> {
    fn places(&self) -> i64 {
        -self.1
    }

    fn in_units(&self, places: i64) -> Cost {
        let (digits, power) = self;
        // Twenty zeros take any cost but 0 past the cap.
        let digits = digits.bytes().filter(u8::is_ascii_digit);
        let length = digits.clone().count() as i64 + (power + places).min(20);
        let kept = digits.chain(std::iter::repeat(b'0')).take(length.max(0) as usize);
        kept.fold(0, |units, digit| MAX_COST.min(10 * units + Cost::from(digit - b'0')))
    }

    fn exactly(&self) -> Checked<BigDecimal> {
        let &(digits, power) = self;
        // A sum may be longer than any one cost.
        ensure!(power.abs().max(digits.len() as i64) <= 3 * MAX_PLACES, "a cost has too many digits");
        let digits = format!("0{}", digits.replace('.', "")).parse();
        Ok(BigDecimal::new(digits.map_err(|_| rejection!("a cost is malformed"))?, -power))
    }
}
