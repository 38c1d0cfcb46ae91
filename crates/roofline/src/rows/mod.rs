//! The rows of the table.

mod multicast_sender;
mod tcp;
mod worker;

use anyhow::Result;

use crate::{bench::Bench, figure::Figure};

pub struct Row {
    pub name: &'static str,
    /// Takes the size of a sample.
    pub measure: fn(&Bench, usize) -> Result<Figure>,
}

pub const ROWS: &[Row] = &[
    Row { name: "multicast_sender", measure: multicast_sender::with_jumbo_frames },
    Row { name: "multicast_sender_lossy", measure: multicast_sender::with_small_frames_and_loss },
    Row { name: "worker", measure: worker::coded },
    Row { name: "worker_under_multicast", measure: worker::under_multicast },
    Row { name: "worker_between_peers", measure: worker::between_peers },
    Row { name: "worker_first_epoch", measure: worker::in_a_first_epoch },
    Row { name: "worker_on_a_disk", measure: worker::on_a_disk },
    Row { name: "read_back", measure: worker::read_back },
    Row { name: "tcp_sender", measure: tcp::sender },
    Row { name: "tcp_sender_first_epoch", measure: tcp::first_epoch_sender },
    Row { name: "relay", measure: tcp::relay },
];
