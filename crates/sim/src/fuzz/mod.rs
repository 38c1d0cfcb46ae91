//! What the fuzz targets do, kept here so that the ordinary tests can run it too.
//!
//! An input is a list of pieces: messages, or the parts of a file. Examples come from real runs, and
//! [`mutate()`] changes them in ways that mostly stay well formed. Checksums are made good afterwards, since
//! a hostile peer can do that too. A target passes if it does not panic and allocates little.

mod datagrams;
mod machines;
mod mutate;
mod parsers;

use reshuffle_wire::message::{self, Message};

pub use self::mutate::mutate;
use crate::{
    network::Host,
    recording::{Pieces, Step, compact},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Target {
    Frames,
    Datagrams,
    Messages,
    Manifest,
    Store,
    Master,
    Sender,
    Relay,
    Worker,
}

impl Target {
    pub fn examples(self) -> Vec<Vec<u8>> {
        let examples = match self {
            Self::Frames => parsers::frame_examples(),
            Self::Datagrams => datagrams::examples(),
            Self::Messages => parsers::message_examples(),
            Self::Manifest => parsers::manifest_examples(),
            Self::Store => parsers::store_examples(),
            machine => machines::examples(machine.host()),
        };
        examples.iter().map(join).collect()
    }

    pub fn feed(self, input: &[u8]) {
        let pieces = split(input);
        match self {
            Self::Frames => parsers::feed_frames(&pieces),
            Self::Datagrams => datagrams::feed(&pieces),
            Self::Messages => pieces.iter().for_each(|piece| parsers::feed_message(piece)),
            Self::Manifest => parsers::feed_manifest(&pieces),
            Self::Store => parsers::feed_store(&pieces),
            machine => machines::feed(machine.host(), &pieces),
        }
    }

    fn host(self) -> Host {
        match self {
            Self::Master => Host::Master(0),
            Self::Sender => Host::Sender(0),
            Self::Relay => Host::Relay(0),
            _ => Host::Worker(0),
        }
    }
}

/// Each piece comes after its length. Any bytes are an input: the last piece may be cut short.
fn split(mut input: &[u8]) -> Pieces {
    let mut pieces = Vec::new();
    while let Some((length, rest)) = input.split_first_chunk() {
        let (piece, rest) = rest.split_at(rest.len().min(u32::from_le_bytes(*length) as usize));
        pieces.push(piece.to_vec());
        input = rest;
    }
    pieces
}

fn join(pieces: &Pieces) -> Vec<u8> {
    pieces
        .iter()
        .flat_map(|piece| (piece.len() as u32).to_le_bytes().into_iter().chain(piece.clone()))
        .collect()
}

/// A message without its length.
fn body_of(message: &impl Message) -> Vec<u8> {
    message::encode(message)[message::LENGTH_BYTES..].to_vec()
}
