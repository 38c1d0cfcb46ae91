//! A job's status as text, short enough to read however many epochs and workers it has.

use reshuffle_program::{
    corpus::describe_validation,
    progress::{describe_indexing, describe_pace},
    units::{show_bytes, show_gain, show_rate},
};
use reshuffle_wire::{
    control::Reading,
    status::{PersistentStraggler, Presence, Status, Waits, WorkerStatus},
};

use super::{Steady, describe_corpus, describe_job, describe_size, epoch_headings, epoch_row, time_of};

const BAR_WIDTH: usize = 24;

pub struct View<'a> {
    status: &'a Status,
    /// What the link carries now, if somebody has measured it.
    pub bits_per_second: Option<f64>,
    /// What a blocked job waits for is wrapped at this width, since it ends in the remedy.
    pub columns: usize,
    /// That is why no master answers.
    pub has_launch_ended: bool,
    most_epochs: usize,
    most_events: usize,
    most_workers: usize,
}

impl<'a> View<'a> {
    pub fn new(status: &'a Status, shows_all: bool) -> Self {
        let [most_epochs, most_events, most_workers] = if shows_all { [usize::MAX; 3] } else { [12, 8, 5] };
        Self {
            status,
            bits_per_second: None,
            columns: usize::MAX,
            has_launch_ended: false,
            most_epochs,
            most_events,
            most_workers,
        }
    }

    /// Shortens the longest list, again and again, until the text has at most this many lines.
    pub fn fit(&mut self, rows: usize) {
        for most in (1..=rows).rev() {
            for limit in [&mut self.most_epochs, &mut self.most_events, &mut self.most_workers] {
                *limit = most.min(*limit);
            }
            if self.text().lines().count() <= rows {
                return;
            }
        }
    }

    /// The whole view. What comes and goes is last, so that the rest keeps its place while it is watched.
    pub fn text(&self) -> String {
        let parts = [
            self.summary(),
            self.epochs(),
            self.events(),
            self.unicast_workers(),
            self.trainers(),
            self.slowest_workers(),
        ];
        let parts = parts.iter().filter(|lines| !lines.is_empty()).map(|lines| lines.join("\n"));
        // Problems and paths are in other processes' words, which must not steer the terminal.
        parts.collect::<Vec<_>>().join("\n\n").replace(|c: char| c.is_control() && c != '\n', " ")
    }

