//! What a braid sends in one tick, and who hears which of it.

use smallvec::SmallVec;

use super::{Braids, Reader, Time, at};
use crate::{Broadcast, Mask, WorkerIx, bits};

impl Braids<'_> {
    /// The packets of a braid that is `now` ticks old. Absent if they are all holes. `listener` gives a reader's worker, if
    /// that takes blocks.
    ///
    /// The block names all the braid's samples, since a seat may make any of them from its packets and stored XORs.
    pub fn block(
        &self,
        braid: u32,
        now: Time,
        listener: impl Fn(Reader) -> Option<WorkerIx>,
    ) -> Option<Broadcast> {
        let (shape, mut block) = (self.shape(), Broadcast::default());
        let mut bit_of = SmallVec::<[Mask; 8]>::new();
        for member in (0..shape.roles()).map(|role| self.member(role, braid)) {
            bit_of.push(Mask::from(member.is_some()) << block.samples.len());
            block.samples.extend(member);
        }
        let of_roles = SmallVec::<[Mask; 4]>::from_iter(at(shape.packets(), now));
        let without_holes = of_roles.iter().map(|&packet| bits(packet).map(|role| bit_of[role]).sum());
        block.packets.extend(without_holes.filter(|&packet: &Mask| packet != 0));
        block.packets.first()?;

        // For each packet, the receivers that have a seat which hears it.
        let mut hearers = [0; 2];
        for (number, seat) in shape.seats().iter().enumerate() {
            let heard = || at(&seat.hears, now);
            let Some(worker) = heard().next().and_then(|_| listener(self.reader(number, braid))) else {
                continue;
            };
            let place = block.receivers.iter().position(|&it| it == worker).unwrap_or_else(|| {
                block.receivers.push(worker);
                block.receivers.len() - 1
            });
            for (hearers, &packet) in hearers.iter_mut().zip(&of_roles) {
                *hearers |= Mask::from(heard().any(|it| it == packet)) << place;
            }
        }
        if of_roles.len() == 2 && block.packets.len() == 2 {
            block.takers_of_half = [hearers[0] & !hearers[1], hearers[1] & !hearers[0]];
        }
        Some(block)
    }
}
