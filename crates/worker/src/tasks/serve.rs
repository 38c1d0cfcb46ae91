//! Reading samples for another worker. They are not hashed here, since that worker must do so anyway.

use bytes::Bytes;
use reshuffle_node::LinkId;
use reshuffle_store::{
    Disk,
    tasks::{LabelTask, Neighbours, ReadTask},
};
use reshuffle_wire::{block::Header, message, peer::FromPeer, pool::Pool, voucher::Voucher};

pub struct ServeTask {
    pub caller: LinkId,
    pub labels: LabelTask,
    /// One for each sample of `labels`.
    pub vouchers: Vec<Voucher>,
    pub stripe: u32,
    pub buffers: Pool,
}

pub struct Served {
    pub caller: LinkId,
    pub message_bytes: u64,
    /// The head and the tail of each [`FromPeer::Blocks`], unless the task's thread has sent them.
    pub unsent: Vec<[Bytes; 2]>,
}

impl ServeTask {
    /// Answers one caller's requests in order. `send` gets each answer while that is in the core's cache, and may hand it back.
    pub fn run_all(
        tasks: Vec<Self>,
        disk: &dyn Disk,
        send: impl Fn(LinkId, [Bytes; 2]) -> Option<[Bytes; 2]>,
    ) -> Served {
        let mut served = Served { caller: tasks[0].caller, message_bytes: 0, unsent: Vec::new() };
        for task in tasks {
            let message = task.run(disk);
            served.message_bytes += (message[0].len() + message[1].len()) as u64;
            served.unsent.extend(send(served.caller, message));
        }
        served
    }

    /// Leaves out what cannot be read. The caller then turns to a sender.
    fn run(self, disk: &dyn Disk) -> [Bytes; 2] {
        let (mut heads, mut to_read) = (Vec::new(), Vec::with_capacity(self.vouchers.len()));
        self.labels.read_ahead(disk);
        self.labels.run(disk, |nth, label, read| {
            let start = heads.len();
            if let Some(span) = Header::write_single(&label, self.stripe, &mut heads) {
                let bytes = (span.end - span.start) as usize;
                to_read.push((start..heads.len(), span.start, bytes, read, self.vouchers[nth]));
            }
        });
        to_read.sort_by_key(|(.., read, _)| read.offset());
        let payload_bytes: usize = to_read.iter().map(|(_, _, bytes, ..)| bytes).sum();
        let (mut buffer, mut listed, mut end) =
            (self.buffers.take(heads.len() + payload_bytes), Vec::new(), 0);
        let mut rest = &mut buffer[..];
        let places = to_read.iter().filter_map(|(head, offset, bytes, read, _)| {
            Some((read, *offset, &mut rest.split_off_mut(..head.len() + bytes)?[head.len()..]))
        });
        // The long samples are in their places for as long as none before them is left out.
        let has_long = ReadTask::run_once(disk, places.filter(|(read, ..)| read.is_long())).is_ok();
        let mut near = Neighbours::default();
        for (number, &(ref head, offset, bytes, ref read, voucher)) in to_read.iter().enumerate() {
            let later = to_read[number + 1..].iter().map(|(.., read, _)| read);
            let length = head.len() + bytes;
            let (into_head, into_payload) = buffer[end..end + length].split_at_mut(head.len());
            into_head.copy_from_slice(&heads[head.clone()]);
            let is_in_place = has_long && read.is_long() && listed.len() == number;
            if is_in_place
                || near.read(disk, read, later, into_payload)
                || read.run(disk, offset, into_payload).is_ok()
            {
                listed.push((length as u32, voucher));
                end += length;
            }
        }
        let head = Bytes::from(message::encode_head(&FromPeer::Blocks(listed), end));
        [head, self.buffers.share(buffer).slice(..end)]
    }
}
