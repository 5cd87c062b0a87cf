//! To the nearest values that are not negative and add up to 1, each moving in proportion to its step.

/// Unlike `f64::min`, it is one instruction.
#[inline]
fn lesser(a: f64, b: f64) -> f64 {
    if a < b { a } else { b }
}

#[inline]
pub fn project(values: &mut [f64], steps: &[f64]) {
    match values.len() {
        2 => project_few::<2>(values, steps),
        3 => project_few::<3>(values, steps),
        4 => project_few::<4>(values, steps),
        _ => shift_all(values, steps, shift_of_many(values, steps)),
    }
}

/// The shift is the least that brings any subset to 1. Trying all of them takes no branch.
#[inline]
fn project_few<const WIDTH: usize>(values: &mut [f64], steps: &[f64]) {
    let (values, steps) = (&mut values[..WIDTH], &steps[..WIDTH]);
    let (mut lacks, mut sums, mut shift) = ([1.0; 16], [0.0; 16], f64::INFINITY);
    for member in 0..WIDTH {
        for rest in 0..1 << member {
            let subset = rest | 1 << member;
            (lacks[subset], sums[subset]) = (lacks[rest] - values[member], sums[rest] + steps[member]);
            shift = lesser(shift, lacks[subset] / sums[subset]);
        }
    }
    shift_all(values, steps, shift);
}

/// Michelot 1986.
fn shift_of_many(values: &[f64], steps: &[f64]) -> f64 {
    let (mut shift, mut active) = (f64::INFINITY, usize::MAX);
    loop {
        let (mut lack, mut sum, mut count) = (1.0, 0.0, 0);
        for (value, step) in values.iter().zip(steps) {
            let is_active = u8::from(value + step * shift > 0.0);
            lack -= f64::from(is_active) * value;
            sum += f64::from(is_active) * step;
            count += usize::from(is_active);
        }
        if count >= active || count == 0 {
            return shift;
        }
        (shift, active) = (lack / sum, count);
    }
}

#[inline]
fn shift_all(values: &mut [f64], steps: &[f64], shift: f64) {
    for (value, step) in values.iter_mut().zip(steps) {
        let shifted = *value + step * shift;
        *value = if shifted > 0.0 { shifted } else { 0.0 };
    }
}

#[test]
fn both_ways_agree_and_add_up_to_one() {
    for seed in 0..600 {
        let draw = |index: u64| (search::mix(100 * seed + index) % 1000) as f64 / 300.0;
        let width = 2 + seed % 3;
        let mut values = Vec::from_iter((0..width).map(|index| draw(index) - 1.5));
        let (steps, mut other) =
            (Vec::from_iter((0..width).map(|index| draw(9 + index) + 0.01)), values.clone());
        shift_all(&mut other, &steps, shift_of_many(&values, &steps));
        project(&mut values, &steps);
        assert!((values.iter().sum::<f64>() - 1.0).abs() < 1e-9, "{values:?}");
        assert!(values.iter().zip(&other).all(|(a, b)| (a - b).abs() < 1e-9), "{values:?} {other:?}");
    }
}
