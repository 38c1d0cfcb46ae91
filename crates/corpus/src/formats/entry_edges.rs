//! The first and last bytes of a tar entry, which in many formats show whether the entry is whole.

const HEAD_BYTES: usize = 8;
/// Enough for the last record of a `.zip`.
const TAIL_BYTES: usize = 24;

#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    /// The entry is in a known format, and ends in a way that the format allows.
    WellFormed,
    /// The entry has zeros where its format allows none, or is next to all zeros.
    Broken,
    Unknown,
}

#[derive(Default)]
pub struct EntryEdges {
    head: [u8; HEAD_BYTES],
    /// The bytes before the last `zeros`.
    tail: [u8; TAIL_BYTES],
    zeros: u64,
    bytes: u64,
}

impl EntryEdges {
    /// Takes the entry's next bytes.
    pub fn add(&mut self, piece: &[u8]) {
        let unfilled = self.head.iter_mut().skip(self.bytes as usize);
        unfilled.zip(piece).for_each(|(to, from)| *to = *from);
        let kept = piece.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        if kept > 0 {
            let zeros = std::mem::take(&mut self.zeros).min(TAIL_BYTES as u64) as usize;
            self.extend_tail(&[0; TAIL_BYTES][..zeros]);
            self.extend_tail(&piece[kept.saturating_sub(TAIL_BYTES)..kept]);
        }
        self.zeros += (piece.len() - kept) as u64;
        self.bytes += piece.len() as u64;
    }

    fn extend_tail(&mut self, bytes: &[u8]) {
        self.tail.copy_within(bytes.len().., 0);
        self.tail[TAIL_BYTES - bytes.len()..].copy_from_slice(bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// How many zeros the entry ends in.
    pub fn zeros(&self) -> u64 {
        self.zeros
    }

    pub fn ending(&self) -> Ending {
        let kept = (self.bytes - self.zeros) as usize;
        let tail = &self.tail[TAIL_BYTES.saturating_sub(kept)..];
        let ends_in = |last: &[u8]| self.zeros == 0 || tail.ends_with(last);
        let is_well_formed = match &self.head[..4] {
            [0xff, 0xd8, 0xff, _] => ends_in(b"\xff\xd9"),
            b"\x89PNG" => ends_in(b"IEND\xae\x42\x60\x82"),
            b"GIF8" => ends_in(b"\0;"),
            // A pickle.
            [0x80, 2..=5, ..] => ends_in(b"."),
            // Also `.npz` and `.pth`. The last record has the directory's offset, which is never 0, from its 17th byte.
            b"PK\x03\x04" => self.zeros == 0 || tail.windows(17).any(|it| it.starts_with(b"PK\x05\x06")),
            // Gzip of no bytes.
            [0x1f, 0x8b, 8, _] if self.zeros == 9 && tail.ends_with(&[3]) => true,
            // Gzip ends in its length, and FLAC in a CRC-16. UTF-16 and UTF-32 end in up to three zeros too.
            [0x1f, 0x8b, 8, _] | b"fLaC" | [0xff, 0xfe, ..] => self.zeros < 4,
            // Arrays, sounds and videos may end in any number of zeros.
            b"\x93NUM" | b"RIFF" | b"OggS" | [b'I', b'D', b'3', _] => true,
            _ if self.head.ends_with(b"ftyp") => true,
            _ if is_text(tail, kept > TAIL_BYTES) => self.zeros == 0,
            _ if self.zeros > 0 && kept < HEAD_BYTES => false,
            _ => return Ending::Unknown,
        };
        if is_well_formed { Ending::WellFormed } else { Ending::Broken }
    }
}

/// Whether these bytes are printable UTF-8. They may end inside a character, and so may they start if some `precede` them.
fn is_text(bytes: &[u8], precede: bool) -> bool {
    let continuing = bytes.iter().take(3).take_while(|&&byte| precede && byte & 0xc0 == 0x80).count();
    str::from_utf8(&bytes[continuing..])
        .map_or_else(|it| it.valid_up_to() > 0 && it.error_len().is_none(), |_| true)
        && bytes.iter().all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace())
}
