//! The parsers by themselves: frames and blocks, messages, the manifest, and a worker's disk.

use std::{collections::BTreeMap, fs, path::Path, time::Duration};

use postcard::take_from_bytes;
use reshuffle_corpus::{IndexOptions, Location, Manifest, Synthetic};
use reshuffle_plan::{JobId, Label, Mask, SampleId, SizeProfile};
use reshuffle_store::{BlockingStore, MemoryDisk, Snapshot};
use reshuffle_vetting::vetter;
use reshuffle_wire::{
    block::Block,
    control::{FromMaster, ToMaster},
    frame::{BlockId, Incarnation, Sharding, frames},
    local::{Request, Response},
    message::{LENGTH_BYTES, Message, decode, decode_head},
    peer::{FromPeer, ToPeer},
    pool::Pool,
    relay::{FromRelay, ToRelay},
    repair::{Assembler, RepairMode, SentBlock},
};
use serde::Deserialize;
use twox_hash::XxHash3_64;

use super::{
    Pieces, Step, body_of,
    machines::{self, resealed},
};
use crate::network::Host;

fn messages_to(host: Host) -> Pieces {
    let steps = machines::examples(host).concat();
    let bodies =
        steps.iter().flat_map(|step| take_from_bytes::<(u32, Step)>(step)).map(|(_, body)| body.to_vec());
    bodies.filter(|body| !body.is_empty()).collect()
}

pub fn message_examples() -> Vec<Pieces> {
    let hosts = [Host::Master(0), Host::Sender(0), Host::Relay(0), Host::Worker(0), Host::Trainer(0, 0)];
    let shape = |body: Vec<u8>| ((body[0], body.len()), vec![body]);
    hosts.into_iter().flat_map(messages_to).map(shape).collect::<BTreeMap<_, _>>().into_values().collect()
}

pub fn feed_message(body: &[u8]) {
    fn survives_a_round_trip<T: Message>(body: &[u8]) {
        let Ok((value, _)) = decode_head::<T>(body) else { return };
        let again = body_of(&value);
        assert_eq!(body_of(&decode::<T>(&again).expect("what we write, we can read")), again);
    }
    survives_a_round_trip::<ToMaster>(body);
    survives_a_round_trip::<FromMaster>(body);
    survives_a_round_trip::<ToRelay>(body);
    survives_a_round_trip::<FromRelay>(body);
    survives_a_round_trip::<ToPeer>(body);
    survives_a_round_trip::<FromPeer>(body);
    survives_a_round_trip::<Request>(body);
    survives_a_round_trip::<Response>(body);
}

/// Messages of frames, and the bare blocks that those carry.
pub fn frame_examples() -> Vec<Pieces> {
    let mut messages = messages_to(Host::Worker(0));
    messages.retain(|body| matches!(decode_head(body), Ok((FromRelay::Frames, _))));
    let blocks = assemble(&messages);
    for (number, block) in (0..).zip(blocks.iter().take(4)) {
        let sharding = Sharding::for_datagrams(block.len(), 6).expect("the shortest shards will do");
        let sent =
            SentBlock::sharded(BlockId { sender: Incarnation(1), number }, block, sharding, &Pool::default());
        messages.push(sent.message()[LENGTH_BYTES..].to_vec());
    }
    messages.chunks(4).chain(blocks.chunks(1)).map(<[_]>::to_vec).collect()
}

pub fn feed_frames(pieces: &Pieces) {
    for mut bytes in assemble(pieces).into_iter().chain(pieces.clone()) {
        let holds = bytes.last().map_or(0, |&last| Mask::from(last));
        let Ok(mut block) = Block::parse(&mut bytes) else { continue };
        let all = (0..block.header.labels.len()).fold(0, |all, sample| all | 1 << sample);
        _ = block.decode(holds & all, !holds & all, &mut Vec::new(), |_, _, _| Ok::<_, ()>(()));
        for sample in 0..block.header.labels.len() {
            let span = block.header.span(sample);
            assert!(block.decoded(sample).is_none_or(|bytes| bytes.len() as u64 == span.end - span.start));
        }
    }
}

/// Also shows a sender the requests for what is missing.
fn assemble(messages: &Pieces) -> Pieces {
    let (mut assembler, mut blocks) = (Assembler::default(), Vec::new());
    let mut sent =
        SentBlock::new(BlockId { sender: Incarnation(0), number: 0 }, &[1; 10_000], &Pool::default());
    for (seconds, message) in (0..).zip(messages) {
        let (now, message) = (Duration::from_secs(seconds), resealed(message));
        let frames = frames(message.get(1..).unwrap_or_default()).flatten();
        blocks.extend(frames.filter_map(|frame| assembler.accept(now, frame, &Pool::default())));
        assembler.answered(..);
        for request in assembler.requests() {
            sent.repair(&request, RepairMode::Parity);
        }
    }
    blocks
}

const CHECKSUM_BYTES: usize = 8;
const MANIFEST_MAGIC_BYTES: usize = 20;
/// The digest, the sizes, the width of a slot and the salt of their checksums.
type SummaryHead = ([u8; 32], SizeProfile, usize, u64);

/// Only to tell where a slot's value ends, since its checksum leaves out the padding.
#[derive(Deserialize)]
#[expect(dead_code)]
enum ManifestSlot {
    Inline(u64, Option<u64>, [u8; 32], Vec<u8>, Option<(usize, u64, u64, Vec<u8>)>),
    Spilled(u64, usize),
}

