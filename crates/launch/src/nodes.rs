//! The settings of this machine's nodes.

use std::{
    net::{IpAddr, SocketAddr},
    path,
};

use anyhow::Result;
use reshuffle_corpus::Manifest;
use reshuffle_program::{
    flags::EvictAfter,
    nodes::{
        FollowerFlags, MasterSettings, NodeCorpus, NodeSettings, RelaySettings, Restarts, SenderSettings,
        Supervisor, WorkerSettings,
    },
    pinning::ManifestPlace,
};
use reshuffle_shell::addresses::any_address_like;
use reshuffle_wire::access::Role;

use super::{
    Launch,
    rendezvous::protocol::{NodeKind, Start},
};

impl Launch {
    pub(super) fn start_nodes(&self, start: &Start) -> Result<Supervisor> {
        let beside_the_worker = start.roles.0.iter().map(|&(kind, number)| match kind {
            NodeKind::Master => Ok(NodeSettings::Master(self.master(start, number)?.into())),
            NodeKind::Sender => Ok(NodeSettings::Sender(self.sender(start, number)?.into())),
            NodeKind::Relay => Ok(NodeSettings::Relay(self.relay(start, number)?.into())),
        });
        let worker = NodeSettings::Worker(self.worker(start)?.into());
        let mut supervisor = Supervisor::default();
        for settings in beside_the_worker.chain([Ok(worker)]).collect::<Result<Vec<_>>>()? {
            let restarts = match settings.role() {
                // The launch has been doing without it.
                Role::Sender | Role::Relay if start.is_late() => Restarts::Always,
                Role::Sender if self.settings().has_an_automatic_sender(&start.roles) => Restarts::Always,
                _ => Restarts::UnlessItRefuses(self.args.launch_timeout),
            };
            let log = self.folder.log(settings.name());
            supervisor.start(settings, log, restarts)?;
        }
        Ok(supervisor)
    }

    fn master(&self, start: &Start, number: usize) -> Result<MasterSettings> {
        let args = &self.args;
        let mut job = args.job.resuming(Some(start.job.scheme));
        if !self.evicts() {
            job.evict_after = EvictAfter(None);
        }
        Ok(MasterSettings {
            name: format!("m{number}"),
            job_name: args.job_name.clone(),
            dir: self.folder.node_dir(Role::Master),
            listen: self.listening_address(start, start.masters[number].port()),
            members: Some(start.members.clone()),
            launch: Some(start.launch),
            etcd: args.etcd.checked()?,
            etcd_job: args.etcd_job.clone(),
            former_etcd_job: args.former_name_in_etcd(start.job.id).filter(|_| start.was_unnamed),
            corpus: self.node_corpus()?,
            job,
            metrics: args.metrics.clone(),
            security: args.security.for_role(Role::Master)?,
            ..Default::default()
        })
    }

    fn sender(&self, start: &Start, number: usize) -> Result<SenderSettings> {
        let (mut corpus, answer_at) = (
            self.node_corpus()?,
            start.share.and_then(|it| start.senders.get(it.number)).map(SocketAddr::to_string),
        );
        if answer_at.is_some() {
            corpus.senders.senders_at = Vec::from_iter(start.senders.iter().map(SocketAddr::to_string));
        }
        let (interface, node) = (self.args.interface.clone(), self.follower(Role::Sender, start)?);
        Ok(SenderSettings {
            name: format!("s{number}"),
            corpus,
            answer_at,
            beside_worker: Some(serde_json::to_string(&self.local_worker_in(start)?)?),
            interface,
            node,
            ..Default::default()
        })
    }

    fn relay(&self, start: &Start, number: usize) -> Result<RelaySettings> {
        Ok(RelaySettings {
            name: format!("r{number}"),
            listen: Some(self.listening_address(start, 0)),
            advertise: Some(host_of(start.address)),
            node: self.follower(Role::Relay, start)?,
        })
    }

    fn worker(&self, start: &Start) -> Result<WorkerSettings> {
        let mut worker = WorkerSettings {
            name: Some(start.worker.clone()),
            dir: self.folder.node_dir(Role::Worker),
            flags: self.args.worker.clone(),
            interface: self.args.interface.clone(),
            launch: Some(start.launch),
            node: self.follower(Role::Worker, start)?,
            ..Default::default()
        };
        if !start.roles.has(NodeKind::Sender) && self.args.job.grid.key().is_some() {
            let own =
                [self.folder.manifest(), self.args.corpus().default_manifest_path()].map(ManifestPlace::Path);
            let view = self.args.manifest.as_ref().zip(self.args.selection.view());
            let view = view.map(|(place, name)| place.viewed_as(Some(name)));
            let places = own.iter().chain(&view).chain(&self.args.manifest);
            worker.erase_by = places.map(ManifestPlace::absolute).collect::<Result<_, _>>()?;
            worker.erase_under = self.args.corpus().staging_root.map(path::absolute).transpose()?;
        }
        Ok(worker)
    }

    fn follower(&self, role: Role, start: &Start) -> Result<FollowerFlags> {
        FollowerFlags::supervised(role, &start.master_addresses(), &self.args.job_name, &self.args.security)
    }

    fn node_corpus(&self) -> Result<NodeCorpus> {
        let kept = Manifest::open(&self.folder.manifest());
        let corpus = kept.map_or_else(|_| self.args.corpus(), |kept| self.args.corpus().selecting_as(&kept));
        NodeCorpus::supervised(&corpus, self.folder.manifest(), self.args.manifest.as_ref())?
            .moving(&self.args.moved_from)
    }

    fn listening_address(&self, start: &Start, port: u16) -> String {
        let ip = match start.address {
            address if address.is_loopback() => address,
            // A head that begins alone has only guessed its address.
            address if start.is_head && !self.place.machines.is_fixed() => self.wildcard_beside(address),
            address => any_address_like(address),
        };
        SocketAddr::new(ip, port).to_string()
    }
}

/// For a head that had to guess its address. The master listens on all, and the others start again with this one.
pub fn move_to(address: IpAddr, start: &Start, supervisor: &mut Supervisor) {
    let mut moved = start.clone();
    moved.masters.iter_mut().filter(|it| it.ip() == start.address).for_each(|it| it.set_ip(address));
    supervisor.reconfigure(|settings| {
        let follower = match settings {
            NodeSettings::Master(_) => return false,
            NodeSettings::Sender(sender) => &mut sender.node,
            NodeSettings::Worker(worker) => &mut worker.node,
            NodeSettings::Relay(relay) => {
                relay.advertise = Some(host_of(address));
                &mut relay.node
            }
        };
        follower.masters = moved.master_addresses();
        true
    });
}

impl Start {
    fn master_addresses(&self) -> Vec<String> {
        Vec::from_iter(self.masters.iter().map(SocketAddr::to_string))
    }

    /// The masters' addresses, as `reshuffle status` takes them.
    pub fn master_list(&self) -> String {
        self.master_addresses().join(",")
    }
}

/// The address as it is written before a port.
fn host_of(address: IpAddr) -> String {
    if address.is_ipv6() { format!("[{address}]") } else { address.to_string() }
}
