//! Sums of money, between the forms that they take.

use api::Decimal;
use steiner::format::Amount;

/// Only the running total is rounded, so each is within one unit of the last place, and no cent is lost.
pub fn apportion(shares: Vec<f64>, total: Amount) -> impl Iterator<Item = Amount> {
    let (places, last) = (total.places().max(2) as usize, shares.iter().rposition(|&share| share > 0.0));
    let (mut sum, mut paid, most) = (0.0, Amount::default(), float(&total));
    let pay = move |(number, share): (usize, f64)| {
        sum += share;
        let due = Amount::parse(&format!("{sum:.places$}")).filter(|_| sum < most && Some(number) < last);
        let due = due.map_or_else(|| total.clone(), |due| due.min(total.clone()));
        Amount::parse(&due.change_from(&std::mem::replace(&mut paid, due.clone()))).unwrap_or_default()
    };
    shares.into_iter().enumerate().map(pay)
}

pub(crate) fn decimal(amount: &Amount) -> Option<Decimal> {
    amount.to_string().parse().ok()
}

pub(crate) fn float(amount: &Amount) -> f64 {
    amount.to_string().parse().unwrap_or(0.0)
}
