use std::time::Duration;

use bytes::Bytes;
use proptest::prelude::*;
use twox_hash::XxHash3_64;

use super::*;
use crate::{
    frame::{Incarnation, MAX_FRAME_BYTES, Sharding, frames},
    message::{LENGTH_BYTES, decode_head},
    pool::Pool,
    relay::FromRelay,
};

/// Broadcasts one block to six receivers that each lose `loss_percent` of the frames, repairs it, and
/// returns how many frames the repair took.
fn deliver(block_bytes: usize, loss_percent: u64, mode: RepairMode, seed: u64) -> usize {
    let block: Vec<u8> = (0..block_bytes).map(|at| (at * 31 % 253) as u8).collect();
    let mut sent = SentBlock::new(BlockId { sender: Incarnation(1), number: 2 }, &block, &Pool::default());
    let mut receivers: Vec<_> = (0..6).map(|_| (Assembler::default(), None)).collect();
    let mut queue: Vec<(Option<usize>, Bytes)> = vec![(None, sent.message().clone())];
    let (mut round, mut draws, mut repair_frames) = (0, 0u64, 0);

    while receivers.iter().any(|(_, got)| got.is_none()) {
        assert!(round < 600, "repair never finished");
        for (only, message) in queue.drain(..) {
            let (_, tail) = decode_head::<FromRelay>(&message[LENGTH_BYTES..]).unwrap();
            for frame in frames(tail).map(Result::unwrap) {
                assert!(frame.bytes.len() <= MAX_FRAME_BYTES);
                repair_frames += usize::from(round > 0);
                for (index, (assembler, got)) in receivers.iter_mut().enumerate() {
                    draws += 1;
                    // A receiver that hears nothing at all cannot ask, so the first frame is spared.
                    let lost = frame.shard > 0
                        && XxHash3_64::oneshot_with_seed(seed, &draws.to_le_bytes()) % 100 < loss_percent;
                    if !lost && only.is_none_or(|only| only == index) {
                        *got = assembler.accept(Duration::ZERO, frame, &Pool::default()).or(got.take());
                    }
                }
            }
        }
        for (index, (assembler, _)) in receivers.iter_mut().enumerate() {
            assembler.answered(..);
            let answers = assembler.requests().into_iter().filter_map(|ask| sent.repair(&ask, mode));
            queue.extend(answers.map(|(recipients, message)| {
                ((recipients == RepairRecipients::Asker).then_some(index), message)
            }));
        }
        round += 1;
    }
    assert!(receivers.iter().all(|(_, got)| got.as_ref() == Some(&block)));
    repair_frames
}

#[test]
fn parity_costs_less_than_resending() {
    let total = |mode| (0..20).map(|seed| deliver(2_000_000, 1, mode, seed)).sum::<usize>();
    let (parity, resend) = (total(RepairMode::Parity), total(RepairMode::Resend));
    assert!(parity * 2 < resend, "{parity} parity frames against {resend} resent");
}

/// How many frames it takes to repair a block of one datagram, if that and the next `lost` are lost for all receivers.
fn frames_after_a_run_of_losses(receivers: usize, mut lost: usize) -> usize {
    let (id, pool) = (BlockId { sender: Incarnation(1), number: 2 }, Pool::default());
    let sharding = Sharding::for_datagrams(400, 7).unwrap();
    let mut sent = SentBlock::sharded(id, &[7; 400], sharding, &pool);
    let mut assemblers = Vec::from_iter((0..receivers).map(|_| Assembler::default()));
    for assembler in &mut assemblers {
        assembler.expect(Duration::ZERO, id, sharding, &pool);
    }
    let (mut repair_frames, mut repaired) = (0, 0);
    while assemblers.iter().any(|assembler| assembler.is_open(id)) {
        let mut answers = Vec::new();
        for (asker, assembler) in assemblers.iter_mut().enumerate() {
            assembler.answered(..);
            let answer = assembler.requests().pop().and_then(|ask| sent.repair(&ask, RepairMode::Parity));
            answers.extend(answer.map(|answer| (asker, answer)));
        }
        for (asker, (recipients, message)) in answers {
            for frame in frames(decode_head::<FromRelay>(&message[LENGTH_BYTES..]).unwrap().1) {
                repair_frames += 1;
                let hearers = match recipients {
                    RepairRecipients::Asker => asker..asker + 1,
                    RepairRecipients::AllReceivers if lost == 0 => 0..receivers,
                    RepairRecipients::AllReceivers => {
                        lost -= 1;
                        continue;
                    }
                };
                for assembler in &mut assemblers[hearers] {
                    let block =
                        assembler.accept(Duration::ZERO, frame.as_ref().unwrap().sent_by(id.sender), &pool);
                    repaired += usize::from(block == Some(vec![7; 400]));
                }
            }
        }
    }
    assert_eq!(repaired, receivers);
    repair_frames
}

