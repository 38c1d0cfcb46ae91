//! Which source each reader reads at each step. Any stretch of steps is less than two samples off each source's share,
//! for all readers together and for each alone.
//!
//! First each step's samples are divided among the sources, by earliest deadline. The steps and the sources' rows are
//! then the two sides of a regular bipartite graph, with an edge for each sample, and by Kőnig's theorem its edges can
//! be coloured with the readers. Halving the graph along Euler cycles finds one reader's colour without the others'.
//! See journal/even-mixtures.md.

use std::ops::Range;

use super::{Reader, Step};
use crate::{
    Permutation, RandomKey,
    search::first_where,
    threads::{in_parallel, threads_for},
};

const STEPS_A_THREAD: u64 = 1 << 15;

/// Numbers the rows that a reader reads in an epoch: source by source, and within a source in reading order.
pub(super) type Turn = u32;

pub(super) struct Interleaving {
    /// The turns of each source.
    turns: Vec<Range<Turn>>,
    readers: u32,
    key: RandomKey,
}

impl Interleaving {
    /// For an epoch that reads so many rows of each source.
    pub fn new(rows: impl Iterator<Item = u32>, readers: u32, key: RandomKey) -> Self {
        let mut turns = Vec::<Range<Turn>>::new();
        for rows in rows {
            let first = turns.last().map_or(0, |turns| turns.end);
            turns.push(first..first + rows);
        }
        Self { turns, readers, key }
    }

    pub fn steps(&self) -> Step {
        self.turns.last().map_or(0, |turns| turns.end)
    }

    /// The turns in the order in which they fall due, from the `first` of that order on.
    pub fn in_due_order(&self, first: u32) -> impl Iterator<Item = Turn> {
        let due_before = move |step| self.turns.iter().map(|turns| self.due_before(step, turns)).sum::<u32>();
        let step = first_where(0..self.steps(), |step| due_before(step + 1) > first);
        let due_at = move |step| {
            let of = move |turns: &Range<Turn>| {
                turns.start + self.due_before(step, turns)..turns.start + self.due_before(step + 1, turns)
            };
            self.turns.iter().flat_map(of)
        };
        (step..self.steps()).flat_map(due_at).skip((first - due_before(step)) as usize)
    }

    /// How many of a source's turns some reader has taken before this step.
    fn due_before(&self, step: Step, turns: &Range<Turn>) -> u32 {
        (u64::from(step) * turns.len() as u64).div_ceil(self.steps().max(1).into()) as u32
    }

    /// Whether all readers have taken the turn before this step.
    pub fn is_over_before(&self, step: Step, turn: Turn) -> bool {
        let turns = &self.turns[self.turns.partition_point(|turns| turns.end <= turn)];
        u64::from(turn - turns.start + 1) * u64::from(self.steps()) <= u64::from(step) * turns.len() as u64
    }

    /// How many steps need no more than so many rows of each source.
    pub fn steps_within(&self, rows: impl Iterator<Item = u32>) -> Step {
        let steps = |(turns, rows): (&Range<Turn>, u32)| {
            (u64::from(rows) * u64::from(self.steps())).checked_div(turns.len() as u64)
        };
        self.turns.iter().zip(rows).filter_map(steps).min().unwrap_or(0) as Step
    }

    /// For each of these readers, its turn at each step. Absent if there is one source, so that turns are steps.
    pub fn schedules(&self, readers: &[Reader]) -> Option<Vec<Vec<Turn>>> {
        self.turns.iter().filter(|turns| !turns.is_empty()).nth(1)?;
        let colours = Permutation::new(self.key, self.readers);
        let mut wanted = Vec::from_iter(readers.iter().map(|&reader| colours.forward(reader)).zip(0..));
        wanted.sort_unstable();
        let threads = threads_for(u64::from(self.steps()).div_ceil(STEPS_A_THREAD));
        let mut schedules = self.colour(self.all_readers(), &wanted, threads);
        schedules.sort_unstable_by_key(|&(column, _)| column);
        Some(schedules.into_iter().map(|(_, turns)| turns).collect())
    }

