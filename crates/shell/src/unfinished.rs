//! Bounds on the memory that peers can hold by beginning long messages, on however many links.

use reshuffle_node::{LinkId, Time};

/// For links that have yet to bring a whole message. An honest first message is short.
const MAX_STRANGERS_BYTES: usize = 32 << 20;
/// Honest messages are unfinished for moments. This is a full block from each of fifty peers at once.
const MAX_BYTES: usize = 224 << 20;
/// Counting takes a pass over all links, so it waits until this much more has been set aside.
pub const RECOUNT_AFTER_BYTES: usize = 8 << 20;

/// A message that has begun to arrive.
pub struct Unfinished {
    pub link: LinkId,
    pub bytes: usize,
    pub began: Time,
    /// Its link has brought a whole one before.
    pub has_spoken: bool,
}

/// The links to cut: of strangers those with the longest messages, and of the rest the oldest.
pub fn beyond_bounds(messages: impl Iterator<Item = Unfinished>) -> Vec<LinkId> {
    let (mut strangers, mut known): (Vec<_>, Vec<_>) =
        messages.filter(|message| message.bytes > 0).partition(|message| !message.has_spoken);
    strangers.sort_unstable_by_key(|message| message.bytes);
    known.sort_unstable_by_key(|message| std::cmp::Reverse(message.began));
    beyond(strangers, MAX_STRANGERS_BYTES).chain(beyond(known, MAX_BYTES)).collect()
}

fn beyond(messages: Vec<Unfinished>, limit: usize) -> impl Iterator<Item = LinkId> {
    let mut total = 0;
    messages.into_iter().filter_map(move |message| {
        total += message.bytes;
        (total > limit).then_some(message.link)
    })
}
