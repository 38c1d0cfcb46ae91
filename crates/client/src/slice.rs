//! One epoch's samples, read straight from the worker's data file and checked against their hashes.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use once_cell::race::OnceBox;
use reshuffle_plan::{Epoch, JobId, Membership, grid::StepTable};
use reshuffle_wire::local::{Entry, Lease, Request, Response, RestHeader, SliceHeader, ValidationRequest};

use crate::{
    error::ClientError,
    exchange::{Answer, Exchange},
    files::OpenFiles,
    fork::between_forks,
    wait::{OnWait, keep_waiting},
};

/// (offset, length) in the data file.
type Extent = (u64, u64);

/// How often the worker may vouch for a copy that we then cannot read before we stop believing it.
const MAX_LOCATES: u32 = 8;
/// The pause before asking again. It grows with each attempt, so that a worker has time to notice that its
/// file was deleted.
const LOCATE_PAUSE: Duration = Duration::from_millis(50);

/// The longest that a discard holds a trainer up. It is only advice.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(1);

const POSITIONS_PER_DISCARD: usize = 16_384;

/// A worker's samples for one epoch, in training order; or its part of the validation split.
#[derive(Debug)]
pub struct Slice {
    socket: PathBuf,
    pub(crate) header: SliceHeader,
    /// Each is set once its sample has arrived. That takes no lock, which a fork could inherit held.
    entries: Vec<OnceBox<Entry>>,
    files: OpenFiles,
}

impl Slice {
    /// How long a read waits for a sample to arrive or be repaired, or for its worker to come back.
    pub const READ_TIMEOUT: Duration = Duration::from_secs(600);

    /// The slice that another process was given, without asking for any epoch.
    pub fn reopen(
        socket: &Path,
        lease: Lease,
        timeout: Option<Duration>,
        on_wait: OnWait,
    ) -> Result<Self, ClientError> {
        let exchange = Exchange::new(socket, "the slice".into(), timeout, on_wait);
        Self::request(socket, exchange, &Request::Reopen { lease })
    }