#[test]
fn a_short_run_of_losses_is_not_repaired_for_each_of_many_receivers() {
    assert_eq!([0, 1, 2, 8].map(|lost| frames_after_a_run_of_losses(64, lost)), [1, 10, 10, 10]);
    assert_eq!([0, 1, 2].map(|lost| frames_after_a_run_of_losses(6, lost)), [1, 2, 8]);
}

#[test]
fn a_damaged_frame_counts_as_lost() {
    let sent = SentBlock::new(BlockId { sender: Incarnation(1), number: 2 }, &[5; 10_000], &Pool::default());
    let mut message = sent.message().to_vec();
    *message.last_mut().unwrap() ^= 1;
    let (_, tail) = decode_head::<FromRelay>(&message[LENGTH_BYTES..]).unwrap();
    let mut assembler = Assembler::default();
    assert!(
        frames(tail)
            .all(|frame| assembler.accept(Duration::ZERO, frame.unwrap(), &Pool::default()).is_none())
    );
    assert_eq!(assembler.requests()[0].missing, [1]);
}

#[test]
fn a_short_block_that_waits_for_repair_does_not_hold_a_long_ones_memory() {
    // A block under 16 KiB would not come from the pool at all.
    let sent = SentBlock::new(BlockId { sender: Incarnation(1), number: 2 }, &[5; 20_000], &Pool::default());
    let (_, tail) = decode_head::<FromRelay>(&sent.message()[LENGTH_BYTES..]).unwrap();
    let (mut assembler, mut frames) = (Assembler::default(), frames(tail).map(Result::unwrap));
    let pool = Pool::default();
    drop(pool.share(vec![0; 4 << 20]));
    assembler.accept(Duration::ZERO, frames.next().unwrap(), &pool);
    assembler.requests();
    let block = frames.find_map(|frame| assembler.accept(Duration::ZERO, frame, &pool)).unwrap();
    assert!(block == [5; 20_000] && block.capacity() < 60_000);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn every_receiver_ends_with_the_block(bytes in 1..300_000usize, loss in 0..8u64, resend: bool, seed: u64) {
        deliver(bytes, loss, if resend { RepairMode::Resend } else { RepairMode::Parity }, seed);
    }
}

#[test]
fn a_receiver_that_loses_most_datagrams_stops_asking_for_parity() {
    let rounds_of_parity = [false, true].map(|has_doubts| {
        let (id, pool) = (BlockId { sender: Incarnation(1), number: 2 }, Pool::default());
        let (sharding, mut assembler) = (Sharding::for_datagrams(40_000, 7).unwrap(), Assembler::default());
        let mut sent = SentBlock::sharded(id, &[7; 40_000], sharding, &pool);
        assembler.expect(Duration::ZERO, id, sharding, &pool);
        if has_doubts {
            assembler.doubt_datagrams(id);
        }
        let mut message = sent.message().clone();
        let asks_for_parity = |_: &u32| {
            let first = frames(decode_head::<FromRelay>(&message[LENGTH_BYTES..]).unwrap().1).next();
            assembler.accept(Duration::ZERO, first.unwrap().unwrap().sent_by(id.sender), &pool);
            assembler.answered(..);
            let request = assembler.requests().remove(0);
            message = sent.repair(&request, RepairMode::Parity).unwrap().1;
            request.parity_from != NO_PARITY
        };
        (0..10).take_while(asks_for_parity).count()
    });
    assert_eq!(rounds_of_parity, [2, 0]);
}
