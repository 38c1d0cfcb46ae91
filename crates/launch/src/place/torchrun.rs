//! torchrun's options, read as it reads them: from its command line, and else from `PET_` variables.

use std::{fmt::Display, str::FromStr, time::Duration};

use anyhow::Result;
use reshuffle_program::settings::Environment;

use super::{
    MachineCount,
    hints::{Hints, Told, variable},
    options::{Options, Syntax},
};

/// The default ports of the static rendezvous, and of c10d.
pub const DEFAULT_PORTS: [u16; 2] = [29_500, 29_400];
const DEFAULT_LAST_CALL_S: u64 = 30;
const DEFAULT_READ_TIMEOUT_S: u64 = 60;
const DEFAULT_KEEP_ALIVE_S: u64 = 5;
const DEFAULT_KEEP_ALIVE_ATTEMPTS: u64 = 3;
pub const SYNTAX: Syntax = Syntax {
    name: "torchrun",
    calls: &["torchrun", "torch.distributed.run", "torch.distributed.launch"],
    switches: &["standalone", "module", "no-python", "run-path", "use-env", "virtual-local-rank"],
    short_switches: "m",
    abbreviates: true,
};

pub struct Torchrun<'a> {
    options: Options,
    environment: Environment<'a>,
}

impl<'a> Torchrun<'a> {
    pub fn of(command: &[String], environment: Environment<'a>) -> Self {
        Self { options: Options::read(&SYNTAX, command), environment }
    }

    fn value<T: FromStr<Err: Display>>(&self, option: &str) -> Result<Option<Told<T>>> {
        match self.options.value(option)? {
            None => {
                variable(self.environment, &[&format!("PET_{}", option.to_uppercase().replace('-', "_"))])
            }
            given => Ok(given),
        }
    }

    fn text(&self, option: &str) -> Option<String> {
        Some(self.value(option).ok()??.value)
    }

    pub fn hints(&self) -> Result<Hints> {
        if let Some(standalone) = self.value::<String>("standalone")?.filter(|told| told.value != "0") {
            return Ok(Hints { machines: Some(standalone.map(|_| MachineCount::ONE)), ..Hints::default() });
        }
        let (head, torch_port) = match self.value::<String>("rdzv-endpoint")? {
            Some(Told { value, source }) => {
                let (host, port) = split_endpoint(&value);
                (
                    Some(Told::by(&source, host.to_owned())),
                    Told::parse(port, format!("the port of {source}"))?,
                )
            }
            None => (self.value("master-addr")?, self.value("master-port")?),
        };
        Ok(Hints { machines: self.value("nnodes")?, rank: self.value("node-rank")?, head, torch_port })
    }

    /// Whether torchrun ignores the rank that it is given, as every rendezvous but the static one does.
    pub fn assigns_ranks(&self) -> bool {
        self.text("rdzv-backend").is_some_and(|backend| backend != "static")
    }

    /// Whether the machines' agents meet in a store that one of them serves.
    pub fn meets_in_a_store(&self) -> bool {
        self.text("rdzv-backend").is_some_and(|backend| backend == "c10d")
    }

    /// Jobs that share an endpoint differ in this. The static rendezvous cannot be shared.
    pub fn rendezvous_id(&self) -> Option<String> {
        self.text("rdzv-id").filter(|_| self.assigns_ranks())
    }

    pub fn rendezvous_settings(&self) -> Option<String> {
        self.text("rdzv-conf")
    }
}

/// The value of `--rdzv-conf`, which is `KEY=VALUE,KEY=VALUE`.
pub struct RendezvousSettings(String);

impl RendezvousSettings {
    pub fn new(text: Option<String>) -> Self {
        Self(text.unwrap_or_default())
    }

    fn value(&self, key: &str) -> Option<&str> {
        let mut pairs = self.0.rsplit(',').filter_map(|setting| setting.split_once('='));
        pairs.find(|(name, _)| name.trim() == key).map(|(_, value)| value.trim())
    }

    pub fn last_call(&self) -> Result<Duration> {
        self.number("last_call_timeout", DEFAULT_LAST_CALL_S).map(Duration::from_secs)
    }

    pub fn read_timeout_s(&self) -> Result<u64> {
        self.number("read_timeout", DEFAULT_READ_TIMEOUT_S)
    }

    /// How long a heartbeat lasts.
    pub fn heartbeat_s(&self) -> Result<u64> {
        let attempts = self.number("keep_alive_max_attempt", DEFAULT_KEEP_ALIVE_ATTEMPTS)?;
        Ok(self.number("keep_alive_interval", DEFAULT_KEEP_ALIVE_S)?.saturating_mul(attempts))
    }

    fn number(&self, key: &str, default: u64) -> Result<u64> {
        Ok(Told::parse(self.value(key), format!("torchrun's {key}"))?.map_or(default, |told| told.value))
    }

    pub fn is_host(&self) -> bool {
        self.value("is_host").is_some_and(|it| ["1", "true", "t", "yes", "y"].contains(&&*it.to_lowercase()))
    }
}

/// Takes `host`, `host:port`, `[::1]` and `[::1]:port`.
fn split_endpoint(endpoint: &str) -> (&str, Option<&str>) {
    let parts = endpoint.rsplit_once(':').filter(|_| !endpoint.ends_with(']'));
    parts.map_or((endpoint, None), |(host, port)| (host, Some(port)))
}