    pub(crate) fn request(socket: &Path, mut exchange: Exchange, ask: &Request) -> Result<Self, ClientError> {
        let Answer::Slice(header, entries) = exchange.ask(ask)? else {
            return Err(exchange.protocol_error());
        };
        let cell =
            |entry: Option<Entry>| entry.map_or_else(OnceBox::new, |it| OnceBox::with_value(Box::new(it)));
        let entries = entries.into_iter().map(cell).collect();
        Ok(Self { socket: socket.into(), header, entries, files: OpenFiles::default() })
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn epoch(&self) -> Epoch {
        self.header.epoch
    }

    pub fn members(&self) -> &Membership {
        &self.header.members
    }

    pub fn job(&self) -> JobId {
        self.header.job
    }

    pub fn worker(&self) -> &str {
        &self.header.worker
    }

    pub fn corpus_samples(&self) -> u64 {
        self.header.corpus_samples
    }

    /// Present if the slice is part of the rest of an epoch.
    pub fn rest(&self) -> Option<&RestHeader> {
        self.header.rest.as_ref()
    }

    /// Present for the training slice of a job with readers.
    pub fn steps(&self) -> Option<&StepTable> {
        self.header.steps.as_ref()
    }

    pub fn lease(&self) -> Lease {
        self.header.lease
    }

    pub fn socket(&self) -> &Path {
        &self.socket
    }

    /// The sample's key. After an early start it waits for the sample, which brings it.
    pub fn key(&self, position: usize, on_wait: OnWait) -> Result<&[u8], ClientError> {
        Ok(&self.entry(position, on_wait)?.key)
    }

    /// The BLAKE3 hash of the sample as it is stored. It waits as [`Slice::key`] does.
    pub fn hash(&self, position: usize, on_wait: OnWait) -> Result<&[u8; 32], ClientError> {
        Ok(&self.entry(position, on_wait)?.hash)
    }

    /// The sample's bytes, verified, and decompressed if they were stored compressed.
    pub fn read(&self, position: usize) -> Result<Vec<u8>, ClientError> {
        let mut sample = vec![0; self.size(position, &mut keep_waiting)?];
        self.read_into(position, &mut sample, &mut keep_waiting)?;
        Ok(self.decompress(position, &sample)?.unwrap_or(sample))
    }

    /// The original of what [`Slice::read_into`] gave, or `None` if that is the original.
    pub fn decompress(&self, position: usize, stored: &[u8]) -> Result<Option<Vec<u8>>, ClientError> {
        let key = self.key(position, &mut keep_waiting)?;
        reshuffle_compression::decompress(key, stored).map_err(|cause| self.unreadable(key, cause))
    }

    /// The length of what [`Slice::read`] gives. A compressed sample's is in its own header, so a sample that may be
    /// compressed is read and verified.
    pub fn original_size(&self, position: usize, on_wait: OnWait) -> Result<usize, ClientError> {
        let (key, stored_size) = (self.key(position, on_wait)?, self.size(position, on_wait)?);
        if !reshuffle_compression::may_be_compressed(key) {
            return Ok(stored_size);
        }
        let mut stored = vec![0; stored_size];
        self.read_into(position, &mut stored, on_wait)?;
        reshuffle_compression::original_size(key, &stored).map_err(|cause| self.unreadable(key, cause))
    }

    /// The sample's length as it is stored. Waits only if the worker had no copy when it listed the slice.
    pub fn size(&self, position: usize, on_wait: OnWait) -> Result<usize, ClientError> {
        let entry = self.entry(position, on_wait)?;
        let size = match &entry.extents {
            Some(extents) => total_bytes(extents),
            None => total_bytes(&self.locate(position, &mut self.repair_exchange(entry, on_wait))?),
        };
        size.ok_or_else(|| ClientError::Protocol { socket: self.socket.clone() })
    }

    /// Fills `buffer`, which must be exactly [`Slice::size`] long, with the verified sample as it is stored.
    /// A damaged copy is repaired first. After an error the buffer's contents mean nothing.
    pub fn read_into(&self, position: usize, buffer: &mut [u8], on_wait: OnWait) -> Result<(), ClientError> {
        let entry = self.entry(position, on_wait)?;
        let mut read_directly = |extents| {
            self.files.recent(&self.header).is_ok_and(|files| {
                (self.header.is_validation() || files.lease().is_ok_and(|lease| lease == self.header.lease))
                    && read_verified(&files.data, extents, &entry.hash, buffer).is_ok()
            })
        };
        if entry.extents.as_deref().is_some_and(|extents| between_forks(|| read_directly(extents))) {
            return Ok(());
        }
        // The lease file of a restarting worker may lag, so only the worker itself can refuse us.
        let mut exchange = self.repair_exchange(entry, on_wait);
        let mut outcome = Ok(());
        for attempt in 0..MAX_LOCATES {
            std::thread::sleep(LOCATE_PAUSE * attempt);
            let extents = self.locate(position, &mut exchange)?;
            outcome = between_forks(|| {
                read_verified(&File::open(&self.header.data_file)?, &extents, &entry.hash, buffer)
            });
            if outcome.is_ok() {
                break;
            }
        }
        outcome.map_err(|cause| self.unreadable(&entry.key, cause))
    }

    /// Tells the worker that no local trainer expects to read these positions again in this epoch, so that it
    /// may use their room for the next. A worker that is down misses this, which costs only that room.
    pub fn discard(&self, positions: impl IntoIterator<Item = usize>) -> Result<(), ClientError> {
        let checked = positions.into_iter().map(|position| self.cell(position).map(|_| position as u32));
        for batch in checked.collect::<Result<Vec<_>, _>>()?.chunks(POSITIONS_PER_DISCARD) {
            let request = Request::Discard { lease: self.header.lease, positions: batch.into() };
            let on_wait = &mut keep_waiting;
            if !Exchange::new(&self.socket, "a discard".into(), Some(DISCARD_TIMEOUT), on_wait)
                .send_once(&request)
            {
                break;
            }
        }
        Ok(())
    }

    /// Closes the files that are kept open between reads. A forked child inherits those, but not the thread
    /// that would close them.
    pub fn close_files(&self) {
        self.files.close();
    }

    fn unreadable(&self, key: &[u8], cause: io::Error) -> ClientError {
        let (key, file) = (String::from_utf8_lossy(key).into(), self.header.data_file.clone());
        ClientError::Unreadable { key, file, cause }
    }

    fn cell(&self, position: usize) -> Result<&OnceBox<Entry>, ClientError> {
        self.entries.get(position).ok_or(ClientError::OutOfRange { position, len: self.len() })
    }

    /// Waits for the sample if it had not arrived when the slice was listed.
    fn entry(&self, position: usize, on_wait: OnWait) -> Result<&Entry, ClientError> {
        let cell = self.cell(position)?;
        if let Some(entry) = cell.get() {
            return Ok(entry);
        }
        let goal = format!("sample {position} of epoch {}", self.epoch());
        let mut exchange = Exchange::new(&self.socket, goal, Some(Self::READ_TIMEOUT), on_wait);
        let request = Request::Await { lease: self.header.lease, position: position as u32 };
        if let Answer::Other(Response::Entries(page)) = exchange.ask(&request)? {
            for (cell, entry) in self.entries[position..].iter().zip(page.into_iter().map_while(|it| it)) {
                cell.get_or_init(|| Box::new(entry));
            }
        }
        cell.get().ok_or_else(|| exchange.protocol_error())
    }

    fn repair_exchange<'a>(&'a self, entry: &Entry, on_wait: OnWait<'a>) -> Exchange<'a> {
        let goal = format!("sample {:?}", String::from_utf8_lossy(&entry.key));
        Exchange::new(&self.socket, goal, Some(Self::READ_TIMEOUT), on_wait)
    }

    /// Asks the worker where a good copy lies, which it fetches if need be.
    fn locate(&self, position: usize, exchange: &mut Exchange) -> Result<Vec<Extent>, ClientError> {
        let (header, position) = (&self.header, position as u32);
        let request = if header.is_validation() {
            Request::Validation(ValidationRequest {
                members: Some(header.members.clone()),
                position: Some(position),
            })
        } else {
            Request::Locate { lease: header.lease, position }
        };
        match exchange.ask(&request)? {
            Answer::Other(Response::Located(Entry { extents: Some(extents), .. })) => Ok(extents.into_vec()),
            _ => Err(exchange.protocol_error()),
        }
    }
}

fn read_verified(file: &File, extents: &[Extent], hash: &[u8; 32], buffer: &mut [u8]) -> io::Result<()> {
    if total_bytes(extents) != Some(buffer.len()) {
        return Err(io::Error::other("the sample has another size than the buffer"));
    }
    let mut rest = &mut *buffer;
    for &(offset, length) in extents {
        let (extent, after) = rest.split_at_mut(length as usize);
        file.read_exact_at(extent, offset)?;
        rest = after;
    }
    if blake3::hash(buffer) == *hash { Ok(()) } else { Err(io::Error::other("it keeps failing its hash")) }
}

fn total_bytes(extents: &[Extent]) -> Option<usize> {
    let total = extents.iter().try_fold(0_u64, |total, &(_, length)| total.checked_add(length))?;
    isize::try_from(total).ok().map(isize::cast_unsigned)
}
