use std::io::{self, Write, stdout};

use anyhow::Result;
use reshuffle_wire::status::{EpochFigures, Status};

use crate::{
    run::Run,
    units::{show_bytes, show_rate},
};

const SHOWN_EVENTS: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: Run,
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let (status, out) = (args.run.status()?, &mut stdout().lock());
    if args.json {
        writeln!(out, "{}", serde_json::to_string(&status)?)
    } else {
        write_status(out, &status)
    }?;
    Ok(())
}

fn write_status(out: &mut impl Write, status: &Status) -> io::Result<()> {
    let Status { spec, members, term, .. } = status;
    let (samples, bytes) = (spec.sizes.samples(), show_bytes(spec.sizes.bytes()));
    writeln!(out, "corpus  {} ({samples} samples, {bytes})", status.corpus.location)?;
    let rate = show_rate(status.link.bits_per_second);
    writeln!(
        out,
        "job     {}, spare {}, seed {}, {} workers, {rate}, term {term}",
        spec.scheme,
        spec.spare,
        spec.seed,
        members.count()
    )?;
    writeln!(out, "epoch   {}", status.epoch.map_or("none released yet".into(), |epoch| epoch.to_string()))?;
    match &status.next {
        None => writeln!(out, "no master is running; this is the record that the last one left")?,
        Some(next) => {
            if let Some(epoch) = next.epoch {
                writeln!(
                    out,
                    "next    epoch {epoch}, {:.0}% sent, {}",
                    next.sent * 100.0,
                    show_bytes(next.link_bytes)
                )?;
            }
            writeln!(out, "waiting for {}", next.waiting_for)?;
        }
    }
    for worker in status.workers.iter().filter(|worker| status.stragglers.contains(&worker.name)) {
        let presence = format!("{:?}", worker.presence).to_lowercase();
        let problem = worker.problem.as_ref().map_or(String::new(), |problem| format!(", {problem}"));
        writeln!(
            out,
            "straggler {}: {presence}, holds {} of {}{problem}",
            worker.name, worker.held_samples, worker.slice_samples
        )?;
    }
    if !status.epochs.is_empty() {
        writeln!(out)?;
        write_epochs(out, &status.epochs)?;
    }
    let recent = &status.events[status.events.len().saturating_sub(SHOWN_EVENTS)..];
    if !recent.is_empty() {
        writeln!(out, "\nlatest events")?;
    }
    recent.iter().try_for_each(|event| writeln!(out, "  {}", event.text))
}

pub fn write_epochs(out: &mut impl Write, epochs: &[EpochFigures]) -> io::Result<()> {
    writeln!(out, "epoch  link bytes   of which repair     uncoded    gain   period s   wait s")?;
    for figures in epochs {
        let [link, repair, uncoded] =
            [figures.link_bytes, figures.repair_bytes, figures.uncoded_bytes].map(show_bytes);
        let EpochFigures { epoch, period_s, wait_s, .. } = figures;
        writeln!(
            out,
            "{epoch:>5} {link:>11} {repair:>17} {uncoded:>11} {:>7.2} {period_s:>10.2} {wait_s:>8.2}",
            figures.gain()
        )?;
    }
    Ok(())
}
