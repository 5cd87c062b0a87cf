//! A trie as bytes: its nodes in preorder, as variable-length integers.
//!
//! A finished node is `nodes * 2 + 1`. An open node is `splits * 4 + raised * 2`, then the rise of its bound
//! over its parent's if `raised`, then for each split `least_rank << 32 | variable` and its two children.

use crate::{Cost, Decision, MAX_DEPTH, Split, Trie};

impl Trie {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write(0, &mut bytes);
        bytes
    }

    /// `None` unless the bytes are exactly one trie. Memory grows only with the bytes consumed.
    pub fn from_bytes(mut bytes: &[u8]) -> Option<Self> {
        Self::read(&mut bytes, 0, 0).filter(|_| bytes.is_empty())
    }

    fn write(&self, inherited: Cost, bytes: &mut Vec<u8>) {
        match self {
            Self::Finished { nodes } => write_number(nodes.saturating_mul(2) | 1, bytes),
            Self::Open { bound, splits } => {
                let rise = bound.saturating_sub(inherited);
                write_number(splits.len() as u64 * 4 + u64::from(rise > 0) * 2, bytes);
                if rise > 0 {
                    write_number(rise, bytes);
                }
                for split in splits {
                    write_number(u64::from(split.least_rank) << 32 | u64::from(split.variable), bytes);
                    split.children.iter().for_each(|child| child.write(inherited + rise, bytes));
                }
            }
        }
    }

    fn read(bytes: &mut &[u8], inherited: Cost, depth: usize) -> Option<Self> {
        if depth > MAX_DEPTH {
            return None;
        }
        let head = read_number(bytes)?;
        if head & 1 == 1 {
            return Some(Self::Finished { nodes: head / 2 });
        }
        let bound = if head & 2 == 0 { inherited } else { inherited.checked_add(read_number(bytes)?)? };
        let mut splits: Vec<Split> = Vec::with_capacity(usize::from(head >= 4));
        for _ in 0..head / 4 {
            let label = read_number(bytes)?;
            let (least_rank, variable) = (u8::try_from(label >> 32).ok()?, label as u32);
            if variable > Decision::MAX_VARIABLE || splits.iter().any(|split| split.variable == variable) {
                return None;
            }
            let children = [Self::read(bytes, bound, depth + 1)?, Self::read(bytes, bound, depth + 1)?];
            splits.push(Split { variable, children, least_rank });
        }
        let mut node = Self::Open { bound, splits };
        node.settle();
        Some(node)
    }
}

fn write_number(mut number: u64, bytes: &mut Vec<u8>) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

fn read_number(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
