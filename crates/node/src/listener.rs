//! Where workers dial this node, under `--transport peers`.

use reshuffle_wire::{message, peer::Listening};

use crate::{LinkId, Outbox};

pub struct Listener {
    link: LinkId,
    /// Absent until it is open.
    address: Option<String>,
}

impl Listener {
    pub fn open(out: &mut Outbox) -> Self {
        Self { link: out.listen(), address: None }
    }

    /// Asks for no more news of the address.
    pub fn close(&self, out: &mut Outbox) {
        out.close(self.link);
    }

    pub fn is(&self, link: LinkId) -> bool {
        self.link == link
    }

    /// Takes a message on its link. A node that cannot listen exits.
    pub fn receive(&mut self, body: &[u8], out: &mut Outbox) {
        match message::decode(body).map_or_else(|error| Err(error.to_string()), |Listening(outcome)| outcome)
        {
            Ok(address) => {
                tracing::info!(address, "listening for workers");
                self.address = Some(address);
            }
            Err(cause) => out.fail(format!(
                "cannot listen for workers: {cause}; check --interface and --port-for-workers"
            )),
        }
    }

    pub fn address(&self) -> Option<&String> {
        self.address.as_ref()
    }
}
