//! Holds token files to the files beside them that give their type and length: Megatron's and fairseq's `.idx`,
//! and datatrove's `.ds.metadata`.

use super::{Vetting, if_readable};
use crate::{
    CorpusError,
    doubt::{Doubt, DoubtKind},
    file_kind::TOKEN_INDEXES,
    formats::{Input, TokenIndex},
    parallel::on_threads,
    source::File,
};

/// An index, and the token file that it is named after.
pub struct Pair {
    index_path: Vec<u8>,
    tokens_path: Vec<u8>,
    /// `None` if the file is no such index.
    index: Option<TokenIndex>,
}

/// Sorted by path.
pub fn read(corpus: &Vetting) -> Result<Vec<Pair>, CorpusError> {
    if corpus.selection.window.is_none() {
        return Ok(Vec::new());
    }
    let renamed = |path: &[u8], old: &str, new: &str| {
        Some([path.strip_suffix(old.as_bytes())?, new.as_bytes()].concat())
    };
    let read = |input: Input| {
        let index_path = input.file.path.clone();
        let tokens_path =
            TOKEN_INDEXES.iter().find_map(|(tokens, index)| renamed(&index_path, index, tokens));
        let Some(tokens_path) = tokens_path.filter(|path| !corpus.exclude.matches(path)) else {
            return Ok(None);
        };
        Ok(Some(Pair { index_path, tokens_path, index: if_readable(TokenIndex::read(input))?.flatten() }))
    };
    let read_beside = |file: &File| {
        let path = TOKEN_INDEXES.iter().find_map(|(tokens, index)| renamed(&file.path, tokens, index));
        match path.map(|path| corpus.source.companion(&path)).transpose()?.flatten() {
            Some((source, index)) => read(Input::new(&*source, &index, corpus.meter)),
            None => Ok::<_, CorpusError>(None),
        }
    };
    let threads = corpus.source.useful_concurrency();
    let pairs = if corpus.source.is_a_whole_folder() {
        on_threads(
            threads,
            corpus
                .records
                .iter()
                .filter(|file| corpus.file(&file.path).is_none())
                .map(|file| corpus.input(file))
                .collect(),
            read,
        )?
    } else {
        on_threads(threads, corpus.files.iter().collect(), read_beside)?
    };
    let mut pairs = Vec::from_iter(pairs.into_iter().flatten());
    pairs.sort_by(|a, b| a.index_path.cmp(&b.index_path));
    Ok(pairs)
}

pub fn find_contradicted(corpus: &Vetting, pairs: &[Pair]) -> Option<Doubt> {
    let token_bytes = u64::from(corpus.selection.window?.token_bytes.get());
    pairs.iter().find_map(|pair| {
        let (index_name, name) = (corpus.source.name(&pair.index_path), corpus.source.name(&pair.tokens_path));
        let Some(index) = &pair.index else {
            let is_in_corpus = corpus.source.is_a_whole_folder() && !corpus.exclude.matches(&pair.index_path);
            let problem = "is damaged, or is not the index of a token file";
            return is_in_corpus.then(|| Doubt::new(DoubtKind::Damaged, index_name, problem));
        };
        let bytes = corpus.file(&pair.tokens_path)?.stamp.bytes;
        if let Some(problem) = index.token_type.and_then(|it| it.contradiction(token_bytes)) {
            return Some(Doubt::new(DoubtKind::TokenWidth, name, format!("{problem}, says {index_name}")));
        }
        let tokens = index.tokens.filter(|tokens| tokens.checked_mul(token_bytes) != Some(bytes))?;
        let problem = format!(
            "is truncated or of another write: its {bytes} bytes are not the {tokens} tokens that {index_name} \
             counts, at --token-bytes {token_bytes}"
        );
        Some(Doubt::new(DoubtKind::Damaged, name, problem))
    })
}

pub fn find_missing(corpus: &Vetting, pairs: &[Pair]) -> Option<Doubt> {
    // datatrove also writes the total of a folder as the metadata of a file that never existed.
    let mut indexes = pairs.iter().filter(|pair| pair.index.is_some() && pair.index_path.ends_with(b".idx"));
    let pair = indexes.find(|pair| corpus.file(&pair.tokens_path).is_none())?;
    let problem = format!("is missing, though {} is its index", corpus.source.name(&pair.index_path));
    Some(Doubt::new(DoubtKind::MissingShard, corpus.source.name(&pair.tokens_path), problem))
}
