//! An exhaustive model that drives this crate's holders and ballots through every order of messages and faults, for
//! small jobs and a few ballots. It is bounded, and so no proof.
//!
//! The committed records must form one line. Each stands for some decision, so no release has two memberships, and no
//! confirmed change is lost. At any ballot, an operator may remove the workers that have not answered. Each launch begins
//! a history of its own, so a case has one at most, which both masters may begin.
//!
//! `make model` searches further, which takes minutes.

mod ballots;
mod case;
mod faults;
mod fingerprint;
mod search;
mod state;

use rayon::prelude::*;

use crate::{
    case::{
        ANY, Case,
        Fault::{self, *},
        Masters::{self, *},
        Weakness,
    },
    search::search,
};

const WORKER_FAULTS: [(Fault, u8); 4] = [(Restart, ANY), (Wipe, ANY), (OldDisk, ANY), (Replacement, ANY)];
const LEDGER_FAULTS: [(Fault, u8); 3] = [(Restart, ANY), (LedgerWipe, ANY), (OldLedger, ANY)];
const WIPES: [(Fault, u8); 3] = [(Restart, ANY), (Wipe, ANY), (LedgerWipe, ANY)];
/// Beyond the stated limits, but not while both masters keep their copies of etcd.
const ALL_PUT_BACK: [(Fault, u8); 4] = [(OldDisk, ANY), (Wipe, ANY), (OldLedger, ANY), (LedgerWipe, ANY)];

fn with_copies(faults: &[(Fault, u8)]) -> Case {
    Case { has_copies: true, ..Case::new(Etcd, faults) }
}

fn with_a_guest(faults: &[(Fault, u8)]) -> Case {
    Case { has_a_guest: true, has_old_inits: true, ..Case::new(Two, faults) }
}

fn launched(case: Case) -> Case {
    Case { is_launched: true, ..case }
}

/// One worker's disk has this fault, and anything happens to the ledgers.
fn one_machine(masters: Masters, fault: Fault) -> Case {
    let faults = [(Restart, ANY), (fault, 1), (LedgerWipe, ANY), (OldLedger, ANY)];
    Case { least_voters: 2, ..Case::new(masters, &faults) }
}

/// How far a search goes.
#[derive(Clone, Copy)]
struct Bounds {
    workers: usize,
    ballots: u8,
    interleaves: bool,
    /// The most faults of all kinds together.
    faults: u8,
}

/// The faults that `docs/promises.md` says cannot fork a job. With each, whether the job must also go on with no
/// operator once everybody is back.
fn survivable() -> Vec<(Case, bool)> {
    vec![
        (Case::new(Two, &[(Restart, ANY), (LateNews, ANY)]), true),
        (Case::new(Two, &[(OldDisk, ANY)]), true),
        (Case::new(One, &WORKER_FAULTS), true),
        (Case::new(Two, &WORKER_FAULTS), false),
        (Case::new(Etcd, &WORKER_FAULTS), true),
        (Case::new(Two, &LEDGER_FAULTS), true),
        (Case::new(Etcd, &LEDGER_FAULTS), true),
        (Case::new(Replaced, &LEDGER_FAULTS), true),
        (Case::new(One, &WIPES), false),
        (Case { has_foreigners: true, ..Case::new(Two, &WIPES) }, false),
        (Case::new(Etcd, &WIPES), false),
        (Case::new(Two, &[(Wipe, ANY), (LedgerWipe, ANY), (LateNews, ANY)]), false),
        (with_copies(&WORKER_FAULTS), true),
        (with_copies(&LEDGER_FAULTS), true),
        (with_copies(&WIPES), false),
        (with_copies(&ALL_PUT_BACK), false),
        (Case { has_old_inits: false, ..with_a_guest(&LEDGER_FAULTS) }, true),
        (with_a_guest(&WIPES), false),
        (one_machine(One, Wipe), false),
        (one_machine(One, OldDisk), false),
        (one_machine(One, Replacement), false),
        (one_machine(Etcd, Wipe), false),
        (one_machine(Two, Wipe), false),
        (one_machine(Two, OldDisk), false),
        (one_machine(Two, Replacement), false),
        (Case::new(One, &LEDGER_FAULTS), true),
        (Case { is_converted: true, ..Case::new(Two, &WORKER_FAULTS) }, false),
        (Case { is_converted: true, ..Case::new(Two, &WIPES) }, false),
        (launched(Case::new(Two, &WORKER_FAULTS)), false),
        (launched(Case::new(Two, &LEDGER_FAULTS)), true),
        (launched(with_copies(&WORKER_FAULTS)), true),
        (launched(with_copies(&ALL_PUT_BACK)), false),
        (launched(one_machine(Two, Wipe)), false),
        (launched(one_machine(Two, OldDisk)), false),
        (launched(one_machine(Two, Replacement)), false),
    ]
}

