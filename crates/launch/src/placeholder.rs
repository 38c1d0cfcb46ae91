//! Answers `reshuffle status` at the master's port while the corpus is indexed, before any master runs.

use std::{
    fs,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::JoinHandle,
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use reshuffle_folder::overwrite;
use reshuffle_master::Logbook;
use reshuffle_node::{LinkId, Machine, Outbox, Time};
use reshuffle_plan::Membership;
use reshuffle_program::{host, progress::latest_indexing};
use reshuffle_shell::{Network, addresses};
use reshuffle_wire::{
    access::Role,
    control::{FromMaster, Order, ToMaster},
    frame::Incarnation,
    message,
    status::{Indexing, Status},
};

use super::{Launch, folder::PLACEHOLDER, keeper::Signals};

const LOOK_FOR_THE_END_EVERY: Duration = Duration::from_millis(20);

/// Frees the port when it is dropped.
pub struct Placeholder {
    flags: Arc<Flags>,
    thread: Option<JoinHandle<()>>,
    /// The file that leads from the job's folder to it.
    note: PathBuf,
}

#[derive(Default)]
struct Flags {
    /// This machine has finished, and others may still be indexing.
    has_indexed: AtomicBool,
    must_end: AtomicBool,
}

impl Placeholder {
    pub fn start(launch: &Launch, head: SocketAddr, port: u16, machines: usize) -> Result<Self> {
        let (args, is_local) = (&launch.args, launch.stays_local(head.ip()));
        let ip = if is_local { head.ip() } else { launch.wildcard_beside(head.ip()) };
        let mut network = Network::new(args.security.load(&[Role::Master])?)?;
        network.listen(&SocketAddr::new(ip, port).to_string())?;
        let members = launch.members.clone().map_or_else(|| Membership::numbered(machines), Ok)?;
        let logbook = Logbook { corpus: args.corpus().to_record("".as_ref()), ..Logbook::default() };
        let incarnation = Incarnation(host::random() as u32);
        let status = Status {
            job: args.job_name.name().cloned(),
            master_incarnation: Some(incarnation),
            ..logbook.status_before_the_start(members)
        };
        let own_address = SocketAddr::new(if is_local { ip } else { addresses::loopback() }, port);
        let note = launch.folder.path.join(PLACEHOLDER);
        // Without the note, `status` still finds it by its address.
        _ = overwrite(&note, &serde_json::to_vec(&(own_address, incarnation))?);
        let flags = Arc::<Flags>::default();
        let mut answerer = Answerer { status, flags: flags.clone() };
        let thread =
            Signals::kept_from_threads(|| reshuffle_threads::spawn(move || _ = network.run(&mut answerer)));
        Ok(Self { flags, thread: Some(thread), note })
    }

    pub fn set_has_indexed(&self, has_indexed: bool) {
        self.flags.has_indexed.store(has_indexed, Relaxed);
    }
}

impl Drop for Placeholder {
    fn drop(&mut self) {
        self.flags.must_end.store(true, Relaxed);
        _ = self.thread.take().map(JoinHandle::join);
        _ = fs::remove_file(&self.note);
    }
}

struct Answerer {
    status: Status,
    flags: Arc<Flags>,
}

impl Machine for Answerer {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        let order = match message::decode(&body) {
            Ok(ToMaster::AskStatus) => {
                let at = |stage: &str| Indexing { stage: stage.into(), ..Indexing::default() };
                let indexing = match self.flags.has_indexed.load(Relaxed) {
                    true => at("waiting"),
                    false => latest_indexing().unwrap_or_else(|| at("listing")),
                };
                Order::Status(Box::new(Status { indexing: Some(indexing), ..self.status.clone() }))
            }
            // An earlier launch may have had its master here. A report of no launch shows that that one is gone.
            Ok(ToMaster::AskLaunch { .. }) => Order::Launch(Box::default()),
            Ok(ToMaster::ChangeMembers { .. } | ToMaster::ChangeCorpus(_) | ToMaster::Init) => {
                Order::Refused(
                    "the launch is still indexing its corpus; repeat this once it has begun".into(),
                )
            }
            _ => return out.close(link),
        };
        out.send(link, &FromMaster { term: self.status.term, order });
    }

    fn closed(&mut self, _: Time, _: LinkId, _: &mut Outbox) {}

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if self.flags.must_end.load(Relaxed) {
            out.fail("the master takes the port over");
        }
        now + LOOK_FOR_THE_END_EVERY
    }
}
