//! From the figures to what is wrong, why it may be so, and what to do.

use reshuffle_program::units::{show_bytes, show_rate};

use super::report::{Measurements, Problem, ProblemKind, WorkerFigures};

/// Repair makes up for this much at a few percent of the link.
const TOLERABLE_LOSS: f64 = 0.02;
const TOLERABLE_SHORTFALL: f64 = 0.05;
/// A worker must be able to leave its socket alone for so long.
const STALL_S: f64 = 0.1;
/// Where a worker's groups hold more of the stream than this, flooding cannot be told from other traffic.
const MAX_TELLING_SHARE: f64 = 0.8;
/// A sender that takes this much of a core is what limits the rate.
const BUSY_SENDER: f64 = 0.85;

pub fn find(test: &Measurements) -> Vec<Problem> {
    let mut problems = failures(test);
    let checks = [absence, unreached, missing_groups, small_mtu, flooding, small_buffers, own_loss, low_rate];
    problems.extend(checks.iter().filter_map(|check| check(test)));
    problems
}

fn failures(test: &Measurements) -> Vec<Problem> {
    let problem = |(name, why): (&String, &String)| Problem {
        kind: ProblemKind::Failed,
        workers: vec![name.clone()],
        text: format!("it did not finish the test: {why}"),
    };
    test.failed_workers.iter().map(problem).collect()
}

fn absence(test: &Measurements) -> Option<Problem> {
    let absent = test.absent_workers;
    let text =
        format!("{absent} of the workers never called; start each with --sender, or give a longer --wait");
    (absent > 0).then(|| Problem { kind: ProblemKind::Absent, workers: Vec::new(), text })
}

fn unreached(test: &Measurements) -> Option<Problem> {
    let workers = those(test, |worker| worker.groups_heard == 0)?;
    let text = "no multicast arrives. Look for a firewall that drops UDP or IGMP, a snooping switch with no \
                querier, a router on the way (raise --ttl), or the wrong --interface. Clouds mostly have none";
    Some(problem(ProblemKind::Unreached, &workers, text.into()))
}

fn missing_groups(test: &Measurements) -> Option<Problem> {
    let workers = those(test, |worker| worker.groups_heard > 0 && !worker.hears_all_groups())?;
    let worst = workers.iter().min_by_key(|worker| worker.groups_heard)?;
    let text = format!(
        "as few as {} of a worker's {} groups arrive. The switch's table of groups may be full; \
         enlarge it, or give --max-groups less than {}",
        worst.groups_heard, worst.groups_joined, test.groups
    );
    Some(problem(ProblemKind::MissingGroups, &workers, text))
}

fn small_mtu(test: &Measurements) -> Option<Problem> {
    let workers = those(test, |worker| worker.hears_all_groups() && worker.mtu < test.mtu)?;
    let (tried, least) = (test.mtu, workers.iter().map(|worker| worker.mtu).min()?);
    let text = format!(
        "packets of {tried} bytes do not arrive, and the largest that did had {least}. \
         Raise the MTU of the interface and of the switch's port, or give --mtu {least}"
    );
    Some(problem(ProblemKind::Mtu, &workers, text))
}

fn flooding(test: &Measurements) -> Option<Problem> {
    let workers = those(test, |worker| {
        let if_flooded = 1.0 - test.common_loss();
        let threshold = f64::midpoint(worker.joined_share, if_flooded.max(MAX_TELLING_SHARE));
        worker.joined_share <= MAX_TELLING_SHARE && worker.port_share.is_some_and(|share| share > threshold)
    })?;
    let (carried, joined) = (100.0 * workers[0].port_share?, 100.0 * workers[0].joined_share);
    let text = format!(
        "the port carries {carried:.0}% of the stream where its groups hold {joined:.0}%. Unless that is other \
         traffic, the switch floods: turn on IGMP snooping and a querier, and give it room for {} groups",
        test.groups
    );
    Some(problem(ProblemKind::Flooding, &workers, text))
}

fn small_buffers(test: &Measurements) -> Option<Problem> {
    let needed_bytes = |worker: &WorkerFigures| {
        let its_share = worker.sent_bytes as f64 / test.stream_bytes as f64;
        (its_share * test.bits_per_second as f64 / 8.0 * STALL_S) as u64
    };
    let workers = those(test, |worker| worker.buffer_bytes < needed_bytes(worker))?;
    let has = show_bytes(workers.iter().map(|worker| worker.buffer_bytes).min()?);
    let needed = workers.iter().map(|worker| needed_bytes(worker)).max()?;
    let text = format!(
        "a receive buffer of {has} overflows if the worker stalls for {STALL_S} s; \
         run `sysctl -w net.core.rmem_max={}` there",
        needed.next_power_of_two()
    );
    Some(problem(ProblemKind::Buffer, &workers, text))
}

fn own_loss(test: &Measurements) -> Option<Problem> {
    let common_loss = test.common_loss();
    let workers = those(test, |worker| {
        worker.hears_all_groups() && worker.loss() > 2.0 * common_loss + TOLERABLE_LOSS
    })?;
    let worst = workers.iter().max_by(|a, b| a.loss().total_cmp(&b.loss()))?;
    let cause = if worst.overflows > 0 {
        "Its receive buffer overflowed: the machine is too busy, or net.core.rmem_max too small".into()
    } else {
        let needed = show_rate(Some((worst.joined_share * test.bits_per_second as f64) as u64));
        format!("Its port may be faulty, or too slow for the {needed} that its groups hold")
    };
    let text = format!("up to {:.1}% of a worker's datagrams are lost. {cause}", 100.0 * worst.loss());
    Some(problem(ProblemKind::Loss, &workers, text))
}