fn assert_no_fork(bounds: &[Bounds]) {
    let within = |&Bounds { workers, ballots, interleaves, faults }| {
        let bounded = move |case| Case { workers, ballots, interleaves, most_faults: faults, ..case };
        survivable().into_iter().map(move |(case, must_go_on)| (bounded(case), must_go_on))
    };
    let cases = Vec::from_iter(bounds.iter().flat_map(within));
    let states = cases.par_iter().with_max_len(1).map(|(case, must_go_on)| {
        let outcome = search(case);
        println!("{outcome:?} in {case:?}");
        assert!(outcome.fork.is_none() && (outcome.waits == 0 || !must_go_on), "{outcome:?} in {case:?}");
        outcome.states
    });
    println!("no fork in {} cases and {} states", cases.len(), states.sum::<usize>());
}

/// Small bounds come first, since a search that is depth-first may come to a short fork late.
fn assert_each_forks(cases: &[Case]) {
    cases.par_iter().for_each(|case| {
        let forks = |(workers, ballots)| search(&Case { workers, ballots, ..case.clone() }).fork.is_some();
        assert!([(2, 2), (3, 2), (2, 3), (3, 3)].into_iter().any(forks), "no fork in {case:?}");
    });
}

#[test]
fn no_fault_that_a_job_must_survive_forks_it() {
    assert_no_fork(&[
        Bounds { workers: 3, ballots: 2, interleaves: false, faults: 3 },
        Bounds { workers: 2, ballots: 2, interleaves: true, faults: 3 },
        Bounds { workers: 2, ballots: 3, interleaves: false, faults: 1 },
    ]);
}

/// Four is the smallest job in which restarted workers go on without one of them, and without etcd.
#[test]
fn going_on_without_one_of_four_workers_outlasts_the_loss_of_a_machine() {
    [Wipe, OldDisk, Replacement].into_par_iter().for_each(|fault| {
        let outcome = search(&Case { workers: 4, ballots: 2, most_faults: 4, ..one_machine(One, fault) });
        assert!(outcome.fork.is_none(), "{outcome:?} after {fault:?}");
    });
}

#[test]
fn two_masters_that_change_the_members_at_once_do_not_fork_a_job() {
    let cases = [Case { workers: 2, interleaves: true, ..Case::new(Two, &[]) }, Case::new(Replaced, &[])];
    cases.par_iter().map(search).for_each(|it| assert!(it.fork.is_none() && it.waits == 0, "{it:?}"));
}

#[test]
#[ignore = "takes minutes; `make model` runs it"]
fn no_fault_that_a_job_must_survive_forks_it_in_a_deeper_search() {
    assert_no_fork(&[
        Bounds { workers: 3, ballots: 3, interleaves: false, faults: 2 },
        Bounds { workers: 2, ballots: 3, interleaves: false, faults: ANY },
        Bounds { workers: 2, ballots: 3, interleaves: true, faults: 3 },
        Bounds { workers: 3, ballots: 2, interleaves: true, faults: 5 },
        Bounds { workers: 4, ballots: 2, interleaves: false, faults: 5 },
    ]);
}

#[test]
fn the_faults_beyond_the_stated_limits_do_fork_a_job() {
    let with_two_voters = |faults| Case { least_voters: 2, ..Case::new(Two, faults) };
    assert_each_forks(&[
        with_two_voters(&[(OldDisk, 2), (LedgerWipe, 1)]),
        with_two_voters(&[(Replacement, 2), (LedgerWipe, 1)]),
        with_two_voters(&[(Wipe, 2), (OldLedger, 1)]),
        Case { least_voters: 2, ..with_copies(&[(Replacement, 2), (OldLedger, 1)]) },
        Case { is_forced: true, ..Case::new(Two, &[]) },
    ]);
}

/// A guest keeps no promise, so a proposal that was forgotten can come back and outrank its record.
#[test]
fn a_guests_record_outlasts_a_forgotten_proposal() {
    let put_back = with_a_guest(&[(OldDisk, 2), (OldLedger, 1)]);
    let case = Case { workers: 2, least_voters: 2, has_old_inits: false, ..put_back };
    let [with_the_rule, without] = [None, Some(Weakness::ProposalsNameNoAncestors)]
        .map(|weakness| search(&Case { weakness, ..case.clone() }));
    println!("{with_the_rule:?} with the rule, and without it {without:?}");
    assert!(with_the_rule.fork.is_none() && without.fork.is_some());
}