    /// After any step, each source has had its exact share of the samples, rounded up or down.
    fn all_readers(&self) -> Team {
        let steps = u128::from(self.steps());
        let rows = Vec::from_iter(self.turns.iter().map(|turns| turns.len() as u128));
        let (mut taken, mut takes, mut may_round_up) = (vec![0; rows.len()], Vec::new(), Vec::new());
        let mut totals = taken.clone();
        for samples in (1..=steps).map(|steps| steps * u128::from(self.readers)) {
            may_round_up.clear();
            for (source, total) in totals.iter_mut().enumerate() {
                *total = (samples * rows[source] / steps).max(*total);
                may_round_up.extend((*total * steps < samples * rows[source]).then_some(source));
            }
            may_round_up.sort_by(|&one, &other| {
                ((totals[one] + 1) * rows[other]).cmp(&((totals[other] + 1) * rows[one]))
            });
            for &source in &may_round_up[..(samples - totals.iter().sum::<u128>()) as usize] {
                totals[source] += 1;
            }
            let take = |source: usize| Take::new(source, (totals[source] - taken[source]) as u32);
            takes.extend((0..rows.len()).filter_map(take));
            taken.copy_from_slice(&totals);
        }
        Team { colours: 0..self.readers, takes }
    }

    /// `wanted` has some of the team's colours in order, each with a column for its schedule.
    fn colour(&self, mut team: Team, mut wanted: &[(u32, usize)], threads: usize) -> Vec<(usize, Vec<Turn>)> {
        let key = self.key.with(team.colours.start.into()).with(team.colours.end.into());
        let mut schedules = Vec::new();
        if team.colours.len() % 2 == 1 {
            let schedule = team.split_off_last(&self.turns, key.with(0));
            let last;
            (wanted, last) = wanted.split_at(wanted.partition_point(|it| it.0 < team.colours.end));
            schedules.extend(last.iter().map(|&(_, column)| (column, schedule.clone())));
        }
        if !wanted.is_empty() {
            let [lower, upper] = team.into_halves(self.turns.len(), key.with(1));
            let (below, above) = wanted.split_at(wanted.partition_point(|it| it.0 < lower.colours.end));
            let mut halves = vec![(lower, below), (upper, above)];
            halves.retain(|(_, wanted)| !wanted.is_empty());
            let each = threads / halves.len();
            let colour = |(team, wanted)| self.colour(team, wanted, each);
            let coloured =
                if each > 0 { in_parallel(halves, colour) } else { halves.into_iter().map(colour).collect() };
            schedules.extend(coloured.into_iter().flatten());
        }
        schedules
    }
}

/// So many readers take a sample of one source in one step. It is packed, since an epoch has millions.
#[derive(Clone, Copy)]
struct Take(u32);

impl Take {
    fn new(source: usize, readers: u32) -> Option<Self> {
        (readers > 0).then_some(Self(readers << u8::BITS | source as u32))
    }

    fn source(self) -> usize {
        usize::from(self.0 as u8)
    }

    fn readers(self) -> u32 {
        self.0 >> u8::BITS
    }
}

/// Readers that have yet to be told apart.
struct Team {
    colours: Range<u32>,
    /// Step by step. Those of one step add up to the team.
    takes: Vec<Take>,
}

impl Team {
    /// For a team of even size. Its odd takes pair up within each step, and within each source in the order of time.
    /// The pairs link up to cycles, along which the halves take turns to have the extra sample.
    fn into_halves(self, sources: usize, key: RandomKey) -> [Self; 2] {
        let (mut same_source, mut unpaired) = (Vec::new(), vec![None; sources]);
        for (odd, take) in (0..).zip(self.takes.iter().filter(|take| take.readers() % 2 == 1)) {
            let earlier = unpaired[take.source()].take();
            same_source.push(earlier.unwrap_or(odd));
            match earlier {
                Some(earlier) => same_source[earlier] = odd,
                None => unpaired[take.source()] = Some(odd),
            }
        }
        let mut extra_goes_to = vec![None; same_source.len()];
        for first in (0..same_source.len()).step_by(2) {
            let mut odd = first + key.draw_below(first as u64, 2) as usize;
            while extra_goes_to[odd].is_none() {
                (extra_goes_to[odd], extra_goes_to[odd ^ 1]) = (Some(0u8), Some(1));
                odd = same_source[odd ^ 1];
            }
        }
        drop(same_source);
        let Range { start, end } = self.colours;
        [(0, start..start.midpoint(end)), (1, start.midpoint(end)..end)].map(|(half, colours)| {
            let mut extras = extra_goes_to.iter().map(|&it| it == Some(half));
            let halved = |take: &Take| {
                let has_extra = take.readers() % 2 == 1 && extras.next() == Some(true);
                Take::new(take.source(), take.readers() / 2 + u32::from(has_extra))
            };
            Self { colours, takes: self.takes.iter().filter_map(halved).collect() }
        })
    }

