//! Sums of money, between the forms that they take.

use api::Decimal;
use rayon::prelude::*;
use steiner::format::Amount;

const LEAST_PER_THREAD: usize = 256;

/// On all threads.
pub fn sum(amounts: &[&Amount]) -> Amount {
    let sums = amounts.par_chunks(LEAST_PER_THREAD).map(|some| some.iter().copied().sum::<Amount>());
    Vec::from_par_iter(sums).iter().sum()
}

/// Only the running total is rounded, so each is within one unit of the last place, and no cent is lost.
pub fn apportion(shares: Vec<f64>, total: Amount) -> Vec<Amount> {
    let (places, last) = (total.places().max(2) as usize, shares.iter().rposition(|&share| share > 0.0));
    let (mut sums, most) = (shares, float(&total));
    (1..sums.len()).for_each(|number| sums[number] += sums[number - 1]);
    let due = |number: usize| {
        let sum = sums[number] + 0.0;
        let due = Amount::parse(&format!("{sum:.places$}")).filter(|_| sum < most && Some(number) < last);
        due.map_or_else(|| total.clone(), |due| due.min(total.clone()))
    };
    let dues = Vec::from_par_iter((0..sums.len()).into_par_iter().with_min_len(LEAST_PER_THREAD).map(due));
    dues.iter()
        .zip([&Amount::default()].into_iter().chain(&dues))
        .map(|(due, before)| due.minus(before))
        .collect()
}

/// To hundredths.
pub fn money(amount: f64) -> Amount {
    Amount::parse(&format!("{:.2}", amount + 0.0)).unwrap_or_default()
}

pub(crate) fn decimal(amount: &Amount) -> Option<Decimal> {
    amount.to_string().parse().ok()
}

pub(crate) fn float(amount: &Amount) -> f64 {
    amount.float()
}
