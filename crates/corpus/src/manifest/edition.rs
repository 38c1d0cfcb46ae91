//! Tells apart the manifests that have one digest.

use serde::{Deserialize, Serialize};

use super::{format::Origin, read::Manifest};

/// A manifest's digest, and the stamps of its files. Mirrors are named by those, so a job's senders need one edition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    pub digest: [u8; 32],
    /// Absent if any will do.
    stamps: Option<u64>,
}

impl Edition {
    pub fn any(digest: [u8; 32]) -> Self {
        Self { digest, stamps: None }
    }

    pub fn admits(self, found: Self) -> bool {
        self.digest == found.digest && self.stamps.is_none_or(|it| Some(it) == found.stamps)
    }
}

impl Manifest {
    pub fn edition(&self) -> Edition {
        let sources = self.whole().parts().iter().map(|it| &it.manifest).chain([self.whole()]);
        let stamps =
            sources.map(|it| if let Origin::Files(it) = it.origin() { it.fingerprint as u64 } else { 0 });
        Edition { digest: self.digest(), stamps: Some(stamps.fold(0, u64::wrapping_add)) }
    }
}
