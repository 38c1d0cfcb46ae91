//! The folders of jobs that have no name: `DIR/run-0`, and for a second `run` on the same machine `DIR/run-1`, and so
//! on. Only the line tells which job is meant.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use reshuffle_folder::belongs_to_another_user;
use reshuffle_program::logging;

use super::{claim::Claim, contents::Contents, lookup::has_a_running_worker, note::read_last_launch};
use crate::{
    LaunchFlags,
    place::Place,
    rendezvous::protocol::{LastLaunch, Rival},
};

#[derive(Default)]
pub struct Choice {
    pub claim: Option<Claim>,
    pub rivals: Vec<Rival>,
    /// The launches in the folders that were passed over, since they were in use.
    pub beside: Vec<LastLaunch>,
}

/// Takes a free folder: one of the job that is asked for, or else one that this rank had, or else the first.
pub fn any(root: &Path, args: &LaunchFlags, place: &Place) -> Result<Choice> {
    let folders = Folders::under(root);
    folders.claim_first(folders.by_merit(args, place).chain(0..), args, place)
}

/// Takes a free folder of the job that is asked for, if there is one.
pub fn of_the_same_job(root: &Path, args: &LaunchFlags, place: &Place) -> Result<Choice> {
    let (mut folders, request) = (Folders::under(root), args.request());
    // The corpus may have moved, and only its manifest can tell.
    folders.known.retain(|(_, last)| request.shuffles_as(last.evidence()));
    let rest = BTreeSet::from_iter(folders.known.iter().map(|(number, _)| *number));
    folders.claim_first(folders.by_merit(args, place).chain(rest), args, place)
}

pub fn number_of(name: &str) -> Option<u32> {
    name.strip_prefix("run-")?.parse().ok()
}

struct Folders<'a> {
    root: &'a Path,
    known: Vec<(u32, LastLaunch)>,
}

impl<'a> Folders<'a> {
    fn under(root: &'a Path) -> Self {
        let mut folders = Self { root, known: Vec::new() };
        let names = fs::read_dir(root).into_iter().flatten().flatten().map(|entry| entry.file_name());
        for number in names.filter_map(|name| number_of(name.to_str()?)) {
            let path = folders.path(number);
            let noted = read_last_launch(&path).filter(|last| last.origin.is_some());
            folders.known.extend(noted.or_else(|| Contents::peek(&path).last).map(|last| (number, last)));
        }
        folders
    }

    fn path(&self, number: u32) -> PathBuf {
        self.root.join(format!("run-{number}"))
    }

    /// The folders of the job that is asked for, a trial's last, and then those that this rank had.
    fn by_merit(&self, args: &LaunchFlags, place: &Place) -> impl Iterator<Item = u32> + use<> {
        let request = args.request();
        let (ours, new_scheme) = (&request.origin, args.job.scheme());
        // Likeness orders jobs by how likely it is that this line began them. It is absent if it cannot have.
        let likeness_of = |last: &LastLaunch| {
            let theirs = last.origin.as_ref().filter(|_| request.is_for(last.evidence()))?;
            Some([theirs.typed == ours.typed, theirs.corpus == ours.corpus, last.job.scheme == new_scheme])
        };
        let of_job = |job| self.known.iter().filter(move |(_, last)| last.job == job);
        // What was typed tells jobs apart, and not the folders of one job: a trial's may have the newer note.
        let likeness = |job| of_job(job).filter_map(|(_, last)| likeness_of(last)).max();
        // The job is the one that was here first. A rank tells apart only the folders of its own launches.
        let first_of = |job| of_job(job).min_by_key(|(number, last)| (last.began_beside_another, *number));
        let with_merit = |(number, last): &(u32, LastLaunch)| {
            let (likeness, had_our_rank) = (likeness(last.job), last.rank == place.rank);
            let is_the_jobs =
                likeness.is_some() && first_of(last.job).is_some_and(|(_, it)| it.is_in_line_with(last));
            let is_latest =
                likeness.is_some() && self.known.iter().all(|(_, other)| !other.follows.contains(&last.id));
            // Other flags may select the very same samples.
            let may_be_the_jobs = likeness.is_some() || request.resembles(last.evidence());
            let merit = (likeness, is_the_jobs, is_latest, may_be_the_jobs, had_our_rank);
            (may_be_the_jobs || had_our_rank).then_some((Reverse(merit), *number))
        };
        BTreeSet::from_iter(self.known.iter().filter_map(with_merit)).into_iter().map(|(_, number)| number)
    }

