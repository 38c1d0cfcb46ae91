//! Reads given parts of one file in a few large requests, which a store serves side by side.
//!
//! A request to a store waits some 30 ms and then gives some 80 MB/s, so a fast link takes dozens at once.
//! journal/large-ranges.md has the measurements behind the sizes here.

use std::{
    collections::VecDeque,
    io::{self, BufRead, Read},
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use bytes::Bytes;

use super::{error::FormatError, input::Input};
use crate::{CorpusError, source::PendingRead};

/// A run of wanted bytes is cut evenly into requests of at least this size, and under twice it.
pub const REQUEST_BYTES: u64 = 8 << 20;
/// A smaller gap between wanted parts is read too, since it costs about as much as another request.
pub const STORE_GAP_BYTES: u64 = 4 << 20;
/// A disk reads whole pages anyway.
const DISK_GAP_BYTES: u64 = 4 << 10;
const MOST_REQUESTS_A_FILE: usize = 32;
/// A file that is passed on has two requests in flight, and as many more as it gets through in this time.
const PASSED_ON_AHEAD: Duration = Duration::from_millis(250);
/// The memory for requests whose bytes are not needed yet, over all files. Each file may have one request on top.
const READ_AHEAD_BYTES: u64 = 512 << 20;
/// The first request for a footer takes one byte in so many of its file.
const FILE_BYTES_A_TAIL_BYTE: u64 = 64;
const REPORT_EVERY: Duration = Duration::from_millis(100);

static REQUESTED_BYTES: AtomicU64 = AtomicU64::new(0);
static OPEN_READERS: AtomicU64 = AtomicU64::new(0);

/// How many requests read so many bytes in a row from a store.
pub fn requests_for(bytes: u64) -> u64 {
    (bytes / REQUEST_BYTES).max(u64::from(bytes > 0))
}

/// How much of a file's end to ask for, in the hope that it holds the whole footer.
pub fn tail_bytes(input: Input) -> u64 {
    input.store().map_or(0, |_| (input.size() / FILE_BYTES_A_TAIL_BYTE).min(REQUEST_BYTES))
}

/// A reader of parts that are announced beforehand, and then read in ascending order. Any other part can be read too,
/// at the price of a request. Dropping the reader cancels its requests.
pub struct Ranges<'a> {
    input: Input<'a>,
    /// The requests that have not begun, in ascending order.
    planned: VecDeque<Range<u64>>,
    /// The requests that come before those.
    begun: VecDeque<Request>,
    /// The latest reply, and where it starts in the file.
    held: Bytes,
    held_at: u64,
    /// Where [`BufRead`] goes on.
    position: u64,
    began_at: Instant,
}

struct Request {
    range: Range<u64>,
    read: PendingRead,
    /// How many of its bytes the meter has been told of.
    reported_bytes: u64,
}

impl<'a> Ranges<'a> {
    /// Begins the first requests at once. The parts may come in any order, and may overlap or lie outside the file.
    pub fn new(input: Input<'a>, wanted: impl IntoIterator<Item = Range<u64>>) -> Self {
        OPEN_READERS.fetch_add(1, Relaxed);
        let (planned, begun, held) = Default::default();
        let mut ranges =
            Self { input, planned, begun, held, held_at: 0, position: 0, began_at: Instant::now() };
        ranges.announce(wanted);
        ranges
    }

    /// A reader for a format that starts at its footer. A file that takes one request is read whole.
    pub fn from_footer(input: Input<'a>) -> Self {
        let size = input.size();
        let tail_bytes =
            if input.store().is_some() && requests_for(size) == 1 { size } else { tail_bytes(input) };
        Self::new(input, std::iter::once(size - tail_bytes..size))
    }

