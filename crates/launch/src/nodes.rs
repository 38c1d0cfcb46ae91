//! This machine's nodes: their command lines, and starting each again when it dies.

use std::{
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use anyhow::Result;
use reshuffle_program::{
    host::path_text,
    logging,
    pinning::ManifestPlace,
    process::{NodeEntry, Process},
    settings,
};
use reshuffle_shell::addresses::any_address_like;
use reshuffle_wire::access::Role;

use super::{
    Launch,
    rendezvous::protocol::{NodeKind, Start},
};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
pub const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// A node that has run for this long was well, so its next restart is prompt again.
const HEALTHY_AFTER: Duration = Duration::from_secs(30);
const NEVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

pub struct Nodes {
    nodes: Vec<Supervised>,
    /// The one that they give to other machines.
    address: IpAddr,
    /// A node that refuses its input at once has been given a wrong one. After a restart the cause is more likely
    /// to pass: the corpus's store is down, or a port is not yet free.
    bear_refusals_for: Duration,
}

struct Supervised {
    entry: NodeEntry,
    state: State,
    pause: Duration,
    /// When it last died other than by refusing its input.
    died_at: Option<Instant>,
    /// The launch has been doing without it, so no refusal of its ends that.
    is_dispensable: bool,
}

enum State {
    Running { process: Box<Process>, since: Instant },
    Down { until: Instant },
}

impl Nodes {
    pub fn start(launch: &Launch, start: &Start) -> Result<Self> {
        let mut nodes = Vec::new();
        for (role, name, args) in launch.node_arguments(start)? {
            let mut argv = vec![
                path_text(&reshuffle_program::host::program()?)?,
                role.name().into(),
                "--name".into(),
                name.clone(),
            ];
            argv.extend(args.into_iter().chain(logging::to_args()).chain([settings::FLAGS_ONLY.into()]));
            argv.extend(launch.args.job_name.to_args());
            argv.extend(launch.args.security.to_args(role)?);
            let entry = NodeEntry {
                role: role.name(),
                log: launch.folder.log(&name),
                name,
                argv,
                ..Default::default()
            };
            let state = State::Down { until: Instant::now() };
            let is_dispensable = start.is_late() && matches!(role, Role::Sender | Role::Relay);
            let mut node = Supervised { entry, state, pause: FIRST_PAUSE, died_at: None, is_dispensable };
            if start.is_late() {
                node.mark_as_rejoining();
            }
            nodes.push(node);
        }
        let mut nodes = Self { nodes, address: start.address, bear_refusals_for: launch.args.launch_timeout };
        nodes.keep_running()?;
        Ok(nodes)
    }

    /// Starts the nodes that are down. Fails with the line of one that will not run.
    pub fn keep_running(&mut self) -> Result<()> {
        self.nodes.iter_mut().try_for_each(|node| node.keep_running(self.bear_refusals_for))
    }

    /// For a head that had to guess its address. The master listens on all, and the others start again with this one.
    pub fn move_to(&mut self, address: IpAddr, start: &Start) {
        if std::mem::replace(&mut self.address, address) == address || start.address.is_loopback() {
            return;
        }
        let mut moved = start.clone();
        moved.masters.iter_mut().filter(|it| it.ip() == start.address).for_each(|it| it.set_ip(address));
        for node in self.nodes.iter_mut().filter(|node| node.entry.role != Role::Master.name()) {
            for (flag, value) in [("--master", moved.master_list()), ("--advertise", host_of(address))] {
                if let Some(at) = node.entry.argv.iter().position(|it| it == flag) {
                    node.entry.argv[at + 1] = value;
                }
            }
            node.mark_as_rejoining();
            (node.state, node.died_at) = (State::Down { until: Instant::now() }, Some(Instant::now()));
        }
    }

    pub fn stop_worker(&mut self) {
        self.nodes.retain(|node| node.entry.role != Role::Worker.name());
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.nodes.iter().filter_map(|node| match &node.state {
            State::Running { process, .. } => Some(process.description.pid),
            State::Down { .. } => None,
        })
    }
}

impl Supervised {
    fn mark_as_rejoining(&mut self) {
        let flag = "--rejoins".to_owned();
        if self.entry.role == Role::Worker.name() && !self.entry.argv.contains(&flag) {
            self.entry.argv.push(flag);
        }
    }

    fn keep_running(&mut self, bear_refusals_for: Duration) -> Result<()> {
        let now = Instant::now();
        let ending = match &mut self.state {
            State::Down { until } if now < *until => return Ok(()),
            State::Down { .. } => Process::start(self.entry.clone()).map(|process| {
                self.state = State::Running { process: Box::new(process), since: now };
                None
            }),
            State::Running { process, since } => {
                if now >= *since + HEALTHY_AFTER {
                    self.pause = FIRST_PAUSE;
                }
                process.check()
            }
        };
        let line = match ending {
            Ok(None) => return Ok(()),
            Ok(Some(line)) => {
                self.died_at = Some(now);
                line
            }
            Err(error)
                if self.is_dispensable || self.died_at.is_some_and(|at| now < at + bear_refusals_for) =>
            {
                format!("{error:#}")
            }
            Err(error) => return Err(error),
        };
        logging::warning(&format!("{line}; starting {} again", self.entry.name));
        self.mark_as_rejoining();
        self.state = State::Down { until: now + self.pause };
        self.pause = (self.pause * 2).min(LONGEST_PAUSE);
        Ok(())
    }
}

impl Launch {
    /// The role, the name and the flags of each node.
    fn node_arguments(&self, start: &Start) -> Result<Vec<(Role, String, Vec<String>)>> {
        let (args, folder) = (&self.args, &self.folder);
        let flag = |name: &str, value: String| vec![name.to_owned(), value];
        let dir = |role| Ok::<_, anyhow::Error>(flag("--dir", path_text(&folder.node_dir(role))?));
        let masters = flag("--master", start.master_list());
        let launch = flag("--launch", start.launch.to_string());
        let kept = reshuffle_corpus::Manifest::open(&folder.manifest());
        let corpus = kept.map_or_else(|_| self.corpus(), |kept| self.corpus().selecting_as(&kept));
        let corpus =
            [corpus.to_args()?, ManifestPlace::to_args(&folder.manifest(), args.manifest.as_ref())?].concat();
        let interface = args.interface.clone().map_or(Vec::new(), |name| flag("--interface", name));
        let ip = match start.address {
            address if address.is_loopback() => address,
            // A head that begins alone has only guessed its address.
            address if start.is_head && !self.place.machines.is_fixed() => self.wildcard_beside(address),
            address => any_address_like(address),
        };
        let listen = |port| flag("--listen", SocketAddr::new(ip, port).to_string());
        let mut job = args.job.resuming(Some(start.job.scheme));
        if !self.evicts() {
            job.evict_after = NEVER;
        }

        let former_name = args.former_name_in_etcd(start.job.id).filter(|_| start.was_unnamed);
        let mut nodes = Vec::new();
        for &(kind, number) in &start.roles.0 {
            let flags = match kind {
                NodeKind::Master => vec![
                    dir(Role::Master)?,
                    listen(start.masters[number].port()),
                    flag("--members", start.members.names().join(",")),
                    launch.clone(),
                    corpus.clone(),
                    job.to_args(),
                    args.master_args()?,
                    former_name.clone().map_or(Vec::new(), |name| flag("--former-etcd-job", name)),
                ],
                NodeKind::Sender => {
                    let all = Vec::from_iter(start.senders.iter().map(SocketAddr::to_string));
                    let share = |own: &String| {
                        [flag("--senders-at", all.join(",")), flag("--answer-at", own.clone())]
                    };
                    let share = all.get(number).map(share).unwrap_or_default().concat();
                    vec![masters.clone(), corpus.clone(), interface.clone(), share]
                }
                NodeKind::Relay => {
                    vec![masters.clone(), listen(0), flag("--advertise", host_of(start.address))]
                }
            };
            let role = kind.role();
            nodes.push((role, format!("{}{number}", &role.name()[..1]), flags.concat()));
        }
        let mut worker = [dir(Role::Worker)?, masters, launch, interface, args.disk.to_args()].concat();
        if !start.roles.has(NodeKind::Sender) && args.job.grid.key().is_some() {
            let own = [folder.manifest(), self.corpus().default_manifest_path()].map(ManifestPlace::Path);
            for place in own.iter().chain(&args.manifest) {
                worker.extend(flag("--erase-by", place.absolute()?.to_string()));
            }
            if let Some(root) = self.corpus().staging_root {
                worker.extend(flag("--erase-under", path_text(&std::path::absolute(root)?)?));
            }
        }
        nodes.push((Role::Worker, start.worker.clone(), worker));
        Ok(nodes)
    }
}

impl Start {
    /// As `--master` and `reshuffle status` take them.
    pub fn master_list(&self) -> String {
        self.masters.iter().map(SocketAddr::to_string).collect::<Vec<_>>().join(",")
    }
}

/// As it is written before a port.
fn host_of(address: IpAddr) -> String {
    if address.is_ipv6() { format!("[{address}]") } else { address.to_string() }
}
