//! The plan of a file in pieces, drawn district by district. Neither the graph nor the legend is ever whole in memory, and the
//! rows are kept packed. They are those of the whole, and in its order (journal/a-countrys-files.md).

use super::atlas::{Atlas, zeros_beside};
use super::detail::Detail;
use super::district::{self, District, damaged};
use super::division::Division;
use super::layers::Plan;
use super::passed::Passed;
use super::pyramid::Builder;
use super::rows::Extras;
use super::sums::Sums;
use super::{draw, equipment, tree};
use crate::ImportError;
use crate::model::legend::Entry;
use crate::model::lineage::Lineage;
use crate::read::gis::write::{Keyed, Spool};
use api::Answer;
use pieces::{Facts, File};
use rayon::prelude::*;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use steiner::Instance;
use steiner::format::{Amount, start};

/// A piece with more readers has a stretch that spans the country, such as that of all links. It is read first, or all would wait.
const MOST_NEIGHBOURS: usize = 32;
/// A district takes about 70 MB. Any further threads help with these.
const MOST_IN_HAND: usize = 12;

/// A file in pieces that was imported from roads.
pub struct Country {
    file: Vec<u8>,
    hash: String,
    detail: Detail,
    zeros: OnceLock<usize>,
}

/// An answer's edges, found in a country.
pub struct Laying<'a> {
    file: File<'a>,
    division: Division,
    /// It has no graph, and only the legend's entries that have no place.
    frame: Atlas,
    tips: Vec<usize>,
}

fn fault(error: impl ToString) -> ImportError {
    ImportError(error.to_string())
}

impl Country {
    pub fn is_one(file: &[u8], detail: &Detail) -> bool {
        File::open(start::split(file).1).is_ok_and(|own| own.manifest.facts.is_of_roads)
            && !detail.needs_the_whole()
    }

    /// For a file that [is one](Self::is_one), in any detail.
    pub fn new(mut file: Vec<u8>, detail: Detail) -> Result<Self, ImportError> {
        file.drain(..start::split(&file).0.len());
        let own = File::open(&file).and_then(|own| own.ensure_whole().map(|()| own)).map_err(fault)?;
        let has_rings = |piece| own.sites(piece).is_ok_and(|all| all.iter().any(|site| site.is_protected));
        if detail.equipment.is_some() && (0..own.pieces()).into_par_iter().any(has_rings) {
            return Err(fault(equipment::NOT_ON_RINGS));
        }
        Ok(Self { hash: own.short_hash(), file, detail, zeros: OnceLock::new() })
    }

    /// Of any file in pieces.
    pub fn hash_of(file: &[u8]) -> Option<String> {
        File::open(start::split(file).1).ok().map(|own| own.short_hash())
    }

    /// Whether a file in pieces has every block as it was written.
    pub fn is_whole(file: &[u8]) -> bool {
        File::open(start::split(file).1).is_ok_and(|own| own.ensure_whole().is_ok())
    }

    /// Of those that every plan serves.
    pub fn required_sites(&self) -> u64 {
        File::open(&self.file).map_or(0, |own| own.manifest.total(|piece| piece.sites - piece.prizes))
    }

    pub fn hash(&self) -> &str {
        &self.hash
    }

    pub fn file(&self) -> &[u8] {
        &self.file
    }

    pub fn into_file(self) -> Vec<u8> {
        self.file
    }

    /// The whole, for a plan that cannot be [laid](Self::lay).
    pub fn whole(&self, answer: &Passed) -> Result<Plan, ImportError> {
        let atlas = Atlas::new(&self.file, Instance::read(&self.file).map_err(fault)?.into());
        atlas.check(&self.detail)?;
        Ok(atlas.in_detail(self.detail.clone()).plan_of_its_job(answer))
    }

