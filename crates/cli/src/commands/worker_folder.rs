//! Noticing that a running worker's folder was emptied. The worker would go on using its open files,
//! which trainers can no longer reach, so it starts afresh instead.

use std::{fs, io, os::unix::fs::MetadataExt, path::PathBuf, thread, time::Duration};

use bytes::Bytes;
use reshuffle_node::{LinkId, Machine, Outbox, Prepare, Prepared, Time, Vitals};
use reshuffle_wire::pool::Buffer;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Lets an `rm -r` finish before the folder is made again.
const SETTLE_FOR: Duration = Duration::from_millis(500);

pub struct Watched<M> {
    worker: M,
    /// With their inodes.
    files: Vec<(PathBuf, u64)>,
    look_at: Time,
}

impl<M> Watched<M> {
    pub fn new(worker: M, paths: [PathBuf; 3]) -> Self {
        let inode = |path: &PathBuf| fs::metadata(path).map_or(0, |file| file.ino());
        let files = paths.into_iter().map(|path| (path.clone(), inode(&path))).collect();
        Self { worker, files, look_at: Time::ZERO }
    }

    fn vanished(&self) -> Option<&PathBuf> {
        let is_gone = |(path, inode): &&(PathBuf, u64)| match fs::metadata(path) {
            Ok(file) => file.ino() != *inode,
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        self.files.iter().find(is_gone).map(|(path, _)| path)
    }
}

impl<M: Machine> Machine for Watched<M> {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        self.worker.receive(now, link, body, out);
    }

    fn receive_owned(&mut self, now: Time, link: LinkId, body: Buffer, out: &mut Outbox) {
        self.worker.receive_owned(now, link, body, out);
    }

    fn receive_from_peer(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        self.worker.receive_from_peer(now, link, body, out);
    }

    fn preparer(&self, link: LinkId) -> Option<Prepare> {
        self.worker.preparer(link)
    }

    fn receive_prepared(&mut self, now: Time, link: LinkId, prepared: Prepared, out: &mut Outbox) {
        self.worker.receive_prepared(now, link, prepared, out);
    }

    fn receive_part(&mut self, now: Time, link: LinkId, bytes: usize, out: &mut Outbox) {
        self.worker.receive_part(now, link, bytes, out);
    }

    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        self.worker.closed(now, link, out);
    }

    fn reads_from(&self, link: LinkId) -> bool {
        self.worker.reads_from(link)
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if now >= self.look_at {
            self.look_at = now + LOOK_EVERY;
            if let Some(path) = self.vanished() {
                tracing::warn!("{} was deleted or replaced; starting afresh", path.display());
                thread::sleep(SETTLE_FOR);
                out.fail(format!(
                    "cannot start afresh: {}; restart this worker",
                    reshuffle_program::host::restart(&[])
                ));
            }
        }
        self.worker.poll(now, out)
    }

    fn vitals(&self, now: Time) -> Option<Vitals> {
        self.worker.vitals(now)
    }
}
