//! Keeps downloads that nobody waits for yet from crowding out what trainers do wait for.
//!
//! A full port queues and drops packets, so each round trip takes tens of milliseconds, and some take a second. Trainers
//! need dozens to meet and to get their first samples. See journal/room-for-the-first-batch.md.

use std::{
    pin::pin,
    sync::Mutex,
    time::{Duration, Instant},
};

use futures_util::future::select;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{sleep, sleep_until},
};

/// The port's rate is measured over so many spells at full speed.
const SPELL: Duration = Duration::from_millis(250);
const MEASURED_SPELLS: usize = 4;
const MEASURE_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// The share of that rate which downloads then take.
const SHARE: f64 = 0.85;
/// Downloads may make up for so long a lull.
const LONGEST_BURST: Duration = Duration::from_millis(5);
/// Each socket fills its buffer at the port's rate, whatever the pace of its reader.
const RANGES_AT_ONCE: usize = 4;
/// At this rate the limit may be those few connections, so a faster port is left alone.
const FAST_BYTES_PER_S: f64 = 160e6;
const LOOK_EVERY: Duration = Duration::from_millis(50);

static PACER: Mutex<Pacer> = Mutex::new(Pacer { phase: Phase::Free, ends_at: None });
static TURNS: Semaphore = Semaphore::const_new(RANGES_AT_ONCE);

struct Pacer {
    phase: Phase,
    ends_at: Option<Instant>,
}

enum Phase {
    Free,
    /// With the bytes of each spell since the first byte.
    Measuring {
        since: Option<Instant>,
        spells: [u64; MEASURED_SPELLS],
    },
    Paced {
        since: Instant,
        bytes_per_s: f64,
        free_at: Instant,
    },
}

const MEASURING: Phase = Phase::Measuring { since: None, spells: [0; MEASURED_SPELLS] };

/// Has this process download whole files at a little under its port's rate. Single samples and the ranges of a stream are
/// never held back.
pub fn pace_downloads() {
    *PACER.lock().unwrap() = Pacer { phase: MEASURING, ends_at: None };
}

/// Lets downloads go at full speed again. If they are being paced, they first stand still for the `pause`.
pub fn stop_pacing_downloads(pause: Duration) {
    let (mut pacer, at) = (PACER.lock().unwrap(), Instant::now() + pause);
    pacer.ends_at = Some(pacer.ends_at.map_or(at, |sooner| sooner.min(at)));
}

/// Whether downloads are paced or paused, or were within the last spell.
pub(super) fn is_holding_back() -> bool {
    !PACER.lock().unwrap().is_free(Instant::now() - SPELL)
}

/// Waits until another range of a download may begin. Hold the result until that has ended.
pub(super) async fn turn() -> Option<SemaphorePermit<'static>> {
    let is_free = async {
        while !PACER.lock().unwrap().is_free(Instant::now()) {
            sleep(LOOK_EVERY).await;
        }
        None
    };
    select(pin!(is_free), pin!(async { TURNS.acquire().await.ok() })).await.factor_first().0
}

/// Waits until a download that has just taken so many bytes may take more.
pub(super) async fn pay_for(bytes: usize) {
    let go_on_at = PACER.lock().unwrap().charge(bytes as u64, Instant::now());
    if let Some(at) = go_on_at {
        sleep_until(at.into()).await;
    }
}

impl Pacer {
    fn is_free(&self, now: Instant) -> bool {
        matches!(self.phase, Phase::Free) || self.ends_at.is_some_and(|at| now >= at)
    }

    fn charge(&mut self, bytes: u64, now: Instant) -> Option<Instant> {
        if self.ends_at.is_some() {
            return self.ends_at.filter(|_| !self.is_free(now));
        }
        match &mut self.phase {
            Phase::Measuring { since, spells } => {
                let spell = (now - *since.get_or_insert(now)).div_duration_f64(SPELL) as usize;
                match spells.get_mut(spell) {
                    Some(sum) => *sum += bytes,
                    None => self.phase = Phase::after(*spells, now),
                }
            }
            Phase::Paced { since, .. } if now - *since >= MEASURE_AGAIN_AFTER => self.phase = MEASURING,
            Phase::Paced { bytes_per_s, free_at, .. } => {
                let takes = Duration::from_secs_f64(bytes as f64 / *bytes_per_s);
                // On a very slow port a wait must not pass for a stall.
                *free_at = ((*free_at).max(now - LONGEST_BURST) + takes).min(now + 2 * SPELL);
                return Some(*free_at).filter(|&it| it > now);
            }
            Phase::Free => {}
        }
        None
    }
}

impl Phase {
    fn after(mut spells: [u64; MEASURED_SPELLS], now: Instant) -> Self {
        // The best spell may have emptied the sockets' buffers, and the worst may have fallen between two files.
        spells.sort_unstable();
        match spells[MEASURED_SPELLS - 2] as f64 / SPELL.as_secs_f64() {
            FAST_BYTES_PER_S.. => Self::Free,
            _ if spells[0] == 0 => MEASURING,
            rate => Self::Paced { since: now, bytes_per_s: SHARE * rate, free_at: now },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a port that a download takes in each of its first seconds, if it is told to pause for the sixth.
    fn shares_of(port_bytes_per_s: f64) -> [f64; 7] {
        const PIECE_BYTES: u64 = 64 << 10;
        let start = Instant::now();
        let mut pacer = Pacer { phase: MEASURING, ends_at: None };
        let (mut now, mut shares, share) = (start, [0.0; 7], PIECE_BYTES as f64 / port_bytes_per_s);
        while let Some(sum) = shares.get_mut((now - start).as_secs() as usize) {
            *sum += share;
            pacer.ends_at = (now - start >= Duration::from_secs(5)).then(|| start + Duration::from_secs(6));
            let next_comes_at = now + Duration::from_secs_f64(share);
            now = pacer.charge(PIECE_BYTES, now).map_or(next_comes_at, |at| at.max(next_comes_at));
        }
        shares.map(|it| (it * 20.0).round() / 20.0)
    }

    #[test]
    fn downloads_leave_room_on_a_slow_port_and_then_pause() {
        assert_eq!(shares_of(60e6), [1.0, 0.85, 0.85, 0.85, 0.85, 0.0, 1.0]);
        assert_eq!(shares_of(300e6), [1.0; 7]);
    }
}
