//! All that happens in a run: always as a fingerprint, and on request as text or as a recording.

use std::fmt::{self, Debug};

use reshuffle_node::Time;
use reshuffle_wire::{
    control::{FromMaster, ToMaster},
    local::{Request, Response},
    message,
    peer::{FromPeer, ToPeer},
    relay::{FromRelay, ToRelay},
};
use twox_hash::XxHash3_64;

use crate::{
    network::{End, Host},
    recording::{Pieces, Step, compact},
};

#[derive(Default)]
pub struct Trace {
    prints: bool,
    pub fingerprint: u64,
    /// All that one host's machine was told, as an example for fuzzing.
    pub recorded: Pieces,
    /// That host, and the time of its last step.
    recording: Option<(Host, Option<Time>)>,
}

impl Trace {
    pub fn printing() -> Self {
        Self { prints: true, ..Self::default() }
    }

    pub fn recording(host: Host) -> Self {
        Self { recording: Some((host, None)), ..Self::default() }
    }

    pub fn record(&mut self, now: Time, host: Host, step: Step, body: &[u8]) {
        if let Some((_, last)) = self.recording.as_mut().filter(|(recorded, _)| *recorded == host) {
            let micros = (now - last.replace(now).unwrap_or(now)).as_micros() as u32;
            self.recorded.push([&compact(&(micros, step)), body].concat());
        }
    }

    pub fn note(&self, now: Time, what: fmt::Arguments) {
        if self.prints {
            println!("{:.6} {what}", now.as_secs_f64());
        }
    }

    pub fn received(&mut self, now: Time, at: End, body: &[u8]) {
        self.fingerprint = XxHash3_64::oneshot_with_seed(self.fingerprint ^ now.as_nanos() as u64, body);
        self.message(now, at, "", body);
    }

    pub fn closed(&self, now: Time, at: End) {
        self.note(now, format_args!("{} > {} #{} closed", at.peer, at.host, at.connection));
    }

    /// The message that broke a promise.
    pub fn unsent(&self, now: Time, from: End, body: &[u8]) {
        self.message(now, from.other(), "AT FAULT ", body);
    }

    fn message(&self, now: Time, at: End, remark: &str, body: &[u8]) {
        if !self.prints {
            return;
        }
        let text = match (at.peer, at.host) {
            (_, Host::Master(_)) if !at.has_dialled() => shown::<ToMaster>(body),
            (Host::Master(_), _) => shown::<FromMaster>(body),
            (_, Host::Relay(_) | Host::Sender(_)) if !matches!(at.peer, Host::Relay(_)) => {
                shown::<ToRelay>(body)
            }
            (Host::Relay(_) | Host::Sender(_), _) => shown::<FromRelay>(body),
            (Host::Worker(_), Host::Worker(_)) if at.is_from_peer() => shown::<ToPeer>(body),
            (Host::Worker(_), Host::Worker(_)) => shown::<FromPeer>(body),
            (Host::Trainer(..), _) => shown::<Request>(body),
            _ => shown::<Response>(body),
        };
        self.note(now, format_args!("{} > {} #{} {remark}{text:.1000}", at.peer, at.host, at.connection));
    }
}

fn shown<T: message::Message + Debug>(body: &[u8]) -> String {
    match message::decode_head::<T>(body) {
        Ok((value, [])) => format!("{value:?}"),
        Ok((value, tail)) => format!("{value:?} and {} bytes", tail.len()),
        Err(error) => error.to_string(),
    }
}
