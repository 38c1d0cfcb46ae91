//! One HTML page that needs no network and runs no script, so that it can be mailed and kept. `maud`
//! escapes all text, some of which comes from other machines.

mod events;
mod plot;

use anyhow::Result;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use plotters::style::RGBColor;
use reshuffle_program::units::{show_bytes, show_gain};
use reshuffle_wire::status::{EpochFigures, EventKind, Status};

use self::plot::{Axis, Scale, Series};
use crate::{
    overview::{Steady, describe_corpus, describe_job, describe_size, has_peers, time_of},
    palette::{BLUE, GREEN, ORANGE, RED},
};

pub fn render(status: &Status) -> Result<String> {
    let corpus = describe_corpus(status);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "reshuffle: " (corpus) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                h1 { "reshuffle report" }
                p { (corpus) ": " (describe_size(status)) }
                p { (describe_job(status)) }
                @if let Some(why) = status.next.as_ref().and_then(|next| next.blocked.as_ref()) {
                    p.fault { b { "The job waits for you: " } (why) }
                }
                @if let Some((first, last)) = status.epochs.first().zip(status.epochs.last()) {
                    p {
                        "Epoch " (first.epoch) " at " (time_of(first.released_unix_s))
                        " to epoch " (last.epoch) " at " (time_of(last.released_unix_s)) " UTC"
                        @if first.serial > 1 { "; the record no longer holds the " (first.serial - 1) " before" }
                    }
                    (totals(status))
                    (plots(status)?)
                } @else {
                    p { "No epoch has been released yet." }
                }
                (events::table(status))
                (epochs(status))
            }
        }
    };
    Ok(page.into_string())
}

fn totals(status @ Status { epochs, events, .. }: &Status) -> Markup {
    let sum =
        |bytes: fn(&EpochFigures) -> u64| show_bytes(epochs.iter().map(bytes).fold(0, u64::saturating_add));
    let waits = status.waits();
    let (steady, faults) = (Steady::of(epochs), events.iter().filter(|event| event.kind == EventKind::Fault));
    let kinds_of_fault = events::group(events).into_iter().filter(events::Group::is_fault).count();
    html! {
        .totals {
            @if let Some(steady) = &steady {
                @if steady.gain.is_some() { div { b { (show_gain(steady.gain)) } "gain" } }
                div { b { (format!("{:.2} s", steady.median_period_s)) } "median period" }
                div { b { (format!("{:.2} s", steady.worst_wait_s)) } "worst wait" }
            }
            div { b { (format!("{:.2} s", waits.barrier_wait_s)) } "waited at barriers" }
            div { b { (format!("{:.2} s", waits.read_wait_s)) } "waited in reads" }
            div { b { (sum(|figures| figures.link_bytes)) } "link bytes" }
            div { b { (sum(|figures| figures.repair_bytes)) } "of which repair" }
            @if epochs.iter().any(|figures| skipped_bytes(figures) > 0) {
                div { b { (sum(skipped_bytes)) } "of which for skipped epochs" }
            }
            @if has_peers(epochs) { div { b { (sum(|figures| figures.peer_bytes)) } "between peers" } }
            div {
                b { (faults.count()) } "faults on record"
                @match kinds_of_fault { 0 => {}, 1 => ", of one kind", kinds => { ", of " (kinds) " kinds" } }
            }
        }
        p {
            @if steady.is_some() {
                "Gain, period and wait leave out the job's first epoch, which starts from empty disks. "
            }
            "The time waited at barriers and in reads is the mean worker's, over all epochs. "
            "An epoch's figures run from the release before to its own. Shaded epochs had a fault."
        }
    }
}