    /// Passes over a folder that is in use, and warns if the machine starts empty because of that. A line that is to
    /// replace the launch in that folder, or to give its job a name, waits for it instead.
    fn claim_first(
        &self,
        numbers: impl Iterator<Item = u32>,
        args: &LaunchFlags,
        place: &Place,
    ) -> Result<Choice> {
        let (mut choice, mut held, request) = (Choice::default(), None, args.request());
        let is_named = request.origin.name.is_some();
        let may_be_meant = |last: &LastLaunch| request.resembles(last.evidence());
        for path in numbers.map(|number| self.path(number)).filter(|path| !belongs_to_another_user(path)) {
            // Another of this host's tasks may hold the folder for the very launch that this one is to join.
            let earlier = read_last_launch(&path)
                .filter(|last| (is_named || args.replace) && may_be_meant(last))
                .filter(|last| place.local_rank == 0 || last.rank == place.rank);
            let is_awaited = || earlier.as_ref().is_some_and(|last| still_holds(last, &path));
            choice.claim =
                Claim::after_the_launch_in(&path, args, "a trial takes another --dir", is_awaited)?;
            if choice.claim.is_some() {
                break;
            }
            if let Some(last) = read_last_launch(&path) {
                held = (!is_named || may_be_meant(&last)).then_some(path).or(held);
                choice.beside.push(last);
            }
        }
        match (choice.claim.as_ref().filter(|claim| claim.contents.last.is_some()), held) {
            (Some(claim), _) => choice.rivals = self.rivals_of(claim, args.manifest.is_some())?,
            (None, Some(held)) => logging::warning(&format!(
                "{} is in use, so this machine starts with no samples and no name; if an earlier launch still runs \
                 there, stop it first",
                held.display()
            )),
            (None, None) => {}
        }
        Ok(choice)
    }

    /// The launches in other folders, but for those that run, in which the claimed folder's job may have gone on.
    /// Fails if one has changes of the corpus that this launch would lack.
    fn rivals_of(&self, claim: &Claim, has_change_files: bool) -> Result<Vec<Rival>> {
        let own = claim.contents.last.as_ref();
        let is_rival = |theirs: &LastLaunch| {
            own.is_some_and(|own| own.job == theirs.job && !own.is_in_line_with(theirs))
        };
        let mut rivals = Vec::new();
        for path in self.known.iter().filter(|(_, last)| is_rival(last)).map(|(number, _)| self.path(*number))
        {
            let Contents { released, changed, .. } = Contents::peek(&path);
            let Some(released) = released else { continue };
            let folders = [&claim.path, &path].map(|it| it.display().to_string());
            ensure!(
                has_change_files
                    || changed.is_none_or(|it| it.changes_beyond(claim.contents.changed.as_ref()).is_none()),
                "{} and {} hold separate launches of this job, and the second has added or dropped samples that the \
                 first has not; on each machine, delete the one that you are not resuming, and give each job a --job",
                folders[0],
                folders[1]
            );
            rivals.push(Rival { folders, members: released.members });
        }
        Ok(rivals)
    }
}

/// Whether a folder that is in use is held by that launch, and not by a `run` that has claimed it since.
fn still_holds(launch: &LastLaunch, path: &Path) -> bool {
    launch.socket.as_ref().map_or_else(|| has_a_running_worker(path), |name| path.join(name).is_symlink())
}
