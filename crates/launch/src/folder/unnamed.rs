//! The folders of jobs that have no name: `DIR/run-0`, and for a second `run` on the same machine `DIR/run-1`, and so
//! on. Only the line tells which job is meant.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use reshuffle_folder::belongs_to_another_user;
use reshuffle_program::logging;

use super::{
    claim::Claim,
    contents::{Contents, read_last_launch},
};
use crate::{
    job::Request,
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
pub fn any(root: &Path, request: &Request, place: &Place) -> Result<Choice> {
    let folders = Folders::under(root);
    folders.claim_first(folders.by_merit(request, place).chain(0..), |_| true)
}

/// Takes a free folder of the job that is asked for, if there is one.
pub fn of_the_same_job(root: &Path, request: &Request, place: &Place) -> Result<Choice> {
    let mut folders = Folders::under(root);
    // The corpus may have moved, and only its manifest can tell.
    folders
        .known
        .retain(|(_, last)| last.origin.as_ref().is_some_and(|it| request.shuffles_as(last.job, it)));
    let rest = BTreeSet::from_iter(folders.known.iter().map(|(number, _)| *number));
    let may_be_meant = |last: &LastLaunch| request.is_for(last.job, last.origin.as_ref());
    folders.claim_first(folders.by_merit(request, place).chain(rest), may_be_meant)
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
    fn by_merit(&self, request: &Request, place: &Place) -> impl Iterator<Item = u32> + use<> {
        let of_job = |job| self.known.iter().filter(move |(_, last)| last.job == job);
        // What was typed tells jobs apart, and not the folders of one job: a trial's may have the newer note.
        let likeness =
            |job| of_job(job).filter_map(|(_, last)| request.likeness(job, last.origin.as_ref())).max();
        // The job is the one that was here first. A rank tells apart only the folders of its own launches.
        let first_of = |job| of_job(job).min_by_key(|(number, last)| (last.began_beside_another, *number));
        let with_merit = |(number, last): &(u32, LastLaunch)| {
            let (likeness, had_our_rank) = (likeness(last.job), last.rank == place.rank);
            let is_the_jobs =
                likeness.is_some() && first_of(last.job).is_some_and(|(_, it)| it.is_in_line_with(last));
            let is_latest =
                likeness.is_some() && self.known.iter().all(|(_, other)| !other.follows.contains(&last.id));
            // Other flags may select the very same samples.
            let may_be_the_jobs = last.origin.as_ref().is_some_and(|origin| {
                request.shuffles_as(last.job, origin) && origin.has_the_place_of(&request.origin)
            });
            let merit =
                (likeness, is_the_jobs, is_latest, likeness.is_some() || may_be_the_jobs, had_our_rank);
            (likeness.is_some() || may_be_the_jobs || had_our_rank).then_some((Reverse(merit), *number))
        };
        BTreeSet::from_iter(self.known.iter().filter_map(with_merit)).into_iter().map(|(_, number)| number)
    }

    /// Warns if the machine starts empty because a folder that `may_be_meant` is in use.
    fn claim_first(
        &self,
        numbers: impl Iterator<Item = u32>,
        may_be_meant: impl Fn(&LastLaunch) -> bool,
    ) -> Result<Choice> {
        let (mut choice, mut held) = (Choice::default(), None);
        for path in numbers.map(|number| self.path(number)).filter(|path| !belongs_to_another_user(path)) {
            choice.claim = Claim::try_new(&path)?;
            if choice.claim.is_some() {
                break;
            }
            if let Some(last) = read_last_launch(&path) {
                held = may_be_meant(&last).then_some(path).or(held);
                choice.beside.push(last);
            }
        }
        match (choice.claim.as_ref().filter(|claim| claim.contents.last.is_some()), held) {
            (Some(claim), _) => choice.rivals = self.rivals_of(claim),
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
    fn rivals_of(&self, claim: &Claim) -> Vec<Rival> {
        let rival = |(number, theirs): &(u32, LastLaunch)| {
            claim
                .contents
                .last
                .as_ref()
                .filter(|own| own.job == theirs.job && !own.is_in_line_with(theirs))?;
            let path = self.path(*number);
            let members = Contents::peek(&path).released?.members;
            Some(Rival { folders: [&claim.path, &path].map(|it| it.display().to_string()), members })
        };
        self.known.iter().filter_map(rival).collect()
    }
}
