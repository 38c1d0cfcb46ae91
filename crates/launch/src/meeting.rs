//! Finding the head, or becoming it.

use std::{
    io,
    net::{IpAddr, SocketAddr, TcpStream},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Result, anyhow, bail};
use reshuffle_corpus::{Location, ShareServer};
use reshuffle_program::{flags::Transport, host, ports::free_ports, settings::words, sharing};
use reshuffle_shell::{
    Network,
    addresses::{self, address_towards, any_address_like},
    security::Security,
};
use reshuffle_wire::access::Role;
use twox_hash::XxHash64;

use super::{
    Launch,
    flags::SenderCount,
    keeper::Signals,
    probe::Probe,
    rendezvous::{
        Attendee, Head, Patience,
        parcel::HeldRecord,
        protocol::{Arrival, NodeKind, Settings},
    },
    survey::Room,
    wait::Wait,
};

pub const LOOK_UP_EVERY: Duration = Duration::from_secs(1);
const PROBE_WITHIN: Duration = Duration::from_secs(1);
/// The limit of `--senders auto` under `peers`, where the first epoch goes as fast as the senders' ports together. Each sender
/// sorts and keeps the whole manifest, and has threads for its links to all others. See journal/more-automatic-senders.md.
const MOST_SENDERS_TO_PEERS: usize = 64;
/// The limit under the coded transports, whose one link is full long before.
const MOST_SENDERS: usize = 16;

pub struct Meeting {
    pub attendee: Attendee,
    /// Present if this machine is the head.
    pub head: Option<JoinHandle<()>>,
    /// Indexes this machine's share for the others and passes manifests on, until a sender takes the port over.
    pub share: Option<ShareServer>,
    /// Present if this machine may run an automatic sender.
    pub probe: Option<Probe>,
}

impl Launch {
    /// Calls the head. If this machine is the head, it starts that first.
    pub(super) fn attend(&self) -> Result<Meeting> {
        let mut wait = Wait::new(self.args.launch_timeout);
        // A scheduler may give the head its name only once that has started.
        let head = loop {
            if let Some(address) = self.look_up_head() {
                break address;
            }
            wait.go_on(&format!("the head's name, {}, to resolve", self.place.head))?;
            thread::sleep(LOOK_UP_EVERY);
        };
        self.attend_at(head, self.listen_as_head(head)?, None)
    }

    /// For while the head is silent. Its name may have moved, or its port have come free for this machine.
    pub(super) fn look_for_the_head_again(&self, meeting: &mut Meeting) -> Result<()> {
        if let Some(head) = meeting.head.is_none().then(|| self.look_up_head()).flatten() {
            let listener = self.listen_as_head(head)?;
            if listener.is_some() || head != meeting.attendee.head() {
                *meeting = self.attend_at(head, listener, meeting.attendee.last_heads_command())?;
            }
        }
        Ok(())
    }

    fn attend_at(
        &self,
        mut head: SocketAddr,
        listener: Option<(Network, u16)>,
        last_heads_command: Option<Vec<u64>>,
    ) -> Result<Meeting> {
        let worker = self.folder.last_launch().map(|it| &*it.worker);
        let (record, parcel) = self.folder.job_record().map(|it| HeldRecord::of(it, worker)).unzip();
        let mut arrival = Arrival { last_heads_command, record, ..self.arrival(head.ip())? };
        let share = self.offer_a_share(&mut arrival)?;
        let probe = (share.is_some() && arrival.settings.automatic_senders > 0)
            .then(|| Probe::make(self.args.location(), self.args.manifest.clone()));
        if let Some(probe) = &probe {
            (arrival.reads_the_store, arrival.room) = (probe.has_passed, self.room()?);
        }
        let thread = listener.map(|(mut network, port)| {
            head.set_port(port);
            let patience =
                Patience { after_success: self.longest_silence(), for_a_node: self.args.launch_timeout };
            let mut machine = Head::new(&arrival, self.place.last_call, &self.place.note_on_count, patience);
            Signals::kept_from_threads(|| reshuffle_threads::spawn(move || _ = network.run(&mut machine)))
        });
        let attendee =
            Signals::kept_from_threads(|| Attendee::start(head, arrival, parcel, self.security.clone()))?;
        Ok(Meeting { attendee, head: thread, share, probe })
    }

