//! `launch.json`: the note of a machine's last launch. It has a checksum, and can be replaced on a full disk.

use std::{fs, io, path::Path};

use reshuffle_folder::{Folder, avoiding_bad_sectors, overwrite};
use twox_hash::XxHash64;

use crate::last_launch::LastLaunch;

pub const LAST_LAUNCH: &str = "launch.json";
pub const NEXT_LAST_LAUNCH: &str = "launch.json.next";
/// The checksum follows this, and is of all after its comma. Notes of earlier versions begin otherwise.
const CHECKED: &str = r#"{"checksum":""#;
/// A note is padded with at least so many blanks, into which the next can grow.
const HEADROOM_BYTES: usize = 2048;

pub fn read_last_launch(path: &Path) -> Option<LastLaunch> {
    let text = fs::read_to_string(path.join(LAST_LAUNCH)).ok()?;
    if let Some(checked) = text.strip_prefix(CHECKED) {
        checked.split_once("\",").filter(|(checksum, fields)| *checksum == checksum_of(fields))?;
    }
    serde_json::from_str(&text).ok().filter(LastLaunch::is_sound)
}

pub fn encode(launch: &LastLaunch) -> io::Result<Vec<u8>> {
    let fields = &serde_json::to_string(launch)?[1..];
    Ok(format!("{CHECKED}{}\",{fields}", checksum_of(fields)).into())
}

pub fn write(folder: &Folder, path: &Path, launch: &LastLaunch) -> io::Result<()> {
    let (current, next, text) = (path.join(LAST_LAUNCH), path.join(NEXT_LAST_LAUNCH), encode(launch)?);
    let padded = |text: &[u8], len: usize| [text, &vec![b' '; len.saturating_sub(text.len())]].concat();
    let roomy = padded(&text, text.len() + HEADROOM_BYTES);
    match folder
        .swap_in(&current, &next, || avoiding_bad_sectors(&next, || overwrite(&next, &roomy)?.sync_data()))
    {
        // Only the worker can make room, and that starts after this. If a crash tears the note, its checksum shows it.
        Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
            let old = fs::read(&current).map_err(|_| error)?;
            overwrite(&current, &padded(&old, text.len()))?;
            overwrite(&current, &padded(&text, old.len()))?.sync_data()
        }
        outcome => outcome,
    }
}

fn checksum_of(fields: &str) -> String {
    format!("{:016x}", XxHash64::oneshot(0, fields.trim_end().as_bytes()))
}
