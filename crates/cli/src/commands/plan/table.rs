//! The forecast, for people.

use std::{io::Write, time::Duration};

use anyhow::Result;
use reshuffle_forecast::{
    Bottleneck, Figures, Idle, Job, MAX_SPARE_SEARCHED, Multicast, Training, Transport,
};
use reshuffle_program::{
    flags::JobFlags,
    units::{show_bytes, show_gain, show_rate},
};

use super::{Args, Choice, Row, TransportRow, limit_period_s};

pub fn describe(job: &Job) -> String {
    let (sizes, rate) = (&job.spec.sizes, show_rate(Some(job.rates.link)));
    let (workers, corpus) = (job.members.count(), show_bytes(sizes.bytes()));
    let loss = if job.loss > 0.0 { format!(", loss {}", job.loss) } else { String::new() };
    format!("{workers} workers, {corpus} in {} samples, {rate}{loss}", sizes.samples())
}

pub fn write_job(out: &mut impl Write, job: &Job, rate_is_assumed: bool) -> Result<()> {
    writeln!(out, "{}{}", describe(job), if rate_is_assumed { " (rate assumed; give --rate)" } else { "" })?;
    let slice = show_bytes(job.slice_bytes() as u64);
    let disk = job.disk.map_or(String::new(), |disk| format!(", on disks of {}", show_bytes(disk)));
    let (pass, spare) = (show_seconds(job.pass_s()), job.spec.spare);
    Ok(writeln!(out, "A pass takes {pass}. A slice is {slice}, and the spare is {spare}{disk}.")?)
}

/// Writes each row as soon as it is planned.
pub fn write_schemes(out: &mut impl Write, job: &Job, rows: impl Iterator<Item = Result<Row>>) -> Result<()> {
    writeln!(out)?;
    write_line(
        out,
        "scheme",
        &["link bytes", "gain", "period", "worst gain", "epoch 0", "disk, slices"].map(String::from),
    )?;
    for row in rows {
        let Row { scheme, forecast } = row?;
        let cells = [
            show_bytes(forecast.steady.link_bytes),
            show_gain(forecast.steady.gain()),
            show_seconds(forecast.steady.period_s),
            show_gain(forecast.worst_epoch.gain()),
            show_seconds(forecast.first_epoch.period_s),
            format!("{:.2}", forecast.steady.peak_disk_slices),
        ];
        write_line(out, &format!("{scheme}{}", if scheme == job.spec.scheme { " *" } else { "" }), &cells)?;
    }
    let limit_s = limit_period_s(job);
    let limit_bytes = (limit_s * job.rates.link as f64 / 8.0) as u64;
    write_line(
        out,
        "limit",
        &[show_bytes(limit_bytes), show_gain(job.pass_s() / limit_s), show_seconds(limit_s)],
    )?;
    writeln!(
        out,
        "\n* is what --scheme and --transport name, or their default here; that of `reshuffle run` is peers."
    )?;
    writeln!(
        out,
        "Times are what the bytes need on their way. The limit is for any scheme that stores whole"
    )?;
    Ok(writeln!(
        out,
        "samples on many workers; with a few workers a scheme can pass it, and grid stores XORs."
    )?)
}

pub fn write_transports(out: &mut impl Write, job: &Job, args: &Args, choice: &Choice) -> Result<()> {
    writeln!(out)?;
    let head = ["link bytes", "peer bytes", "period", "limited by", "epoch 0", "disk, slices"];
    write_line(out, "transport", &head.map(String::from))?;
    for TransportRow { transport, row: Row { forecast, .. }, .. } in &choice.transports {
        let cells = [
            show_bytes(forecast.steady.link_bytes),
            show_bytes(forecast.steady.peer_bytes),
            show_seconds(forecast.steady.period_s),
            show_bottleneck(forecast.steady.bottleneck).into(),
            show_seconds(forecast.first_epoch.period_s),
            format!("{:.2}", forecast.steady.peak_disk_slices),
        ];
        let mark = if *transport == args.job.transport { " *" } else { "" };
        write_line(out, &format!("{transport}{mark}"), &cells)?;
    }
    writeln!(out)?;
    for row in &choice.transports {
        writeln!(out, "{}: {}.", row.transport, demands(job, args, row)?)?;
    }
    if let (None, Some(port)) = (args.network.port_rate, job.rates.port) {
        writeln!(out, "Workers' ports are taken to carry {}; give --port-rate.", show_rate(Some(port)))?;
    }
    let basis =
        if args.network.is_described() { "On this network" } else { "With no more known of the network" };
    Ok(writeln!(out, "\n{basis}, use --transport {}.", choice.recommended_transport)?)
}

