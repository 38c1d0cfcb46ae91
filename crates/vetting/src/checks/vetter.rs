//! Runs the checks, each at the stage of indexing that has what it needs.

use std::{collections::BTreeSet, num::NonZeroU32, path::PathBuf, sync::Mutex};

use reshuffle_corpus::{
    CorpusError, Selection,
    vet::{
        ByHolders, DoubtKind, Exclusions, FileKind, Filter, LaterChecks, ListedCorpus, Outside, ReadCorpus,
        Source, Verdict, Vetted, Vetter,
    },
};

use super::{
    Vetting,
    checksums::unlisted_checksums,
    copies,
    counts::{Counts, find_cut},
    held_out, listed_files,
    mds_indexes::MdsIndexes,
    numbering,
    other_configs::Configs,
    outer_lists::OuterLists,
    saved_states, strays, token_indexes,
    unlisted_indexes::{Clue, unlisted_indexes},
};

pub fn vetter(selection: &Selection) -> Box<dyn Vetter> {
    Box::new(Checks { selection: selection.clone(), ..Default::default() })
}

#[derive(Default)]
struct Checks {
    selection: Selection,
    clues: Mutex<BTreeSet<Clue>>,
    first_tar: Mutex<Option<Vec<u8>>>,
    outer_lists: OuterLists,
}

impl Vetter for Checks {
    fn note(&self, path: &[u8]) {
        if let Some(clue) = Clue::of(path, self.selection.format) {
            self.clues.lock().unwrap().insert(clue);
        }
        if FileKind::by_name(path) == FileKind::Tar {
            let mut first = self.first_tar.lock().unwrap();
            *first = first.take().into_iter().chain([path.into()]).min();
        }
    }

    fn look_outside(
        &mut self,
        source: &dyn Source,
        typed_paths: &[PathBuf],
        exclude: &Filter,
    ) -> Result<Outside, CorpusError> {
        self.outer_lists = OuterLists::find(source, &self.selection, typed_paths)?;
        let fingerprint = (self.outer_lists.fingerprint())
            .wrapping_add(unlisted_checksums(source, self.first_tar.get_mut().unwrap().as_deref())?)
            .wrapping_add(unlisted_indexes(source, self.clues.get_mut().unwrap(), exclude)?);
        Ok(Outside { fingerprint, excluded: self.outer_lists.excluded.clone() })
    }

    fn exclusions_and_token_bytes(
        &self,
        corpus: ListedCorpus,
    ) -> Result<(Exclusions, Option<NonZeroU32>), CorpusError> {
        let corpus = &Vetting { corpus, outer_lists: &self.outer_lists };
        let token_type = token_indexes::stated_type(corpus, &token_indexes::read(corpus)?)?;
        Ok((
            listed_files::exclusions(corpus, &listed_files::read(corpus)?),
            token_type.and_then(|it| it.width()),
        ))
    }

    /// Missing shards come last, since the flag that allows them must hide no other doubt.
    fn check_listing<'a>(&'a self, corpus: ListedCorpus<'a>) -> Result<Vetted<'a>, CorpusError> {
        let corpus = &Vetting { corpus, outer_lists: &self.outer_lists };
        let (mut lists, indexes) = (listed_files::read(corpus)?, token_indexes::read(corpus)?);
        let (numbered, configs) = (numbering::read(corpus), listed_files::configs(&mut lists));
        let token_type = token_indexes::stated_type(corpus, &indexes)?;
        let token_bytes = token_type.and_then(|it| it.width());
        let checks: [&dyn Fn() -> Verdict; 12] = [
            &|| Ok(held_out::find_linked(corpus.source, corpus.files, corpus.validation, corpus.train_on)),
            &|| Ok(listed_files::find_unwanted(corpus, &lists)),
            &|| Ok(token_indexes::find_contradicted(corpus, &indexes, token_bytes)),
            &|| strays::find(corpus, listed_files::card_names_tables(&lists)),
            &|| Ok(strays::find_checksums(corpus)),
            &|| Ok(numbering::find_doubled(corpus, &numbered)),
            &|| Ok(copies::find_linked(corpus)),
            &|| copies::find(corpus),
            &|| saved_states::find_stale(corpus),
            &|| Ok(listed_files::find_missing(corpus, &lists)),
            &|| Ok(token_indexes::find_missing(corpus, &indexes)),
            &|| numbering::find_gap(corpus, &numbered),
        ];
        let doubt = checks.iter().find_map(|check| check().transpose()).transpose()?;
        let of_tokens = token_type.map(|it| format!("the tokens are {it}, as their files say"));
        let notices = configs.notice().into_iter().chain(of_tokens).collect();
        let exclusions = listed_files::exclusions(corpus, &lists);
        let counts = listed_files::counts(corpus, &lists).with_stats(corpus)?;
        let mds_indexes =
            if corpus.has_mds_index { MdsIndexes::default() } else { MdsIndexes::read(corpus)? };
        let check_samples =
            Box::new(move |read: ReadCorpus| check_samples(read, &counts, &configs, &mds_indexes));
        Ok(Vetted { doubt, notices, exclusions, token_bytes, later: Box::new(*corpus), check_samples })
    }
}

impl LaterChecks for Vetting<'_> {
    fn refuse_held_out(&self) -> Result<(), CorpusError> {
        let ListedCorpus { source, files, selection, validation, train_on, .. } = self.corpus;
        let is_decided = |path: &[u8]| validation.matches(path) || train_on.matches(path);
        held_out::refuse(source.location(), files, selection.format, is_decided)
    }

    fn check_checksums(
        &self,
        notices: &mut Vec<String>,
        is_wanted: &dyn Fn() -> Result<bool, CorpusError>,
        by_holders: ByHolders,
    ) -> Verdict {
        let mut checksums = self.read_checksums()?;
        notices.append(&mut checksums.notices);
        if is_wanted()? { self.find_wrong_checksum(&checksums, by_holders) } else { Ok(None) }
    }
}

fn check_samples(read: ReadCorpus, counts: &Counts, configs: &Configs, mds_indexes: &MdsIndexes) -> Verdict {
    let ReadCorpus { source, files, exclusions, spent, earlier_doubt, is_waived, hashes_of, meter } = read;
    let repeated = match earlier_doubt {
        Some(doubt) => doubt.filter(|it| it.kind == DoubtKind::Doubled).cloned(),
        None => configs.find_repeated(source, files, hashes_of)?,
    };
    let shards = files.iter().filter(|it| !is_waived(&it.file.path) && !spent.contains(&it.file.path));
    let is_unproven = earlier_doubt.is_none_or(|it| it.is_some());
    let contradicted = mds_indexes.find_contradicted(source, shards, is_unproven, meter)?;
    let short = counts.find_short(source, files, exclusions);
    Ok(short.or_else(|| find_cut(source, files, is_waived)).or(repeated).or(contradicted))
}