    /// The server listens from now on, since other machines may be ready to index before this one is.
    fn offer_a_share(&self, arrival: &mut Arrival) -> Result<Option<ShareServer>> {
        let (corpus, head) = (self.args.corpus(), arrival.head_address);
        let may_share = self.place.machines.max > 1 && arrival.may_run.contains(&NodeKind::Sender);
        if !may_share || matches!(corpus.location, Location::Synthetic(_)) {
            return Ok(None);
        }
        let ip = if self.stays_local(head) { arrival.address } else { self.wildcard_beside(head) };
        let security = self.args.security.load(&[Role::Sender])?;
        // Without one, each sender reads all of the corpus.
        let serve = |port| Some((port, sharing::serve(SocketAddr::new(ip, port), &corpus, &security).ok()?));
        let (port, server) = Signals::kept_from_threads(|| free_ports().next().and_then(serve)).unzip();
        if let Some(server) = &server {
            sharing::offer_kept(server, &self.folder.last_manifest());
            if arrival.settings.most_senders() <= 1 {
                server.offer_only_manifests();
            }
        }
        arrival.share_port = port;
        Ok(server)
    }

    /// If the head's name has several addresses, takes this machine's own, or else the first at which the head answers.
    fn look_up_head(&self) -> Option<SocketAddr> {
        let found = self.place.head_addresses();
        let first_of_each_family =
            [SocketAddr::is_ipv4, SocketAddr::is_ipv6].map(|is| found.iter().copied().find(is));
        let own = first_of_each_family.into_iter().flatten().find(|it| addresses::is_own(it.ip()));
        let answers = |it: &SocketAddr| {
            self.security.permit(*it).is_ok() && TcpStream::connect_timeout(it, PROBE_WITHIN).is_ok()
        };
        // The head may start in the middle of a pass, so only a second one finds the same address on all machines.
        let is_up = || found.len() > 1 && found.iter().any(answers);
        own.or_else(|| is_up().then(|| found.iter().copied().find(answers)).flatten())
            .or(found.first().copied())
    }

    /// The address on which to listen before it is known how the others reach this machine, which itself takes
    /// `address`. They may use IPv6 if the head's name has that, or stands for loopback here.
    pub(super) fn wildcard_beside(&self, address: IpAddr) -> IpAddr {
        let may_use_ipv6 = self.place.head_addresses().iter().any(|it| it.is_ipv6() || it.ip().is_loopback());
        let both = may_use_ipv6.then(addresses::any_address_of_both_families).flatten();
        both.unwrap_or(any_address_like(address))
    }

    /// Whether a head that has this address is kept from other machines. It may stand for loopback here, and for a
    /// real address on those: torchrun's first machine is often given `localhost`.
    pub(super) fn stays_local(&self, head: IpAddr) -> bool {
        let is_named_so = self.place.head == "localhost"
            || self.place.head.parse().is_ok_and(|it: IpAddr| it.is_loopback());
        head.is_loopback()
            && match self.security {
                Security::Loopback => true,
                Security::Insecure => is_named_so,
                Security::Mutual(_) => self.place.machines.max == 1,
            }
    }

