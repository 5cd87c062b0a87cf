//! Sums of money, between the forms that they take.

use api::Decimal;
use rayon::prelude::*;
use steiner::format::{Amount, Scale};

const LEAST_PER_THREAD: usize = 256;

/// On all threads.
pub fn sum(amounts: &[&Amount]) -> Amount {
    let sums = amounts.par_chunks(LEAST_PER_THREAD).map(|some| some.iter().copied().sum::<Amount>());
    Vec::from_par_iter(sums).iter().sum()
}

/// Only the running total is rounded, so each is within one unit of the last place, and no cent is lost.
pub fn apportion(shares: Vec<f64>, total: Amount) -> Vec<Amount> {
    let (places, last) = (total.places().max(2), shares.iter().rposition(|&share| share > 0.0));
    let (mut sums, most) = (shares, float(&total));
    (1..sums.len()).for_each(|number| sums[number] += sums[number - 1]);
    let due = |number: usize| {
        let sum = sums[number] + 0.0;
        let due = rounded(sum, places).filter(|_| sum < most && Some(number) < last);
        due.map_or_else(|| total.clone(), |due| due.min(total.clone()))
    };
    let dues = Vec::from_par_iter((0..sums.len()).into_par_iter().with_min_len(LEAST_PER_THREAD).map(due));
    dues.iter()
        .zip([&Amount::default()].into_iter().chain(&dues))
        .map(|(due, before)| due.minus(before))
        .collect()
}

/// As it would be printed with so many places. That takes long, and matters only near a half.
pub fn rounded(amount: f64, places: u32) -> Option<Amount> {
    let units = amount * 10f64.powi(places as i32);
    let whole = (units + 0.5) as u64;
    match amount.is_sign_positive() && places <= 15 && units < 1e13 && (units - whole as f64).abs() < 0.49 {
        true => Some(Scale { places }.amount(whole)),
        false => Amount::parse(&format!("{amount:.0$}", places as usize)),
    }
}

/// To hundredths.
pub fn money(amount: f64) -> Amount {
    rounded(amount + 0.0, 2).unwrap_or_default()
}

pub(crate) fn decimal(amount: &Amount) -> Option<Decimal> {
    amount.to_string().parse().ok()
}

pub(crate) fn float(amount: &Amount) -> f64 {
    amount.float()
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn an_amount_is_rounded_as_it_is_printed(units in 0..1u64 << 50, shift in 0..50, stated in 0..9, places in 0..18usize) {
        let amount = (units >> shift) as f64 / 10f64.powi(stated);
        assert_eq!(rounded(amount, places as u32), Amount::parse(&format!("{amount:.places$}")));
    }
}
