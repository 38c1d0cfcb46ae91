//! One file of a source, as if it had another path.

use std::time::SystemTime;

use super::interface::{Companion, File, FileTime, Source};
use crate::{CorpusError, Location, file_kind::Sidecar, filter::Filter};

/// Whatever path is asked for, it reads `file`. It lists nothing.
pub struct Renamed<'a> {
    pub source: &'a dyn Source,
    pub file: &'a File,
}

impl Source for Renamed<'_> {
    fn location(&self) -> &Location {
        self.source.location()
    }

    fn list(&self, _: &Filter, _: &(dyn Fn(File) + Sync)) -> Result<(), CorpusError> {
        Ok(())
    }

    fn table_above(&self) -> Result<Option<(Sidecar, String)>, CorpusError> {
        Ok(None)
    }

    fn enclosing_folders(&self) -> Vec<(Box<dyn Source>, Vec<u8>)> {
        Vec::new()
    }

    fn is_a_whole_folder(&self) -> bool {
        false
    }

    fn companion(&self, _: &[u8]) -> Result<Option<Companion>, CorpusError> {
        Ok(None)
    }

    fn read_at(&self, _: &File, offset: u64, into: &mut [u8]) -> Result<bool, CorpusError> {
        self.source.read_at(self.file, offset, into)
    }

    fn written_at(&self, _: &[u8], by: FileTime) -> Result<SystemTime, CorpusError> {
        self.source.written_at(&self.file.path, by)
    }

    fn name(&self, _: &[u8]) -> String {
        self.source.name(&self.file.path)
    }

    fn useful_concurrency(&self) -> usize {
        self.source.useful_concurrency()
    }

    fn scan_bytes(&self) -> usize {
        self.source.scan_bytes()
    }
}
