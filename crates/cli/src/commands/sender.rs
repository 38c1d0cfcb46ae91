use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, ensure};
use reshuffle_corpus::{
    CorpusError, default_staging_root, delete_outdated_copies, pace_downloads, stop_pacing_downloads,
    store_bytes, store_pace, store_requests,
};
use reshuffle_launch::LocalWorker;
use reshuffle_program::{host, job_corpus::JobManifests, nodes::SenderSettings, unchosen_eraser};
use reshuffle_samples::{Corpus, Demand};
use reshuffle_sender::{Encoder, Sender, SenderConfig};
use reshuffle_shell::{InterfaceOptions, SenderThreads};
use reshuffle_wire::{access::Role, file_order::FIRST_READS_TAKE, status::StoreTraffic};

use super::{
    changing_corpus::ChangingCorpus,
    missed_changes::MissedChanges,
    node,
    sender_corpus::{FOUND_AT, ManifestSearch},
};

pub fn run(args: SenderSettings) -> Result<()> {
    let job = args.node.job.name().cloned();
    let (identity, mut network, masters) = node::begin_following(Role::Sender, args.name, args.node)?;
    let port_for_workers = args.port_for_workers.unwrap_or(0);
    network.set_interface_options(InterfaceOptions { interface: args.interface, port_for_workers });
    if let Some(worker) = &args.beside_worker {
        serde_json::from_str::<LocalWorker>(worker)
            .context("--beside-worker is only for `run` to give")?
            .leave_room();
    }
    let join = |address| args.corpus.senders.for_sender(address, &args.corpus.spec()?, network.security());
    let (sharing, _server) = args.answer_at.as_deref().map(join).transpose()?.unzip();
    ensure!(
        sharing.is_some() || args.corpus.senders.for_asking(network.security()).is_none(),
        "--senders-at does not say which is this sender; give its address as --answer-at"
    );
    let (corpus, path) = args.corpus.resolve(sharing)?;
    if let Some(place) = args.corpus.pinned()?.filter(|_| !args.corpus.is_supervised() && !path.exists()) {
        match &corpus.view {
            // The manifest is there, so its share is mounted.
            Some(name) if !place.is_shown_absent() => return Err(place.no_view(name).into()),
            Some(_) => {}
            None => tracing::warn!("there is no manifest at {place}, so this sender uses one in its cache"),
        }
    }
    let corpus = corpus.staged_by_default_in(default_staging_root());
    let search = ManifestSearch {
        corpus: corpus.clone(),
        path,
        is_named: args.corpus.names_a_manifest(),
        is_supervised: args.corpus.is_supervised(),
        pinned: args.corpus.pinned()?,
        job: job.clone(),
        sender: identity.name.clone(),
        masters: masters.clone(),
        security: network.security().clone(),
    };
    let manifest = search.first()?;
    // A manifest that was fetched may have been made with other flags, which choose the same samples.
    let corpus = if search.is_supervised { corpus.selecting_as(&manifest) } else { corpus };
    let search = ManifestSearch { corpus: corpus.clone(), ..search };
    // Before staging, so that the other senders wait for that, and do not take this one for lost.
    let (sharing, staging) = (corpus.sharing.as_ref(), corpus.staging_path());
    let (tidied, by, span) =
        ((corpus.location.clone(), staging.clone()), manifest.clone(), tracing::Span::current());
    reshuffle_threads::spawn(move || span.in_scope(|| delete_outdated_copies(&tidied.0, &by, &tidied.1)));
    let open = || reshuffle_corpus::open_among(sharing, &corpus.location, manifest.clone(), &staging);
    let shared = sharing.and_then(|_| open().ok());
    match search.stage(&manifest) {
        // A mount, a store or a file may come back, and a sender that refuses its input is not started again.
        // Reads stage what is missing, or say why they cannot.
        Err(
            error @ (CorpusError::NoCorpus { .. }
            | CorpusError::Changed { .. }
            | CorpusError::Unusable { .. }
            | CorpusError::Unavailable { .. }),
        ) => {
            corpus.location.refuse_path_inside("the staging folder", &corpus.staging_path())?;
            tracing::warn!("{error}");
        }
        Err(error @ (CorpusError::BadManifest { .. } | CorpusError::OtherCorpus { .. })) => {
            return Err(start_again_with(manifest.digest(), &search, &error.into()));
        }
        outcome => outcome?,
    }
    let sizes = manifest.sizes().clone();
    let reader = shared.map_or_else(open, Ok)?;
    if let Some(place) = args.corpus.pinned()? {
        unchosen_eraser::start(place, manifest.clone(), corpus.staging_root.clone(), true);
    }
    let manifests = JobManifests::new(manifest, Some(corpus.location.clone()), args.corpus.pinned()?);
    let (reader, on_goal, eraser) = ChangingCorpus::start(reader, manifests, &corpus);

    let threads = args.threads.map_or(reader.useful_concurrency(), |threads| threads.get().into());
    let secret = network.security().voucher_secret();
    let config = SenderConfig {
        secret,
        job,
        masters,
        corpus: reader.digest(),
        sizes,
        memory: host::memory(),
        identity,
    };
    let encoder = Encoder::new(reader.clone(), config.identity.incarnation).sending_through(network.outlet());
    let pool = SenderThreads::start(&encoder, threads, &network.waker());
    let mut sender = Sender::new(config, Box::new(pool))
        .surveying(reader.clone())
        .erasing(eraser)
        .telling_of_demand({
            let reader = reader.clone();
            move |demand| {
                pace_downloads_for(demand);
                reader.expect_reads(demand)
            }
        })
        .reporting(|| (StoreTraffic { bytes: store_bytes(), requests: store_requests() }, store_pace().busy));
    sender.call_on_goal(on_goal);
    if let Some((number, sharing)) = sharing.and_then(|it| Some((it.own_number()?, it.clone()))) {
        sender.hold_share(number, Box::new(move |heard, silence| sharing.follow_the_master(heard, silence)));
    }
    if let Some(manifest) = args.corpus.pinned()?.filter(|_| !args.corpus.is_supervised()) {
        sender.call_on_welcome(reader.guard_against(MissedChanges::beside(manifest)));
    }
    node::serve(network, &mut sender).map_err(|error| match sender.wanted_manifest() {
        Some(digest) => start_again_with(digest, &search, &error),
        None => error,
    })
}

/// Copies that are made ahead leave room in the port while trainers meet, and all of it to an early start's first reads.
fn pace_downloads_for(demand: Demand) {
    match demand {
        Demand::AllSoon => pace_downloads(),
        Demand::FewAtOnce => stop_pacing_downloads(FIRST_READS_TAKE),
        _ => stop_pacing_downloads(Duration::ZERO),
    }
}

/// Waits for the manifest with this digest, in place of one that is damaged or not the job's. Returns only on failure.
fn start_again_with(digest: [u8; 32], search: &ManifestSearch, cause: &Error) -> Error {
    tracing::warn!("looking for the job's manifest, since {cause}");
    let found = match search.make(Some(digest)) {
        Ok(found) => found,
        Err(error) => return error,
    };
    tracing::warn!("made the job's manifest anew, and will start again");
    anyhow!("cannot start again: {}; restart this sender", host::restart(&[(FOUND_AT, found.path())]))
}