    /// The head has rank 0. Where there are no ranks, it is the first on the head's host to take the port.
    fn listen_as_head(&self, head: SocketAddr) -> Result<Option<(Network, u16)>> {
        self.security.permit(head)?;
        let is_candidate = self
            .place
            .rank
            .map_or_else(|| self.place.is_host || addresses::is_own(head.ip()), |rank| rank == 0);
        if !is_candidate {
            return Ok(None);
        }
        let ip = if self.stays_local(head.ip()) { head.ip() } else { self.wildcard_beside(head.ip()) };
        let address = SocketAddr::new(ip, head.port());
        let mut network = Network::new(self.security.clone())?;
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
        let of_the_head = self.place.head_addresses().into_iter().map(|it| it.ip());
        let mut in_ipv6 = of_the_head.filter(|it| it.is_ipv6() && !it.is_loopback());
        Ok(Arrival {
            incarnation: host::random(),
            host: rustix::system::uname().nodename().to_string_lossy().into_owned(),
            rank: self.place.rank,
            settings: self.settings(),
            marks: self.place.marks.clone(),
            address: self.own_address(head_address)?,
            head_address,
            over_ipv6: in_ipv6.find_map(|head| Some((address_towards(head).ok()?, head))),
            may_run,
            last: self.folder.last_launch().cloned(),
            record: None,
            lists: None,
            has_manifest: self.folder.has_the_last_manifest(),
            replaces: self.args.replace,
            wants_a_new_job: self.args.new_job,
            answers_for_last: self.launch_to_rule_out().is_some(),
            disk: self.args.worker.disk_limit(),
            vote: self.folder.vote(),
            rivals: self.folder.rivals(),
            released: self.folder.released(),
            share_port: None,
            share: None,
            reads_the_store: false,
            room: Room::default(),
            waited_for: self.folder.waited_for(),
            command: args.command.iter().map(|word| XxHash64::oneshot(0, word.as_encoded_bytes())).collect(),
            last_heads_command: None,
            may_be_a_spare: !self.place.machines.is_fixed(),
        })
    }

    pub(super) fn settings(&self) -> Settings {
        let (args, mut job) = (&self.args, self.args.job.clone());
        job.grid = job.grid.canonical();
        let [name, job] =
            [words(&args.job_name), words(&job)].map(|it| it.expect("these flags hold no paths"));
        let mut corpus = vec!["--corpus".into(), args.location().to_string()];
        // A machine with only a worker opens neither, and would train on whatever the head was given.
        let manifest = args.manifest.as_ref().map(|it| it.absolute().unwrap_or_else(|_| it.clone()));
        corpus.extend(manifest.map(|place| format!("--manifest={place}")));
        corpus.extend(args.corpus().view.map(|name| format!("--view={name}")));
        // A machine without it would run its command unfenced. Each may reach etcd by other addresses.
        let etcd = args.has_etcd().then(|| "--etcd ...".into()).into_iter();
        let etcd = etcd.chain(args.etcd_job.as_ref().map(|name| format!("--etcd-job={name}"))).collect();
        // `--rate` caps what senders send, and not what they pull from the store.
        let is_automatic =
            args.senders == SenderCount::Auto && args.location().is_in_stores() && args.job.rate.is_none();
        let senders = usize::from(args.senders.needed());
        let most = if args.job.transport == Transport::Peers { MOST_SENDERS_TO_PEERS } else { MOST_SENDERS };
        let automatic_senders = if is_automatic { most.min(self.place.machines.max) - senders } else { 0 };
        Settings {
            machines: self.place.machines,
            masters: args.masters.into(),
            senders,
            automatic_senders,
            relays: if args.job.transport == Transport::Relay {
                args.relays
                    .map_or(usize::from(args.masters).min(senders + automatic_senders).max(1), usize::from)
            } else {
                0
            },
            members: self.members.clone(),
            job: [name, corpus, self.args.corpus().selection.to_args(), job, etcd].concat(),
        }
    }

    /// This machine's address on the way to the head. The head's own may be loopback, and the launch may begin before any other
    /// machine can correct that. Those that come later must reach its nodes all the same.
    fn own_address(&self, head: IpAddr) -> Result<IpAddr> {
        let address = address_towards(head).map_err(|error| anyhow!("no way to {head}: {error}"))?;
        if !address.is_loopback() || self.stays_local(head) || self.place.machines.is_fixed() {
            return Ok(address);
        }
        let named = self.args.interface.as_ref().and_then(|name| addresses::address_of_interface(name).ok());
        Ok(named.or_else(addresses::outward_address).unwrap_or(address))
    }
}