    /// The answer's plan as a [`Pyramid`](super::Pyramid).
    pub fn pyramid(&self, answer: &Passed) -> Result<Vec<u8>, ImportError> {
        let builder = Builder::new(&File::open(&self.file).map_err(fault)?);
        let add =
            |[cables, sites]: [Keyed; 2]| builder.add(cables.rows).and_then(|()| builder.add(sites.rows));
        let plan = match self.lay(answer) {
            Some(laying) => laying.hand_over(
                answer,
                draw::layers(true, Vec::new(), Vec::new()),
                |_, rows| add(rows),
                &|_| (),
            )?,
            None => self.whole(answer)?,
        };
        builder.finish_plan(plan).map_err(fault)
    }

    /// The same of its sites alone, which takes no tree and no legend.
    pub fn pyramid_of_sites(file: &[u8]) -> Result<Vec<u8>, ImportError> {
        Builder::of_sites(&File::open(start::split(file).1).map_err(fault)?).map_err(fault)
    }

    /// Does what rests on no answer, for a caller that must wait for one anyway.
    pub fn look_ahead(&self) {
        self.zeros();
    }

    /// See [`Atlas::zeros`].
    fn zeros(&self) -> usize {
        if let Some(&zeros) = self.zeros.get() {
            return zeros;
        }
        let Ok(file) = File::open(&self.file) else { return 0 };
        let of_piece = |piece| {
            let legend = file.legend(piece).unwrap_or_default();
            let marked = memchr::memmem::Finder::new(r##""id":"#"##);
            marked.find(&legend.text)?;
            let lines = legend.lines().filter(|own| marked.find(own.1).is_some());
            lines.filter_map(|own| Entry::of_line(own.1)).map(|own| zeros_beside(&own)).max()
        };
        let zeros = (0..=file.pieces()).into_par_iter().filter_map(of_piece).max().unwrap_or(0);
        *self.zeros.get_or_init(|| zeros)
    }

    /// `None` for a plan that only the whole can tell: one with no exchange, with phases, rings or forced routes, or with nothing dug.
    pub fn lay(&self, answer: &Passed) -> Option<Laying<'_>> {
        let edges = answer.edges()?;
        (!self.detail.needs_the_whole()).then_some(())?;
        let (file, mut entries, mut tips) = (File::open(&self.file).ok()?, Vec::new(), Vec::new());
        for legend in [file.head().ok()?, file.legend(file.pieces()).ok()?] {
            let lines = Vec::from_iter(legend.lines());
            for entry in Vec::from_par_iter(lines.into_par_iter().map(|(_, line)| Entry::of_line(line))) {
                match entry? {
                    Entry::Tips(mut all) => tips.append(&mut all),
                    entry
                    @ (Entry::Finding(_) | Entry::Recipe(_) | Entry::Banned(_) | Entry::MaxRoute(_)) => {
                        entries.push(Some(entry))
                    }
                    entry => entries.push(Some(entry.is_of_the_head().then_some(entry)?)),
                }
            }
        }
        tips.sort_unstable();
        let nothing = Arc::new(Instance::excerpt(&Facts::default(), Default::default(), Vec::new()).ok()?);
        let mut frame =
            Atlas::of(nothing, Lineage::of_hash(&self.file, &self.hash), entries.into_iter(), || false);
        let division = Division::of(&file, edges, frame.recipe.as_ref()?.has_fees())?;
        frame.zeros = self.zeros();
        Some(Laying { file, division, frame: frame.in_detail(self.detail.clone()), tips })
    }
}

