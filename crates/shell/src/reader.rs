//! The receiving half of a link, which the loop reads itself or lends to a thread.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use reshuffle_node::{Prepare, Prepared, Time};
use reshuffle_wire::pool::Buffer;

use crate::{
    incoming::{Buffers, Incoming},
    stream::Stream,
};

/// A message trickles once it has not grown by this much in this time, which is about 100 kbit/s.
const STEP_BYTES: usize = 64 << 10;
const STEP_MAY_TAKE: Duration = Duration::from_secs(5);
/// A link whose last read brought this much, or began so long a message, is worth a thread.
const MUCH_BYTES: usize = 64 << 10;
/// A thread passes messages on after each such step, and ends its loan after so many, so that other links get a turn.
const LOAN_STEP_BYTES: usize = 256 << 10;
const LOAN_BYTES: usize = 32 << 20;
/// A thread also ends its loan once it is so far ahead of the machine, which may have stopped reading from the link.
const READ_AHEAD_BYTES: usize = 3 << 20;

/// A whole message, without its length.
pub enum Message {
    AsRead(Buffer),
    /// With the length that it had.
    Prepared(usize, Prepared),
}

impl Message {
    fn new(body: Buffer, prepare: Option<&Prepare>) -> Self {
        match prepare {
            Some(prepare) => Self::Prepared(body.len(), prepare(body.share())),
            None => Self::AsRead(body),
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::AsRead(body) => body.len(),
            Self::Prepared(len, _) => *len,
        }
    }
}

pub struct Reader {
    /// Absent while it is on loan.
    incoming: Option<Incoming>,
    /// The socket may hold something. Whoever reads clears this first.
    is_readable: Arc<AtomicBool>,
    /// What the machine has yet to get, and the error that came after it.
    messages: Vec<Message>,
    error: Option<io::Error>,
    /// The bytes of those, and of the messages that a thread has yet to report.
    ahead_bytes: Arc<AtomicUsize>,
    /// The bytes of the messages since the last read, or loan, began.
    fresh_bytes: Option<usize>,
    brings_much: bool,
    has_spoken: bool,
    /// As the last read left it.
    unfinished: Option<Unfinished>,
}

#[derive(Clone, Copy)]
struct Unfinished {
    began_at: Time,
    /// When it last grew by a step, and how many steps it has.
    grew_at: Time,
    steps: usize,
}

/// What a thread needs to read a link.
pub struct Loan {
    incoming: Incoming,
    is_readable: Arc<AtomicBool>,
    ahead_bytes: Arc<AtomicUsize>,
    stream: Arc<dyn Stream>,
    prepare: Option<Prepare>,
}

/// How a read has ended.
pub struct Ended {
    incoming: Incoming,
    /// Whether there may be more.
    outcome: io::Result<bool>,
}

impl Default for Reader {
    fn default() -> Self {
        let (is_readable, messages, error, ahead_bytes, fresh_bytes, brings_much, has_spoken, unfinished) =
            Default::default();
        let incoming = Some(Incoming::default());
        Self {
            incoming,
            is_readable,
            messages,
            error,
            ahead_bytes,
            fresh_bytes,
            brings_much,
            has_spoken,
            unfinished,
        }
    }
}

impl Reader {
    pub fn note_readable(&self) {
        self.is_readable.store(true, SeqCst);
    }

    /// Whether [`Self::read`] or [`Self::lend`] may be called, and might bring something.
    pub fn can_read(&self) -> bool {
        self.incoming.is_some() && self.error.is_none() && self.is_readable.load(SeqCst)
    }

    pub fn brings_much(&self) -> bool {
        self.brings_much
    }

    /// A whole message has come, so the machine has had the chance to hang up on a bad peer.
    pub fn has_spoken(&self) -> bool {
        self.has_spoken
    }

    /// The memory set aside for a message that has begun to arrive, unless a thread is reading that.
    pub fn unfinished_bytes(&self) -> usize {
        self.incoming.as_ref().map_or(0, Incoming::unfinished_bytes)
    }

    pub fn message_began_at(&self) -> Option<Time> {
        self.unfinished.map(|message| message.began_at)
    }

    /// How much has come of the message that is arriving, unless there is none or it trickles.
    pub fn arriving_bytes(&self, now: Time) -> Option<usize> {
        self.unfinished.filter(|message| now < message.grew_at + STEP_MAY_TAKE)?;
        self.incoming.as_ref().map(Incoming::arrived_bytes)
    }

