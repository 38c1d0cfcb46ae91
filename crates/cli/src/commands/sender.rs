use std::{
    io::{self, ErrorKind},
    num::NonZeroU16,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Error, Result, anyhow};
use reshuffle_corpus::{CorpusError, Manifest, default_staging_root};
use reshuffle_program::{corpus::CorpusSpec, flags, host, indexing};
use reshuffle_sender::{Encoder, Sender, SenderConfig};
use reshuffle_shell::{InterfaceOptions, SenderThreads, operator, security::Security};
use reshuffle_wire::{
    access::Role,
    control::{Order, ToMaster},
};

use super::node;

const MASTERS_ANSWER_WITHIN: Duration = Duration::from_secs(5);
const CALL_AGAIN_AFTER: Duration = Duration::from_secs(3);
/// A master that was silent and is gone for longer has refused the corpus too, and is not just restarting.
const SILENCE_LAPSES_AFTER: Duration = Duration::from_secs(10);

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
    // One that an earlier version left in the cache may be the job's, and the master says if it is not.
    let earlier = if args.corpus.names_a_manifest() { Vec::new() } else { corpus.earlier_manifest_paths() };
    let at_hand =
        earlier.iter().fold(Manifest::open(&path), |found, it| found.or_else(|_| Manifest::open(it)));
    let had_none = at_hand.is_err();
    let manifest = at_hand.or_else(|_| {
        let (mut has_begun, mut silent_at) = (false, None);
        let may_have_begun = || {
            if !has_begun {
                match ask_about_the_job(&masters, network.security()) {
                    Some(Heard::JobHasBegun) => has_begun = true,
                    Some(Heard::Silence) => silent_at = Some(Instant::now()),
                    Some(Heard::NoJob) => silent_at = None,
                    Some(Heard::NoLine) => silent_at = silent_at.and(Some(Instant::now())),
                    None => {}
                }
            }
            has_begun || silent_at.is_some_and(|at| at.elapsed() < SILENCE_LAPSES_AFTER)
        };
        let made = indexing::outlasting_outages(may_have_begun, || indexing::index_to_join(&corpus, &path));
        if args.corpus.names_a_manifest()
            && let Ok(manifest) = &made
        {
            indexing::note_as_found(&path, manifest);
        }
        made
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
            return Err(mend_manifest(manifest.digest(), &corpus, &path, error.into()));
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
        Some(digest) if digest == own_digest => mend_manifest(digest, &corpus, &path, error),
        Some(digest) => {
            // As for a master, only a --manifest that somebody has chosen asks for another job.
            let is_given = !had_none && args.corpus.names_a_manifest() && indexing::is_chosen(&path);
            let is_the_jobs = !is_given
                && sender.jobs_paths().is_some_and(|it| {
                    it.location == corpus.location.to_string() && corpus.check_against(it).is_ok()
                });
            change_manifest(digest, &corpus, &path, is_the_jobs, error)
        }
        None => error,
    })
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Heard {
    /// The call times out, as it does once a silent master's queue of calls is full.
    NoLine,
    NoJob,
    /// A master takes the call and does not answer, as it does while it waits for the corpus itself.
    Silence,
    JobHasBegun,
}

/// Absent if no master is there.
fn ask_about_the_job(masters: &[String], security: &Security) -> Option<Heard> {
    use ErrorKind::{ConnectionReset, TimedOut, UnexpectedEof, WouldBlock};
    let question = ToMaster::AskStanding { voided: None, follows: None, worker: None };
    let heard = |answer: io::Result<Order>| match answer {
        Ok(Order::Standing(it)) if it.progress.serial > 0 => Some(Heard::JobHasBegun),
        Ok(_) => Some(Heard::NoJob),
        Err(error) => match error.kind() {
            WouldBlock | UnexpectedEof | ConnectionReset => Some(Heard::Silence),
            TimedOut => Some(Heard::NoLine),
            _ => None,
        },
    };
    operator::ask_all(masters, &question, security, MASTERS_ANSWER_WITHIN).into_iter().filter_map(heard).max()
}

/// A manifest is no state: one that is damaged can be made again, once the corpus is as it was.
fn mend_manifest(digest: [u8; 32], corpus: &CorpusSpec, path: &Path, error: Error) -> Error {
    match indexing::await_remake(corpus, path, digest) {
        Ok(_) => start_again(&error),
        Err(cause) => {
            tracing::warn!("cannot index again: {cause}");
            error
        }
    }
}

/// Starts again with the job's manifest, or returns `error` if the corpus does not give that. One that `is_the_jobs`
/// may be put back, or the next job may begin on it, so then this starts again anyway, to ask the master anew.
fn change_manifest(
    digest: [u8; 32],
    corpus: &CorpusSpec,
    path: &Path,
    is_the_jobs: bool,
    error: Error,
) -> Error {
    let began = Instant::now();
    let remake = || indexing::try_to_remake(corpus, path, digest);
    let line = match indexing::outlasting_outages(|| false, remake) {
        Ok(Some(_)) => return start_again(&error),
        Ok(None) => format!("{} has changed since the job began, and must be put back", corpus.location),
        Err(cause) if cause.is_of_a_partial_copy() => cause.to_string(),
        Err(cause) => {
            tracing::warn!("cannot index again: {cause}");
            return error;
        }
    };
    // A node that shares the cache may have put it in place meanwhile.
    if Manifest::open(path).is_ok_and(|manifest| manifest.digest() == digest) {
        return start_again(&error);
    }
    if !is_the_jobs {
        return error;
    }
    tracing::warn!("waiting for the corpus: {line}");
    thread::sleep(CALL_AGAIN_AFTER.max(began.elapsed()));
    anyhow!("cannot start again: {}; restart this sender", host::restart())
}

fn start_again(error: &Error) -> Error {
    tracing::warn!("made the job's manifest anew, and will start again; before that, {error}");
    anyhow!("cannot start again: {}; restart this sender", host::restart())
}