#[test]
#[ignore = "takes minutes; `make model` runs it"]
fn a_guests_record_outlasts_disks_that_are_put_back_in_a_deeper_search() {
    let put_back = Case { has_old_inits: false, ..with_a_guest(&[(OldDisk, ANY), (OldLedger, ANY)]) };
    let cases = [
        Case { workers: 2, least_voters: 2, most_faults: 4, ..put_back.clone() },
        Case { workers: 2, most_faults: 3, ..put_back.clone() },
        Case { workers: 2, least_voters: 2, interleaves: true, most_faults: 3, ..put_back.clone() },
        Case { workers: 3, least_voters: 2, most_faults: 3, ..put_back },
    ];
    cases.par_iter().with_max_len(1).for_each(|case| {
        let outcome = search(case);
        println!("{outcome:?} in {case:?}");
        assert!(outcome.fork.is_none(), "{outcome:?} in {case:?}");
    });
}

#[test]
fn each_rule_is_needed() {
    let without = |weakness, faults| Case { weakness: Some(weakness), ..Case::new(Two, faults) };
    assert_each_forks(&[
        without(Weakness::NamesCountAsFolders, &[(Wipe, 1)]),
        without(Weakness::FoldersCountAsProcesses, &[(OldDisk, 1)]),
        without(Weakness::OwnLedgerIsEnough, &[(Replacement, 2)]),
        without(Weakness::BlankLedgerVouches, &[(Wipe, 1), (LedgerWipe, 1)]),
        without(Weakness::OnlyLatestVotersCount, &[]),
        without(Weakness::PromisesAreNotSaved, &[(Restart, 3), (LedgerWipe, 1)]),
        without(Weakness::OwnLedgerCommits, &[]),
        launched(without(Weakness::AWorkerVouchesForALaunch, &[(Wipe, 2)])),
        Case {
            weakness: Some(Weakness::StandbysAreNotAsked),
            ..with_copies(&[(OldDisk, 2), (OldLedger, 1)])
        },
        Case { weakness: Some(Weakness::FoldersVouchAsEtcdDoes), ..one_machine(One, OldDisk) },
        Case { weakness: Some(Weakness::FailedSavesCount), least_voters: 2, ..Case::new(One, &WIPES) },
        Case { interleaves: true, ..without(Weakness::LatecomersAreAsked, &[(OldDisk, 2)]) },
    ]);
}

#[test]
fn a_record_that_only_the_other_master_has_been_shown_is_undone_unless_it_reports_that() {
    let founded_anew = with_a_guest(&[(Wipe, 2), (LedgerWipe, 2)]);
    let put_back = Case { has_old_inits: false, ..with_a_guest(&[(OldDisk, 2), (OldLedger, 2)]) };
    [founded_anew, put_back].into_par_iter().for_each(|case| {
        let [with_the_rule, without] = [None, Some(Weakness::ShownRecordsAreNotReported)].map(|weakness| {
            search(&Case { weakness, workers: 2, least_voters: 2, ballots: 2, ..case.clone() })
        });
        println!("{with_the_rule:?} with the rule, and without it {without:?}");
        assert!(with_the_rule.fork.is_none() && without.fork.is_some(), "{case:?}");
    });
}

/// Four is the smallest job in which workers that were wiped help to go on without another.
#[test]
fn under_etcd_wiped_workers_may_go_on_without_one_of_four() {
    let cases = [one_machine(Etcd, Wipe), Case::new(Etcd, &WIPES), with_copies(&ALL_PUT_BACK)];
    cases.into_par_iter().for_each(|case| {
        let outcome =
            search(&Case { workers: 4, least_voters: 3, ballots: 2, most_faults: 2, ..case.clone() });
        assert!(outcome.fork.is_none(), "{outcome:?} in {case:?}");
    });
}

/// Each would end a wait that is listed as a known issue. See `journal/waits-that-keep-a-record-safe.md`.
#[test]
fn each_shortcut_forks_a_job_that_is_safe_without_it() {
    let of_three = |case| Case { least_voters: 2, ballots: 2, ..case };
    let shortcuts = [
        (Weakness::AnOldInitFounds, Case { has_old_inits: true, ..Case::new(Two, &[(Wipe, 3)]) }),
        (Weakness::WorkersYieldToAnotherRun, Case::new(One, &[(Restart, 2), (OldLedger, 1)])),
        (Weakness::AllFoldersStandForAStandby, with_copies(&[(OldDisk, 2), (OldLedger, 1)])),
        (Weakness::TheEvictedLoseTheirVote, Case::new(One, &[(OldDisk, 1), (OldLedger, 1)])),
        (Weakness::MostNamesAreEnough, Case::new(Etcd, &[(Wipe, 1), (OldLedger, 1)])),
    ];
    shortcuts.into_par_iter().for_each(|(weakness, case)| {
        let [without, with] =
            [None, Some(weakness)].map(|weakness| search(&Case { weakness, ..of_three(case.clone()) }));
        println!("{weakness:?}: {without:?} without, and with it {with:?}");
        assert!(without.fork.is_none() && with.fork.is_some(), "{weakness:?}");
    });
}
