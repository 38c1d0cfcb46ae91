//! How much spare a target period needs.

/// The search ends here. Beyond it a forecast grows slow, and more workers with more disk between them are
/// the better remedy.
pub const MAX_SPARE_SEARCHED: f64 = 16.0;

const STEPS_A_SLICE: f64 = 20.0;

/// The least spare, to a twentieth of a slice, for which `is_enough` holds. More spare is taken never to
/// hurt. The search works upwards from `guess`, because large spares are the slowest to forecast.
pub fn least_spare<E>(
    guess: f64,
    mut is_enough: impl FnMut(f64) -> Result<bool, E>,
) -> Result<Option<f64>, E> {
    let mut is_enough = |steps: u32| is_enough(f64::from(steps) / STEPS_A_SLICE);
    let most = (MAX_SPARE_SEARCHED * STEPS_A_SLICE) as u32;
    let (mut low, mut high, mut stride) = (0, ((guess * STEPS_A_SLICE) as u32).min(most), 4);
    while !is_enough(high)? {
        if high == most {
            return Ok(None);
        }
        (low, high, stride) = (high + 1, (high + stride).min(most), stride * 2);
    }
    while low < high {
        let middle = low.midpoint(high);
        if is_enough(middle)? {
            high = middle;
        } else {
            low = middle + 1;
        }
    }
    Ok(Some(f64::from(high) / STEPS_A_SLICE))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_answer_does_not_depend_on_the_guess() {
        for guess in [0.0, 1.0, 1.85, 9.0, 99.0] {
            let search = |needed: f64| least_spare::<()>(guess, |spare| Ok(spare >= needed)).unwrap();
            assert_eq!([0.0, 1.83, 16.0, 16.01].map(search), [Some(0.0), Some(1.85), Some(16.0), None]);
        }
    }
}