/// The magic line, each slot and the summary, without checksums.
pub fn manifest_examples() -> Vec<Pieces> {
    let dir = tempfile::tempdir().expect("there is room for scratch files");
    let (synthetic, folder) = (Synthetic::new(5, 20, 1.0, 0), dir.path().join("c"));
    synthetic.write_folder(&folder).expect("the corpus can be written");
    let cut_up = |(name, location): (&str, Location)| {
        let path = dir.path().join(name);
        reshuffle_corpus::index(&location, &path, &IndexOptions::vetted_by(vetter), &|_| {})
            .expect("it can be indexed");
        let bytes = fs::read(path).expect("it was just written");
        let (rest, length) = bytes.split_last_chunk().expect("it ends in its summary's length");
        let (rest, summary) = rest.split_at(rest.len() - u64::from_le_bytes(*length) as usize);
        let (magic, slots) = rest.split_at(MANIFEST_MAGIC_BYTES);
        let ((_, _, slot_bytes, _), _) =
            take_from_bytes::<SummaryHead>(&summary[CHECKSUM_BYTES..]).expect("a summary");
        let parts = slots.chunks(slot_bytes).chain([summary]).map(|part| part[CHECKSUM_BYTES..].to_vec());
        std::iter::once(magic.to_vec()).chain(parts).collect()
    };
    [("folder", Location::Folder(folder)), ("synthetic", Location::Synthetic(synthetic))].map(cut_up).into()
}

pub fn feed_manifest(pieces: &Pieces) {
    let [magic, slots @ .., summary] = &pieces[..] else { return };
    let head =
        take_from_bytes::<SummaryHead>(summary).map(|((_, _, slot_bytes, salt), _)| (slot_bytes, salt));
    let (slot_bytes, salt) = head.unwrap_or_default();
    let sealed =
        |body: &[u8], seed| [&XxHash3_64::oneshot_with_seed(seed, body).to_le_bytes(), body].concat();
    let mut bytes = magic.clone();
    for (sample, slot) in (0..).zip(slots) {
        let padding = take_from_bytes::<ManifestSlot>(slot).map_or(0, |(_, padding)| padding.len());
        let mut slot = sealed(&slot[..slot.len() - padding], salt.wrapping_add(sample));
        slot.resize(slot_bytes.min(1 << 14), 0);
        bytes.extend(slot);
    }
    bytes.extend(sealed(summary, 0));
    bytes.extend((CHECKSUM_BYTES as u64 + summary.len() as u64).to_le_bytes());

    let file = tempfile::NamedTempFile::new().expect("there is room for scratch files");
    fs::write(&file, bytes).expect("there is room for scratch files");
    let Ok(manifest) = Manifest::open(file.path()) else { return };
    for sample in (0..8).chain([manifest.sizes().samples() - 1]) {
        manifest.size(SampleId(sample));
        if let Ok(label) = manifest.label(SampleId(sample)) {
            let key = String::from_utf8_lossy(&label.key).into_owned();
            assert!(
                Path::new(&key).is_relative() && key.split('/').all(|part| part != ".."),
                "{key} escapes"
            );
        }
    }
}

const JOB: JobId = JobId([1; 16]);
const CELL_BYTES: usize = 8;
const RECORD_PREFIX_BYTES: usize = 12;

/// The header, the data file, and then the fields of each record.
pub fn store_examples() -> Vec<Pieces> {
    let disk = MemoryDisk::new();
    let mut store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).expect("an empty disk opens");
    for sample in 0..12 {
        put(&mut store, sample);
        store.remove(u64::from(sample / 2));
    }
    store.sync().expect("the disk works");
    let Snapshot { data, index, header } = disk.snapshot();
    let (mut pieces, mut rest) = (vec![header, data], &index[..]);
    while let Some(&cells) = rest.first() {
        let (record, later) = rest.split_at(usize::from(cells.max(1)) * CELL_BYTES);
        pieces.extend(record.get(RECORD_PREFIX_BYTES..).map(<[u8]>::to_vec));
        rest = later;
    }
    vec![pieces]
}

pub fn feed_store(pieces: &Pieces) {
    let [header, data, records @ ..] = &pieces[..] else { return };
    let mut index = Vec::new();
    for fields in records {
        let mut fields = fields.clone();
        fields.resize(
            (RECORD_PREFIX_BYTES + fields.len()).next_multiple_of(CELL_BYTES) - RECORD_PREFIX_BYTES,
            0,
        );
        let (start, cells) =
            ((index.len() / CELL_BYTES) as u64, ((RECORD_PREFIX_BYTES + fields.len()) / CELL_BYTES) as u32);
        let guard = XxHash3_64::oneshot_with_seed(start, &cells.to_le_bytes()) as u32;
        index.extend((guard << 20 | cells).to_le_bytes());
        index.extend(XxHash3_64::oneshot_with_seed(start, &fields).to_le_bytes());
        index.extend(fields);
    }
    let disk = MemoryDisk::new();
    disk.restore(&Snapshot { data: data.clone(), index, header: header.clone() });
    let open = || BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 2);
    let Ok(mut store) = open() else { return };

    // Whatever it believed must be true, and must stay so while the store is used.
    (100..103).for_each(|sample| put(&mut store, sample));
    store.shrink_to(store.used_bytes()).expect("the disk works");
    store.sync().expect("the disk works");
    let held: Vec<_> = store.samples().collect();
    let mut store = open().expect("a store that opened once opens again");
    assert_eq!(Vec::from_iter(store.samples()), held);
    for (sample, _) in held {
        let location = store.locate(sample).expect("a held sample has a place");
        assert!(
            disk.read_extents(&location.extents).is_some_and(|bytes| blake3::hash(&bytes) == location.hash)
        );
    }
}

fn put(store: &mut BlockingStore, sample: u32) {
    let bytes = vec![sample as u8 % 2; sample as usize % 7 * 3];
    store.put(&Label::of(sample.into(), "key", &bytes), &bytes).expect("the disk works");
}
