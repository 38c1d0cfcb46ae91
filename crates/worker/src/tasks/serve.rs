//! Reading samples for another worker. They are not hashed here, since that worker must do so anyway.

use bytes::{Buf, Bytes};
use reshuffle_node::LinkId;
use reshuffle_plan::{SHORT_SAMPLE_BYTES, SampleId};
use reshuffle_store::{
    Disk,
    tasks::{LabelTask, ReadTask},
};
use reshuffle_wire::{block::Header, message, peer::FromPeer, pool::Pool, voucher::Voucher};
use rustc_hash::FxHashMap;
use smallvec::smallvec;

pub struct ServeTask {
    pub caller: LinkId,
    pub labels: LabelTask,
    pub vouchers: Vec<(SampleId, Voucher)>,
    pub stripe: u32,
    pub buffers: Pool,
}

pub struct Served {
    pub caller: LinkId,
    pub message_bytes: u64,
    /// The head and the tail of a [`FromPeer::Blocks`], unless the task's thread has sent them.
    pub unsent: Option<[Bytes; 2]>,
}

impl ServeTask {
    /// Leaves out what cannot be read. The caller then turns to a sender.
    pub fn run(self, disk: &dyn Disk) -> Served {
        let (mut heads, mut to_read) = (Vec::new(), Vec::new());
        let vouchers = FxHashMap::from_iter(self.vouchers);
        self.labels.read_ahead(disk);
        for (label, read) in self.labels.run(disk) {
            let voucher = vouchers.get(&label.sample).copied().unwrap_or_default();
            let header = Header::new(vec![label], smallvec![1], self.stripe);
            if header.stripe < header.stripes() {
                let start = heads.len();
                header.write(&mut heads);
                to_read.push((
                    start..heads.len(),
                    header.span(0).start,
                    header.payload_bytes(),
                    read,
                    voucher,
                ));
            }
        }
        let payload_bytes: usize = to_read.iter().map(|(_, _, bytes, ..)| bytes).sum();
        let (mut buffer, mut listed, mut end) =
            (self.buffers.take(heads.len() + payload_bytes), Vec::new(), 0);
        let mut rest = &mut buffer[..];
        let places = to_read.iter().filter_map(|(head, offset, bytes, read, _)| {
            Some((read, *offset, &mut rest.split_off_mut(..head.len() + bytes)?[head.len()..]))
        });
        // The long samples are in their places for as long as none before them is left out.
        let has_long = ReadTask::run_once(disk, places.filter(|(read, ..)| read.is_long())).is_ok();
        let mut ahead = Bytes::new();
        for (number, &(ref head, offset, bytes, ref read, voucher)) in to_read.iter().enumerate() {
            if ahead.is_empty() && self.stripe == 0 {
                ahead = read_run(disk, to_read[number..].iter().map(|(_, _, bytes, read, _)| (*bytes, read)))
                    .unwrap_or_default();
            }
            let length = head.len() + bytes;
            let (into_head, into_payload) = buffer[end..end + length].split_at_mut(head.len());
            into_head.copy_from_slice(&heads[head.clone()]);
            let is_in_place = has_long && read.is_long() && listed.len() == number;
            if is_in_place
                || ahead.try_copy_to_slice(into_payload).is_ok()
                || read.run(disk, offset, into_payload).is_ok()
            {
                listed.push((length as u32, voucher));
                end += length;
            }
        }
        let head = Bytes::from(message::encode_head(&FromPeer::Blocks(listed), end));
        Served {
            caller: self.caller,
            message_bytes: (head.len() + end) as u64,
            unsent: Some([head, self.buffers.share(buffer).slice(..end)]),
        }
    }
}

/// By one read, the first of these samples as far as they are short and lie end to end. Absent unless those are several.
fn read_run<'a>(disk: &dyn Disk, samples: impl Iterator<Item = (usize, &'a ReadTask)>) -> Option<Bytes> {
    let mut short = samples.take_while(|&(bytes, _)| bytes as u64 <= SHORT_SAMPLE_BYTES);
    let ((mut run_bytes, first), mut run) = (short.next()?, None);
    for (bytes, read) in short {
        let Some(longer) = run.as_ref().unwrap_or(first).joined_with(read) else { break };
        (run, run_bytes) = (Some(longer), run_bytes + bytes);
    }
    let (run, mut bytes) = (run?, vec![0; run_bytes]);
    run.run(disk, 0, &mut bytes).ok().map(|()| bytes.into())
}