    /// Takes out the last colour, and returns its turn at each step.
    fn split_off_last(&mut self, turns: &[Range<Turn>], key: RandomKey) -> Vec<Turn> {
        let size = self.colours.len() as u32;
        let schedule = Graph::of(self, turns).perfect_matching(key);
        let mut samples = 0;
        let without_last = |take: &Take| {
            let turn = schedule[(samples / u64::from(size)) as usize];
            samples += u64::from(take.readers());
            Take::new(take.source(), take.readers() - u32::from(turns[take.source()].contains(&turn)))
        };
        self.takes = self.takes.iter().filter_map(without_last).collect();
        self.colours.end -= 1;
        schedule
    }
}

/// From a team's steps to its turns. A source's samples fill its turns in the order of time.
struct Graph {
    degree: u32,
    /// Each is a turn, and how many readers take it.
    edges: Vec<(Turn, u32)>,
    /// For each step.
    first_edges: Vec<usize>,
}

impl Graph {
    fn of(team: &Team, turns: &[Range<Turn>]) -> Self {
        let degree = team.colours.len() as u32;
        let (mut edges, mut first_edges, mut left_of_step) = (Vec::new(), Vec::new(), 0);
        let mut open_turns = Vec::from_iter(turns.iter().map(|turns| (turns.start, degree)));
        for take in &team.takes {
            if left_of_step == 0 {
                first_edges.push(edges.len());
                left_of_step = degree;
            }
            left_of_step -= take.readers();
            let ((turn, room), mut left) = (&mut open_turns[take.source()], take.readers());
            while left > 0 {
                let readers = left.min(*room);
                edges.push((*turn, readers));
                (left, *room) = (left - readers, *room - readers);
                if *room == 0 {
                    (*turn, *room) = (*turn + 1, degree);
                }
            }
        }
        Self { degree, edges, first_edges }
    }

    /// A turn for each step, by Goel, Kapralov and Khanna's random walks. They take n log n moves in all.
    fn perfect_matching(&self, key: RandomKey) -> Vec<Turn> {
        let steps = self.first_edges.len();
        let (mut turns, mut owners, mut exits) =
            (vec![None; steps], vec![None::<Step>; steps], vec![0; steps]);
        let mut moves = 0;
        for first in Permutation::new(key, steps as u32).all() {
            let mut walker = Some(first);
            while let Some(step) = walker.map(|step| step as usize) {
                moves += 1;
                exits[step] = self.unmatched_edge(step, turns[step], |edges| key.draw_below(moves, edges));
                walker = owners[exits[step] as usize];
            }
            // Each step has kept only its last exit, which cuts the loops out of the walk.
            let mut walker = Some(first);
            while let Some(step) = walker {
                let turn = exits[step as usize];
                turns[step as usize] = Some(turn);
                walker = owners[turn as usize].replace(step);
            }
        }
        turns.into_iter().flatten().collect()
    }

    /// `choose` gets the number of the step's edges, less the matched one.
    fn unmatched_edge(&self, step: usize, matched: Option<Turn>, choose: impl FnOnce(u32) -> u32) -> Turn {
        let mut chosen = choose(self.degree - u32::from(matched.is_some()));
        for &(turn, readers) in &self.edges[self.first_edges[step]..] {
            match chosen.checked_sub(readers - u32::from(matched == Some(turn))) {
                Some(rest) => chosen = rest,
                None => return turn,
            }
        }
        unreachable!("a step's edges add up to the degree")
    }
}
