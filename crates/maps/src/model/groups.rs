//! A set of vertices that is asked about once for every edge.

#[derive(Clone, Default)]
pub struct Groups {
    is_one: Vec<bool>,
}

impl Groups {
    pub fn contains(&self, vertex: &usize) -> bool {
        self.is_one.get(*vertex) == Some(&true)
    }

    pub fn insert(&mut self, vertex: usize) {
        self.is_one.resize(self.is_one.len().max(vertex + 1), false);
        self.is_one[vertex] = true;
    }

    pub fn remove(&mut self, vertex: usize) {
        self.is_one.get_mut(vertex).into_iter().for_each(|is_one| *is_one = false);
    }

    pub fn extend<'a>(&mut self, vertices: impl IntoIterator<Item = &'a usize>) {
        vertices.into_iter().for_each(|&vertex| self.insert(vertex));
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        (0..self.is_one.len()).filter(|&vertex| self.is_one[vertex])
    }
}

impl FromIterator<usize> for Groups {
    fn from_iter<I: IntoIterator<Item = usize>>(vertices: I) -> Self {
        let mut groups = Self::default();
        vertices.into_iter().for_each(|vertex| groups.insert(vertex));
        groups
    }
}
