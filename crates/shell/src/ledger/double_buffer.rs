//! Replaces a file's text whole and durably, even on a full disk.
//!
//! Two files take turns, and each is padded with blanks so that the text can grow. Otherwise a full disk
//! could stop a job for good: workers give room back only once a master has spoken, and a master speaks only
//! once it has saved.

use std::{fs, io, path::Path};

use reshuffle_folder::{Folder, is_bad_sector, overwrite};

/// Enough for some fifty releases, or a hundred events.
const HEADROOM_BYTES: usize = 16 << 10;
const MAX_READS: usize = 100;

pub struct DoubleBuffer {
    pub folder: Folder,
    name: &'static str,
    spare_name: &'static str,
}

impl DoubleBuffer {
    pub fn new(folder: Folder, name: &'static str, spare_name: &'static str) -> Self {
        Self { folder, name, spare_name }
    }

    pub fn replace(&self, text: &[u8]) -> io::Result<()> {
        let (current, spare) = (self.folder.entry(self.name), self.folder.entry(self.spare_name));
        self.folder.swap_in(&current, &spare, || write_padded(&spare, text))?;
        // Grow the other file now too, since the disk may be full by the time the next text needs it.
        if len_of(&spare) < padded_len(text) && write_padded(&spare, text).is_ok() {
            _ = self.folder.sync();
        }
        Ok(())
    }
}

/// Reads the text without a lock. The file may become the spare and be overwritten meanwhile, so it is read
/// until two reads agree. A bad sector too must show twice.
pub fn read(current: &Path) -> io::Result<Vec<u8>> {
    read_until_stable(|| match fs::read(current) {
        Err(error) if is_bad_sector(&error) => fs::read(current),
        outcome => outcome,
    })
}

fn read_until_stable(mut read: impl FnMut() -> io::Result<Vec<u8>>) -> io::Result<Vec<u8>> {
    let mut last = read()?;
    for _ in 1..MAX_READS {
        let text = read()?;
        if text == last {
            return Ok(text);
        }
        last = text;
    }
    Err(io::Error::other("it changes faster than it can be read"))
}

fn write_padded(path: &Path, text: &[u8]) -> io::Result<()> {
    overwrite_padded(path, text, padded_len(text))?.sync_data()
}

/// Writes the text with blanks up to this length, or with as many as the file already has room for. Does not sync.
pub fn overwrite_padded(path: &Path, text: &[u8], len: usize) -> io::Result<fs::File> {
    let mut padded = text.to_vec();
    padded.resize(len.max(text.len()), b' ');
    let within_its_room = || &padded[..len_of(path).clamp(text.len(), padded.len())];
    overwrite(path, &padded).or_else(|_| overwrite(path, within_its_room()))
}

fn padded_len(text: &[u8]) -> usize {
    (text.len() + HEADROOM_BYTES).next_multiple_of(HEADROOM_BYTES)
}

fn len_of(path: &Path) -> usize {
    fs::metadata(path).map_or(0, |file| file.len() as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn buffer_in(dir: &Path) -> DoubleBuffer {
        DoubleBuffer::new(Folder::open(dir).unwrap(), "current", "spare")
    }

    #[test]
    fn both_files_have_room_to_grow_after_every_save() {
        let dir = tempfile::tempdir().unwrap();
        let buffer = buffer_in(dir.path());
        for (letter, len) in [(b'a', 10), (b'b', 100_000), (b'c', 99_000), (b'd', 20), (b'e', 5)] {
            let text = vec![letter; len];
            buffer.replace(&text).unwrap();
            assert!(read(&dir.path().join("current")).unwrap().trim_ascii_end() == text);
            for name in ["current", "spare"] {
                assert!(len_of(&dir.path().join(name)) >= len + HEADROOM_BYTES, "{name} after {len}");
            }
        }
    }

    #[test]
    fn a_text_that_changed_under_its_reader_is_read_again() {
        let mut reads = ["aabb", "ccdd", "dddd", "dddd"].into_iter();
        assert_eq!(read_until_stable(|| Ok(reads.next().unwrap().into())).unwrap(), b"dddd");
    }
}
