//! Before anything runs: finding the head, waiting for the other machines, and indexing the corpus.

use std::{
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail, ensure};
use reshuffle_corpus::{CorpusError, IndexOptions, Manifest, default_staging_root};
use reshuffle_shell::{Network, multicast::address_towards, security::Security};
use reshuffle_wire::access::Role;

use super::{
    Launch, any_address_like,
    rendezvous::{
        Attendee, Head,
        protocol::{Arrival, FromHead, Job, NodeKind, Roles, Settings, Stage, Start},
    },
};
use crate::{
    cluster::claim_port,
    corpus::describe_validation,
    flags::{JobFlags, Transport},
    host, indexing, logging,
    units::show_bytes,
};

const FIRST_NOTICE_AFTER: Duration = Duration::from_secs(3);
const NOTICE_EVERY: Duration = Duration::from_secs(30);
const LOOK_UP_EVERY: Duration = Duration::from_secs(1);

/// A wait that says from time to time what it is for, and ends at `--launch-timeout`.
struct Wait {
    deadline: Instant,
    notice_at: Instant,
}

impl Wait {
    fn new(timeout: Duration) -> Self {
        Self { deadline: Instant::now() + timeout, notice_at: Instant::now() + FIRST_NOTICE_AFTER }
    }

    fn go_on(&mut self, awaited: &str) -> Result<()> {
        let now = Instant::now();
        ensure!(now < self.deadline, "gave up, at --launch-timeout, waiting for {awaited}");
        if now >= self.notice_at {
            self.notice_at = now + NOTICE_EVERY;
            logging::notice(&format!("waiting for {awaited}"));
        }
        Ok(())
    }
}

impl Launch {
    /// Calls the head. If this machine is the head, it starts that first, and returns its thread.
    pub(super) fn attend(&self) -> Result<(Attendee, Option<JoinHandle<()>>)> {
        let security = self.args.security.load(&[Role::Worker])?;
        let mut head = self.look_up_head()?;
        security.permit(head)?;
        let arrival = self.arrival(head.ip())?;
        let mut thread = None;
        if let Some((mut network, port)) = self.listen_as_head(head, &security)? {
            head.set_port(port);
            let mut machine = Head::new(&arrival, self.place.last_call, self.args.job.evict_after);
            thread = Some(thread::spawn(move || _ = network.run(&mut machine)));
        }
        Ok((Attendee::start(head, arrival, security)?, thread))
    }

    /// A scheduler may give the head its name only once that has started.
    fn look_up_head(&self) -> Result<SocketAddr> {
        let (host, mut wait) = (&*self.place.head, Wait::new(self.args.launch_timeout));
        loop {
            let found = (host, self.place.rendezvous_port()).to_socket_addrs();
            if let Some(address) = found.into_iter().flatten().min_by_key(SocketAddr::is_ipv6) {
                return Ok(address);
            }
            wait.go_on(&format!("the head's name, {host}, to resolve"))?;
            thread::sleep(LOOK_UP_EVERY);
        }
    }

    /// The head has rank 0. Where there are no ranks, it is the first on the head's machine to take the port.
    fn listen_as_head(&self, head: SocketAddr, security: &Security) -> Result<Option<(Network, u16)>> {
        let is_candidate =
            self.place.rank.map_or_else(|| UdpSocket::bind((head.ip(), 0)).is_ok(), |rank| rank == 0);
        if !is_candidate {
            return Ok(None);
        }
        // A host name may stand for loopback here, and for a real address on the other machines.
        let is_loopback_everywhere =
            self.place.head == "localhost" || self.place.head.parse() == Ok(head.ip());
        let stays_local =
            head.ip().is_loopback() && (is_loopback_everywhere || matches!(security, Security::Loopback));
        let address =
            SocketAddr::new(if stays_local { head.ip() } else { any_address_like(head.ip()) }, head.port());
        let mut network = Network::new(security.clone())?;
        let is_taken = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
        let has_rank = self.place.rank.is_some();
        match host::retry_while_busy(
            || network.listen(&address.to_string()),
            |error| has_rank && is_taken(error),
        ) {
            Ok(bound) => Ok(Some((network, bound.port()))),
            Err(error) if is_taken(&error) && !has_rank => Ok(None),
            Err(error) => {
                bail!("cannot listen on {address}: {error}; stop any earlier launch, or give another --port")
            }
        }
    }

