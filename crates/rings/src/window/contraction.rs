//! The plan's edges outside a window are free, and are contracted as far as that changes nothing.

use proof::rings::{Point, Trenches};

/// The window and the `rest` of the plan as a map of their own, with the edge that each of its edges stands for.
pub fn contracted(
    map: &Trenches,
    rest: &[bool],
    is_inside: &[bool],
    is_open: &[bool],
) -> (Trenches, Vec<usize>) {
    let size = map.points().len();
    let is_junction = |&vertex: &u32| !map.point(vertex).is_group;
    let walk =
        map.walk([map.root()].into_iter().chain((0..size as u32).filter(is_junction)), |edge| rest[edge]);
    // Each vertex is merged into one that comes before it in the walk. What the rest serves stays served.
    let (mut homes, mut points) = (Vec::from_iter(0..size), map.points().to_vec());
    let (mut is_kept, mut branches) = (is_inside.to_vec(), vec![0u32; size]);
    for (ends, _) in map.edges().iter().zip(rest).filter(|(_, has)| **has).map(|(edge, _)| edge) {
        ends.iter().for_each(|&end| {
            points[end as usize].absence = points[end as usize].absence.filter(|&prize| prize == 0)
        });
    }
    for &vertex in walk.order.iter().rev() {
        let (own, Some(arc)) = (vertex as usize, walk.by[vertex as usize]) else { continue };
        let above = map.tail(arc) as usize;
        let is_merged = !walk.is_bridged(vertex)
            || map.is_exempt(arc as usize / 2)
            || !is_kept[own] && branches[own] == 0;
        if is_merged {
            (homes[own], is_kept[above]) = (above, is_kept[above] || is_kept[own]);
            branches[above] += branches[own];
            points[above] = with_demand(points[above], points[own]);
        } else {
            branches[above] += 1;
        }
    }
    // A vertex that only passes the rest's cable on gives way to its parent, and leaves its demand at both ends.
    let mut passed = vec![Point::JUNCTION; size];
    for &vertex in &walk.order {
        let (own, Some(arc)) = (vertex as usize, walk.by[vertex as usize]) else { continue };
        let above = map.tail(arc) as usize;
        if homes[own] != own {
            (homes[own], passed[own]) = (homes[above], passed[above]);
            continue;
        }
        points[own] = with_demand(points[own], passed[above]);
        if !is_kept[own] && branches[own] == 1 {
            (homes[own], passed[own]) = (homes[above], points[own]);
            points[homes[own]] = with_demand(points[homes[own]], points[own]);
        }
    }
    let (mut numbers, mut own_points) = (vec![None; size], Vec::new());
    let mut number = |vertex: u32| {
        let home = homes[vertex as usize];
        *numbers[home].get_or_insert_with(|| {
            own_points.push(points[home]);
            own_points.len() as u32 - 1
        })
    };
    let root = number(map.root());
    let is_loop =
        |edge: usize| matches!(map.edges()[edge].0.map(|end| homes[end as usize]), [a, b] if a == b);
    let origins =
        Vec::from_iter((0..rest.len()).filter(|&edge| (rest[edge] || is_open[edge]) && !is_loop(edge)));
    let edge = |&edge: &usize| {
        (map.edges()[edge].0.map(&mut number), if rest[edge] { 0 } else { map.edges()[edge].1 })
    };
    let edges = origins.iter().map(edge).collect();
    (Trenches::new(edges, own_points, &[root]).expect("it has a root"), origins)
}

/// A point that must also do for another, if that one must be served.
fn with_demand(own: Point, other: Point) -> Point {
    match other.absence {
        None => Point { absence: None, is_protected: own.is_protected || other.is_protected, ..own },
        Some(_) => own,
    }
}

#[test]
fn a_tree_that_hangs_on_a_ring_is_not_asked_for_two_routes() {
    // The root's ring, a branch from it, and at its end a window with a second way back.
    let edges = [[0, 1], [1, 2], [2, 0], [2, 3], [3, 4], [4, 5], [5, 6], [6, 0]];
    let site = |is_protected| Point { absence: None, is_protected, ..Point::JUNCTION };
    let points = (0..7).map(|vertex| site(vertex < 3)).collect();
    let map = Trenches::new(edges.map(|ends| (ends, 1)).into(), points, &[0]).unwrap();
    let rest = Vec::from_iter((0..8).map(|edge| edge < 6));
    let (is_inside, is_open) = (
        [0, 1, 2, 3, 4, 5, 6].map(|own| own % 6 == 0 || own == 5),
        [0, 1, 2, 3, 4, 5, 6, 7].map(|own| own > 5),
    );
    let (small, origins) = contracted(&map, &rest, &is_inside, &is_open);
    assert_eq!(origins, [5, 6, 7]);
    assert_eq!(small.cost_of(&[0, 1]), Ok(1));
}
