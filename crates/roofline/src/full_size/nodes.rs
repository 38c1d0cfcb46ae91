//! The master and the sender. They run on threads of this process, since as commands they would first have
//! to index the whole corpus.

use std::{path::Path, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, anyhow};
use reshuffle_master::{Expected, Ledger, Master, MasterConfig, Saved};
use reshuffle_node::{Identity, Memory};
use reshuffle_samples::Corpus;
use reshuffle_sender::{Encoder, Sender, SenderConfig};
use reshuffle_shell::{
    Network, SenderThreads, operator,
    security::{Credentials, Security},
};
use reshuffle_wire::{access::Role, control::ToMaster, frame::Incarnation, status::Status};

use super::{
    job::Job,
    stand_ins::{MasterWithStandIns, Observer},
};

const SENDER_MEMORY: Memory = Memory { bytes: 8 << 30 };
const ASK_WITHIN: Duration = Duration::from_secs(60);

pub struct Nodes {
    pub master_address: String,
    pub observer: Observer,
    security: Security,
    threads: [thread::JoinHandle<Result<()>>; 2],
}

impl Nodes {
    pub fn start(job: &Job, credentials: &Path) -> Result<Self> {
        let security = |role| {
            Credentials::load(credentials, &[role]).map(Security::Mutual).map_err(|line| anyhow!(line))
        };
        let observer = Observer::default();
        let (address_known, address) = std::sync::mpsc::channel();
        let master = thread::spawn({
            let (job, security, observer) = (job.clone(), security(Role::Master)?, observer.clone());
            move || {
                let mut network = Network::new(security)?;
                address_known.send(network.listen("127.0.0.1:0")?.to_string())?;
                run_master(network, job, observer)
            }
        });
        let master_address = address.recv().context("the master cannot listen on loopback")?;
        let sender = thread::spawn({
            let (job, security, address) = (job.clone(), security(Role::Sender)?, master_address.clone());
            move || run_sender(Network::new(security)?, job, address)
        });
        Ok(Self { master_address, observer, security: security(Role::Monitor)?, threads: [master, sender] })
    }

    pub fn have_ended(&self) -> bool {
        self.threads.iter().any(thread::JoinHandle::is_finished)
    }

    pub fn status(&self) -> Result<Status> {
        let masters = std::slice::from_ref(&self.master_address);
        operator::ask(masters, &ToMaster::AskStatus, &self.security, ASK_WITHIN)
            .map_err(|error| anyhow!("the master does not answer: {error:?}"))
    }
}

/// A record on the measured disk would stall the master, and the worker's heartbeats would seem late.
#[derive(Default)]
struct UnsavedLedger {
    is_saving: bool,
}

impl Ledger for UnsavedLedger {
    fn begin_save(&mut self, _: Saved) {
        self.is_saving = true;
    }

    fn finished(&mut self) -> Option<Result<(), String>> {
        std::mem::take(&mut self.is_saving).then_some(Ok(()))
    }

    fn is_etcd(&self) -> bool {
        false
    }
}

fn run_master(mut network: Network, job: Job, observer: Observer) -> Result<()> {
    let config = MasterConfig {
        incarnation: Incarnation(1),
        id: Default::default(),
        fresh_run: Default::default(),
        job: None,
        expected: Expected::exactly(&job.spec),
        members: job.members.clone(),
        launch: None,
        link: Arc::new(|_| Default::default()),
        corpus: Default::default(),
        evict_after: None,
        sealer: Default::default(),
    };
    let mut master = Master::new(config, None, Box::<UnsavedLedger>::default(), network.now())?;
    master.offer_settings(job.spec.clone());
    let exit = network.run(&mut MasterWithStandIns::new(master, job, observer))?;
    eprintln!("the master stopped: {exit}");
    Ok(())
}

fn run_sender(mut network: Network, job: Job, master_address: String) -> Result<()> {
    let config = SenderConfig {
        secret: [1; 32],
        identity: Identity { name: "s0".into(), incarnation: Incarnation(1) },
        job: None,
        masters: vec![master_address],
        corpus: job.spec.corpus,
        sizes: job.spec.sizes,
        memory: SENDER_MEMORY,
    };
    let threads = job.corpus.useful_concurrency();
    let encoder = Encoder::new(job.corpus, config.identity.incarnation);
    let pool = SenderThreads::start(&encoder, threads, &network.waker());
    let exit = network.run(&mut Sender::new(config, Box::new(pool)))?;
    eprintln!("the sender stopped: {exit}");
    Ok(())
}
