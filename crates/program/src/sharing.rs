//! Joins the senders that share a corpus to the job's credentials and to the command line.

use std::{
    io::{self, ErrorKind},
    net::{SocketAddr, TcpStream},
    sync::{Arc, LazyLock},
};

use anyhow::{Context, Result};
use reshuffle_corpus::{Duplex, Guard, ShareServer, Sharing, default_staging_root};
use reshuffle_shell::{Porter, addresses, security::Security};
use reshuffle_wire::access::{READ_A_SHARE, Role};

use crate::{corpus::CorpusSpec, flags, host};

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