fn plots(Status { epochs, events, .. }: &Status) -> Result<Markup> {
    let series = |name, colour, value: &dyn Fn(&EpochFigures) -> f64| Series {
        name,
        colour,
        values: epochs.iter().map(value).collect(),
    };
    let counted = |name, colour, kind| {
        let count =
            |serial| events.iter().filter(|event| (event.serial, event.kind) == (serial, kind)).count();
        series(name, colour, &|figures| count(figures.serial) as f64)
    };
    let mut sent = vec![
        series("samples that changed owner", ORANGE, &|figures| figures.uncoded_bytes as f64),
        series("link bytes", BLUE, &|figures| figures.link_bytes as f64),
    ];
    if has_peers(epochs) {
        sent.push(series("between peers", GREEN, &|figures| figures.peer_bytes as f64));
    }
    let waits = [
        series("period", ORANGE, &|figures| figures.period_s),
        series("wait after the last trainer asked", BLUE, &|figures| figures.wait_s),
        series("mean wait at the barrier", GREEN, &|figures| figures.barrier_wait_s),
        series("longest wait in reads", RED, &|figures| figures.worst_read_wait_s),
    ];
    let repair = [
        series("whole samples sent again", ORANGE, &|figures| figures.fetch_bytes as f64),
        series("lost frames made good", BLUE, &|figures| {
            figures.repair_bytes.saturating_sub(figures.fetch_bytes) as f64
        }),
    ];
    let faults = [
        counted("faults", RED, EventKind::Fault),
        counted("recoveries", GREEN, EventKind::Recovery),
        counted("changes of membership", BLUE, EventKind::Membership),
    ];
    let axis = Axis {
        labels: epochs.iter().map(|figures| figures.epoch.to_string()).collect(),
        has_fault: faults[0].values.iter().map(|&count| count > 0.0).collect(),
    };
    let bytes = Scale::Amount(|bytes| show_bytes(bytes as u64));
    let seconds = Scale::Amount(|seconds| format!("{} s", seconds as f32));
    Ok(html! {
        .plots {
            (figure("Bytes", &axis, &bytes, &sent)?)
            (figure("Waits", &axis, &seconds, &waits)?)
            (figure("Repair", &axis, &bytes, &repair)?)
            (figure("Faults", &axis, &Scale::Count, &faults)?)
        }
    })
}

fn figure(title: &str, axis: &Axis, scale: &Scale, series: &[Series]) -> Result<Markup> {
    Ok(html! {
        section {
            h2 { (title) }
            p {
                @for Series { name, colour: RGBColor(red, green, blue), .. } in series {
                    span.key { i style=(format!("background: rgb({red} {green} {blue})")) {} (name) }
                }
            }
            (PreEscaped(plot::draw(axis, scale, series)?))
        }
    })
}

/// What had come for the next epoch when trainers resumed the rest of one is kept, and so was not in vain.
fn skipped_bytes(figures: &EpochFigures) -> u64 {
    if figures.is_rest { 0 } else { figures.abandoned_bytes }
}

fn epochs(Status { epochs, .. }: &Status) -> Markup {
    let headings = [
        "epoch",
        "workers",
        "link bytes",
        "of which repair",
        "uncoded",
        "gain",
        "period s",
        "wait s",
        "at barrier s",
        "in reads s",
    ];
    let has_peers = has_peers(epochs);
    html! {
        details open[(1..=30).contains(&epochs.len())] {
            summary { h2 { "Every epoch" } }
            table.figures {
                tr { @for heading in headings { th { (heading) } } @if has_peers { th { "peer bytes" } } }
                @for figures in epochs {
                    tr {
                        td { (figures.epoch) @if figures.is_rest { " (rest)" } } td { (figures.workers) }
                        @for bytes in [figures.link_bytes, figures.repair_bytes, figures.uncoded_bytes] {
                            td { (show_bytes(bytes)) }
                        }
                        td { (show_gain(figures.gain())) }
                        @for number in [figures.period_s, figures.wait_s, figures.barrier_wait_s, figures.read_wait_s] {
                            td { (format!("{number:.2}")) }
                        }
                        @if has_peers { td { (show_bytes(figures.peer_bytes)) } }
                    }
                }
            }
        }
    }
}
