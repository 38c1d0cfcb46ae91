//! Decides whether a file's times can stand for its contents.
//!
//! They can only if the file system sets the change time itself at each write. An image such as SquashFS has the times
//! that its builder chose, and many FUSE programs repeat the modification time, which tools put back. So only listed
//! FUSE programs count, and no time in whole seconds, which no clock gives. A file whose times prove nothing gets no version, and is read again.

use std::{
    env, fs,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{Once, RwLock},
};

use rustc_hash::FxHashMap;

use super::interface::Stamp;
use crate::{
    error::shown,
    mount::{Mount, without_blocking},
};

/// The variable by which the user says that no file changes without its size or times.
// It spares each start a reading of a corpus whose times prove nothing. Off, since a rebuilt image would pass for
// the old one. Set it where the files never change. See journal/times-that-prove-nothing.md.
const TRUST_VARIABLE: &str = "RESHUFFLE_TRUST_FILE_TIMES";
/// File systems that store any times that they are given, fractions too.
const IMAGES: [&str; 5] = ["cramfs", "erofs", "iso9660", "squashfs", "udf"];
/// FUSE programs that keep a change time of their own, or pass on that of a disk. Any other may make its times up.
const SOUND_PROGRAMS: [&str; 5] =
    ["fuse.ceph-fuse", "fuse.fuse-overlayfs", "fuse.glusterfs", "fuse.juicefs", "fuse.mergerfs"];
/// File systems and FUSE programs that note each write, but only to the second.
const WITH_COARSE_CLOCKS: [&str; 4] = ["beegfs", "fuse.s3fs", "lustre", "mountpoint-s3"];

/// Which change times of a file system are those of its last write.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trusted {
    All,
    WithFraction,
    None,
}

impl Trusted {
    fn on(mount: Option<Mount>) -> Self {
        let is_a_program = mount.as_ref().is_some_and(|it| it.kind.starts_with("fuse"));
        let name = mount.map(|it| if it.kind == "fuse" { it.source } else { it.kind }).unwrap_or_default();
        let is_among = |names: &[&str]| names.contains(&name.as_str());
        if is_among(&WITH_COARSE_CLOCKS) {
            Self::All
        } else if is_among(&IMAGES) || is_a_program && !is_among(&SOUND_PROGRAMS) {
            Self::None
        } else {
            Self::WithFraction
        }
    }
}

/// Remembers what each device's times are worth.
#[derive(Default)]
pub struct FileTimes(RwLock<FxHashMap<u64, Trusted>>);

impl FileTimes {
    /// A file's size and version. The version covers the change time, because tools that edit a file often put its
    /// modification time back.
    pub fn stamp(&self, path: &Path, metadata: &fs::Metadata) -> Stamp {
        static WARNING: Once = Once::new();
        match (self.trusted(path, metadata.dev()), metadata.ctime_nsec()) {
            (Trusted::All, _) | (Trusted::WithFraction, 1..) => {
                let times =
                    [metadata.mtime(), metadata.mtime_nsec(), metadata.ctime(), metadata.ctime_nsec()];
                let version = twox_hash::XxHash3_64::oneshot(times.map(i64::to_le_bytes).as_flattened());
                Stamp { bytes: metadata.len(), version: version.to_le_bytes().into() }
            }
            _ => {
                WARNING.call_once(|| {
                    tracing::warn!(
                        "the times of files such as {} may stay the same when their bytes change, so each start reads \
                         them again; set {TRUST_VARIABLE}=1 if the files never change",
                        shown(path)
                    );
                });
                Stamp::of_any_version(metadata.len())
            }
        }
    }

    fn trusted(&self, path: &Path, device: u64) -> Trusted {
        if let Some(&known) = self.0.read().unwrap().get(&device) {
            return known;
        }
        let trusted = if env::var_os(TRUST_VARIABLE).is_some_and(|it| it == "1") {
            Trusted::All
        } else if let Ok(file) = without_blocking().open(path) {
            Trusted::on(Mount::of(&file))
        } else {
            // Another file of the device may be readable.
            return Trusted::WithFraction;
        };
        *self.0.write().unwrap().entry(device).or_insert(trusted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_known_programs_are_trusted_and_only_known_file_systems_in_whole_seconds() {
        let on = |kind: &str, source: &str| {
            Trusted::on(Some(Mount {
                root: String::new(),
                kind: kind.into(),
                source: source.into(),
                options: String::new(),
            }))
        };
        assert_eq!([on("lustre", "mds@tcp:/fs"), on("fuse", "mountpoint-s3")], [Trusted::All; 2]);
        assert_eq!(
            [on("ext4", "/dev/sda"), on("fuse.juicefs", ""), Trusted::on(None)],
            [Trusted::WithFraction; 3]
        );
        assert_eq!(
            [on("fuse.squashfuse", "lustre"), on("fuse", "mine"), on("fuseblk", "")],
            [Trusted::None; 3]
        );
        assert_eq!(on("erofs", "/dev/loop0"), Trusted::None);
    }
}
