//! Receipts carry what the checker has shown of a node through walks, ledgers, messages and disks that it does not trust.
//!
//! Every node has a pseudo-random *share*, and the shares of two true siblings add up to their parent's. The checker
//! issues a receipt with the share of the node that it stands at, and joining receipts adds their shares. So a receipt
//! has the root's share only if the nodes that went into it cover the root, bar a chance of one in 2^32.
//!
//! To see why, take the pseudo-random numbers for unknowns, and pick any solution. Set the root's share to 1, and the
//! number drawn for a child to whether the solution lies in it. Every share is then whether the solution lies in that node.
//!
//! This guards against bugs and damage, and not against forgery. It is part of the checker, and shares no code with the rest.

/// A node of one problem's search tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    path: u64,
    share: u32,
}

impl Place {
    /// No receipt for one problem is good for another, if their fingerprints differ.
    pub fn root(fingerprint: u64) -> Self {
        Self { path: fingerprint, share: hash(fingerprint, u64::MAX) as u32 }
    }

    #[must_use]
    pub fn child(self, variable: u32, inside: bool) -> Self {
        let drawn = hash(self.path, variable.into());
        let share = if inside { drawn as u32 } else { self.share.wrapping_sub(drawn as u32) };
        Self { path: hash(drawn, inside.into()), share }
    }
}

/// Says that if the problem's optimum is below some bound, its first optimal solution lies outside some node.
/// The default has a bound of 0, and so says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    bound: u64,
    /// The share plus a hash of the bound, so that neither can change unseen.
    check: u32,
}

impl Receipt {
    pub const BLANK: Self = Self { bound: 0, check: 0 };

    /// Only the checker may call this.
    pub fn issue(place: Place, bound: u64) -> Self {
        Self::new(place.share, bound)
    }

    /// For the parent, if the two are for its children.
    #[must_use]
    pub fn join(self, sibling: Self) -> Self {
        Self::new(self.share().wrapping_add(sibling.share()), self.bound.min(sibling.bound))
    }

    /// 0 unless it is a receipt for that node.
    pub fn bound_at(self, place: Place) -> u64 {
        if self.share() == place.share { self.bound } else { 0 }
    }

    /// Whichever claims more.
    #[must_use]
    pub fn or_higher(self, other: Self) -> Self {
        if other.bound > self.bound { other } else { self }
    }

    /// Only [`Self::bound_at`] says whether that is so.
    pub fn claim(self) -> u64 {
        self.bound
    }

    /// The bound that it claims, and the rest of it.
    pub fn to_parts(self) -> (u64, u32) {
        (self.bound, self.check)
    }

    pub fn from_parts(bound: u64, check: u32) -> Self {
        Self { bound, check }
    }

    fn new(share: u32, bound: u64) -> Self {
        if bound == 0 {
            Self::default()
        } else {
            Self { bound, check: share.wrapping_add(hash(0, bound) as u32) }
        }
    }

    fn share(self) -> u32 {
        self.check.wrapping_sub(hash(0, self.bound) as u32)
    }
}

/// Adds a number to a running hash, with MurmurHash3's finaliser. Stored receipts depend on it.
pub fn hash(state: u64, number: u64) -> u64 {
    let scramble = |value: u64| {
        let value = (value ^ value >> 33).wrapping_mul(0xff51_afd7_ed55_8ccd);
        let value = (value ^ value >> 33).wrapping_mul(0xc4ce_b9fe_1a85_ec53);
        value ^ value >> 33
    };
    scramble(scramble(state ^ 0x243f_6a88_85a3_08d3).wrapping_add(number))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Up to five of the 21 nodes that two variables give within two levels, in every combination.
    #[test]
    fn receipts_add_up_to_the_root_only_if_their_nodes_cover_it() {
        let root = Place::root(7);
        // With a bit for each of the four solutions that lie in it.
        let children = |(place, holds): (Place, u8)| {
            [(0, true, 0b1010), (0, false, 0b0101), (1, true, 0b1100), (1, false, 0b0011)]
                .map(|(variable, inside, agree)| (place.child(variable, inside), holds & agree))
        };
        let mut nodes = vec![(root, 0b1111)];
        nodes.extend(
            children(nodes[0]).into_iter().flat_map(|child| children(child).into_iter().chain([child])),
        );
        let receipt =
            |index: usize| (Receipt::issue(nodes[index].0, 100 + index as u64), nodes[index].1, index);
        let (mut sums, mut accepted): (Vec<_>, _) = ((0..nodes.len()).map(receipt).collect(), 0);
        for _ in 0..5 {
            for &(sum, covered, least) in sums.iter().filter(|sum| sum.0.bound_at(root) > 0) {
                assert_eq!((sum.bound_at(root), covered), (100 + least as u64, 0b1111));
                accepted += 1;
            }
            let longer = |&(sum, covered, least): &(Receipt, u8, usize)| {
                (0..=least)
                    .map(receipt)
                    .map(move |(own, holds, index)| (sum.join(own), covered | holds, index))
            };
            sums = sums.iter().flat_map(longer).collect();
        }
        // The root, or either split with each child whole or split in one of two ways.
        assert_eq!(accepted, 1 + 2 * 3 * 3);
    }

    #[test]
    fn a_receipt_is_void_with_another_bound_or_problem() {
        let receipt = Receipt::issue(Place::root(7), 100);
        assert_eq!(receipt.bound_at(Place::root(8)), 0);
        assert_eq!(Receipt::from_parts(101, receipt.check).bound_at(Place::root(7)), 0);
        assert_eq!(receipt.join(Receipt::default()), Receipt::default());
    }
}
