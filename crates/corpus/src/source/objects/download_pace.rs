//! Keeps downloads that nobody waits for yet from crowding out what trainers do wait for.
//!
//! A full port queues and drops packets, so each round trip takes tens of milliseconds, and some take a second. Trainers
//! need dozens to meet and to get their first samples. See journal/room-for-the-first-batch.md.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use tokio::time::sleep_until;

/// The port's rate is measured over so many spells at full speed.
const SPELL: Duration = Duration::from_millis(250);
const MEASURED_SPELLS: usize = 4;
const MEASURE_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// The share of that rate which downloads then take.
const SHARE: f64 = 0.85;
/// Downloads may make up for so long a lull.
const LONGEST_BURST: Duration = Duration::from_millis(5);

static PACER: Mutex<Pacer> = Mutex::new(Pacer::Free);

/// How fast this process downloads whole files. Single samples and the ranges of a stream are never held back.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DownloadPace {
    Full,
    /// A little under the port's rate.
    LeavingRoom,
    /// Nothing for so long, and then at full speed.
    AfterAPause(Duration),
}

#[derive(Debug)]
enum Pacer {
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
    Paused {
        until: Instant,
    },
}

pub fn set_download_pace(pace: DownloadPace) {
    let knob = |name| std::env::var(name).is_ok();
    let pace = match pace {
        DownloadPace::LeavingRoom if knob("NO_ROOM") => DownloadPace::Full,
        DownloadPace::AfterAPause(_) if knob("NO_PAUSE") => DownloadPace::Full,
        it => it,
    };
    *PACER.lock().unwrap() = Pacer::new(pace, Instant::now());
}

/// Waits until a download that has just taken so many bytes may take more.
pub(super) async fn pay_for(bytes: usize) {
    let go_on_at = PACER.lock().unwrap().charge(bytes as u64, Instant::now());
    if let Some(at) = go_on_at {
        sleep_until(at.into()).await;
    }
}

impl Pacer {
    fn new(pace: DownloadPace, now: Instant) -> Self {
        match pace {
            DownloadPace::Full => Self::Free,
            DownloadPace::LeavingRoom => Self::Measuring { since: None, spells: Default::default() },
            DownloadPace::AfterAPause(pause) => Self::Paused { until: now + pause },
        }
    }

    fn charge(&mut self, bytes: u64, now: Instant) -> Option<Instant> {
        match self {
            Self::Free => {}
            Self::Paused { until } => return Some(*until).filter(|&it| it > now),
            Self::Measuring { since, spells } => {
                let spell = (now - *since.get_or_insert(now)).div_duration_f64(SPELL) as usize;
                if let Some(sum) = spells.get_mut(spell) {
                    *sum += bytes;
                    return None;
                }
                // The best spell may have emptied the sockets' buffers, and the worst may have fallen between two files.
                spells.sort_unstable();
                let bytes_per_s = SHARE * spells[MEASURED_SPELLS - 2] as f64 / SPELL.as_secs_f64();
                *self = match spells[0] > 0 {
                    true => Self::Paced { since: now, bytes_per_s, free_at: now },
                    false => Self::new(DownloadPace::LeavingRoom, now),
                };
            }
            Self::Paced { since, .. } if now - *since >= MEASURE_AGAIN_AFTER => {
                *self = Self::new(DownloadPace::LeavingRoom, now);
            }
            Self::Paced { bytes_per_s, free_at, .. } => {
                let takes = Duration::from_secs_f64(bytes as f64 / *bytes_per_s);
                // On a very slow port a wait must not pass for a stall.
                *free_at = ((*free_at).max(now - LONGEST_BURST) + takes).min(now + 2 * SPELL);
                return Some(*free_at).filter(|&it| it > now);
            }
        }
        None
    }
}
