//! The malformed JSONL lines that a manifest leaves out.

use super::{format::Origin, parts::key_under, read::Manifest};
use crate::key::{SampleName, printable};

const KEYS_A_LINE: usize = 100;

impl Manifest {
    /// The keys that the rows would have had.
    pub(crate) fn keys_of_bad_rows(&self) -> Vec<Vec<u8>> {
        if let Origin::Files(files) = self.origin() {
            let by_file = files.findings.bad_rows.iter();
            return by_file
                .flat_map(|(path, rows)| rows.iter().map(|&row| SampleName::Row(row).key(path)))
                .collect();
        }
        let parts = self.parts().iter();
        parts
            .flat_map(|part| {
                part.manifest.keys_of_bad_rows().into_iter().map(|key| key_under(&part.name, &key))
            })
            .collect()
    }

    /// Prints all of their keys. `source` is the name under which this manifest joins a job, if it does.
    pub fn warn_of_bad_rows(&self, source: Option<&str>) {
        let keys = self.keys_of_bad_rows();
        for some in keys.chunks(KEYS_A_LINE) {
            let shown =
                |key: &Vec<u8>| printable(&source.map_or_else(|| key.clone(), |name| key_under(name, key)));
            let listed = Vec::from_iter(some.iter().map(shown)).join(", ");
            tracing::warn!("leaving out malformed rows ({} in all): {listed}", keys.len());
        }
    }
}
