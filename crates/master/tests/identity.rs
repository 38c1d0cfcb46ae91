//! What each command's line makes of a stored job.

use reshuffle_master::identity::{
    Difference, Evidence, GivesUp, Insisted, Origin, Request, Samples, Verdict,
};
use reshuffle_plan::{SchemeKind, grid::GridKey};

/// A line with seed 0 on the corpus in `/a`, but for these words. `open` leaves the settings to the job.
fn line(words: &str) -> Request {
    let value = |flag: &str| words.split(' ').find_map(|word| word.strip_prefix(flag)?.strip_prefix('='));
    let corpus = |place: &str| Some(format!("{place} --format {}", value("format").unwrap_or("auto")));
    let place = value("place").unwrap_or("/a");
    let origin = Origin {
        name: value("job").map(|it| it.parse().unwrap()),
        seed: value("seed").map_or(0, |it| it.parse().unwrap()),
        spare: value("spare").map_or(2.0, |it| it.parse().unwrap()),
        grid: value("readers").map(|it| GridKey::new(it.parse().unwrap(), 1, [])),
        corpus: corpus(place),
        typed: corpus(value("link").unwrap_or(place)),
    };
    let insists_on = if words.contains("open") { Insisted::default() } else { Insisted::ALL };
    Request {
        origin,
        scheme: value("scheme").map(|it| it.parse().unwrap()),
        insists_on,
        ..Request::default()
    }
}

#[test]
fn each_command_judges_a_stored_job_by_this_table() {
    use Samples::{Other, Same, Unchecked, Unexplained};
    // The line, the job's line, its samples, and the verdicts of `master`, `up` between peers, `run` and `--new-job`:
    // the same job (=), another (x), or unknown for its name (n), its corpus (c) or its settings (s).
    let table = [
        ("", "", Same, "===="),
        ("place=/b", "", Same, "===="),
        ("job=a", "", Same, "===="),
        ("", "job=a", Same, "===="),
        ("job=b", "job=a", Same, "nn=="),
        ("scheme=ring", "", Same, "===="),
        ("scheme=lookahead", "", Same, "ssxx"),
        ("spare=3", "", Same, "ssxx"),
        ("readers=8", "", Same, "ssxx"),
        ("", "readers=8", Same, "ssxx"),
        ("readers=4", "readers=8", Same, "ssxx"),
        ("open job=a", "job=a seed=1 spare=3 readers=8", Same, "===="),
        ("seed=1", "", Same, "sxxx"),
        ("seed=1 job=a", "", Same, "sxxx"),
        ("seed=1", "job=a", Same, "ssxx"),
        ("seed=1", "job=up-0123456789abcdef", Same, "sxxx"),
        ("seed=1 job=a", "job=a", Same, "sssx"),
        ("seed=1 job=b", "job=a", Same, "nxxx"),
        ("", "", Unexplained, "cccx"),
        ("place=/b", "", Unexplained, "ccxx"),
        ("place=/b link=/l", "link=/l", Unexplained, "cccx"),
        ("place=/b job=a", "job=a", Unexplained, "cccx"),
        ("format=tar", "", Unexplained, "cccx"),
        ("format=tar", "", Other, "ccxx"),
        ("format=tar job=a", "job=a", Other, "cccx"),
        ("", "", Unchecked, "cccc"),
        ("place=/b", "", Unchecked, "ccxx"),
        ("place=/b job=a", "job=a", Unchecked, "cccc"),
        ("seed=1", "", Unchecked, "cxxx"),
        ("seed=1", "unknown", Same, "===="),
        ("", "unknown", Unchecked, "ccxx"),
    ];
    for (ours, theirs, samples, expected) in table {
        let origin = (theirs != "unknown").then(|| line(theirs).origin);
        let stored = Evidence { scheme: SchemeKind::Ring, origin: origin.as_ref() };
        let verdict = |gives_up| match (Request { gives_up, ..line(ours) }).judge(stored, samples) {
            Verdict::Same => '=',
            Verdict::Another => 'x',
            Verdict::Unknown(Difference::Name) => 'n',
            Verdict::Unknown(Difference::Samples) => 'c',
            Verdict::Unknown(Difference::Settings) => 's',
        };
        let commands = [GivesUp::Nothing, GivesUp::OtherSeed, GivesUp::OtherLine, GivesUp::Anything];
        assert_eq!(String::from_iter(commands.map(verdict)), expected, "{ours:?} on {theirs:?}, {samples:?}");
    }
}
