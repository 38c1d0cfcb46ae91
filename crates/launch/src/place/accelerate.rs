//! What `accelerate launch` says of a machine's place, on its command line and in its settings file.

use std::{fs, path::PathBuf};

use anyhow::Result;
use reshuffle_program::settings::Environment;
use yaml_rust2::{Yaml, YamlLoader};

use super::{
    hints::{Hints, Told},
    options::{Options, Syntax},
};

pub const SYNTAX: Syntax = Syntax {
    name: "accelerate",
    calls: &[
        "accelerate launch",
        "accelerate-launch",
        "accelerate.commands.launch",
        "accelerate.commands.accelerate_cli launch",
    ],
    switches: &[
        "cpu",
        "debug",
        "downcast-bf16",
        "dynamo-use-dynamic",
        "dynamo-use-fullgraph",
        "dynamo-use-regional-compilation",
        "enable-cpu-affinity",
        "fp16",
        "fp8-use-autocast-during-eval",
        "module",
        "multi-gpu",
        "no-python",
        "no-tpu-cluster",
        "quiet",
        "same-network",
        "tpu",
        "tpu-cluster",
        "tpu-use-sudo",
        "use-deepspeed",
        "use-fsdp",
        "use-megatron-lm",
        "use-parallelism-config",
    ],
    short_switches: "mq",
    abbreviates: false,
};

pub struct Accelerate {
    options: Options,
    /// Absent if it cannot be read, which accelerate reports itself.
    file: Option<(PathBuf, Yaml)>,
}

impl Accelerate {
    pub fn of(command: &[String], environment: Environment) -> Self {
        let options = Options::read(&SYNTAX, command);
        let given = options.value("config-file").ok().flatten().map(|told| told.value);
        // As in accelerate, --cpu leaves the default file out.
        let is_on_cpu = options.value::<String>("cpu").is_ok_and(|it| it.is_some());
        let path =
            given.or_else(|| default_file(environment).filter(|_| !is_on_cpu)).filter(|_| options.is_called);
        let read = |path: &PathBuf| YamlLoader::load_from_str(&fs::read_to_string(path).ok()?).ok()?.pop();
        Self { options, file: path.and_then(|path| read(&path).map(|settings| (path, settings))) }
    }

    pub fn hints(&self) -> Result<Hints> {
        Ok(Hints {
            machines: self.options.value("num-machines")?,
            rank: self.options.value("machine-rank")?,
            head: self.options.value("main-process-ip")?,
            torch_port: self.options.value("main-process-port")?,
        })
    }

    /// The file is for a machine alone, whatever else it holds, unless it or the command line names a head.
    pub fn hints_of_file(&self) -> Result<Hints> {
        let Some((path, _)) =
            self.file.as_ref().filter(|_| self.option_or_setting("main_process_ip").is_some())
        else {
            return Ok(Hints::default());
        };
        let source = |key| format!("`{key}` in {}", path.display());
        Ok(Hints {
            machines: Told::parse(self.setting("num_machines").as_deref(), source("num_machines"))?,
            rank: Told::parse(self.setting("machine_rank").as_deref(), source("machine_rank"))?,
            head: Told::parse(self.setting("main_process_ip").as_deref(), source("main_process_ip"))?,
            torch_port: Told::parse(
                self.setting("main_process_port").as_deref(),
                source("main_process_port"),
            )?,
        })
    }

    /// Whether torchrun, to which accelerate passes the option on, ignores the rank that it is given.
    pub fn assigns_ranks(&self) -> bool {
        self.option_or_setting("rdzv_backend").is_some_and(|backend| backend != "static")
    }

    pub fn rendezvous_settings(&self) -> Option<String> {
        self.options.value("rdzv-conf").ok().flatten().map(|told| told.value)
    }

    fn option_or_setting(&self, key: &str) -> Option<String> {
        let given = self.options.value(&key.replace('_', "-")).ok().flatten();
        given.map(|told| told.value).or_else(|| self.setting(key))
    }

    fn setting(&self, key: &str) -> Option<String> {
        let value = &self.file.as_ref()?.1[key];
        value.as_i64().map(|number| number.to_string()).or_else(|| value.as_str().map(str::to_owned))
    }
}

fn default_file(environment: Environment) -> Option<PathBuf> {
    let homes = [("HF_HOME", ""), ("XDG_CACHE_HOME", "huggingface"), ("HOME", ".cache/huggingface")];
    let home = homes.iter().find_map(|(name, below)| Some(PathBuf::from(environment(name)?).join(below)))?;
    Some(home.join("accelerate/default_config.yaml"))
}
