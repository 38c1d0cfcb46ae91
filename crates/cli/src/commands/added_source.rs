//! The flags that select an addition's samples: those that were given, on top of those of its source or its job.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    os::unix::ffi::OsStringExt,
    path::PathBuf,
};

use anyhow::{Result, bail, ensure};
use reshuffle_corpus::{Format, Manifest, NamedSource, Selection};
use reshuffle_plan::grid::Source;
use reshuffle_program::{
    corpus::{CorpusSpec, SelectionFlags},
    job_corpus::JobManifests,
};

pub struct AddedFlags {
    pub corpus: CorpusSpec,
    /// The globs that were not given for this addition alone.
    pub inherited: BTreeSet<String>,
    /// The source that it continues: the last of its name, or else the last at its place.
    pub follows: Option<usize>,
}

impl AddedFlags {
    /// `flags` may repeat the job's own, as they do under its settings file.
    pub fn of(
        source: &NamedSource,
        flags: &SelectionFlags,
        sources: &[Source],
        job: &JobManifests,
    ) -> Result<Self> {
        let (given, of_the_job) = (flags.of(&source.location), job.first().selection());
        let is_here = |number: &usize| job.location_of(*number).is_some_and(|it| it == given.location);
        let namesakes = Vec::from_iter((0..sources.len()).filter(|&it| sources[it].name == source.name()));
        if let Some(elsewhere) = namesakes.iter().find_map(|&it| job.location_of(it))
            && !namesakes.iter().any(is_here)
        {
            bail!(
                "the job's source {} is at {elsewhere}; give that place for its new files, or another name",
                source.name()
            );
        }
        let follows = namesakes.last().copied().or_else(|| (0..sources.len()).rfind(is_here));

        let has = |name: &str| !name.is_empty() && sources.iter().any(|it| it.name == name);
        let mut source = source.clone();
        source.format = flags.format_for(&source, has)?;
        let is_of_its_own_kind =
            source.format.is_some() || flags.general_format().is_some_and(|it| it != of_the_job.format);
        let earlier = match follows.and_then(|it| job.of_sources().nth(it)) {
            Some(manifest) => manifest.selection(),
            None => source.selection(&passed_on(of_the_job.clone(), is_of_its_own_kind), has, true),
        };
        let own =
            source.selection(&beyond(given.selection.clone(), &of_the_job, is_of_its_own_kind), has, false);
        let typed = &own.train_on - &source.selection(&of_the_job, has, true).train_on;
        let mut selection = own.on_top_of(earlier.clone());
        if selection.format == Format::Tokens {
            selection.window = selection.window.or(of_the_job.window);
        }

        let own_files = job.pinned().map_or(Ok(Vec::new()), |it| it.globs_within(&given.location))?;
        selection.exclude.extend(own_files.clone());
        let globs = [earlier, source.selection(&of_the_job, has, true)].map(|it| [it.exclude, it.validation]);
        let inherited = globs
            .into_iter()
            .flatten()
            .flatten()
            .chain(own_files)
            .chain(&selection.train_on - &typed)
            .collect();
        Ok(Self { corpus: CorpusSpec { selection, staging_root: None, ..given }, inherited, follows })
    }
}

/// Trainers look for the class at one depth in all keys of a mixture, and an addition cannot be undone.
pub fn refuse_classes_at_another_depth(first: &Manifest, added: &Manifest) -> Result<()> {
    let (ours, theirs) = (first.classes(), added.classes());
    let names = BTreeSet::from_iter(ours.names.split_terminator('/'));
    let are_the_jobs = !first.parts().is_empty() && theirs.names.split('/').all(|it| names.contains(it));
    // Folders such as images/ and labels/, which share no kind of file, are no classes.
    let mut folders = BTreeMap::<_, BTreeSet<_>>::new();
    for key in added.some_keys()?.into_iter().map(|it| PathBuf::from(OsString::from_vec(it))) {
        let folder = key.iter().nth(theirs.depth as usize).map(OsString::from);
        folders.entry(key.extension().map(OsString::from)).or_default().insert(folder);
    }
    let are_classes = folders.len() == 1 || folders.values().any(|it| it.len() > 1);
    ensure!(
        !are_classes || !are_the_jobs || ours.depth == theirs.depth + 1,
        "this source has the job's classes below {} folders, and the job's sources below {}, so its samples would get \
         no labels; name a folder that is laid out like theirs, or give --train-on '*' if they need none",
        theirs.depth,
        ours.depth - 1
    );
    Ok(())
}

/// What a new source takes from the job. A glob with a slash names a place in the corpus that the job began with.
fn passed_on(mut job: Selection, is_of_its_own_kind: bool) -> Selection {
    for globs in [&mut job.exclude, &mut job.validation, &mut job.train_on] {
        globs.retain(|glob| !glob.trim_start_matches("**/").contains('/'));
    }
    if is_of_its_own_kind { Selection { validation: job.validation, ..Selection::default() } } else { job }
}

/// Without what only repeats the job's settings, and so must not override those of one source.
fn beyond(mut given: Selection, job: &Selection, is_of_its_own_kind: bool) -> Selection {
    given.window = given.window.filter(|&it| Some(it) != job.window);
    if given.format == job.format {
        given.format = Format::Auto;
    }
    if given.columns == job.columns && !is_of_its_own_kind {
        given.columns.clear();
    }
    given
}
