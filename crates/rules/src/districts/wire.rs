//! Packs what travels into columns of small numbers. The checker's seals would show a fault here.

use crate::stored::foreign;
use proof::routes::excerpt::{Choice, Excerpt, NONE, Place, Row, Statement, Terms};
use search::Failure;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("it holds only numbers and lists");
    zstd::bulk::compress(&plain, 1).expect("memory takes any write")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    postcard::from_bytes(&zstd::decode_all(bytes).map_err(|_| foreign())?).map_err(|_| foreign())
}

/// Returns its distance from the last, and becomes that.
fn step(last: &mut u32, own: u32) -> i32 {
    own.wrapping_sub(std::mem::replace(last, own)) as i32
}

fn follow(last: &mut u32, step: i32) -> u32 {
    *last = last.wrapping_add_signed(step);
    *last
}

#[derive(Default, Serialize, Deserialize)]
pub struct PackedExcerpt {
    /// For each place: its arcs and its flags, and its cell.
    shapes: Vec<u32>,
    cells: Vec<i32>,
    limits: Vec<i32>,
    prizes: Vec<u64>,
    /// For each arc: its tail, and 0 or the rank of its reverse there.
    tails: Vec<i32>,
    reverses: Vec<u32>,
    /// Of the arcs that come before their reverses.
    lengths: Vec<u32>,
    costs: Vec<u64>,
    surcharges: Vec<(u32, i128)>,
    rows: PackedRows,
    check: u64,
}

fn absences(arcs: impl Iterator<Item = u32>) -> Vec<u32> {
    arcs.scan(0u32, |next, arcs| Some(std::mem::replace(next, next.wrapping_add(1 + arcs)))).collect()
}

impl PackedExcerpt {
    pub fn new(Excerpt { places, choices, surcharges, rows, check }: Excerpt) -> Self {
        let (mut own, [mut cell, mut limit]) =
            (Self { surcharges, rows: PackedRows::new(&rows), check, ..Self::default() }, [0; 2]);
        let absences = absences(places.iter().map(|place| place.arcs));
        for ((place, &absence), head) in places.iter().zip(&absences).zip(0..) {
            let flags = [place.is_root, place.is_group, place.is_required, place.limit.is_some()];
            own.shapes.push(flags.into_iter().fold(place.arcs, |shape, flag| shape << 1 | u32::from(flag)));
            own.cells.push(step(&mut cell, place.cell.unwrap_or(NONE)));
            own.limits.extend(place.limit.map(|own| step(&mut limit, own)));
            own.prizes.push(choices[absence as usize].cost);
            let mut tail = head;
            for number in absence + 1..=absence + place.arcs {
                let arc = choices[number as usize];
                own.tails.push(step(&mut tail, arc.tail));
                own.reverses.push(if arc.reverse == NONE {
                    0
                } else {
                    arc.reverse - absences[tail as usize]
                });
                if number < arc.reverse {
                    own.lengths.push(arc.length);
                    own.costs.push(arc.cost);
                }
            }
        }
        own
    }

    pub fn unpack(self) -> Option<Excerpt> {
        let absences = absences(self.shapes.iter().map(|shape| shape >> 4));
        let (mut limits, mut arcs) = (self.limits.into_iter(), self.tails.into_iter().zip(self.reverses));
        let mut edges = self.lengths.into_iter().zip(self.costs);
        let (mut places, mut choices, [mut cell, mut limit]) = (Vec::new(), Vec::<Choice>::new(), [0; 2]);
        for ((shape, step), cost) in self.shapes.into_iter().zip(self.cells).zip(self.prizes) {
            let [is_root, is_group, is_required, is_site] = [8, 4, 2, 1].map(|flag| shape & flag != 0);
            choices.push(Choice { tail: NONE, length: 0, cost, reverse: NONE });
            let mut last = places.len() as u32;
            for _ in 0..shape >> 4 {
                let (step, rank) = arcs.next()?;
                let tail = follow(&mut last, step);
                let reverse =
                    if rank == 0 { NONE } else { absences.get(tail as usize)?.checked_add(rank)? };
                let known = choices.get(reverse as usize).map(|back| (back.length, back.cost));
                let (length, cost) = known.or_else(|| edges.next())?;
                choices.push(Choice { tail, length, cost, reverse });
            }
            let limit = if is_site { Some(follow(&mut limit, limits.next()?)) } else { None };
            let cell = Some(follow(&mut cell, step)).filter(|&cell| cell != NONE);
            places.push(Place { is_root, is_group, is_required, limit, cell, arcs: shape >> 4 });
        }
        Some(Excerpt {
            places,
            choices,
            surcharges: self.surcharges,
            rows: self.rows.unpack()?,
            check: self.check,
        })
    }
}

#[derive(Default, Serialize, Deserialize)]
struct PackedRows {
    /// For each row: 0 for a feed, or one more than its arcs. A price is its digits, and the zeros after them.
    sizes: Vec<u32>,
    digits: Vec<u64>,
    zeros: Vec<u8>,
    sites: Vec<i32>,
    /// Each follows the one before it in its row, or the first of the last row.
    arcs: Vec<i32>,
}

impl PackedRows {
    fn new(rows: &[Row]) -> Self {
        let (mut own, [mut site, mut first]) = (Self::default(), [0; 2]);
        for Row { terms, price } in rows {
            let (size, arcs) = match terms {
                Terms::Feed(arc) => (0, std::slice::from_ref(arc)),
                Terms::Cut(own_site, arcs) => {
                    own.sites.push(step(&mut site, *own_site));
                    (1 + arcs.len() as u32, &arcs[..])
                }
            };
            let (zeros, mut last) = (price.trailing_zeros() % u64::BITS, first);
            own.sizes.push(size);
            own.digits.push(price >> zeros);
            own.zeros.push(zeros as u8);
            own.arcs.extend(arcs.iter().map(|&arc| step(&mut last, arc)));
            first = arcs.first().copied().unwrap_or(first);
        }
        own
    }

    fn unpack(self) -> Option<Vec<Row>> {
        let (mut sites, mut steps, [mut site, mut first]) = (self.sites.into_iter(), &self.arcs[..], [0; 2]);
        let row = |((size, digits), zeros): ((u32, u64), u8)| {
            let (own, mut last) = (steps.split_off(..size.checked_sub(1).unwrap_or(1) as usize)?, first);
            let arcs: Box<_> = own.iter().map(|&step| follow(&mut last, step)).collect();
            first = arcs.first().copied().unwrap_or(first);
            let terms = if size == 0 {
                Terms::Feed(first)
            } else {
                Terms::Cut(follow(&mut site, sites.next()?), arcs)
            };
            Some(Row { terms, price: digits.checked_shl(zeros.into())? })
        };
        self.sizes.into_iter().zip(self.digits).zip(self.zeros).map(row).collect()
    }
}

#[derive(Serialize, Deserialize)]
pub struct PackedStatement {
    bounds: Vec<i128>,
    rows: PackedRows,
    seal: u64,
}

impl PackedStatement {
    pub fn new(Statement { bounds, rows, seal }: Statement) -> Self {
        Self { bounds, rows: PackedRows::new(&rows), seal }
    }

    pub fn unpack(self) -> Option<Statement> {
        Some(Statement { bounds: self.bounds, rows: self.rows.unpack()?, seal: self.seal })
    }
}
