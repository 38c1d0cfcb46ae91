//! A text that is replaced whole, durably, and with no need of a free block: two files take turns, and each
//! is padded with blanks so that the text can grow. Workers give room back only once a master has spoken, and
//! a master speaks only once it has saved.

use std::{fs, io, path::Path};

use reshuffle_folder::{Folder, overwrite};

/// Enough for some fifty releases, or a hundred events.
const HEADROOM_BYTES: usize = 16 << 10;
const MOST_READS: usize = 100;

pub struct Twins {
    pub folder: Folder,
    name: &'static str,
    spare_name: &'static str,
}

impl Twins {
    pub fn new(folder: Folder, name: &'static str, spare_name: &'static str) -> Self {
        Self { folder, name, spare_name }
    }

    pub fn replace(&self, text: &[u8]) -> io::Result<()> {
        let (current, spare) = (self.folder.entry(self.name), self.folder.entry(self.spare_name));
        self.folder.take_turns(&current, &spare, || write_padded(&spare, text))?;
        // The next text will need its room in the other file, and there may be none to be had by then.
        if len_of(&spare) < padded_len(text) && write_padded(&spare, text).is_ok() {
            _ = self.folder.sync();
        }
        Ok(())
    }
}

/// Takes no lock. A file may become the spare and be overwritten as it is read, but not twice alike.
pub fn read(current: &Path) -> io::Result<Vec<u8>> {
    until_twice_alike(|| fs::read(current))
}

fn until_twice_alike(mut read: impl FnMut() -> io::Result<Vec<u8>>) -> io::Result<Vec<u8>> {
    let mut last = read()?;
    for _ in 1..MOST_READS {
        let text = read()?;
        if text == last {
            return Ok(text);
        }
        last = text;
    }
    Err(io::Error::other("it changes faster than it can be read"))
}

/// Makes do with the room that the file has, if it can get no more.
fn write_padded(path: &Path, text: &[u8]) -> io::Result<()> {
    let mut padded = text.to_vec();
    padded.resize(padded_len(text), b' ');
    let within_its_room = || &padded[..len_of(path).clamp(text.len(), padded.len())];
    overwrite(path, &padded).or_else(|_| overwrite(path, within_its_room()))?.sync_data()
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

    fn twins_in(dir: &Path) -> Twins {
        Twins::new(Folder::open(dir).unwrap(), "current", "spare")
    }

    #[test]
    fn both_files_have_room_to_grow_after_every_save() {
        let dir = tempfile::tempdir().unwrap();
        let twins = twins_in(dir.path());
        for (letter, len) in [(b'a', 10), (b'b', 100_000), (b'c', 99_000), (b'd', 20), (b'e', 5)] {
            let text = vec![letter; len];
            twins.replace(&text).unwrap();
            assert!(read(&dir.path().join("current")).unwrap().trim_ascii_end() == text);
            for name in ["current", "spare"] {
                assert!(len_of(&dir.path().join(name)) >= len + HEADROOM_BYTES, "{name} after {len}");
            }
        }
    }

    #[test]
    fn a_text_that_changed_under_its_reader_is_read_again() {
        let mut reads = ["aabb", "ccdd", "dddd", "dddd"].into_iter();
        assert_eq!(until_twice_alike(|| Ok(reads.next().unwrap().into())).unwrap(), b"dddd");
    }
}
