//! The machine of an automatic sender, before the start. It never lists, indexes or judges the corpus: it answers for its
//! share while others do, and then takes the first sender's manifest.

use std::{panic, sync::Arc, thread::JoinHandle};

use anyhow::{Context, Result};
use reshuffle_corpus::{Edition, Manifest, claim_copies, default_staging_root, start_the_pool};
use reshuffle_program::{corpus::CorpusSpec, sharing};

use super::{
    Launch,
    keeper::Signals,
    meeting::Meeting,
    rendezvous::protocol::{Preparation, Share, Stage},
};

#[derive(Default)]
pub struct Holder {
    /// What the head has last asked for.
    wanted: Option<(Edition, Share)>,
    pub taking: Option<JoinHandle<Result<Manifest>>>,
    /// The last that was taken.
    pub manifest: Option<Manifest>,
    /// The folder is another job's until the start, so the manifest is not yet kept there.
    pub is_unkept: bool,
}

impl Launch {
    /// Returns the stage, once the share is ready.
    pub(super) fn take_up_the_share(
        self: &Arc<Self>,
        preparation: &Preparation,
        holder: &mut Holder,
        meeting: &Meeting,
    ) -> Result<Option<Stage>> {
        if let Some(thread) = holder.taking.take_if(|it| it.is_finished()) {
            let manifest = thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause));
            // An edition that was replaced meanwhile may be gone from all other machines.
            let wanted = holder.wanted.take();
            if wanted == preparation.edition.zip(preparation.share) {
                let manifest = manifest?;
                let last = self.folder.last_launch();
                holder.is_unkept = last.is_some_and(|last| !self.args.job.gives(last.job, &manifest));
                if !holder.is_unkept {
                    self.keep(&manifest)?;
                }
                (holder.wanted, holder.manifest) = (wanted, Some(manifest));
            }
        }
        let Some((edition, share)) = preparation.edition.zip(preparation.share) else { return Ok(None) };
        if holder.taking.is_none() && holder.wanted != Some((edition, share)) {
            let sharing = Some(self.sharing(preparation, meeting)?.context("the head names no such share")?);
            let corpus =
                CorpusSpec { sharing, ..self.args.corpus() }.staged_by_default_in(default_staging_root());
            let folders = self.staging_folders();
            // Another machine may share the folder, and begin before this one's sender has opened it.
            let take = move || {
                start_the_pool();
                sharing::prepare_share(&corpus, edition).inspect(|_| claim_copies(&folders))
            };
            holder.taking = Some(Signals::kept_from_threads(|| reshuffle_threads::spawn(take)));
            holder.wanted = Some((edition, share));
        }
        Ok(holder.taking.is_none().then_some(Stage::Holds(edition, share)))
    }
}
