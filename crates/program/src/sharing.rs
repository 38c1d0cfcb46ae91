//! Joins the senders that share a corpus to the job's credentials and to the command line.

use std::{
    io::{self, ErrorKind},
    net::{SocketAddr, TcpStream},
    path::Path,
    sync::{Arc, LazyLock},
};

use anyhow::{Context, Result};
use reshuffle_corpus::{
    CorpusError, Duplex, Edition, Guard, Manifest, ShareServer, Sharing, default_staging_root,
    set_aside_extension, take_up_share,
};
use reshuffle_plan::{JobSpec, grid::Addition};
use reshuffle_shell::{Porter, addresses, security::Security};
use reshuffle_wire::access::{READ_A_SHARE, Role};

use crate::{
    corpus::CorpusSpec,
    flags, host,
    indexing::with_progress,
    job_corpus::cached_path,
    pinning::{at_and_beside, in_the_cache},
};

#[derive(clap::Args, serde::Serialize, Clone, Default)]
pub struct SendersFlag {
    /// Where all the job's senders answer each other, in the same order on every node. Each then indexes and stages only
    /// its share of the files
    // Divides the room for staging, and the time to read the corpus, by the number of senders. Off, since nodes know no
    // addresses before they have a manifest; `run` gives it. Give it to senders on several machines, and to their
    // master. See journal/shares-for-senders.md.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = flags::address)]
    pub senders_at: Vec<String>,
}

impl SendersFlag {
    /// For a master.
    pub fn for_asking(&self, security: &Security) -> Option<Sharing> {
        (!self.senders_at.is_empty()).then(|| among(&self.senders_at, None, security))
    }

    /// For the sender that is at `address`, which answers for as long as the server is kept.
    pub fn for_sender(
        &self,
        address: &str,
        corpus: &CorpusSpec,
        security: &Security,
    ) -> Result<(Sharing, ShareServer)> {
        let number = self.senders_at.iter().position(|it| it == address);
        let number = number.context("--answer-at is not among --senders-at; give one of those addresses")?;
        let resolved = addresses::look_up(address).ok().and_then(|all| all.into_iter().next());
        let mut own = resolved.with_context(|| format!("cannot resolve {address}; correct --answer-at"))?;
        // Many machines know their own name as a loopback address.
        let is_localhost =
            address.rsplit_once(':').is_some_and(|(host, _)| host.eq_ignore_ascii_case("localhost"));
        let is_local = is_localhost || address.parse() == Ok(own) || matches!(security, Security::Loopback);
        if !(own.ip().is_loopback() && is_local) {
            let both = own.ip().is_loopback().then(addresses::any_address_of_both_families).flatten();
            own.set_ip(both.unwrap_or(addresses::any_address_like(own.ip())));
        }
        let server = serve(own, corpus, security)
            .with_context(|| format!("cannot listen at {address}; give --answer-at another port"))?;
        Ok((among(&self.senders_at, Some((number, &server)), security), server))
    }
}

/// `security` must be a sender's.
pub fn serve(address: SocketAddr, corpus: &CorpusSpec, security: &Security) -> io::Result<ShareServer> {
    security.permit(address)?;
    // Every sender may open dozens of links at once.
    let listen = || addresses::listen(address, i32::MAX);
    let listener = host::retry_while_busy(listen, |it| it.kind() == ErrorKind::AddrInUse)?;
    let root = corpus.staging_root.clone().unwrap_or_else(default_staging_root);
    Ok(ShareServer::start(listener, Arc::new(Secured::new(security)), &corpus.location, &root))
}

pub fn among(senders: &[String], own: Option<(usize, &ShareServer)>, security: &Security) -> Sharing {
    Sharing::new(senders, own, Arc::new(Secured::new(security)))
}

/// Offers the manifest that a job has kept at this path, and those of its added sources.
pub fn offer_kept(server: &ShareServer, path: &Path) {
    let added = at_and_beside(path.into()).filter(|it| it.path() != path);
    added.chain(Manifest::open(path)).for_each(|it| server.offer(&it));
}

