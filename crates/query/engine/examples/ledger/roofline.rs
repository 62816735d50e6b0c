//! `delinquency_by_dealer` as one loop that is written for its encodings, as a reference.

use lakeshared_columnar::Codes;
use lakeshared_engine::Morsel;
use rayon::prelude::*;

use crate::tables::{DEALER_COUNT, LOANS};

/// The count and the balance for each dealer and delinquency flag.
type Totals = Vec<[i64; 2]>;

/// Returns the number of dealers that have a delinquent loan.
pub fn count_delinquent_dealers(loans: &[Morsel]) -> usize {
    let create_totals = || vec![[0; 2]; (DEALER_COUNT as usize + 1) * 2];
    let add_totals = |mut left: Totals, right: Totals| {
        let pairs = left.iter_mut().flatten().zip(right.iter().flatten());
        pairs.for_each(|(left, right)| *left += right);
        left
    };
    let totals = (loans.par_iter().with_min_len(16))
        .fold(create_totals, add_morsel)
        .reduce(create_totals, add_totals);
    totals.chunks(2).filter(|flags| flags[1][0] > 0).count()
}

fn add_morsel(mut totals: Totals, morsel: &Morsel) -> Totals {
    let columns = ["dealer_id", "balance", "days_past_due"]
        .map(|name| &morsel.columns[LOANS.find_column(name)]);
    let [first_dealer, min_balance, min_days] = columns.map(|column| column.get_bounds().min);
    // Only a last morsel of a few rows can have other encodings.
    let [Codes::U16(dealers), Codes::U32(balances), Codes::U8(days)] =
        columns.map(|column| column.get_codes())
    else {
        return totals;
    };
    let blocks = (dealers.chunks(64).zip(balances.chunks(64))).zip(days.chunks(64));
    for (index, ((dealers, balances), days)) in blocks.enumerate() {
        let mut mask =
            (morsel.visibility.as_ref()).map_or(u64::MAX, |visible| visible.as_words()[index]);
        for ((&dealer, &balance), &days) in dealers.iter().zip(balances).zip(days) {
            let slot = (first_dealer + i64::from(dealer)) * 2
                + i64::from(min_days + i64::from(days) >= 30);
            let (total, is_visible) = (&mut totals[slot as usize], mask as i64 & 1);
            total[0] += is_visible;
            total[1] += (min_balance + i64::from(balance)) & -is_visible;
            mask >>= 1;
        }
    }
    totals
}