    /// Replaces the parts that are wanted.
    pub fn announce(&mut self, wanted: impl IntoIterator<Item = Range<u64>>) {
        let inside = wanted.into_iter().filter(|it| !it.is_empty() && it.end <= self.input.size());
        let mut wanted = Vec::from_iter(inside);
        wanted.sort_unstable_by_key(|range| range.start);
        self.begun.clear();
        self.planned = match self.input.store() {
            _ if wanted.iter().all(|range| self.held_part(range).is_some()) => VecDeque::new(),
            Some(_) => merged(wanted, STORE_GAP_BYTES, u64::MAX).into_iter().flat_map(cut).collect(),
            None if self.input.source.remote().is_some() => VecDeque::new(),
            None => merged(wanted, DISK_GAP_BYTES, self.input.source.scan_bytes() as u64).into(),
        };
        self.begin_requests();
    }

    /// Reads a part, and gives up all announced parts before it.
    pub fn read(&mut self, range: Range<u64>) -> Result<Bytes, FormatError> {
        if range.start >= range.end || range.end > self.input.size() || !self.advance_to(range.start)? {
            return self.input.read(range).map(Bytes::from);
        }
        if let Some(bytes) = self.held_part(&range) {
            return Ok(bytes);
        }
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        loop {
            let start = range.start + bytes.len() as u64;
            if start == range.end {
                return Ok(bytes.into());
            } else if self.advance_to(start)? {
                let rest = &self.held[(start - self.held_at) as usize..];
                bytes.extend_from_slice(&rest[..rest.len().min((range.end - start) as usize)]);
            } else {
                bytes.extend(self.input.read(start..range.end)?);
            }
        }
    }

    /// Reads a part out of order, and gives up nothing.
    pub fn look_at(&mut self, range: Range<u64>) -> Result<Bytes, FormatError> {
        if self.held.is_empty() {
            self.take_next()?;
        }
        self.held_part(&range).map_or_else(|| self.input.read(range).map(Bytes::from), Ok)
    }

    /// Looks at the last `bytes` before `end`.
    pub fn look_before(&mut self, end: u64, bytes: u64) -> Result<Bytes, FormatError> {
        self.look_at(end.checked_sub(bytes).ok_or(FormatError::Truncated)?..end)
    }

    fn held_range(&self) -> Range<u64> {
        self.held_at..self.held_at + self.held.len() as u64
    }

    fn held_part(&self, range: &Range<u64>) -> Option<Bytes> {
        let held = self.held_range();
        (held.start <= range.start && range.start <= range.end && range.end <= held.end)
            .then(|| self.held.slice((range.start - held.start) as usize..(range.end - held.start) as usize))
    }

    fn next_range(&self) -> Option<&Range<u64>> {
        self.begun.front().map(|request| &request.range).or(self.planned.front())
    }