/// For a sender that neither lists nor judges the corpus: takes this manifest from the others, and stages its share.
/// For `is_new`, see [`take_up_share`].
pub fn prepare_share(corpus: &CorpusSpec, edition: Edition, is_new: bool) -> Result<Manifest> {
    let sharing = corpus.sharing.as_ref().context("this machine has no share")?;
    let manifest = take_manifest(sharing, corpus, edition)?
        .context("no other machine has passed the job's manifest on")?;
    let folder = corpus.selecting_as(&manifest).staging_path();
    with_progress(|progress| take_up_share(sharing, is_new, &corpus.location, &manifest, &folder, progress))?;
    Ok(manifest)
}

/// The manifest with this digest, from the cache or from any of the machines that answer at `holders`. It then lies in the
/// cache.
pub fn fetch_manifest(
    corpus: &CorpusSpec,
    holders: &[SocketAddr],
    digest: [u8; 32],
    security: &Security,
) -> Result<Option<Manifest>> {
    take_manifest(&asking(holders, security), corpus, Edition::any(digest))
}

/// Puts the manifests of the job's added sources into the cache, as far as the machines that answer at `holders` have them.
pub fn fetch_additions(holders: &[SocketAddr], spec: &JobSpec, security: &Security) {
    take_additions(&asking(holders, security), spec, |_| true);
}

/// As [`fetch_additions`], for those that `is_lacking` names.
pub fn take_additions(sharing: &Sharing, spec: &JobSpec, is_lacking: impl Fn(&Addition) -> bool) {
    for addition in spec.additions().iter().filter(|it| is_lacking(it)) {
        if let Ok(path) = CorpusSpec::from_args(&addition.flags).map(|it| cached_path(&it, addition.digest))
            && Manifest::open(&path).is_err()
        {
            _ = with_progress(|progress| {
                sharing.fetch(Edition::any(addition.digest), |_| path.clone(), progress)
            });
        }
    }
}

fn take_manifest(sharing: &Sharing, corpus: &CorpusSpec, wanted: Edition) -> Result<Option<Manifest>> {
    let is_wanted = |it: &Manifest| wanted.admits(it.edition());
    // Another may have taken its place since it was offered.
    let offered = sharing.offered(wanted).and_then(|it| Manifest::open(it.path()).ok());
    match offered.into_iter().chain(in_the_cache(corpus)).find(is_wanted) {
        Some(at_hand) => Ok(Some(at_hand).inspect(|it| sharing.offer(it))),
        None => Ok(fetch_into_the_cache(sharing, corpus, wanted)?),
    }
}

/// Asks the other senders, whatever this machine has. The manifest lands where one that was set aside would lie.
pub fn fetch_into_the_cache(
    sharing: &Sharing,
    corpus: &CorpusSpec,
    wanted: Edition,
) -> Result<Option<Manifest>, CorpusError> {
    let path_for = |it: &Manifest| {
        corpus.selecting_as(it).default_manifest_path().with_added_extension(set_aside_extension(it.digest()))
    };
    with_progress(|progress| sharing.fetch(wanted, path_for, progress))
}

fn asking(holders: &[SocketAddr], security: &Security) -> Sharing {
    among(&Vec::from_iter(holders.iter().map(ToString::to_string)), None, security)
}

struct Secured(Security, LazyLock<Porter>);

impl Secured {
    fn new(security: &Security) -> Self {
        Self(security.clone(), LazyLock::new(Porter::start))
    }
}

impl Guard for Secured {
    fn permit(&self, address: SocketAddr) -> io::Result<()> {
        self.0.permit(address)
    }

    fn dialled(&self, socket: TcpStream, address: &str) -> io::Result<Box<dyn Duplex>> {
        Ok(Box::new(self.0.dialled_blocking(socket, address, Role::Sender)?))
    }

    fn accepted(&self, socket: Arc<TcpStream>) -> io::Result<Box<dyn Duplex>> {
        Ok(Box::new(self.1.watch(socket, |socket| self.0.accepted_blocking(socket, READ_A_SHARE))?))
    }

    fn make_room(&self) {
        self.1.hang_up_on_the_oldest();
    }
}
