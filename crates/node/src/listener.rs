//! Where workers dial this node, under `--transport peers`.

use reshuffle_wire::{message, peer::Listening};

use crate::{LinkId, Outbox};

pub(crate) enum Listener {
    Opening(LinkId),
    Open(String),
}

impl Listener {
    pub fn open(out: &mut Outbox) -> Self {
        Self::Opening(out.listen())
    }

    pub fn is(&self, link: LinkId) -> bool {
        matches!(self, Self::Opening(own) if *own == link)
    }

    /// Takes the message on its link. A node that cannot listen exits.
    pub fn receive(&mut self, body: &[u8], out: &mut Outbox) {
        match message::decode(body).map_or_else(|error| Err(error.to_string()), |Listening(outcome)| outcome)
        {
            Ok(address) => {
                tracing::info!(address, "listening for workers");
                *self = Self::Open(address);
            }
            Err(cause) => out.fail(format!(
                "cannot listen for workers: {cause}; check --interface and --port-for-workers"
            )),
        }
    }

    pub fn address(&self) -> Option<&String> {
        if let Self::Open(address) = self { Some(address) } else { None }
    }
}