/// What a transport asks of the network, to reach its period.
fn demands(
    job: &Job,
    args: &Args,
    TransportRow { transport, allowed, row }: &TransportRow,
) -> Result<String> {
    let Figures { link_bytes, port_bytes, peer_bytes, period_s, .. } = row.forecast.steady;
    let workers = u64::from(job.members.count());
    let rate = |bytes: u64| show_rate(Some((bytes as f64 * 8.0 / period_s) as u64));
    let if_so = |flag| if *allowed { String::new() } else { format!(". If yours can, give {flag}") };
    let forecast_as = JobFlags { transport: *transport, ..args.job.clone() }.transport_to_forecast()?;
    Ok(match forecast_as {
        Transport::Peers => format!(
            "workers must reach each other beside the shared link, each at {}{}",
            rate(peer_bytes / workers),
            if_so("--can-reach-peers")
        ),
        Transport::Multicast(Multicast { groups, mtu }) => format!(
            "switches must multicast to {} groups, at MTU {mtu}. A worker's port carries {:.0}% of the stream, or {}{}",
            groups.count(),
            100.0 * port_bytes as f64 / link_bytes.max(1) as f64,
            rate(port_bytes),
            if_so("--can-multicast")
        ),
        Transport::Relay => {
            format!(
                "relays on the workers' side of the link must send {} together",
                rate(port_bytes * workers)
            )
        }
    })
}

fn show_bottleneck(bottleneck: Bottleneck) -> &'static str {
    match bottleneck {
        Bottleneck::Link => "the link",
        Bottleneck::Ports => "ports",
        Bottleneck::Peers => "--peer-rate",
        Bottleneck::Relays => "relays",
        Bottleneck::Disks => "disks",
    }
}

/// Suggests the spare that fits `--disk`, if the job's does not. A layout that the disks cannot hold costs
/// more than a leaner one that they can.
pub fn write_disk_advice(out: &mut impl Write, job: &Job) -> Result<()> {
    let room = job.disk.map(|disk| reshuffle_forecast::fitting_spare(disk as f64 / job.slice_bytes()));
    if let Some(spare) = room.filter(|&room| room + 0.05 < job.spec.spare) {
        writeln!(
            out,
            "\nThese disks are too small for the layout, so workers keep what fits; try --spare {spare}."
        )?;
    }
    Ok(())
}

pub fn write_idle(out: &mut impl Write, job: &Job, training: Training, times: &[Idle]) -> Result<()> {
    let Training { epoch_s, epochs, trust_hashes_s } = training;
    writeln!(out, "\nIdle time of trainers that take {} an epoch:", show_seconds(epoch_s))?;
    let in_all = format!("{epochs} epochs");
    write_line(
        out,
        "early start",
        &["discard", "first batch", "each wait", &in_all, "of the run"].map(String::from),
    )?;
    for idle in times {
        let show = |is_on| if is_on { "yes" } else { "no" };
        let run_s = idle.idle_s + epoch_s * f64::from(epochs);
        let cells = [
            show(idle.discard).into(),
            show_seconds(idle.first_batch_s),
            show_seconds(idle.wait_s),
            show_seconds(idle.idle_s),
            format!("{:.1}%", 100.0 * idle.idle_s / run_s.max(f64::MIN_POSITIVE)),
        ];
        write_line(out, show(idle.early_start), &cells)?;
    }
    if job.rates.disk.is_none() && epoch_s > trust_hashes_s {
        let slice = show_bytes(job.slice_bytes() as u64);
        writeln!(
            out,
            "While they train, a disk must also read back its {slice}. Give --disk-rate to count that."
        )?;
    }
    Ok(())
}

pub fn write_target(out: &mut impl Write, job: &Job, target: Duration, spare: Option<f64>) -> Result<()> {
    let answer = match spare {
        Some(spare) => {
            let disk = show_bytes(((1.0 + spare) * job.slice_bytes()) as u64);
            format!("needs --spare {spare}, which is about {disk} of disk a worker")
        }
        None => {
            format!("is out of reach with a spare of up to {MAX_SPARE_SEARCHED}; it needs a faster network")
        }
    };
    Ok(writeln!(
        out,
        "\nWith {}, a period of {} {answer}.",
        job.spec.scheme,
        show_seconds(target.as_secs_f64())
    )?)
}

fn write_line(out: &mut impl Write, name: &str, cells: &[String]) -> std::io::Result<()> {
    write!(out, "{name:<12}")?;
    for cell in cells {
        write!(out, "{cell:>14}")?;
    }
    writeln!(out)
}

pub fn show_seconds(seconds: f64) -> String {
    match seconds {
        0.0 => "0 s".into(),
        ..1.0 => format!("{:.1} ms", seconds * 1e3),
        ..100.0 => format!("{seconds:.2} s"),
        _ => format!("{seconds:.0} s"),
    }
}
