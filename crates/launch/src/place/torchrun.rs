//! torchrun's options, read as it reads them: from its command line, and else from `PET_` variables.

use std::{ffi::OsString, fmt::Display, path::Path, str::FromStr, time::Duration};

use anyhow::Result;
use reshuffle_program::settings::Environment;

use super::{Hints, MachineCount, parse};

/// Of the static rendezvous, and of c10d.
pub const DEFAULT_PORTS: [u16; 2] = [29_500, 29_400];
const DEFAULT_LAST_CALL_S: u64 = 30;
const PROGRAMS: [&str; 3] = ["torchrun", "torch.distributed.run", "torch.distributed.launch"];
/// The options that take no value.
const SWITCHES: [&str; 7] =
    ["standalone", "m", "module", "no-python", "run-path", "use-env", "virtual-local-rank"];

pub struct Options<'a> {
    /// Names and values, in the order of the command line.
    given: Vec<(String, String)>,
    environment: Environment<'a>,
}

impl<'a> Options<'a> {
    pub fn of(command: &[OsString], environment: Environment<'a>) -> Self {
        let is_torchrun = |word: &OsString| PROGRAMS.iter().any(|program| Path::new(word).ends_with(program));
        let words = command.iter().skip_while(|word| !is_torchrun(word)).skip(1);
        let (mut words, mut given) = (words.map(|word| word.to_string_lossy().into_owned()), Vec::new());
        // The first word that is no option is the script, and the rest are the script's own.
        while let Some(word) = words.next().filter(|word| word.starts_with('-') && word != "--") {
            let (name, value) =
                word.split_once('=').map_or((&*word, None), |(name, value)| (name, Some(value)));
            let name = name.trim_start_matches('-').replace('_', "-");
            let value = match value {
                Some(value) => value.to_owned(),
                None if SWITCHES.iter().any(|switch| stands_for(&name, switch)) => "1".into(),
                None => words.next().unwrap_or_default(),
            };
            given.push((name, value));
        }
        Self { given, environment }
    }

    fn text(&self, option: &str) -> Option<String> {
        let given = self.given.iter().rev().find(|(name, _)| stands_for(name, option));
        let variable = || (self.environment)(&format!("PET_{}", option.to_uppercase().replace('-', "_")));
        let text = given.map(|(_, value)| value.clone()).or_else(|| variable()?.into_string().ok());
        text.filter(|text| !text.is_empty())
    }

    fn value<T: FromStr<Err: Display>>(&self, option: &str) -> Result<Option<T>> {
        self.text(option).map(|text| parse(&text, &format!("torchrun's --{option}"))).transpose()
    }

    pub fn hints(&self) -> Result<Hints> {
        if self.text("standalone").is_some_and(|value| value != "0") {
            return Ok(Hints { machines: Some(MachineCount::ONE), ..Hints::default() });
        }
        let (head, torch_port) = match self.text("rdzv-endpoint") {
            Some(endpoint) => {
                let (host, port) = split_endpoint(&endpoint);
                let port = port.map(|port| parse(port, "the port of torchrun's --rdzv-endpoint"));
                (Some(host.to_owned()), port.transpose()?)
            }
            None => (self.text("master-addr"), self.value("master-port")?),
        };
        Ok(Hints { machines: self.value("nnodes")?, rank: self.value("node-rank")?, head, torch_port })
    }

    /// Whether torchrun ignores the rank that it is given, as every rendezvous but the static one does.
    pub fn assigns_ranks(&self) -> bool {
        self.text("rdzv-backend").is_some_and(|backend| backend != "static")
    }

    /// Jobs that share an endpoint differ in this. The static rendezvous cannot be shared.
    pub fn rendezvous_id(&self) -> Option<String> {
        self.text("rdzv-id").filter(|_| self.assigns_ranks())
    }

    pub fn last_call(&self) -> Result<Duration> {
        let settings = self.text("rdzv-conf").unwrap_or_default();
        let seconds =
            settings.split(',').find_map(|setting| setting.trim().strip_prefix("last_call_timeout="));
        let seconds = seconds.map(|seconds| parse(seconds, "torchrun's last_call_timeout")).transpose()?;
        Ok(Duration::from_secs(seconds.unwrap_or(DEFAULT_LAST_CALL_S)))
    }
}

/// Python lets a long option be cut short, and `--nnode` is common.
fn stands_for(name: &str, option: &str) -> bool {
    name == option || name.len() > 1 && option.starts_with(name)
}

/// Takes `host`, `host:port`, `[::1]` and `[::1]:port`.
fn split_endpoint(endpoint: &str) -> (&str, Option<&str>) {
    let parts = endpoint.rsplit_once(':').filter(|_| !endpoint.ends_with(']'));
    let (host, port) = parts.map_or((endpoint, None), |(host, port)| (host, Some(port)));
    (host.trim_matches(['[', ']']), port)
}
