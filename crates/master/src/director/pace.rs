//! How long trainers take, against the link. Workers give up copies only as far as that calls for.

use reshuffle_plan::Pace;
use reshuffle_wire::status::EpochFigures;

/// The pace is the median of so many epochs, so that one jump, fault or long evaluation does not move it.
const RECENT_EPOCHS: usize = 3;

/// The pace of the last of `epochs`, which are oldest first. Without a cap, nobody knows how fast the link
/// could go.
pub fn recent_pace(epochs: &[EpochFigures], bits_per_second: Option<u64>) -> Pace {
    let Some(cap) = bits_per_second else { return Pace::default() };
    let pace = |epoch: &EpochFigures| {
        Pace::new(epoch.period_s - epoch.wait_s, epoch.link_bytes as f64 * 8.0 / cap as f64)
    };
    let after_training = epochs.iter().rev().filter(|epoch| epoch.serial > 1);
    let mut paces: Vec<_> = after_training.take(RECENT_EPOCHS).map(pace).collect();
    paces.sort_unstable();
    paces.get(paces.len() / 2).copied().unwrap_or(Pace::default())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pace of epochs with so many seconds of training and of link time, and a second's wait.
    fn pace_of(seconds: &[(f64, u64)], bits_per_second: Option<u64>) -> Pace {
        let figures = |(serial, &(training_s, link_s)): (u64, &(f64, u64))| EpochFigures {
            serial,
            link_bytes: link_s * 100,
            period_s: training_s + 1.0,
            wait_s: 1.0,
            ..EpochFigures::default()
        };
        recent_pace(&(1..).zip(seconds).map(figures).collect::<Vec<_>>(), bits_per_second)
    }

    #[test]
    fn the_pace_follows_the_trainers_but_not_one_odd_epoch() {
        let (first, usual, jump, evaluation) = ((0.0, 60), (20.0, 10), (20.0, 60), (90.0, 10));
        for odd in [jump, evaluation] {
            assert_eq!(pace_of(&[first, usual, usual, odd], Some(800)), Pace::new(20.0, 10.0));
        }
        let slowed = [first, usual, usual, usual, evaluation, evaluation];
        assert_eq!(pace_of(&slowed, Some(800)), Pace::new(90.0, 10.0));
    }

    #[test]
    fn it_is_the_default_without_a_cap_or_before_any_training() {
        assert_eq!(pace_of(&[(0.0, 60), (20.0, 10)], None), Pace::default());
        assert_eq!(pace_of(&[(0.0, 60)], Some(800)), Pace::default());
    }
}
