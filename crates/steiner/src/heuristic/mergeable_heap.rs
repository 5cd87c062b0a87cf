//! Many min-heaps in one arena, which merge in constant time: pairing heaps (Fredman et al. 1986).

/// A heap, named by its top item.
pub type Heap = u32;
pub const EMPTY: Heap = u32::MAX;

struct Node<T> {
    item: T,
    child: Heap,
    sibling: Heap,
}

pub struct Heaps<T> {
    nodes: Vec<Node<T>>,
    pairs: Vec<Heap>,
}

impl<T: Copy + Ord> Heaps<T> {
    pub fn new() -> Self {
        Self { nodes: Vec::new(), pairs: Vec::new() }
    }

    pub fn push(&mut self, heap: Heap, item: T) -> Heap {
        self.nodes.push(Node { item, child: EMPTY, sibling: EMPTY });
        self.merge(heap, self.nodes.len() as Heap - 1)
    }

    pub fn peek(&self, heap: Heap) -> Option<T> {
        self.nodes.get(heap as usize).map(|node| node.item)
    }

    pub fn merge(&mut self, a: Heap, b: Heap) -> Heap {
        if a == EMPTY || b == EMPTY {
            return a.min(b);
        }
        let in_order = self.nodes[a as usize].item <= self.nodes[b as usize].item;
        let (top, below) = if in_order { (a, b) } else { (b, a) };
        self.nodes[below as usize].sibling = std::mem::replace(&mut self.nodes[top as usize].child, below);
        top
    }

    /// The heap without its top item.
    pub fn pop(&mut self, heap: Heap) -> Heap {
        let mut first = self.nodes[heap as usize].child;
        while first != EMPTY {
            let second = self.nodes[first as usize].sibling;
            let rest = self.nodes.get(second as usize).map_or(EMPTY, |node| node.sibling);
            let pair = self.merge(first, second);
            self.pairs.push(pair);
            first = rest;
        }
        let mut merged = EMPTY;
        while let Some(pair) = self.pairs.pop() {
            merged = self.merge(merged, pair);
        }
        merged
    }
}
