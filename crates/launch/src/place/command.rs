//! The user's command, as far as it says where this machine stands: its launchers besides torchrun and accelerate,
//! and what it wraps them in.

use std::{ffi::OsString, path::Path};

use anyhow::{Result, ensure};

use super::{
    accelerate,
    hints::Hints,
    options::{Options, Syntax},
    torchrun,
};

const DEEPSPEED: Syntax = Syntax {
    name: "deepspeed",
    calls: &["deepspeed", "deepspeed.launcher.runner"],
    switches: &[
        "bind-cores-to-rank",
        "elastic-training",
        "force-multi",
        "module",
        "no-local-rank",
        "no-python",
        "no-ssh-check",
        "quiet",
        "save-pid",
    ],
    short_switches: "q",
    abbreviates: true,
};
const FABRIC: Syntax = Syntax {
    name: "fabric",
    calls: &["fabric run model", "fabric run", "lightning run model"],
    switches: &[],
    short_switches: "",
    abbreviates: false,
};
/// Each launcher's option for the number of machines.
const COUNTS: [(&Syntax, &str); 4] = [
    (&torchrun::SYNTAX, "nnodes"),
    (&accelerate::SYNTAX, "num-machines"),
    (&DEEPSPEED, "num-nodes"),
    (&FABRIC, "num-nodes"),
];

pub fn deepspeed(command: &[String]) -> Result<Hints> {
    let options = Options::read(&DEEPSPEED, command);
    if options.value::<String>("no-ssh")?.is_none() {
        ensure!(
            options.value::<i64>("num-nodes")?.is_none_or(|count| count.value <= 1),
            "deepspeed would start the other machines' ranks over ssh, with no `reshuffle run` in front of them; \
             run this line on every machine, and give deepspeed --no_ssh, --node_rank and --master_addr"
        );
        return Ok(Hints::default());
    }
    Ok(Hints {
        machines: options.value("num-nodes")?,
        rank: options.value("node-rank")?,
        head: options.value("master-addr")?,
        torch_port: options.value("master-port")?,
    })
}

pub fn fabric(command: &[String]) -> Result<Hints> {
    let options = Options::read(&FABRIC, command);
    Ok(Hints {
        machines: options.value("num-nodes")?,
        rank: options.value("node-rank")?,
        head: options.value("main-address")?,
        torch_port: options.value("main-port")?,
    })
}

/// The value that a command such as `env NNODES=2 torchrun` gives a variable.
pub fn assigned(command: &[String], name: &str) -> Option<OsString> {
    let (_, rest) = command.split_first().filter(|(program, _)| Path::new(program).ends_with("env"))?;
    let pairs = rest.iter().map_while(|word| word.split_once('='));
    pairs.filter(|(set, _)| *set == name).last().map(|(_, value)| value.into())
}

/// A launcher's option for the number of machines inside the script of `sh -c`, and its text, unless that is 1.
/// Only the shell can know what the script will run, so no place is taken from it.
pub fn count_inside_script(command: &[String]) -> Option<(String, String)> {
    let scripts = command.windows(2).filter(|pair| pair[0].starts_with('-') && pair[0].ends_with('c'));
    scripts.filter_map(|pair| shlex::split(&pair[1].replace("\\\n", " "))).find_map(|words| {
        let counts =
            COUNTS.iter().filter_map(|(syntax, name)| Options::read(syntax, &words).value(name).ok()?);
        counts.map(|told| (told.source, told.value)).find(|(_, count)| count != "1" && count != "1:1")
    })
}
