//! How many seats of each stratum each worker gets.
//!
//! A stratum is split evenly, so all that there is to decide is who gets its remainder. That matters where
//! samples are huge: a seat stays with its worker, and one seat too many overfills a disk again and again.

use std::cmp::Reverse;

use super::stratum::Stratum;

/// What one worker has been given so far.
#[derive(Clone, Copy, Default)]
struct Total {
    seats: u32,
    bytes: u64,
}

/// Puts `strata` in the order in which they are handed out, and gives each one's quotas by the worker's rank.
/// Over all strata, no worker has two seats more than another.
pub(super) fn quotas(strata: &mut [Stratum], workers: usize) -> Vec<Vec<u32>> {
    // A change of membership shifts a stratum's remainder by its seats a worker, and with it the remainders
    // of all that follow. So the shortest go first, and those that even out bytes after all that are heavier.
    strata.sort_by_key(|it| (it.evens_bytes.then_some(Reverse(it.seat_bytes)), it.seats.len()));
    let (last, others) = strata.split_last().expect("there is a stratum");
    // The last stratum can make up for a lead of so many seats.
    let most_lead = (last.seats.len() / workers).max(1) as u32;
    // Strata take turns to start from the back, so that one's remainder can grow without displacing the next
    // one's.
    let ranks = |index: usize| (0..workers).map(|rank| [rank, workers - 1 - rank][index % 2]).collect();

    let mut totals = vec![Total::default(); workers];
    let split = |(index, stratum)| split_evenly(stratum, ranks(index), most_lead, &mut totals);
    let mut quotas: Vec<_> = others.iter().enumerate().map(split).collect();
    quotas.push(level(last, ranks(others.len()), &totals));
    quotas
}

/// The quotas of any stratum but the last. Its remainder goes to the workers that have least so far.
fn split_evenly(stratum: &Stratum, mut ranks: Vec<usize>, most_lead: u32, totals: &mut [Total]) -> Vec<u32> {
    if stratum.evens_bytes {
        let fewest = totals.iter().map(|total| total.seats).min().unwrap_or(0);
        ranks.sort_by_key(|&rank| (totals[rank].seats >= fewest + most_lead, totals[rank].bytes));
    } else {
        ranks.sort_by_key(|&rank| totals[rank].seats);
    }
    let (seats, workers) = (stratum.seats.len(), totals.len());
    let mut quotas = vec![(seats / workers) as u32; workers];
    for &rank in &ranks[..seats % workers] {
        quotas[rank] += 1;
        totals[rank].seats += 1;
        totals[rank].bytes = totals[rank].bytes.saturating_add(stratum.seat_bytes);
    }
    quotas
}

/// The quotas of the last stratum, which level the workers' totals. Those that are ahead stay ahead, if
/// anybody must be.
fn level(stratum: &Stratum, mut ranks: Vec<usize>, totals: &[Total]) -> Vec<u32> {
    let seats = stratum.seats.len() + totals.iter().map(|total| total.seats as usize).sum::<usize>();
    let (each, remainder) = ((seats / totals.len()) as u32, seats % totals.len());
    ranks.sort_by_key(|&rank| Reverse(totals[rank].seats));
    let mut quotas = vec![0; totals.len()];
    for (place, rank) in ranks.into_iter().enumerate() {
        quotas[rank] = each + u32::from(place < remainder) - totals[rank].seats;
    }
    quotas
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From the seats of each stratum and their bytes, heaviest first.
    fn of(strata: &[(u32, u64)], workers: usize) -> Vec<Vec<u32>> {
        let stratum = |&(seats, seat_bytes): &(u32, u64)| Stratum {
            seat_bytes,
            evens_bytes: true,
            ..Stratum::uncut(0..seats, 1)
        };
        quotas(&mut Vec::from_iter(strata.iter().map(stratum)), workers)
    }

    #[test]
    fn a_worker_with_a_huge_seat_is_spared_later_remainders_and_gets_small_seats_instead() {
        let quotas = of(&[(1, 1_000), (5, 100), (2, 50), (22, 1)], 3);
        assert_eq!(quotas, [[1, 0, 0], [1, 2, 2], [0, 1, 1], [8, 7, 7]]);
    }

    #[test]
    fn seats_stay_balanced_even_if_the_last_stratum_has_too_few_to_make_up_for_that() {
        for small_seats in 1..20 {
            let quotas = of(&[&[(2, 1_000)][..], &[(1, 10); 9], &[(small_seats, 1)]].concat(), 3);
            for worker in 0..3 {
                let seats: u32 = quotas.iter().map(|quotas| quotas[worker]).sum();
                assert!(((11 + small_seats) / 3..=(11 + small_seats).div_ceil(3)).contains(&seats));
            }
        }
    }
}
