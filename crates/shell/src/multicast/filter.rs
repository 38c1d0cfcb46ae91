//! A classic BPF program that makes the kernel drop the datagrams that do not list a worker.
//!
//! A worker's port carries about fifteen times what is meant for it. Dropped here, the rest is never copied
//! and takes no room in the socket's buffer.

use libc::{BPF_ABS, BPF_B, BPF_H, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET};
use reshuffle_multicast::datagram::{MAX_RECEIVERS, RECEIVER_COUNT_AT, RECEIVERS_AT, ReceiverId};
use socket2::SockFilter;

/// A filter on a UDP socket sees the UDP header first.
const PAYLOAD_AT: usize = 8;
const STEPS_A_RECEIVER: usize = 4;
const DROP_STEP: usize = MAX_RECEIVERS * STEPS_A_RECEIVER;
const KEEP_STEP: usize = DROP_STEP + 1;

/// Classic BPF has no loops, so each place in the list has its own steps. A load beyond the end of a datagram
/// drops it.
pub fn only_for(receiver: ReceiverId) -> Vec<SockFilter> {
    let mut steps = Vec::new();
    for place in 0..MAX_RECEIVERS {
        // A list that ends here has not named us, unless it is empty and so names everybody.
        steps.push(load(BPF_B, RECEIVER_COUNT_AT));
        steps.push(jump_if(place as u32, steps.len(), if place == 0 { KEEP_STEP } else { DROP_STEP }));
        steps.push(load(BPF_H, RECEIVERS_AT + place * size_of::<ReceiverId>()));
        steps.push(jump_if(receiver.into(), steps.len(), KEEP_STEP));
    }
    assert_eq!(steps.len(), DROP_STEP);
    steps.extend([keep_bytes(0), keep_bytes(u32::MAX)]);
    steps
}

fn load(width: u32, at: usize) -> SockFilter {
    SockFilter::new((BPF_LD | width | BPF_ABS) as u16, 0, 0, (PAYLOAD_AT + at) as u32)
}

fn jump_if(equals: u32, from_step: usize, to_step: usize) -> SockFilter {
    let skipped = u8::try_from(to_step - from_step - 1).expect("the program is short enough for its jumps");
    SockFilter::new((BPF_JMP | BPF_JEQ | BPF_K) as u16, skipped, 0, equals)
}

fn keep_bytes(bytes: u32) -> SockFilter {
    SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, bytes)
}

#[cfg(test)]
mod tests {
    use std::{net::UdpSocket, time::Duration};

    use reshuffle_multicast::datagram::{Opener, Sealer};
    use socket2::SockRef;

    use super::*;

    #[test]
    fn the_kernel_keeps_just_the_datagrams_that_list_the_worker() {
        const US: ReceiverId = 0x0203;
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(socket.local_addr().unwrap()).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        SockRef::from(&socket).attach_filter(&only_for(US)).unwrap();
        // The key's id follows the list, and looks like us.
        let mut sealer = Sealer::new(*[US.to_be_bytes(); 10].as_flattened().first_chunk().unwrap());
        let (mut opener, mut buffer) = (Opener::new(sealer.key(), US), [0; 200]);

        for others in 0..=MAX_RECEIVERS {
            let without_us = vec![US.swap_bytes(); others.max(1)];
            let mut with_us = vec![9; others];
            if let Some(last) = with_us.last_mut() {
                *last = US;
            }
            for receivers in [without_us, with_us] {
                let mut datagram = Vec::new();
                sealer.seal(&receivers, &[others as u8], &mut datagram);
                socket.send(&datagram).unwrap();
            }
            let length = socket.recv(&mut buffer).unwrap();
            assert_eq!(opener.open(&buffer[..length], &mut Vec::new()).unwrap().plaintext, [others as u8]);
        }
    }
}
