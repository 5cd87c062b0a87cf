//! Which sites each cabinet serves. Any that have come as far cost the same, so it keeps a site's premises together if it can.

use super::placing::{Cabinet, Joint};
use std::cmp::Reverse;

/// `stops` are each a joint, a stop, and its fibres. Returns pairs of a stop and a cabinet's place.
pub fn of(joints: &[Joint], stops: &[[usize; 3]], cabinets: &[Cabinet]) -> Vec<(usize, usize)> {
    let (mut waiting, mut pairs) = (vec![Vec::new(); joints.len()], Vec::with_capacity(stops.len()));
    stops.iter().for_each(|&[joint, stop, fibres]| waiting[joint].push((stop, fibres)));
    let mut cabinets = cabinets.iter().enumerate().rev().peekable();
    for (number, joint) in joints.iter().enumerate().rev() {
        let mut own = std::mem::take(&mut waiting[number]);
        while let Some((place, cabinet)) = cabinets.next_if(|(_, cabinet)| cabinet.joint == number) {
            let mut room = cabinet.premises;
            own.sort_by_key(|&(_, fibres)| Reverse(fibres));
            for may_split in [false, true] {
                own.retain_mut(|(stop, fibres)| {
                    let taken = if *fibres <= room || may_split { room.min(*fibres) } else { 0 };
                    pairs.extend((taken > 0).then_some((*stop, place)));
                    (room, *fibres) = (room - taken, *fibres - taken);
                    *fibres > 0
                });
            }
        }
        if let Some(above) = joint.parent.map(|parent| &mut waiting[parent]) {
            if above.len() < own.len() {
                std::mem::swap(above, &mut own);
            }
            above.append(&mut own);
        }
    }
    pairs
}
