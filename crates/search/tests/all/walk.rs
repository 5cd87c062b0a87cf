use gridwise_search::{Context, Cursor, Decision, Expansion, Failure, Step, Trie, Unheeded, Walk};

const TEETH: usize = 40;

/// Each first child is a leaf, and each second child is the rest of the tree.
struct Comb(Vec<Decision>);

impl Cursor for Comb {
    fn jump(&mut self, code: &[Decision]) {
        self.0 = code.to_vec();
    }

    fn expand(&mut self, _: &mut dyn Context) -> Result<Expansion, Failure> {
        let is_leaf = self.0.len() == TEETH || self.0.last().is_some_and(|last| last.included());
        Ok(if is_leaf {
            Expansion::Closed
        } else {
            Expansion::Split(Decision::new(self.0.len() as u32, true))
        })
    }

    fn descend(&mut self, decision: Decision) {
        self.0.push(decision);
    }

    fn ascend(&mut self) {
        self.0.pop();
    }
}

/// With a thief for every open node: the most times that any node has changed hands.
fn longest_chain_of_steals(begin: fn(Vec<Decision>) -> Walk) -> usize {
    let (mut tasks, mut ledger, mut longest) = (vec![(Vec::new(), 0)], Trie::default(), 0);
    while let Some((code, steals)) = tasks.pop() {
        let (mut walk, mut cursor) = (begin(code), Comb(Vec::new()));
        while walk.step(&mut cursor, &mut Unheeded(|| false)).unwrap() == Step::Expanded {
            tasks.extend(walk.give_away().map(|gift| (gift, steals + 1)));
        }
        ledger.merge(&walk.progress());
        longest = longest.max(steals);
    }
    assert_eq!(ledger, Trie::finished(2 * TEETH as u64 + 1));
    longest
}

#[test]
fn a_combs_spine_stays_with_one_walk() {
    assert_eq!(longest_chain_of_steals(Walk::new), TEETH);
    assert_eq!(longest_chain_of_steals(Walk::spine_first), 1);
}