    fn summary(&self) -> Vec<String> {
        let status = self.status;
        let indexing = status.indexing.as_ref().map(|it| {
            format!(
                "index   {} {}",
                bar(it.bytes as f64 / it.total_bytes.max(1) as f64),
                describe_indexing(it)
            )
        });
        if let Some(indexing) = indexing.clone().filter(|_| status.next.is_none()) {
            return vec![
                format!("corpus  {}, {}", describe_corpus(status), status.corpus.selection),
                indexing,
                "the job begins once the corpus is indexed".into(),
            ];
        }
        let epoch = status.epoch.map_or("none released yet".into(), |epoch| epoch.to_string());
        let steady = Steady::of(&status.epochs).map_or(
            String::new(),
            |Steady { epochs, gain, mean_peer_bytes, median_period_s, .. }| {
                let saving = match gain {
                    Some(_) => format!("gain {}", show_gain(gain)),
                    None => format!("{} an epoch between peers", show_bytes(mean_peer_bytes)),
                };
                format!("; {saving} and median period {median_period_s:.2} s over the last {epochs}")
            },
        );
        let mut lines = vec![
            format!(
                "corpus  {} ({}), {}",
                describe_corpus(status),
                describe_size(status),
                status.corpus.selection
            ),
            format!("job     {}", describe_job(status)),
            format!("epoch   {epoch}{steady}"),
        ];
        if let Some(split) = status.spec.as_ref().and_then(|spec| describe_validation(&spec.sizes)) {
            lines.insert(1, format!("        {split}"));
        }
        let reads = || status.nodes.iter().map(|node| node.store);
        if let requests @ 1.. = reads().map(|it| it.requests).fold(0, u64::saturating_add) {
            let bytes = show_bytes(reads().map(|it| it.bytes).fold(0, u64::saturating_add));
            lines.push(format!("store   {bytes} in {requests} requests, by the senders that run now"));
        }
        // One that holds nothing up is named nowhere else.
        let is_awaited = |problem: &str| status.next.iter().any(|next| next.waiting_for.contains(problem));
        lines.extend(status.nodes.iter().find_map(|node| {
            let problem = node.problem.as_ref().filter(|it| !is_awaited(it))?;
            Some(format!("{:8}{}: {problem}", node.role, node.name))
        }));
        lines.extend(status.unread_takedowns.iter().map(|line| format!("master  {line}")));
        lines.extend(indexing);
        lines.extend(self.trainers_waits());
        lines.extend(status.persistent_straggler.as_ref().map(|it| {
            let PersistentStraggler { worker, epochs, of_epochs, lost_s, share } = it;
            let percent = share * 100.0;
            format!("slow    {worker} alone held up {epochs} of the last {of_epochs} epochs, for {lost_s:.1} s: {percent:.0}% of their time")
        }));
        let Some(next) = &status.next else {
            let cause = match self.has_launch_ended {
                true => "the launch has ended on this machine",
                false => "no master is running, or none can answer, as while etcd is down",
            };
            lines.push(format!("{cause}; this is the last record"));
            return lines;
        };
        if let Some(epoch) = next.epoch {
            let (bar, percent, bytes) = (bar(next.sent), next.sent * 100.0, show_bytes(next.link_bytes));
            let pace = describe_pace(next.bytes_per_second, next.left_s);
            lines.push(format!("next    {bar} {percent:>3.0}% of epoch {epoch} sent, {bytes}{pace}"));
        }
        if let Some(speed) = self.bits_per_second {
            let rate = show_rate(Some(speed as u64));
            lines.push(match status.link.bits_per_second.map(|cap| speed / cap as f64) {
                Some(used) => format!("link    {} {:>3.0}% of the cap, {rate}", bar(used), used * 100.0),
                None => format!("link    {rate}"),
            });
        }
        if !next.waiting_for.is_empty() {
            let line = format!("waiting for {}", next.waiting_for);
            lines.extend(if next.blocked.is_some() { wrap(&line, self.columns) } else { vec![line] });
        }
        lines
    }

    /// The mean worker's waits, in the epochs on record and since.
    fn trainers_waits(&self) -> Option<String> {
        let Waits { barrier_wait_s, read_wait_s } = self.status.epoch.map(|_| self.status.waits())?;
        Some(format!(
            "waited  {barrier_wait_s:.2} s at barriers and {read_wait_s:.2} s in reads, on the mean worker"
        ))
    }

    /// The machines that are least far through the epoch come first.
    fn trainers(&self) -> Vec<String> {
        let mut reading = Vec::from_iter(self.status.workers.iter().filter_map(|it| Some((it, it.reading?))));
        let fraction = |it: &Reading| f64::from(it.position) / f64::from(it.slice_samples.max(1));
        reading.sort_by(|a, b| fraction(&a.1).total_cmp(&fraction(&b.1)));
        let rate: f64 = reading.iter().map(|it| f64::from(it.1.samples_per_s)).sum();
        let mut title = format!("trainers, {rate:.0} samples/s in all");
        if reading.len() > self.most_workers {
            title += &format!("; the least far of {} machines", reading.len());
            reading.truncate(self.most_workers);
        }
        let width = reading.iter().map(|it| it.0.name.len()).max().unwrap_or(0);
        let row = |(WorkerStatus { name, read_wait_s, .. }, it): (&WorkerStatus, Reading)| {
            let (bar, Reading { position, slice_samples, samples_per_s }) = (bar(fraction(&it)), it);
            format!(
                "  {name:width$} {bar} at {position} of {slice_samples}, {samples_per_s:.0} samples/s, \
                 waited {read_wait_s:.1} s in reads"
            )
        };
        titled(title, reading.into_iter().map(row))
    }

