//! The machines of a launch that share a cache go by one listing of the corpus: that of whichever comes first. The others
//! may wait for hours, and a later listing would have the files that were added meanwhile.

use std::{
    fs::{self, File},
    io::Read,
    os::unix::fs::{FileExt, MetadataExt},
};

use reshuffle_corpus::{CorpusError, Location, Manifest, Strays};
use reshuffle_folder::{create_parents, open_or_create};
use reshuffle_program::{corpus::CorpusSpec, indexing, logging, pinning};

/// Calls `index`, unless another machine has in this `round` of the launch.
pub fn index_once(
    round: Option<u64>,
    corpus: &CorpusSpec,
    index: impl FnOnce() -> Result<Manifest, CorpusError>,
) -> Result<Manifest, CorpusError> {
    let path = corpus.default_manifest_path();
    corpus.location.refuse_path_inside("the manifest", &path)?;
    let open_the_note = || {
        create_parents(&path)?;
        let note =
            open_or_create(&path.with_added_extension("launch"), File::options().read(true).write(true))?;
        if note.try_lock().is_err() {
            logging::notice("waiting for another machine or launch to index the corpus");
            note.lock()?;
        }
        std::io::Result::Ok(note)
    };
    let Some((round, Ok(mut note))) = round.map(|round| (round, open_the_note())) else { return index() };
    let text_for = |made: &Manifest| format!("{round} {:?} {}", made.digest(), identity(&corpus.location));
    let mut noted = String::new();
    _ = note.read_to_string(&mut noted);
    if let Some(made) = Manifest::open(&path).ok().filter(|made| text_for(made) == noted) {
        drop(note);
        pinning::hold_to(corpus, &made, Strays::Ignore)?;
        if corpus.staging_root.is_some() {
            indexing::stage_all(corpus, &made)?;
        }
        return Ok(made);
    }
    // Without the note, the others list the corpus themselves.
    index().inspect(|made| _ = note.set_len(0).and_then(|()| note.write_all_at(text_for(made).as_bytes(), 0)))
}

/// Tells a folder that machines share from copies at the same path, of which one may lack files.
fn identity(location: &Location) -> String {
    match location {
        Location::Folder(path) => {
            format!("{:?}", fs::metadata(path).ok().map(|it| (it.ino(), it.created().ok())))
        }
        Location::Mixture(sources) => sources.iter().map(|it| identity(&it.location)).collect(),
        _ => String::new(),
    }
}
