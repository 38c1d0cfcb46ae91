//! Settings from the environment and from a file, against the program's real flags.

use clap::CommandFactory;
use reshuffle_program::settings::CommandLine;

use crate::Cli;

/// The flags that the environment and the file add to `argv`, sorted.
fn added(argv: &str, variables: &[(&str, &str)], file: &str) -> Result<Vec<String>, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("job.toml");
    std::fs::write(&path, file).unwrap();
    let environment = |name: &str| match name.strip_prefix("RESHUFFLE_")? {
        "CONFIG" => Some(path.clone().into()),
        name => variables.iter().find(|(known, _)| *known == name).map(|(_, value)| value.into()),
    };
    let argv: Vec<_> = ["reshuffle"].into_iter().chain(argv.split(' ')).map(Into::into).collect();
    let line = CommandLine::complete(Cli::command(), argv.clone(), &environment)
        .map_err(|error| format!("{error:#}").replace(path.to_str().unwrap(), "FILE"))?;
    let mut words: Vec<_> = line.argv[argv.len()..].iter().map(|word| word.display().to_string()).collect();
    words.sort();
    Ok(words)
}

#[test]
fn a_flag_beats_a_variable_beats_a_section_beats_the_top() {
    let file =
        "seed = 4\nspare = 4\nloss = 0.4\nevict_after = '4m'\n[master]\nseed = 3\nspare = 3\nloss = 0.3";
    let words = added("master --seed 1", &[("SEED", "2"), ("SPARE", "2"), ("LOSS", "")], file);
    assert_eq!(words.unwrap(), ["--evict-after=4m", "--loss=0.3", "--spare=2"]);
}

#[test]
fn a_command_takes_only_what_is_its_own() {
    let file = "master = ['a:1', 'b:1']\nseed = 1\n[worker]\ndir = 'w'\n[relay]\nlisten = 'c:1'";
    let words = added("worker", &[("SPARE", "1"), ("SOCKET", "s")], file);
    assert_eq!(words.unwrap(), ["--dir=w", "--master=a:1", "--master=b:1"]);
}

#[test]
fn a_stronger_source_silences_a_rival_flag() {
    assert_eq!(added("master --members a,b", &[("WORKERS", "4")], "").unwrap(), [""; 0]);
    assert_eq!(added("master", &[("WORKERS", "4")], "members = ['a', 'b']").unwrap(), ["--workers=4"]);
}

#[test]
fn a_switch_that_is_off_silences_no_rival() {
    let file = "credentials = '/c'";
    assert_eq!(added("master", &[("INSECURE", "false")], file).unwrap(), ["--credentials=/c"]);
    assert_eq!(added("master", &[("INSECURE", "true")], file).unwrap(), ["--insecure"]);
}

#[test]
fn lists_and_switches_take_their_flags_forms() {
    let words = added("master", &[("LOSS_FOR", "a=1 b=0.5")], "members = ['a', 'b']");
    assert_eq!(words.unwrap(), ["--loss-for=a=1", "--loss-for=b=0.5", "--members=a,b"]);
    assert_eq!(added("status run", &[], "json = true").unwrap(), ["--json"]);
    assert_eq!(added("status run", &[("JSON", "0")], "json = true").unwrap(), [""; 0]);
    assert!(added("status run", &[("JSON", "maybe")], "").unwrap_err().contains("$RESHUFFLE_JSON"));
}

#[test]
fn the_variables_of_a_kubernetes_service_are_no_settings() {
    assert_eq!(added("run", &[("PORT", "tcp://10.0.0.1:7400")], "port = 7600").unwrap(), ["--port=7600"]);
}

#[test]
fn flags_only_reads_nothing() {
    assert_eq!(added("worker --flags-only", &[("DISK", "1")], "not toml").unwrap(), [""; 0]);
}

#[test]
fn a_mistake_anywhere_in_the_file_gets_one_line() {
    for (file, start) in [
        ("sede = 1", "FILE: `sede` is not a setting; did you mean `seed`?"),
        ("[relay]\nspare = 1", "FILE: `spare` is not a setting of `reshuffle relay`"),
        ("[workers]\ndisk = 1", "FILE: [workers] is not a command; did you mean `worker`?"),
        ("seed = 1\nrate = 800Mbit", "FILE: line 2 is not TOML"),
        ("seed = [[1]]", "FILE: `seed` takes"),
        ("loss-burst = 1\nloss_burst = 2", "FILE: `loss_burst` is set twice"),
        ("config = 'other.toml'", "FILE: `config` is not a setting"),
    ] {
        let line = added("worker", &[], file).unwrap_err();
        assert!(line.starts_with(start) && !line.contains('\n'), "{line}");
    }
}

#[test]
fn the_masters_address_can_stand_beside_the_masters_section() {
    assert!(added("relay", &[], "master = 'a:1'\n[master]").unwrap_err().contains("`master-address`"));
    assert_eq!(added("relay", &[], "master-address = 'a:1'\n[master]").unwrap(), ["--master=a:1"]);
}
