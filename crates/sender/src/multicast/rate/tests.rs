use std::{cell::Cell, collections::VecDeque};

use super::*;

const CAP: u64 = 800_000_000;

fn mean_rate(controller: &mut RateController, loss_at: impl Fn(u64, f64) -> f64) -> f64 {
    mean_rate_if_requests_take(|_| Duration::ZERO, controller, loss_at)
}

/// The mean rate over the second half of 40 s, as a share of the cap, if each of nine workers loses so much.
fn mean_rate_if_requests_take(
    delay_at: impl Fn(u64) -> Duration,
    controller: &mut RateController,
    loss_at: impl Fn(u64, f64) -> f64,
) -> f64 {
    controller.set_cap(Some(CAP));
    let mut requests = VecDeque::new();
    let (start, mut total) = (controller.sent_at, 0.0);
    for step in 1..=4000 {
        let (now, rate) = (start + ms(10 * step), controller.bits_per_second().unwrap());
        let number = now.as_millis() as u32;
        controller.count_sent(now, rate / 800);
        for worker in 0..9 {
            let loss = loss_at(worker, rate as f64 / CAP as f64).max(0.0);
            controller.count_announced(LinkId(worker), number, 1000);
            requests.push_back((now + delay_at(step), LinkId(worker), number, (1000.0 * loss) as usize));
        }
        while let Some((_, worker, number, frames)) = requests.pop_front_if(|it| it.0 <= now) {
            controller.count_lost(worker, number, frames);
        }
        controller.adjust(now);
        total += if step > 2000 { rate as f64 } else { 0.0 };
    }
    total / 2000.0 / CAP as f64
}

#[test]
fn the_rate_follows_a_slower_network_down_and_up_again() {
    let controller = &mut RateController::default();
    for carried in [0.5, 0.1, 0.7, 0.01, 1.0] {
        let rate = mean_rate(controller, |_, rate| 1.0 - carried / rate);
        assert!((0.95..1.1).contains(&(rate / carried)), "{rate} for {carried}");
    }
}

#[test]
fn it_does_so_behind_long_queues_too() {
    for delay in [50, 300, 600].map(ms) {
        let rate =
            mean_rate_if_requests_take(|_| delay, &mut RateController::default(), |_, rate| 1.0 - 0.5 / rate);
        assert!((0.475..0.55).contains(&rate), "{rate} after {delay:?}");
    }
}

#[test]
fn it_does_so_though_another_sender_takes_up_what_its_first_cut_frees() {
    let calls = Cell::new(0);
    let loss_at = |_, rate: f64| match calls.replace(calls.get() + 1) / 900 {
        0..2 => 0.3,
        _ => 1.0 - 0.7 / rate,
    };
    let controller = &mut RateController::default();
    assert!((0.66..0.77).contains(&mean_rate(controller, loss_at)));
    assert_eq!(controller.incurable.0.settled_loss(), 0.0);
}

#[test]
fn it_does_so_though_other_senders_hide_its_cuts_for_seconds() {
    for (loss, late_steps) in [(0.3, 300), (0.5, 300), (0.7, 100), (0.7, 300)] {
        let calls = Cell::new(0);
        let loss_at = |_, rate: f64| match calls.replace(calls.get() + 1) / 9 < late_steps {
            true => loss,
            false => 1.0 - (1.0 - loss) / rate,
        };
        let controller = &mut RateController::default();
        mean_rate(controller, loss_at);
        assert_eq!(controller.incurable.1, Time::ZERO, "{loss} passed for incurable");
    }
}

#[test]
fn a_cut_is_as_deep_as_the_loss_though_few_requests_fall_in_the_last_interval() {
    let mut controller = RateController::default();
    controller.set_cap(Some(CAP));
    for (number, lost) in [(1, 950), (2, 50)] {
        let now = INTERVAL * number;
        controller.count_sent(now, CAP / 80);
        controller.count_announced(LinkId(0), number, 1000);
        controller.count_lost(LinkId(0), number, lost);
        controller.adjust(now);
    }
    assert_eq!(controller.bits_per_second(), Some(CAP / 2));
}