fn low_rate(test: &Measurements) -> Option<Problem> {
    test.reached_workers().next()?;
    let (common_loss, delivered) = (test.common_loss(), test.delivered_bits_per_second());
    let is_short = (delivered as f64) < (1.0 - TOLERABLE_SHORTFALL) * test.bits_per_second as f64;
    let overflowed = test.reached_workers().filter(|worker| worker.overflows > 0).count();
    let cause = if common_loss > TOLERABLE_LOSS {
        let place = if 2 * overflowed > test.reached_workers().count() {
            "Their receive buffers overflow; raise net.core.rmem_max, or lower --rate"
        } else {
            "Lower --rate; if as much is lost then, look for a faulty link near the sender"
        };
        format!("most workers lose {:.1}% or more. {place}", 100.0 * common_loss)
    } else if !is_short {
        return None;
    } else if test.sender_cpu_s > BUSY_SENDER * test.stream_s {
        "this test sends on one core, which can go no faster. Divide the rate among more senders, or raise the MTU".into()
    } else {
        "the sender's link is no faster, or its machine is busy. Lower --rate".into()
    };
    let [delivered, asked] = [delivered, test.bits_per_second].map(|rate| show_rate(Some(rate)));
    let text = format!("{delivered} of {asked} arrive: {cause}");
    Some(Problem { kind: ProblemKind::Rate, workers: Vec::new(), text })
}

/// `None` if no worker is affected.
fn those(test: &Measurements, is_affected: impl Fn(&WorkerFigures) -> bool) -> Option<Vec<&WorkerFigures>> {
    let workers: Vec<_> = test.workers.iter().filter(|worker| is_affected(worker)).collect();
    (!workers.is_empty()).then_some(workers)
}

fn problem(kind: ProblemKind, workers: &[&WorkerFigures], text: String) -> Problem {
    Problem { kind, workers: workers.iter().map(|worker| worker.name.clone()).collect(), text }
}

/// The causes that depend on time. tests/test_network_check.py brings about the others on a real bridge.
#[cfg(test)]
mod tests {
    use super::*;

    /// 800 Mbit/s for 10 s, of which each of three workers gets a tenth.
    fn problems_after(change: impl FnOnce(&mut Measurements)) -> Vec<String> {
        let worker = |name: &str| WorkerFigures {
            name: name.into(),
            groups_joined: 365,
            groups_heard: 365,
            sent_datagrams: 10_000,
            sent_bytes: 100_000_000,
            span_s: 10.0,
            joined_share: 0.4,
            port_share: Some(0.41),
            buffer_bytes: 1_000_000,
            ..Default::default()
        };
        let mut test = Measurements {
            bits_per_second: 800_000_000,
            stream_bytes: 1_000_000_000,
            stream_s: 10.0,
            workers: ["a", "b", "c"].map(worker).into(),
            ..Default::default()
        };
        change(&mut test);
        find(&test).iter().map(Problem::to_string).collect()
    }

    #[track_caller]
    fn assert_one(problems: &[String], start: &str, cause: &str) {
        assert!(matches!(problems, [it] if it.starts_with(start) && it.contains(cause)), "{problems:?}");
    }

    #[test]
    fn a_loss_of_one_percent_is_no_problem() {
        let problems = problems_after(|test| test.workers.iter_mut().for_each(|it| it.lost_datagrams = 100));
        assert_eq!(problems, [""; 0]);
    }

    #[test]
    fn a_buffer_must_hold_a_tenth_of_a_second() {
        let problems = problems_after(|test| test.workers[1].buffer_bytes = 212_992);
        assert_one(&problems, "problem at b:", "net.core.rmem_max=1048576");
    }

    #[test]
    fn one_workers_loss_is_laid_to_its_port_or_to_its_buffer() {
        for (overflows, cause) in [(0, "too slow for the 320 Mbit/s"), (5, "buffer overflowed")] {
            let problems = problems_after(|test| {
                (test.workers[2].lost_datagrams, test.workers[2].overflows) = (900, overflows)
            });
            assert_one(&problems, "problem at c: up to 9.0%", cause);
        }
    }

    #[test]
    fn a_low_rate_is_laid_to_the_network_the_link_or_the_senders_core() {
        let lossy = problems_after(|test| test.workers.iter_mut().for_each(|it| it.lost_datagrams = 5000));
        assert_one(&lossy, "problem: 400 Mbit/s of 800 Mbit/s", "most workers lose 50.0%");
        let queued = problems_after(|test| test.workers.iter_mut().for_each(|it| it.span_s = 20.0));
        assert_one(&queued, "problem: 400 Mbit/s of 800 Mbit/s", "link is no faster");
        let busy = problems_after(|test| (test.stream_s, test.sender_cpu_s) = (20.0, 19.0));
        assert_one(&busy, "problem: 400 Mbit/s of 800 Mbit/s", "more senders");
    }
}
