//! Makes a corpus of any kind ready for a sender: stages it, and opens it.

use std::{path::Path, sync::Arc};

use reshuffle_plan::SampleId;
use reshuffle_samples::Corpus;

use crate::{
    CorpusError, IndexProgress, Location, Manifest, NamedSource,
    hashing::IndexedFile,
    in_store::sources_in_a_store,
    manifest::{Entry, Files, Origin, StagedFile},
    mixture::{Joined, Member, staging_of, with_manifests},
    progress::ProgressMeter,
    reader::{FileCorpus, SyntheticCorpus},
    sharing::{Deal, Sharing, read_alone},
    source::{self, Patience, Storage},
    staging::{LEAST_FILE_BYTES, LockedFolder, StagingFolder, restore},
    view::ViewCorpus,
};

/// Completes the staging folder, so that a sender can start. It reads nothing that is staged already, so an
/// interrupted run resumes. Processes that share the folder take turns.
/// With `sharing`, it stages only this sender's share, and waits for no other sender.
pub fn stage(
    sharing: Option<&Sharing>,
    location: &Location,
    manifest: &Manifest,
    folder: &Path,
    patience: Patience,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<(), CorpusError> {
    let manifest = manifest.whole();
    if let Location::Mixture(sources) = location {
        if manifest
            .parts()
            .iter()
            .any(|it| matches!(it.manifest.origin(), Origin::Files(it) if !it.staged.is_empty()))
        {
            location.refuse_path_inside("the staging folder", folder)?;
        }
        let mut later = sharing.cloned();
        let parts = Vec::from_iter(with_manifests(sources, manifest)?.map(|(source, part)| {
            let folder = staging_of(source, &part.selection(), folder);
            (Sharing::next_for(&mut later, part), &source.location, part, folder)
        }));
        let stage_all = || {
            parts.iter().try_for_each(|(sharing, location, part, folder)| {
                stage(sharing.as_ref(), location, part, folder, patience, progress)
            })
        };
        return stage_all().or_else(|error| {
            if sharing.is_none() || !matches!(error, CorpusError::NoRoomToStage { .. }) {
                return Err(error);
            }
            // The sources are dealt together, so an earlier share may lie in any of their folders.
            for (sharing, location, part, folder) in parts.iter().filter(|it| it.3.is_dir()) {
                if let (Some(sharing), Origin::Files(files)) = (sharing, part.origin()) {
                    remove_an_earlier_share(
                        sharing,
                        files,
                        &StagingFolder::new(folder).lock_shared(location)?,
                    );
                }
            }
            stage_all()
        });
    }
    if manifest.is_all_dropped() {
        return Ok(());
    }
    let (Storage::Files(source), Origin::Files(files)) =
        (source::connect(location, patience)?, manifest.origin())
    else {
        return Ok(());
    };
    let progress = |so_far| {
        sharing.inspect(|sharing| sharing.note_staging_progress());
        progress(so_far);
    };
    let (folder, meter) = (StagingFolder::new(folder), ProgressMeter::new(&progress));
    folder.close();
    let share = sharing.map(|sharing| (sharing, Deal::of_indexed(files, sharing.loads())));
    let is_own =
        |it: &&StagedFile| share.as_ref().is_none_or(|(sharing, deal)| sharing.is_own(deal, &it.file.path));
    let needed = || files.staged.iter().filter(is_own).filter(|staged| !manifest.is_spent(&staged.file.path));
    let missing = || needed().filter(|staged| !folder.holds(&staged.copy)).collect::<Vec<_>>();
    if missing().is_empty() {
        return Ok(());
    }
    let stage = || {
        folder.free_abandoned_room();
        let locked =
            if sharing.is_some() { folder.lock_shared(location) } else { folder.lock(location, &meter) }?;
        if let Some(sharing) = sharing
            && locked.check_room(missing().iter().map(|it| it.copy.bytes + LEAST_FILE_BYTES).sum()).is_err()
        {
            remove_an_earlier_share(sharing, files, &locked);
        }
        restore(&*source, files, missing(), &locked, &meter)?;
        // Only now is this known to be the corpus as it is, and the other copies to be of an earlier state.
        drop(locked);
        folder.tidy(|it| it.keep_only(&files.staged));
        Ok(())
    };
    sharing.map_or_else(stage, |sharing| sharing.while_staging(stage))
}

/// Deletes the copies that are now another sender's. A newer one is that of a sender which uses this folder too.
fn remove_an_earlier_share(sharing: &Sharing, files: &Files, folder: &LockedFolder) {
    let deal = Deal::of_indexed(files, sharing.loads());
    if let Some(started_at) = sharing.started_at() {
        folder.remove_if_older(
            files.staged.iter().filter(|it| !sharing.is_own(&deal, &it.file.path)),
            started_at,
        );
    }
}

/// Readies the share of a sender that has only answered for it, and has taken the manifest from another. Fails if this
/// machine cannot read files that the other could. Whatever else is wrong with the corpus is the other's to judge.
/// If the manifest `is_new`, and so of the corpus as it is, the copies of earlier files are deleted.
pub fn take_up_share(
    sharing: &Sharing,
    is_new: bool,
    location: &Location,
    manifest: &Manifest,
    folder: &Path,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<(), CorpusError> {
    let sources = sources_in_a_store(location, manifest.whole(), folder);
    for (part, files, folder) in sources.iter().filter(|_| is_new || sharing.has_read()) {
        let indexed = IndexedFile::all_in(part, files)?;
        if let Some(cause) = sharing.failure(|path| indexed.contains_key(path)) {
            let problem = format!("has failed at a file that another could index ({cause})");
            return Err(CorpusError::unusable(
                "this machine".into(),
                problem,
                "check its store and its disk",
            ));
        }
        folder.tidy(|it| it.keep_only_copies_of(&files.staged, indexed.values().map(|it| &it.file)));
    }
    sources.iter().for_each(|(.., folder)| folder.note_in_use());
    match stage(Some(sharing), location, manifest, folder, Patience::Reports, progress) {
        Err(error) if error.is_transient() || error.is_denied() || error.is_of_a_partial_copy() => Ok(()),
        outcome => outcome,
    }
}

/// Does not list the corpus: a file that has changed, or a folder that is away, is found out when it is read.
/// A copy that `staging` lacks is made when it is first read, which holds up that read; [`stage`] makes
/// them all beforehand.
pub fn open(location: &Location, manifest: Manifest, staging: &Path) -> Result<Arc<dyn Corpus>, CorpusError> {
    open_among(None, location, manifest, staging)
}

/// As [`open`], for a sender that may share the copies with others.
pub fn open_among(
    sharing: Option<&Sharing>,
    location: &Location,
    manifest: Manifest,
    staging: &Path,
) -> Result<Arc<dyn Corpus>, CorpusError> {
    sharing.inspect(|sharing| sharing.offer(&manifest));
    if manifest.is_view() {
        let whole = open_among(sharing, location, manifest.whole().clone(), staging)?;
        return Ok(Arc::new(ViewCorpus { view: manifest, whole }));
    }
    let storage = match (source::connect(location, Patience::Reports), location) {
        (Err(CorpusError::NoCorpus { .. }), Location::Folder(path)) => {
            let Entry { key, place, .. } = manifest.entry(SampleId(0))?;
            source::missing_folder(path, &key[..place.map_or(0, |place| place.path_bytes)])
        }
        (outcome, _) => outcome?,
    };
    match (storage, manifest.origin()) {
        (Storage::Files(source), Origin::Files(files)) => {
            let files = files.clone();
            let deal =
                Deal::of_indexed(&files, sharing.filter(|it| it.is_a_sender()).map_or(&[0], Sharing::loads));
            let corpus = Arc::new(FileCorpus::new(source, manifest, files, deal, staging));
            Ok(match sharing {
                Some(sharing) => sharing.read_through(corpus),
                None => read_alone(corpus),
            })
        }
        (Storage::Synthetic(&synthetic), Origin::Synthetic(indexed)) if synthetic == *indexed => {
            Ok(Arc::new(SyntheticCorpus { synthetic, manifest }))
        }
        (Storage::Mixture(sources), _) => {
            let mut later = sharing.cloned();
            let member = |(source, part): (&NamedSource, &Manifest)| {
                let staging = staging_of(source, &part.selection(), staging);
                let corpus = open_among(
                    Sharing::next_for(&mut later, part).as_ref(),
                    &source.location,
                    part.clone(),
                    &staging,
                )?;
                Ok(Member { name: Some(source.name().into()), sizes: part.sizes().clone(), corpus })
            };
            let members =
                with_manifests(sources, &manifest)?.map(member).collect::<Result<_, CorpusError>>()?;
            Ok(Arc::new(Joined::new(manifest.digest(), members)))
        }
        _ => Err(manifest.of_another_corpus()),
    }
}
