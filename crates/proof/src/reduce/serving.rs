//! Makes terminals of the places whose sites surely pay.
//!
//! A *site* is a terminal whose cheapest edge leads to a non-terminal, its *place*. A tree that gains the place can trade
//! one of the site's edges for that, and so earns what the next cheapest costs more. Take an optimal tree with as many
//! vertices as any. It has all of a *cluster* or none, and a path joins two clusters if each can pay for it.

use super::piece::Piece;
use crate::rejection::{ensure, rejection};
use crate::sets::Sets;
use crate::{Checked, Vertex};

/// The surplus of a cluster that every tree has. No sum of costs comes near it.
const SURE: i128 = 1 << 100;

impl Piece {
    pub(super) fn serve(&mut self, sites: &[Vertex], paths: &[Vec<Vertex>]) -> Checked {
        let graph = &self.graph;
        ensure!(sites.is_sorted_by(|a, b| a < b), "the sites are out of order");
        // By the name of its set, what a cluster would earn beyond the cost of its paths.
        let (mut clusters, mut surplus) = (Sets::new(graph.vertex_count()), vec![0; graph.vertex_count()]);
        graph.terminals().for_each(|terminal| surplus[terminal as usize] = SURE);
        for &site in sites {
            let mut links = graph.links(site).to_vec();
            links.sort_unstable_by_key(|&(vertex, cost)| (cost, vertex));
            let [(place, cheapest), (_, next), ..] = links[..] else {
                return Err(rejection!("{site} has no choice"));
            };
            ensure!(graph.is_terminal(site) && !graph.is_terminal(place), "vertex {site} is no site");
            surplus[place as usize] += i128::from(next - cheapest);
        }
        for path in paths {
            let [first, .., last] = path[..] else { return Err(rejection!("a path is too short")) };
            ensure!(path.iter().all(|vertex| sites.binary_search(vertex).is_err()), "a path meets a site");
            let costs = path.windows(2).map(|pair| graph.existing([pair[0], pair[1]]).map(i128::from));
            let length = costs.sum::<Checked<i128>>()?;
            let [one, other] = [first, last].map(|end| surplus[clusters.root(end) as usize]);
            ensure!(
                length <= one.min(other),
                "a path costs {length}, and a cluster has only {}",
                one.min(other)
            );
            ensure!(clusters.join(first, last, 0), "a path stays in its cluster");
            surplus[clusters.root(first) as usize] = (one + other - length).min(SURE);
        }
        let ends = paths.iter().flat_map(|path| [path[0], path[path.len() - 1]]);
        for end in ends.filter(|&end| surplus[clusters.root(end) as usize] == SURE) {
            if !self.graph.is_terminal(end) {
                self.graph.set_terminal(end, true);
            }
        }
        Ok(())
    }
}
