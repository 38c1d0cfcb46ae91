//! While one sender reads a file that is cut into stripes, it passes each to its holder, which keeps it as a mirror.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    mem,
    ops::Range,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use super::{
    Guard,
    link::{Hello, Link, Request},
    task::Method,
};
use crate::{
    CorpusError,
    formats::Input,
    parallel::on_threads,
    source::File,
    staging::{Draft, LockedFolder},
};

const PIECE_BYTES: usize = 1 << 20;
/// An empty frame keeps the link of a stripe open while that waits for the end of its file.
const NUDGE_EVERY: Duration = Duration::from_secs(1);

/// A stripe's bytes, and its holder's address unless that is the sender which reads the file.
pub type Destination = (Range<u64>, Option<String>);

/// An offset, and how many bytes follow. `None` ends a stripe that is whole, and is answered once it has its name.
type Frame = Option<(u64, usize)>;

pub struct Spreading<'a> {
    pub method: &'a Method,
    /// The file as the manifest has it.
    pub indexed: &'a File,
    pub folder: Option<&'a LockedFolder<'a>>,
    pub guard: &'a Arc<dyn Guard>,
}

enum Keeper<'a> {
    Unopened,
    Here(Draft<'a>),
    There(Link),
    /// It is whole, or will have no mirror.
    Ended,
}

impl<'a> Spreading<'a> {
    /// Nothing depends on a mirror, so a stripe whose holder fails or has no room is left out. The stripes of
    /// another version of the file stay drafts until that has proved to be `the_same`.
    pub fn while_reading<T>(
        &self,
        stripes: &[Destination],
        input: Input,
        read: impl FnOnce(Input) -> Result<T, CorpusError>,
        is_the_same: impl FnOnce(&T) -> bool,
    ) -> Result<T, CorpusError> {
        let (is_in_doubt, nudged_at) = (input.file != self.indexed, Mutex::new(Instant::now()));
        // With each comes the end of what it has got without a gap.
        let keepers = Mutex::new(Vec::from_iter(stripes.iter().map(|it| (Keeper::Unopened, it.0.start))));
        let silent = Mutex::new(BTreeSet::new());
        let pass_on = |offset: u64, bytes: &[u8]| {
            let silent = &mut *silent.lock().unwrap();
            let nudged_at = &mut *nudged_at.lock().unwrap();
            let is_nudge_due = is_in_doubt && nudged_at.elapsed() >= NUDGE_EVERY;
            *nudged_at = if is_nudge_due { Instant::now() } else { *nudged_at };
            for (stripe, (keeper, whole_to)) in stripes.iter().zip(keepers.lock().unwrap().iter_mut()) {
                if is_nudge_due
                    && let Keeper::There(link) = keeper
                    && link.send::<Frame>(&Some((stripe.0.start, 0))).is_err()
                {
                    *keeper = Keeper::Ended;
                }
                let (start, end) =
                    (offset.max(stripe.0.start), stripe.0.end.min(offset + bytes.len() as u64));
                if start >= end {
                    continue;
                }
                *whole_to = if start <= *whole_to { end.max(*whole_to) } else { *whole_to };
                let mut give = || {
                    if let Keeper::Unopened = keeper {
                        let is_silent = stripe.1.as_ref().is_some_and(|it| silent.contains(it));
                        *keeper = if is_silent { Keeper::Ended } else { self.open(stripe)? };
                    }
                    keeper.write(start, &bytes[(start - offset) as usize..(end - offset) as usize])?;
                    // A large file may take longer than a link stays open.
                    if *whole_to == stripe.0.end && !is_in_doubt { keeper.finish() } else { Ok(()) }
                };
                if let Err(error) = give() {
                    *keeper = Keeper::Ended;
                    if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) {
                        silent.extend(stripe.1.as_ref());
                        silent.extend(self.silent_among(stripes, silent));
                    }
                }
            }
        };
        let outcome = read(Input { on_read: Some(&pass_on), is_passed_on: true, ..input })?;
        if !is_in_doubt || is_the_same(&outcome) {
            keepers.into_inner().unwrap().iter_mut().for_each(|(keeper, _)| _ = keeper.finish());
        }
        Ok(outcome)
    }

    fn open(&self, (bytes, address): &Destination) -> io::Result<Keeper<'a>> {
        let Some(address) = address else {
            return Ok(self
                .folder
                .and_then(|it| begin(self.indexed, bytes, it))
                .map_or(Keeper::Ended, Keeper::Here));
        };
        let (mut link, method, file) =
            (self.dial(address)?, self.method.clone().into(), self.indexed.clone());
        link.send(&Request::Keep { method, file, bytes: bytes.clone() })?;
        Ok(if link.receive()? { Keeper::There(link) } else { Keeper::Ended })
    }

    fn dial(&self, address: &str) -> io::Result<Link> {
        Link::dial(address, &**self.guard, &Hello::new(None))
    }

    /// Calls all other holders at once, so that the waits for a lost rack do not add up.
    fn silent_among<'s>(&self, stripes: &'s [Destination], known: &BTreeSet<&String>) -> Vec<&'s String> {
        let others =
            BTreeSet::from_iter(stripes.iter().flat_map(|it| &it.1).filter(|it| !known.contains(it)));
        let call = |address: &'s String| Ok::<_, ()>(self.dial(address).is_err().then_some(address));
        on_threads(others.len(), Vec::from_iter(others), call).into_iter().flatten().flatten().collect()
    }
}

impl Keeper<'_> {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Here(draft) => draft.write(offset, bytes),
            Self::There(link) => (bytes.chunks(PIECE_BYTES).zip((offset..).step_by(PIECE_BYTES)))
                .try_for_each(|(piece, offset)| link.send_with::<Frame>(&Some((offset, piece.len())), piece)),
            Self::Unopened | Self::Ended => Ok(()),
        }
    }

    fn finish(&mut self) -> io::Result<()> {
        match mem::replace(self, Self::Ended) {
            Self::Here(draft) => draft.finish(),
            Self::There(mut link) => link.send::<Frame>(&None).and_then(|()| link.receive()),
            Self::Unopened | Self::Ended => Ok(()),
        }
    }
}

/// `None` if the stripe has a mirror, or no room for one.
fn begin<'a>(file: &'a File, bytes: &Range<u64>, folder: &'a LockedFolder) -> Option<Draft<'a>> {
    let is_missing =
        bytes.start < bytes.end && bytes.end <= file.stamp.bytes && !folder.folder.has_mirror(file, bytes);
    is_missing.then(|| Draft::begin(file, bytes.clone(), folder).ok()).flatten()
}

/// The holder's side of [`Request::Keep`]. It breaks off once it `is_closed`.
pub fn keep(
    link: &mut Link,
    file: &File,
    stripe: &Range<u64>,
    folder: Option<&LockedFolder>,
    is_closed: impl Fn() -> bool,
) -> io::Result<()> {
    let draft = folder.and_then(|folder| begin(file, stripe, folder));
    link.send(&draft.is_some())?;
    let Some(draft) = draft else { return Ok(()) };
    while let Some((offset, length)) = link.receive::<Frame>()? {
        if is_closed() || !stripe.contains(&offset) || length as u64 > stripe.end - offset {
            return Err(io::ErrorKind::InvalidData.into());
        }
        draft.write(offset, &link.receive_bounded(length)?)?;
    }
    draft.finish().and_then(|()| link.send(&()))
}