    fn epochs(&self) -> Vec<String> {
        let shown = latest(&self.status.epochs, self.most_epochs);
        let hidden = self.status.epochs.len() - shown.len();
        let hidden = (hidden > 0).then(|| format!("  ... {hidden} earlier; `status --all` shows them"));
        titled(epoch_headings(shown), hidden.into_iter().chain(shown.iter().map(epoch_row)))
    }

    fn events(&self) -> Vec<String> {
        let shown = latest(&self.status.events, self.most_events).iter();
        let rows = shown.map(|event| format!("  {}  {}", time_of(event.unix_s), event.text));
        titled("latest events (UTC)".into(), rows)
    }

    fn unicast_workers(&self) -> Vec<String> {
        let row =
            |worker: &WorkerStatus| Some(format!("  {}  {}", worker.name, worker.unicast_cause.as_ref()?));
        let rows: Vec<_> = self.status.workers.iter().filter_map(row).collect();
        titled(format!("served by unicast ({})", rows.len()), rows.into_iter().take(self.most_workers))
    }

    /// Stragglers, and then those that hold the least of their next slice.
    fn slowest_workers(&self) -> Vec<String> {
        let Status { workers, stragglers, .. } = self.status;
        let is_straggler = |worker: &WorkerStatus| stragglers.contains(&worker.name);
        let is_filling = |worker: &WorkerStatus| worker.slice_samples > 0 && !worker.ready;
        let mut slow: Vec<_> =
            workers.iter().filter(|worker| is_straggler(worker) || is_filling(worker)).collect();
        slow.sort_by(|a, b| {
            is_straggler(b).cmp(&is_straggler(a)).then(held_fraction(a).total_cmp(&held_fraction(b)))
        });

        let mut title = "slowest workers".to_owned();
        if slow.len() > self.most_workers {
            title += &format!(", of {} that are not ready (stragglers: {})", slow.len(), stragglers.len());
            slow.truncate(self.most_workers);
        }
        let width = slow.iter().map(|worker| worker.name.len()).max().unwrap_or(0);
        titled(title, slow.into_iter().map(|worker| worker_row(worker, width, is_straggler(worker))))
    }
}

fn held_fraction(worker: &WorkerStatus) -> f64 {
    f64::from(worker.held_samples) / f64::from(worker.slice_samples.max(1))
}

fn worker_row(worker: &WorkerStatus, name_width: usize, is_straggler: bool) -> String {
    let WorkerStatus { name, held_samples, slice_samples, presence, problem, .. } = worker;
    let notes = [
        is_straggler.then(|| "straggler".to_owned()),
        (*presence != Presence::Live).then(|| format!("{presence:?}").to_lowercase()),
        (*slice_samples > 0).then(|| format!("holds {held_samples} of {slice_samples}")),
        problem.clone(),
        worker
            .should_leave
            .as_ref()
            .map(|_| "should leave: the others can go on without its machine".to_owned()),
    ];
    let notes: Vec<_> = notes.into_iter().flatten().collect();
    format!("  {name:name_width$} {} {}", bar(held_fraction(worker)), notes.join(", "))
}

fn latest<T>(all: &[T], most: usize) -> &[T] {
    &all[all.len().saturating_sub(most)..]
}

/// The rows under their title, or nothing if there are no rows.
fn titled(title: String, rows: impl Iterator<Item = String>) -> Vec<String> {
    let lines: Vec<_> = [title].into_iter().chain(rows).collect();
    if lines.len() > 1 { lines } else { Vec::new() }
}

fn wrap(text: &str, columns: usize) -> Vec<String> {
    let mut lines: Vec<String> = Vec::new();
    for word in text.split(' ') {
        match lines.last_mut() {
            Some(line) if line.len() + word.len() < columns => *line += &format!(" {word}"),
            Some(_) => lines.push(format!("  {word}")),
            None => lines.push(word.into()),
        }
    }
    lines
}

fn bar(fraction: f64) -> String {
    let filled = (fraction.clamp(0.0, 1.0) * BAR_WIDTH as f64).round() as usize;
    format!("[{}{}]", "#".repeat(filled), ".".repeat(BAR_WIDTH - filled))
}
