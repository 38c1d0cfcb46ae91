use std::{num::NonZeroU16, path::Path, time::Duration};

use anyhow::{Error, Result, anyhow};
use reshuffle_corpus::{CorpusError, Manifest, default_staging_root};
use reshuffle_node::sender::{Encoder, Sender, SenderConfig};
use reshuffle_shell::{InterfaceOptions, SenderThreads, operator, security::Security};
use reshuffle_wire::{
    access::Role,
    control::{Order, ToMaster},
};

use super::node;
use crate::{corpus::CorpusSpec, flags, host, indexing};

const MASTERS_ANSWER_WITHIN: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// A name that no other sender of the job has
    #[arg(long, default_value = "s0", value_parser = flags::node_name)]
    name: String,
    #[command(flatten)]
    corpus: node::CorpusFlags,
    /// Threads that read, hash and encode [default: what suits the corpus]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroU16>,
    /// The interface for multicast and peers [default: the one over which the master is reached]
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
    /// Under multicast and peers, the TCP port on which workers reach this sender [default: a free one]
    #[arg(long, value_name = "PORT")]
    port_for_workers: Option<u16>,
    #[command(flatten)]
    node: node::FollowerFlags,
}

pub fn run(args: Args) -> Result<()> {
    let (identity, mut network, masters) = args.node.begin(Role::Sender, args.name)?;
    let port_for_workers = args.port_for_workers.unwrap_or(0);
    network.set_interface_options(InterfaceOptions { interface: args.interface, port_for_workers });
    let (corpus, path) = args.corpus.resolve()?;
    let corpus = corpus.staged_by_default_in(default_staging_root());
    // Every sample is hashed as it is read, so a manifest that exists needs no listing now.
    let at_hand = Manifest::open(&path);
    let had_none = at_hand.is_err();
    let manifest = at_hand.or_else(|_| {
        let has_begun = || job_has_begun(&masters, network.security());
        indexing::outlasting_outages(has_begun, || indexing::index_to_join(&corpus, &path))
    })?;
    manifest.check_selection(&corpus.selection)?;
    match indexing::stage(&corpus, &manifest) {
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
        Err(error @ CorpusError::BadManifest { .. }) => {
            return Err(restart_with(manifest.digest(), &corpus, &path, true, error.into()));
        }
        outcome => outcome?,
    }
    let (sizes, own_digest) = (manifest.sizes().clone(), manifest.digest());
    let reader = reshuffle_corpus::open(&corpus.location, manifest, &corpus.staging_path())?;

    let threads = args.threads.map_or(reader.useful_concurrency(), |threads| threads.get().into());
    let config = SenderConfig { masters, corpus: reader.digest(), sizes, memory: host::memory(), identity };
    let pool =
        SenderThreads::start(&Encoder::new(reader, config.identity.incarnation), threads, &network.waker());
    let mut sender = Sender::new(config, Box::new(pool));
    node::serve(network, &mut sender).map_err(|error| match sender.wanted_manifest() {
        Some(digest) => {
            let is_the_jobs = digest == own_digest
                || had_none && sender.jobs_location() == Some(&corpus.location.to_string());
            restart_with(digest, &corpus, &path, is_the_jobs, error)
        }
        None => error,
    })
}

fn job_has_begun(masters: &[String], security: &Security) -> bool {
    let question = ToMaster::AskStanding { voided: None, follows: None, worker: None };
    let answers = operator::ask_all(masters, &question, security, MASTERS_ANSWER_WITHIN);
    answers.iter().any(|answer| matches!(answer, Ok(Order::Standing(it)) if it.progress.serial > 0))
}

/// A manifest is no state: it can be made again. If the corpus does not give that one, this waits for it to be put
/// back if it `is_the_jobs`, and otherwise returns `error`.
fn restart_with(
    digest: [u8; 32],
    corpus: &CorpusSpec,
    path: &Path,
    is_the_jobs: bool,
    error: Error,
) -> Error {
    let remade = match is_the_jobs {
        true => indexing::await_remake(corpus, path, digest).map(Some),
        false => indexing::outlasting_outages(|| false, || indexing::try_to_remake(corpus, path, digest)),
    };
    match remade {
        Ok(Some(_)) => {
            tracing::warn!("made the job's manifest anew, and will start again; before that, {error}");
            anyhow!("cannot start again: {}; restart this sender", host::restart())
        }
        Ok(None) => error,
        Err(cause) => {
            tracing::warn!("cannot index again: {cause}");
            error
        }
    }
}