    /// Reads about `budget` bytes on this thread. Returns as [`Self::take_in`] does.
    pub fn read(&mut self, now: Time, stream: &dyn Stream, budget: usize, buffers: &mut Buffers) -> usize {
        let (mut incoming, mut messages) = (self.incoming.take().expect("it is not on loan"), Vec::new());
        self.is_readable.store(false, SeqCst);
        let outcome = incoming.read(stream, budget, buffers, &mut messages);
        let messages = Vec::from_iter(messages.into_iter().map(Message::AsRead));
        self.ahead_bytes.fetch_add(bytes_of(&messages), SeqCst);
        self.take_in(now, messages, Some(Ended { incoming, outcome }))
    }

    pub fn lend(&mut self, stream: Arc<dyn Stream>, prepare: Option<Prepare>) -> Loan {
        let incoming = self.incoming.take().expect("it is not on loan");
        Loan {
            incoming,
            is_readable: self.is_readable.clone(),
            ahead_bytes: self.ahead_bytes.clone(),
            stream,
            prepare,
        }
    }

    /// Takes what a read has brought. Returns the memory that it has set aside for a message that it left unfinished.
    pub fn take_in(&mut self, now: Time, messages: Vec<Message>, ended: Option<Ended>) -> usize {
        if !messages.is_empty() {
            self.has_spoken = true;
            *self.fresh_bytes.get_or_insert(0) += bytes_of(&messages);
            self.messages.extend(messages);
        }
        let Some(Ended { incoming, outcome }) = ended else { return 0 };
        let (fresh_bytes, unfinished_bytes) = (self.fresh_bytes.take(), incoming.unfinished_bytes());
        if fresh_bytes.is_some() || unfinished_bytes > 0 {
            self.brings_much = self.has_spoken && fresh_bytes.unwrap_or(0) + unfinished_bytes >= MUCH_BYTES;
        }
        let steps = incoming.arrived_bytes() / STEP_BYTES;
        let earlier = self.unfinished.filter(|_| fresh_bytes.is_none());
        self.unfinished = (unfinished_bytes > 0).then_some(match earlier {
            Some(message) if message.steps == steps => message,
            Some(message) => Unfinished { grew_at: now, steps, ..message },
            None => Unfinished { began_at: now, grew_at: now, steps },
        });
        self.incoming = Some(incoming);
        match outcome {
            Ok(has_more) => _ = self.is_readable.fetch_or(has_more, SeqCst),
            Err(error) => self.error = Some(error),
        }
        if earlier.is_none() { unfinished_bytes } else { 0 }
    }

    /// Adds the whole messages that have come, and returns the error that followed them, if one did.
    pub fn take_messages(&mut self, messages: &mut Vec<Message>) -> io::Result<()> {
        self.ahead_bytes.fetch_sub(bytes_of(&self.messages), SeqCst);
        messages.extend(std::mem::take(&mut self.messages));
        self.error.take().map_or(Ok(()), Err)
    }
}

impl Loan {
    /// Reads until the socket is empty or the loan is over, and reports in the form that [`Reader::take_in`] takes.
    pub fn read(mut self, buffers: &mut Buffers, mut report: impl FnMut(Vec<Message>, Option<Ended>)) {
        let mut bytes = 0;
        loop {
            let mut messages = Vec::new();
            self.is_readable.store(false, SeqCst);
            let outcome = self.incoming.read(&*self.stream, LOAN_STEP_BYTES, buffers, &mut messages);
            let messages =
                Vec::from_iter(messages.into_iter().map(|body| Message::new(body, self.prepare.as_ref())));
            bytes += LOAN_STEP_BYTES.max(bytes_of(&messages));
            let ahead_bytes = self.ahead_bytes.fetch_add(bytes_of(&messages), SeqCst) + bytes_of(&messages);
            let goes_on = outcome.as_ref().is_ok_and(|&has_more| has_more || self.is_readable.load(SeqCst));
            if !goes_on || bytes >= LOAN_BYTES || ahead_bytes >= READ_AHEAD_BYTES {
                return report(messages, Some(Ended { incoming: self.incoming, outcome }));
            }
            if !messages.is_empty() {
                report(messages, None);
            }
        }
    }
}

fn bytes_of(messages: &[Message]) -> usize {
    messages.iter().map(|message| message.len()).sum()
}