    /// Returns whether the byte at `offset` is held now. It is not if no request covers it.
    fn advance_to(&mut self, offset: u64) -> Result<bool, CorpusError> {
        while !self.held_range().contains(&offset) {
            match self.next_range() {
                Some(next) if next.contains(&offset) => self.take_next()?,
                Some(next) if next.end <= offset && self.begun.is_empty() => drop(self.planned.pop_front()),
                Some(next) if next.end <= offset => drop(self.begun.pop_front()),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Waits for the next request, and holds its reply.
    fn take_next(&mut self) -> Result<(), CorpusError> {
        self.held = Bytes::new();
        self.begin_requests();
        while let Some(next) = self.begun.front() {
            let reply = next.read.wait(REPORT_EVERY);
            self.report_progress();
            if let Some(reply) = reply {
                let (start, bytes) = (self.begun.pop_front().expect("it is the front").range.start, reply?);
                self.input.note_read(start, &bytes, !self.input.file.stamp.version.is_empty());
                (self.held_at, self.held) = (start, bytes.into());
                self.begin_requests();
                return Ok(());
            }
            // Other files may have freed memory.
            self.begin_requests();
        }
        if let Some(range) = self.planned.pop_front() {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            self.input.read_into(range.start, &mut bytes)?;
            (self.held_at, self.held) = (range.start, bytes.into());
        }
        Ok(())
    }

    /// Counts bytes as they arrive, since on a slow link a whole request takes long enough to be taken for a hang.
    fn report_progress(&mut self) {
        for request in &mut self.begun {
            let new_bytes = request.read.arrived_bytes().saturating_sub(request.reported_bytes);
            if new_bytes > 0 {
                request.reported_bytes += new_bytes;
                self.input.meter.add(0, new_bytes);
            }
        }
    }

    /// Requests that share a full port all end together.
    fn most_requests(&self) -> usize {
        if !self.input.is_passed_on {
            return MOST_REQUESTS_A_FILE;
        }
        let ahead_bytes =
            self.held_range().end as f64 * PASSED_ON_AHEAD.div_duration_f64(self.began_at.elapsed());
        ((ahead_bytes / REQUEST_BYTES as f64) as usize).saturating_add(2).min(MOST_REQUESTS_A_FILE)
    }

    /// Fills this file's even share of the memory. The first request needs none, so no file waits for another.
    fn begin_requests(&mut self) {
        let Some(store) = self.input.store() else { return };
        let share = READ_AHEAD_BYTES / OPEN_READERS.load(Relaxed);
        while let Some(range) = self.planned.front().cloned() {
            let bytes = range.end - range.start;
            let own_bytes: u64 = self.begun.iter().map(Request::bytes).sum();
            let is_within_share = self.begun.len() < self.most_requests() && own_bytes + bytes <= share;
            let reserve = |all: u64| {
                let fits = is_within_share && all + bytes <= READ_AHEAD_BYTES;
                (fits || self.begun.is_empty() && self.held.is_empty()).then_some(all + bytes)
            };
            if REQUESTED_BYTES.fetch_update(Relaxed, Relaxed, reserve).is_err() {
                return;
            }
            self.planned.pop_front();
            let read = store.begin_read((self.input.file.clone(), range.clone()));
            self.begun.push_back(Request { range, read, reported_bytes: 0 });
        }
    }
}

impl Drop for Ranges<'_> {
    fn drop(&mut self) {
        OPEN_READERS.fetch_sub(1, Relaxed);
    }
}

impl Request {
    fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        REQUESTED_BYTES.fetch_sub(self.bytes(), Relaxed);
    }
}

/// Goes through the file from its start, all of which must have been announced.
impl BufRead for Ranges<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.advance_to(self.position).map_err(io::Error::other)? {
            Ok(&self.held[(self.position - self.held_at) as usize..])
        } else if self.position == self.input.size() {
            Ok(&[])
        } else {
            Err(io::Error::other("an earlier read of it has failed"))
        }
    }

    fn consume(&mut self, bytes: usize) {
        self.position += bytes as u64;
    }
}

impl Read for Ranges<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(into)?;
        self.consume(bytes);
        Ok(bytes)
    }
}

/// Joins sorted ranges across gaps of up to `gap_bytes`, as long as the result has at most `most_bytes`.
fn merged(mut ranges: Vec<Range<u64>>, gap_bytes: u64, most_bytes: u64) -> Vec<Range<u64>> {
    ranges.dedup_by(|next, last| try_to_join(last, next, gap_bytes, most_bytes));
    ranges
}

/// Extends `last` over `next`, if that begins in it or at most `gap_bytes` after it, and the result has at most `most_bytes`.
pub fn try_to_join(last: &mut Range<u64>, next: &Range<u64>, gap_bytes: u64, most_bytes: u64) -> bool {
    let joins =
        (last.start..=last.end + gap_bytes).contains(&next.start) && next.end - last.start <= most_bytes;
    if joins {
        last.end = last.end.max(next.end);
    }
    joins
}

fn cut(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let bytes = range.end - range.start;
    let requests = requests_for(bytes);
    let edge = move |number: u64| {
        range.start + (u128::from(bytes) * u128::from(number) / u128::from(requests)) as u64
    };
    (0..requests).map(move |number| edge(number)..edge(number + 1))
}
