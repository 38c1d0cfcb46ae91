//! A *half* is a block of two packets, less one. Most seats of a braid use only one of a tick's two packets, and so does a
//! worker with two seats in a ring. The block crosses the link once, whole, and its relay cuts it for them.
//!
//! A half is a block like any other, with all the labels, so a worker has nothing to pair or to wait for. A block of several
//! frames stays whole, since its parity is of all its bytes. See `journal/halves-of-a-block.md`.

use bytes::Bytes;

use crate::{
    block::Header,
    frame::{BlockId, Frame, MAX_FRAME_BYTES, Sharding, frames},
    message::{LENGTH_BYTES, decode_head},
    relay::{FromRelay, frames_head},
};

/// Naming the takers of halves costs the link up to 4 bytes, which from here on is under half a percent.
const LEAST_PAYLOAD_BYTES: usize = 1 << 10;

/// One message of frames, in two pieces so that most of its packet is shared with the whole block.
#[derive(Clone)]
pub struct Half {
    pub head: Bytes,
    pub tail: Bytes,
}

/// Whether a sender names those receivers of such a block that take only half of it.
pub fn is_worth_halving(sharding: Sharding, payload_bytes: usize) -> bool {
    sharding.is_anonymous() && payload_bytes >= LEAST_PAYLOAD_BYTES
}

impl Half {
    /// The half with the first packet, and that with the second. Absent unless the message of frames is one intact frame,
    /// with a block that has halves.
    pub fn both_of(message: &Bytes) -> Option<[Self; 2]> {
        let (_, framed) = decode_head::<FromRelay>(message.get(LENGTH_BYTES..)?).ok()?;
        let frame = frames(framed).next()?.ok()?;
        // A half gets a checksum of its own, which must not cover up for damage.
        if !frame.sharding.is_anonymous() || frame.bytes.len() < framed.len() || !frame.is_intact() {
            return None;
        }
        let (header, payload_at) = Header::parse(frame.content()).ok()?;
        let (payload, ranges) = (message.slice_ref(&frame.content()[payload_at..]), header.packet_ranges());
        let [first, second] = header.write_halves()?;
        Some([
            Self::new(&first, payload.slice(ranges[0].clone()))?,
            Self::new(&second, payload.slice(ranges[1].clone()))?,
        ])
    }

    fn new(header: &[u8], mut packet: Bytes) -> Option<Self> {
        let sharding = Sharding::for_lossless_link(header.len() + packet.len(), header.len());
        sharding.is_anonymous().then_some(())?;
        // The head has all that the checksum covers.
        let start = packet.split_to(packet.len().min(MAX_FRAME_BYTES));
        let mut head = frames_head(sharding.framed_bytes());
        let frame_at = head.len();
        head.reserve_exact(sharding.header_bytes() + header.len() + start.len());
        head.resize(frame_at + sharding.header_bytes(), 0);
        head.extend_from_slice(header);
        head.extend_from_slice(&start);
        Frame::finish(&mut head[frame_at..], BlockId::default(), sharding, 0);
        Some(Self { head: head.into(), tail: packet })
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use reshuffle_plan::{Label, MAX_PAYLOAD_BYTES, Mask, SampleId};

    use super::*;
    use crate::{block, pool::Pool, repair::SentBlock};

    fn header(sizes: &[u64], packets: &[Mask], stripe: u32) -> Header {
        let label = |(id, &size)| Label { size, ..Label::of(SampleId(id), format!("key{id}"), &[]) };
        Header::new((0..).zip(sizes).map(label).collect(), packets.into(), stripe)
    }

    fn encode(header: &Header) -> Vec<u8> {
        let content = |sample: usize, offset, into: &mut [u8]| {
            into.iter_mut()
                .zip(offset..)
                .for_each(|(byte, at)| *byte = (at * (sample as u64 + 3) % 251) as u8);
            Ok::<_, Infallible>(())
        };
        block::encode(header, &mut vec![], &mut vec![], content).unwrap().to_vec()
    }

    fn message(block: &[u8], sharding: Sharding) -> Bytes {
        SentBlock::sharded(BlockId::default(), block, sharding, &Pool::default()).message().clone()
    }

    fn in_one_frame(block: &[u8]) -> Bytes {
        message(block, Sharding::for_lossless_link(block.len(), 0))
    }

    #[test]
    fn a_half_is_an_intact_frame_with_all_labels_and_one_packet_of_the_same_stripe() {
        for longest in [0, 600, 4000, 8700, 9000, 100_000, MAX_PAYLOAD_BYTES * 3 / 4] {
            let first = header(&[longest / 2, longest, 0, longest / 3, 200], &[0b00011, 0b01100], 0);
            for stripe in 0..first.stripes() {
                let mut whole = first.clone();
                whole.stripe = stripe;
                let block = encode(&whole);
                let payload = &block[block.len() - whole.payload_bytes()..];
                for (packet, half) in Half::both_of(&in_one_frame(&block)).unwrap().iter().enumerate() {
                    let message = [&half.head[..], &half.tail].concat();
                    let (_, framed) = decode_head::<FromRelay>(&message[LENGTH_BYTES..]).unwrap();
                    let frame = frames(framed).next().unwrap().unwrap();
                    assert!(
                        frame.is_intact() && [&frames_head(framed.len()), frame.bytes].concat() == message
                    );

                    let (header, payload_at) = Header::parse(frame.content()).unwrap();
                    assert_eq!(
                        (&header.labels, &header.packets[..]),
                        (&whole.labels, &[whole.packets[packet]][..])
                    );
                    assert_eq!((header.stripes(), header.span(1)), (whole.stripes(), whole.span(1)));
                    assert!(frame.content()[payload_at..] == payload[whole.packet_ranges()[packet].clone()]);
                    assert!(encode(&header) == frame.content());
                }
            }
        }
    }

    #[test]
    fn any_other_block_stays_whole() {
        let of = |size, packets: &[Mask]| encode(&header(&[size; 3], packets, 0));
        let block = of(20_000, &[0b011, 0b110]);
        let mut damaged = in_one_frame(&block).to_vec();
        damaged[50] ^= 1;
        let others = [
            damaged.into(),
            message(&block, Sharding::of(block.len())),
            in_one_frame(&of(20_000, &[0b011])),
            in_one_frame(&of(20_000, &[0b011, 0b110, 0b100])),
            // Its joint hash needs both packets.
            in_one_frame(&of(10, &[0b011, 0b110])),
            Bytes::new(),
        ];
        assert!(Half::both_of(&in_one_frame(&block)).is_some());
        assert!(others.iter().all(|message| Half::both_of(message).is_none()));
    }
}
