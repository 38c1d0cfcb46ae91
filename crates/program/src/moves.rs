//! Whether a line may take a job from the `--manifest` that it has.
//!
//! Nothing at either place can show that a manifest has moved, since a stale copy has the same files. So the two names
//! must lead to one place, or the user says `--moved-from`.

use std::ffi::OsString;

use reshuffle_corpus::CorpusError;

use crate::pinning::ManifestPlace;

/// Why a line with this `--manifest` and `--moved-from` is not for the job that has its manifest at `home`.
pub fn objection_to_line(
    home: &ManifestPlace,
    manifest: Option<&ManifestPlace>,
    moved_from: Option<&ManifestPlace>,
) -> Result<Option<String>, CorpusError> {
    for named in moved_from.into_iter().chain(manifest) {
        if named.to_string() == home.to_string() || resolved(named)? == resolved(home)? {
            return Ok(None);
        }
    }
    let given = manifest.map_or("no --manifest".into(), |place| format!("--manifest {place}"));
    Ok(Some(format!(
        "this job keeps its takedowns and changes beside {home}, and the line has {given}; give --manifest {home}. If \
         that has moved, with the files beside it, give its new place and --moved-from {home}"
    )))
}

/// The same for all names that lead to one file, which need not exist.
fn resolved(place: &ManifestPlace) -> Result<OsString, CorpusError> {
    let home = place.absolute().unwrap_or_else(|_| place.clone()).home()?;
    let ManifestPlace::Path(path) = home else { return Ok(home.to_string().into()) };
    let folder = path.parent().and_then(|it| it.canonicalize().ok());
    Ok(folder.zip(path.file_name()).map_or(path.clone(), |(folder, name)| folder.join(name)).into())
}