#[test]
fn loss_of_all_or_most_slows_nobody_though_requests_come_in_bunches() {
    for (loss, bunch_steps) in [(1.0, 3), (1.0, 7), (0.95, 3), (0.95, 7), (0.75, 7)] {
        let delay_at = |step| ms(10 * (bunch_steps - step % bunch_steps));
        let rate = mean_rate_if_requests_take(delay_at, &mut RateController::default(), |_, _| loss);
        assert!(rate > 0.9, "{rate} if {loss} is lost");

        let loss_at = |_, rate| 1.0 - (1.0 - loss).max(0.02) / rate;
        let rate = mean_rate_if_requests_take(delay_at, &mut RateController::default(), loss_at);
        assert!(rate < 1.2 * (1.0 - loss).max(0.02), "{rate} if {loss} is lost to congestion");
    }
}

#[test]
fn a_moment_in_which_everything_is_lost_slows_nobody() {
    let calls = Cell::new(0);
    // For 30 ms in every 5 s.
    let loss_at = |_, _| f64::from((27..54).contains(&(calls.replace(calls.get() + 1) % 4500)));
    assert_eq!(mean_rate(&mut RateController::default(), loss_at), 1.0);
}

#[test]
fn neither_a_few_deaf_workers_nor_loss_at_any_rate_slows_the_rest() {
    assert_eq!(mean_rate(&mut RateController::default(), |worker, _| f64::from(worker < 4)), 1.0);
    for loss in [0.01, 0.2, 1.0] {
        // Such loss is put to the test again now and then.
        assert!(mean_rate(&mut RateController::default(), |_, _| loss) > 0.95, "{loss}");
    }
}

#[test]
fn loss_that_wavers_at_any_rate_does_not_sink_the_rate() {
    let calls = Cell::new(0);
    // Each for 2 s.
    let loss_at = |_, _| [0.05, 0.3][calls.replace(calls.get() + 1) / 1800 % 2];
    let rate = mean_rate(&mut RateController::default(), loss_at);
    assert!(rate > 0.2, "{rate}");
}

#[test]
fn nor_does_loss_that_wavers_between_other_levels_or_at_another_pace() {
    for levels in [[0.0, 0.3], [0.05, 0.15], [0.1, 0.5], [0.4, 0.6]] {
        for steps in [50, 100, 200, 500] {
            let (calls, controller) = (Cell::new(0), &mut RateController::default());
            let loss_at = |_, _| levels[calls.replace(calls.get() + 1) / (9 * steps) % 2];
            let rate = (0..3).map(|_| mean_rate(controller, loss_at)).sum::<f64>() / 3.0;
            assert!(rate > 0.3, "{rate} with {levels:?} for {steps} steps each");
        }
    }
}

#[test]
fn the_rate_is_back_soon_after_an_outage_that_ends_while_it_is_held_down() {
    let mut controller = RateController::default();
    controller.set_cap(Some(CAP));
    let mut number = 0;
    // At a low rate, it takes seconds to send an interval's frames.
    let mut interval = |controller: &mut RateController, lost| {
        number += 1;
        let now = HOLD_FOR * number;
        controller.count_sent(now, controller.bits_per_second().unwrap() / 400);
        controller.count_announced(LinkId(0), number, 1000);
        controller.count_lost(LinkId(0), number, lost);
        controller.adjust(now);
    };
    while !controller.trial.is_some_and(|trial| trial.has_held) {
        interval(&mut controller, 1000);
    }
    (0..5).for_each(|_| interval(&mut controller, 0));
    assert_eq!(controller.bits_per_second(), Some(CAP));
}

#[test]
fn near_total_loss_a_change_that_chance_explains_is_no_difference() {
    let losing = |lost| Frames { announced: 1000.0, settled: 1000.0, lost };
    let trial = Trial { before: losing(1000.0), cuts: 1, share: 0.5, ..Trial::default() };
    assert!(trial.has_made_no_difference(losing(995.0)));
    assert!(!trial.has_made_no_difference(losing(950.0)));
}