impl Laying<'_> {
    /// It fails unless the edges are a plan, and cost what the answer says. Its own edges are not read again.
    /// `progress` is told the share that is done.
    pub fn draw(self, answer: &Answer, progress: &(dyn Fn(f64) + Sync)) -> Result<Plan<Spool>, ImportError> {
        let spools = draw::layers(true, Vec::new(), Vec::new()).map(Spool::new);
        let add = |spools: &[Spool; 2], [cables, sites]: [Keyed; 2]| {
            spools[0].add(cables).and_then(|()| spools[1].add(sites))
        };
        self.hand_over(answer, spools, add, progress)
    }

    /// The same with no cables and no sites, for its bill and its notes.
    pub fn sum_up(self, answer: &Answer, progress: &(dyn Fn(f64) + Sync)) -> Result<Plan, ImportError> {
        self.hand_over(answer, draw::layers(true, Vec::new(), Vec::new()), |_, _| Ok(()), progress)
    }

    /// `keep` is given each district's cables and sites.
    fn hand_over<T: Sync>(
        self,
        answer: &Answer,
        layers: [T; 2],
        keep: impl Fn(&[T; 2], [Keyed; 2]) -> io::Result<()> + Sync,
        progress: &(dyn Fn(f64) + Sync),
    ) -> Result<Plan<T>, ImportError> {
        let totals = Mutex::default();
        let cost = self.draw_districts(&|rows| keep(&layers, rows), &totals, progress)?;
        if answer.cost.as_ref().and_then(|own| Amount::parse(own.as_str())).as_ref() != Some(&cost) {
            return Err(ImportError(format!("its edges cost {cost}, which is not what it says")));
        }
        let Self { division: Division { laid, .. }, frame, .. } = { self };
        let tree = tree::write(laid.into_par_iter().map(|edge| edge as usize + 1).collect());
        let totals = totals.into_inner().unwrap_or_else(PoisonError::into_inner);
        Ok(frame.sum_up(frame.head(answer, true, Some(tree)), layers, totals, None))
    }

    /// Threads take the pieces along their curve, and whoever brings a district its last share draws it. So few are open at once.
    fn draw_districts(
        &self,
        keep: &(dyn Fn([Keyed; 2]) -> io::Result<()> + Sync),
        totals: &Mutex<(Sums, Extras)>,
        progress: &(dyn Fn(f64) + Sync),
    ) -> Result<Amount, ImportError> {
        let Self { file, division, frame, tips } = self;
        let mut order = Vec::from_iter(0..file.pieces());
        order.sort_by_key(|&piece| division.readers[piece].len() <= MOST_NEIGHBOURS);
        let mut missing = vec![0; order.len()];
        division.readers.iter().flatten().for_each(|&district| missing[usize::from(district)] += 1);
        let open =
            Vec::from_iter(missing.into_iter().map(|missing| Mutex::new((missing, District::default()))));
        let (next, done) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let work = || {
            let mut cost = Amount::default();
            while let Some(&piece) = order.get(next.fetch_add(1, Relaxed)) {
                let complete = |(&number, share): (&u16, District)| {
                    let (missing, district) =
                        &mut *open[usize::from(number)].lock().unwrap_or_else(PoisonError::into_inner);
                    district.add(share);
                    *missing -= 1;
                    (*missing == 0).then(|| (number, std::mem::take(district)))
                };
                let shares = division.readers[piece].iter().zip(district::shares(file, piece, division)?);
                let draw = |(number, district): (u16, District)| {
                    let drawn = district.draw(number, &file.manifest.facts, division, (frame, tips))?;
                    drawn.rows.firsts.is_sorted().then_some(()).ok_or_else(damaged)?;
                    let rows = [
                        Keyed { keys: &drawn.rows.firsts, rows: &drawn.rows.cables },
                        Keyed { keys: &drawn.entries, rows: &drawn.rows.sites },
                    ];
                    let own = keep(rows).map(|()| frame.sums(rows)).map_err(fault)?;
                    let mut totals = totals.lock().unwrap_or_else(PoisonError::into_inner);
                    totals.0.merge(own);
                    totals.1.equipment.extend(drawn.rows.extras.equipment);
                    totals.1.tapped.extend(drawn.rows.extras.tapped);
                    drop(totals);
                    progress((done.fetch_add(1, Relaxed) + 1) as f64 / order.len() as f64);
                    Ok(drawn.cost)
                };
                let costs =
                    Vec::from_iter(shares.filter_map(complete)).into_par_iter().with_max_len(1).map(draw);
                costs.collect::<Result<Vec<_>, ImportError>>()?.iter().for_each(|own| cost += own);
            }
            Ok(cost)
        };
        // One that fails stops the others.
        let lead = || work().inspect_err(|_| next.store(order.len(), Relaxed));
        let costs =
            rayon::broadcast(|own| if own.index() < MOST_IN_HAND { lead() } else { Ok(Amount::default()) });
        Ok(costs.into_iter().collect::<Result<Vec<_>, ImportError>>()?.iter().sum())
    }
}
