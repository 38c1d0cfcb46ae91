//! Holds token files to the files beside them that give their type and length: Megatron's and fairseq's `.idx`,
//! and datatrove's `.ds.metadata`.

use std::num::NonZeroU32;

use reshuffle_corpus::{
    CorpusError,
    vet::{
        Doubt, DoubtKind, File, FileKind, FormatError, Input, TOKEN_INDEXES, TokenHeader, TokenIndex,
        TokenType, no_width, on_threads,
    },
};
use rustc_hash::FxHashMap;

use super::{Vetting, if_readable};

/// NumPy reads no longer header than 10,000 bytes, and the others are shorter.
const HEADER_BYTES: u64 = 16 << 10;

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
        let Some(tokens_path) =
            tokens_path.filter(|it| corpus.file(it).is_some() || !corpus.exclude.excuses(it))
        else {
            return Ok(None);
        };
        Ok(Some(Pair {
            index_path,
            tokens_path,
            index: if_readable(corpus.source, TokenIndex::read(input))?.flatten(),
        }))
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

/// Without `--token-bytes`, each file must give the type, by its index or its header, and all the same width.
pub fn stated_type(corpus: &Vetting, pairs: &[Pair]) -> Result<Option<TokenType>, CorpusError> {
    if corpus.selection.window.is_none_or(|window| window.token_bytes.is_some()) {
        return Ok(None);
    }
    let by_index: FxHashMap<_, _> =
        pairs.iter().filter_map(|pair| Some((&pair.tokens_path, pair.index.as_ref()?.token_type?))).collect();
    let type_of = |file: &File| match by_index.get(&file.path) {
        Some(&stated) => Ok(stated),
        None => {
            let start = corpus.input(file).read(0..file.stamp.bytes.min(HEADER_BYTES))?;
            Ok(TokenHeader::parse(&start, file.stamp.bytes)?.ok_or_else(no_width)?.token_type)
        }
    };
    let name = |file: &File| corpus.source.name(&file.path);
    let mut types = on_threads(corpus.source.useful_concurrency(), corpus.files.iter().collect(), |file| {
        type_of(file).map(|it| (file, it)).map_err(|it: FormatError| it.about(name(file), FileKind::Tokens))
    })?;
    types.sort_by_key(|(file, _)| &file.path);
    let Some(&(first, stated)) = types.first() else { return Ok(None) };
    let (file, problem) = match types.iter().find(|(_, it)| it.bytes != stated.bytes) {
        Some(&(file, other)) => (file, format!("holds {other}, but {} holds {stated}", name(first))),
        None if stated.width().is_none() => (first, format!("holds {stated}, and no tokens")),
        // No token is negative, so the unsigned type reads the files of both.
        None => return Ok(types.iter().map(|(_, it)| *it).find(|it| it.is_unsigned()).or(Some(stated))),
    };
    Err(CorpusError::unusable(name(file), problem, "leave it out with --exclude"))
}

pub fn find_contradicted(corpus: &Vetting, pairs: &[Pair], stated: Option<NonZeroU32>) -> Option<Doubt> {
    let token_bytes = u64::from(corpus.selection.window?.token_bytes.or(stated)?.get());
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