    fn arrival(&self, head_address: IpAddr) -> Result<Arrival> {
        let args = &self.args;
        let mut may_run = Vec::new();
        for kind in NodeKind::ALL {
            if args.security.has(kind.role())?
                && (kind != NodeKind::Master || args.security.has(Role::Operator)?)
            {
                may_run.push(kind);
            }
        }
        let corpus = vec!["--corpus".into(), args.corpus.to_string()];
        let settings = Settings {
            machines: self.place.machines,
            masters: args.masters.into(),
            senders: args.senders.into(),
            relays: if args.job.transport == Transport::Relay { args.relays.into() } else { 0 },
            job: [corpus, self.corpus().selection.to_args(), args.job.to_args()].concat(),
        };
        Ok(Arrival {
            incarnation: host::random(),
            host: rustix::system::uname().nodename().to_string_lossy().into_owned(),
            rank: self.place.rank,
            settings,
            address: address_towards(head_address)
                .map_err(|error| anyhow!("no way to {head_address}: {error}"))?,
            head_address,
            may_run,
            last: self.folder.last_launch(),
        })
    }

    /// Waits until all machines have come and are prepared.
    pub(super) fn await_start(&self, attendee: &mut Attendee) -> Result<Start> {
        let head = format!("the head to answer, at {}:{}", self.place.head, self.place.rendezvous_port());
        // Absent while others index the corpus, which may rightly take hours.
        let mut awaited = Some(head.clone());
        let (mut wait, mut manifest, mut master_port) = (Wait::new(self.args.launch_timeout), None, None);
        loop {
            match attendee.next() {
                Some(FromHead::Start(start)) => return self.checked(*start),
                Some(FromHead::Abort(line)) => bail!("{line}"),
                Some(FromHead::Wait(line)) => awaited = Some(line),
                Some(FromHead::Prepare { roles, earlier_jobs }) => {
                    awaited = None;
                    if roles.reads_the_corpus() {
                        if roles.has(NodeKind::Master) && master_port.is_none() {
                            master_port = Some(claim_port(self.place.master_port)?);
                        }
                        let manifest = match &manifest {
                            Some(manifest) => manifest,
                            None => manifest.insert(self.index(&roles)?),
                        };
                        let job = identify(&self.args.job, manifest, &earlier_jobs);
                        attendee.report(Stage::Prepared { job, master_port });
                    }
                }
                None if attendee.silence() >= FIRST_NOTICE_AFTER => awaited = Some(head.clone()),
                _ => {}
            }
            match &awaited {
                Some(awaited) => wait.go_on(awaited)?,
                None => wait = Wait::new(self.args.launch_timeout),
            }
        }
    }

    /// The head needs only a worker's credentials, so it is held to what this machine's launcher says.
    fn checked(&self, start: Start) -> Result<Start> {
        let (count, allowed) = (start.members.names().len(), self.place.machines);
        ensure!(
            (allowed.min..=allowed.max).contains(&count),
            "the head names {count} machines, not {allowed}"
        );
        let is_listed =
            |&(kind, number): &(_, usize)| kind != NodeKind::Master || number < start.masters.len();
        ensure!(start.roles.0.iter().all(is_listed), "the head names a master that it has no address for");
        Ok(start)
    }

    /// Indexes the corpus, or checks that the index is up to date, and keeps a copy of it for the nodes.
    fn index(&self, roles: &Roles) -> Result<Manifest> {
        let mut corpus = self.corpus();
        if roles.has(NodeKind::Sender) {
            corpus = corpus.staged_by_default_in(default_staging_root());
        }
        let path = self.args.manifest.clone().unwrap_or_else(|| corpus.default_manifest_path());
        if self.args.manifest.is_some() {
            indexing::check_given(&corpus, &path)?;
        } else if let Err(error) = indexing::index_after(&self.folder.manifest(), &corpus, &path) {
            let CorpusError::Changed { name, change, .. } = error else { return Err(error.into()) };
            logging::warning(&format!("{name} {change} after the corpus was indexed, so this is a new job"));
            indexing::index(
                &corpus.location,
                &path,
                &IndexOptions { refresh: true, ..corpus.index_options() },
            )?;
        }
        self.folder.keep_manifest(&path)?;
        let manifest = Manifest::open(&self.folder.manifest())?;
        if roles.has(NodeKind::Master) {
            let sizes = manifest.sizes();
            let split = describe_validation(sizes).map_or_else(String::new, |split| format!("; {split}"));
            logging::notice(&format!(
                "the corpus has {} samples ({}){split}",
                sizes.samples(),
                show_bytes(sizes.bytes())
            ));
        }
        Ok(manifest)
    }
}

/// With no scheme named, an earlier job on the same corpus and settings is resumed under its own.
fn identify(flags: &JobFlags, manifest: &Manifest, earlier_jobs: &[Job]) -> Job {
    let under = |recorded| {
        let spec = flags.resuming(recorded).spec(manifest);
        Job { id: spec.id(), scheme: spec.scheme }
    };
    earlier_jobs.iter().copied().find(|&job| under(Some(job.scheme)) == job).unwrap_or_else(|| under(None))
}
