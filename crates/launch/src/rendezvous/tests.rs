//! The head, with the test playing the machines. `tests/test_launch.py` has real ones.

use reshuffle_corpus::Edition;
use reshuffle_node::{Action, LinkId, Machine, Outbox, Time};
use reshuffle_plan::{JobId, JobSpec, Membership, SchemeKind, SizeProfile};
use reshuffle_wire::{
    access::{self, Role},
    control::{BallotNumber, LaunchId, RunId},
    frame::Incarnation,
    message::{self, LENGTH_BYTES},
    record::{Decisions, JobRecord, seat_of},
    status::Indexing,
};

use super::{
    fit::tests::survey,
    parcel::HeldRecord,
    protocol::{
        Arrival, FromHead, Job, LastLaunch, NodeKind, Outsiders, Preparation, Settings, Share, Stage, Start,
        ToHead, Vigil, Vote,
    },
    *,
};
use crate::survey::Survey;

pub const JOB: Job = Job { id: JobId([1; 16]), scheme: SchemeKind::Ring };
const SPARE: FromHead = FromHead::Spare(Vigil { launch: None, command: Vec::new() });
const LAST_CALL: Duration = Duration::from_secs(30);

/// Machine 0 is the head, and knows its own name as a loopback address.
pub fn arrival(number: u64, machines: &str) -> Arrival {
    let own = |number| if number == 0 { [127, 0, 1, 1] } else { [10, 0, 0, number as u8] };
    Arrival {
        record: None,
        lists: None,
        replaces: false,
        has_manifest: false,
        incarnation: number,
        share_port: None,
        share: None,
        reads_the_store: false,
        room: Default::default(),
        waited_for: None,
        command: Vec::new(),
        last_heads_command: None,
        may_be_a_spare: machines.contains(':'),
        host: format!("host{number}"),
        rank: None,
        disk: Default::default(),
        marks: Default::default(),
        settings: Settings {
            machines: machines.parse().unwrap(),
            masters: 1,
            senders: 1,
            automatic_senders: 0,
            relays: 0,
            members: None,
            job: Vec::new(),
        },
        address: own(number).into(),
        head_address: if number == 0 { own(0) } else { [10, 0, 0, 100] }.into(),
        over_ipv6: None,
        may_run: NodeKind::ALL.into(),
        last: None,
        wants_a_new_job: false,
        answers_for_last: true,
        vote: None,
        released: None,
        rivals: Vec::new(),
    }
}

pub fn edition(number: u8) -> Edition {
    Edition::any([number; 32])
}

pub fn small_record() -> JobRecord {
    let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(4, |_| 10));
    JobRecord::origin(RunId(1), Decisions::first(None, spec, Membership::numbered(2).unwrap()))
}

struct Meeting {
    machines: &'static str,
    head: Head,
    out: Outbox,
    now: Time,
}

impl Meeting {
    fn new(machines: &'static str) -> Self {
        Self::headed_by(machines, &arrival(0, machines))
    }

    fn headed_by(machines: &'static str, own: &Arrival) -> Self {
        let patience =
            Patience { after_success: Duration::from_secs(600), for_a_node: Duration::from_secs(900) };
        let head = Head::new(own, LAST_CALL, "", patience);
        Self { machines, head, out: Outbox::default(), now: Time::from_secs(1) }
    }

    fn say(&mut self, machine: u64, message: &ToHead) {
        self.head.receive(
            self.now,
            LinkId(machine),
            message::encode(message).slice(LENGTH_BYTES..),
            &mut self.out,
        );
    }

    fn arrive(&mut self, machine: u64) {
        self.say(machine, &ToHead::Arrive(arrival(machine, self.machines).into(), None));
    }

    /// Only these machines are heard meanwhile.
    fn pass(&mut self, seconds: u64, heard: &[u64], stage: &Stage) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            for &machine in heard {
                self.say(machine, &ToHead::Report(stage.clone()));
            }
            self.head.poll(self.now, &mut self.out);
        }
    }

    fn last_word_to(&self, machine: u64) -> Option<FromHead> {
        self.words_to(machine).last()
    }

    fn words_to(&self, machine: u64) -> impl Iterator<Item = FromHead> {
        self.out.actions.iter().filter_map(move |action| match action {
            Action::Send { link, head, .. } if link.0 == machine => {
                let word = message::decode(&head[LENGTH_BYTES..]).unwrap();
                let word = if let FromHead::Spare(_) = word { SPARE } else { word };
                (!matches!(word, FromHead::Alive | FromHead::Roll(_))).then_some(word)
            }
            _ => None,
        })
    }

    fn start_of(&self, machine: u64) -> Option<Box<Start>> {
        if let Some(FromHead::Start(start)) = self.last_word_to(machine) { Some(start) } else { None }
    }
}

/// For a launch of machines 0 to `last`.
pub fn prepared(last: u64) -> Stage {
    Stage::Prepared {
        predecessor: None,
        given_up: Vec::new(),
        job: JOB,
        master_port: Some(7400),
        round: (0..=last).sum(),
        recorded: None,
        recipe: None,
        survey: None,
    }
}

#[test]
fn a_machine_that_came_and_fell_silent_holds_the_launch_up_for_good() {
    let mut meeting = Meeting::new("3");
    meeting.arrive(0);
    meeting.arrive(1);
    meeting.pass(10, &[0], &prepared(2));
    meeting.arrive(2);
    meeting.pass(1, &[0, 2], &prepared(2));
    meeting.pass(3600, &[0, 2], &prepared(2));
    assert_eq!(meeting.start_of(0), None);
    meeting.pass(2, &[0, 1, 2], &prepared(2));
    assert_eq!(meeting.start_of(1).unwrap().masters, ["10.0.0.100:7400".parse().unwrap()]);
}

#[test]
fn a_range_of_machines_starts_after_the_last_call_and_takes_in_no_more_than_the_most() {
    let mut meeting = Meeting::new("2:3");
    meeting.arrive(0);
    meeting.arrive(1);
    meeting.pass(LAST_CALL.as_secs() - 1, &[0, 1], &prepared(1));
    assert_eq!(meeting.start_of(1), None);
    meeting.pass(2, &[0, 1], &prepared(1));
    meeting.arrive(2);
    meeting.arrive(3);
    meeting.pass(2, &[0, 1, 2, 3], &Stage::Running);
    let name = |meeting: &Meeting, machine| meeting.start_of(machine).map(|start| start.worker);
    assert_eq!(
        [1, 2, 3].map(|machine| name(&meeting, machine)),
        [Some("w1".into()), Some("w2".into()), None]
    );

    meeting.pass(34, &[0, 2, 3], &Stage::Running);
    assert_eq!(name(&meeting, 3), None);
    meeting.pass(1, &[0, 2, 3], &Stage::Running);
    assert_eq!(name(&meeting, 3).unwrap(), "w1");
    meeting.say(1, &ToHead::Report(Stage::Running));
    meeting.pass(1, &[0, 2, 3], &Stage::Running);
    assert!(matches!(meeting.last_word_to(1), Some(FromHead::Abort(_))));
}

#[test]
fn a_spare_that_calls_again_during_a_silence_waits_as_long_as_before() {
    let mut meeting = Meeting::new("2:3");
    (0..3).for_each(|machine| meeting.arrive(machine));
    meeting.pass(2, &[0, 1, 2], &prepared(2));
    meeting.arrive(3);
    meeting.pass(3, &[0, 1, 2, 3], &Stage::Running);
    meeting.pass(15, &[0, 1], &Stage::Running);
    meeting.head.closed(meeting.now, LinkId(3), &mut meeting.out);
    meeting.arrive(3);
    meeting.pass(19, &[0, 1, 3], &Stage::Running);
    assert_eq!(meeting.start_of(3), None);
    meeting.pass(1, &[0, 1, 3], &Stage::Running);
    assert_eq!(meeting.start_of(3).unwrap().worker, "w2");
}

#[test]
fn ranks_hear_of_a_long_silence_only_where_the_launcher_can_go_on_without_the_machine() {
    for (machines, is_told) in [("2:3", true), ("3", false)] {
        let mut meeting = Meeting::new(machines);
        (0..3).for_each(|machine| meeting.arrive(machine));
        meeting.pass(2, &[0, 1, 2], &prepared(2));
        meeting.pass(2, &[0, 1, 2], &Stage::Running);
        meeting.pass(60, &[0, 1], &Stage::Running);
        let tells_of_it = |action: &Action| {
            let Action::Send { head, .. } = action else { return false };
            let word = message::decode(&head[LENGTH_BYTES..]);
            matches!(word, Ok(FromHead::Roll(roll)) if roll.losses.silent.contains_key("w2"))
        };
        assert_eq!(meeting.out.actions.iter().any(tells_of_it), is_told);
    }
}

#[test]
fn a_newcomer_takes_the_name_of_the_machine_that_was_lost_last() {
    for last_lost in [1, 2] {
        let mut meeting = Meeting::new("2:3");
        (0..3).for_each(|machine| meeting.arrive(machine));
        meeting.pass(2, &[0, 1, 2], &prepared(2));
        meeting.pass(60, &[0, last_lost], &Stage::Running);
        meeting.pass(10, &[0], &Stage::Running);
        meeting.arrive(3);
        meeting.pass(2, &[0, 3], &Stage::Running);
        assert_eq!(meeting.start_of(3).unwrap().worker, format!("w{last_lost}"));
    }
}

/// Machines 0 to 2 train. Machine 2 then falls silent to the head, and machine 3 comes 6 s later.
fn with_a_silent_machine_and_a_newcomer(machines: &'static str) -> Meeting {
    let mut meeting = Meeting::new(machines);
    (0..3).for_each(|machine| meeting.arrive(machine));
    meeting.pass(LAST_CALL.as_secs() + 2, &[0, 1, 2], &prepared(2));
    meeting.pass(2, &[0, 1, 2], &Stage::Running);
    meeting.pass(6, &[0, 1], &Stage::Running);
    meeting.arrive(3);
    meeting
}

fn unheard_for(seconds: Option<u64>) -> ToHead {
    let unheard = seconds.map(|it| ("w2".to_owned(), Duration::from_secs(it))).into_iter().collect();
    ToHead::Outsiders(Outsiders { unheard: Some(unheard), ..Outsiders::default() })
}

#[test]
fn a_newcomer_waits_until_both_the_head_and_the_masters_have_missed_a_machine_for_long() {
    for machines in ["3", "2:3", "2:6"] {
        let mut meeting = with_a_silent_machine_and_a_newcomer(machines);
        meeting.say(0, &unheard_for(Some(9)));
        meeting.pass(60, &[0, 1, 3], &Stage::Running);
        assert_eq!(meeting.start_of(3), None);
        meeting.say(0, &unheard_for(Some(10)));
        meeting.pass(2, &[0, 1, 3], &Stage::Running);
        assert_eq!(meeting.start_of(3).unwrap().worker, "w2");
    }
}

#[test]
fn a_machine_that_a_master_hears_keeps_its_place() {
    for (machines, name) in [("2:3", None), ("2:6", Some("w3".to_owned()))] {
        let mut meeting = with_a_silent_machine_and_a_newcomer(machines);
        meeting.say(0, &unheard_for(None));
        meeting.pass(60, &[0, 1, 3], &Stage::Running);
        assert_eq!(meeting.start_of(3).map(|it| it.worker), name);
    }
}

#[test]
fn a_machine_too_many_is_a_spare_from_the_start_and_is_dismissed_only_after_a_success() {
    for (ending, last_word) in [(Stage::Succeeded, FromHead::Over), (Stage::Failed, SPARE)] {
        let mut meeting = Meeting::new("1:2");
        (0..3).for_each(|machine| meeting.arrive(machine));
        meeting.pass(1, &[0, 1, 2], &Stage::Waiting);
        assert_eq!(meeting.last_word_to(2), Some(SPARE));
        meeting.pass(2, &[0, 1], &prepared(1));
        meeting.pass(3600, &[0, 1], &Stage::Running);
        meeting.pass(1, &[0], &Stage::Succeeded);
        meeting.arrive(3);
        meeting.pass(1, &[1], &Stage::Running);
        assert_eq!(meeting.last_word_to(2), Some(SPARE));
        meeting.pass(1, &[1], &ending);
        assert_eq!(meeting.last_word_to(2), Some(last_word));
        assert!(matches!(meeting.last_word_to(3), Some(FromHead::Wait(_))), "it came for the next launch");
    }
}

#[test]
fn a_head_that_was_paused_does_not_take_that_for_the_others_silence() {
    let mut meeting = Meeting::new("2");
    meeting.arrive(0);
    meeting.arrive(1);
    meeting.pass(2, &[0, 1], &prepared(1));
    meeting.now += Duration::from_secs(3600);
    meeting.pass(1, &[], &Stage::Running);
    meeting.pass(2, &[0, 1], &Stage::Running);
    assert!(meeting.start_of(1).is_some(), "{:?}", meeting.last_word_to(1));
}

/// A machine of four, whose last launch was elastic and had its masters elsewhere.
fn after(number: u64, id: u64, follows: Vec<LaunchId>) -> Arrival {
    let bare = LastLaunch::new(LaunchId(id), JOB, format!("w{number}"), Membership::numbered(4).unwrap());
    Arrival { last: Some(LastLaunch { may_go_on: true, follows, ..bare }), ..arrival(number, "2:4") }
}

/// One whose record has these lists of voters, each with the folder of its own number.
fn voter(number: u64, folder: u64, count: u64, lists: &[&[u64]]) -> Arrival {
    let list = |list: &&[u64]| {
        std::sync::Arc::new(list.iter().map(|&it| (format!("w{it}"), seat_of(it, Incarnation(0)))).collect())
    };
    let rank = (BallotNumber { count, ..BallotNumber::default() }, lists.len() == 1);
    let vote = Vote {
        folder: seat_of(folder, Incarnation(0)).folder,
        rank,
        voters: lists.iter().map(list).collect(),
    };
    Arrival { vote: Some(vote), ..after(number, 1, Vec::new()) }
}

#[test]
fn a_launch_is_ruled_out_by_half_of_the_folders_in_each_list_of_its_latest_record() {
    let is_ruled_out = |other: Arrival| {
        succession::launches_that_may_go_on(&[&voter(0, 0, 1, &[&[0, 1, 2, 3]]), &other]).is_empty()
    };
    assert!(is_ruled_out(voter(1, 1, 1, &[&[0, 1, 2, 3]])));
    assert!(!is_ruled_out(voter(1, 9, 1, &[&[0, 1, 2, 3]])), "another folder has its vote");
    assert!(!is_ruled_out(voter(1, 1, 2, &[&[1, 2, 3]])), "the first was evicted");
    assert!(is_ruled_out(voter(1, 1, 3, &[&[1, 2]])));
    assert!(!is_ruled_out(voter(1, 1, 3, &[&[1, 2], &[1, 2, 3]])), "the last change may not have passed");
}

#[test]
fn a_spare_that_comes_back_after_hundreds_of_launches_casts_no_doubt() {
    let (mut head, spare) = (after(0, 1, Vec::new()), after(1, 1, Vec::new()));
    for id in 2..500 {
        head = after(0, id, succession::launches_followed(&[&head], JOB.id, LaunchId(id)));
    }
    assert_eq!(succession::launches_that_may_go_on(&[&spare]), [LaunchId(1)].into());
    assert!(!succession::launches_that_may_go_on(&[&head, &spare]).contains(&LaunchId(1)));
}

#[test]
fn a_machine_that_came_and_was_lost_again_may_be_back_in_its_last_launch() {
    for (last_to_come, heard) in [(1, &[0, 1][..]), (2, &[0, 1]), (2, &[0, 1, 2])] {
        let mut meeting = Meeting::new("2:4");
        meeting.arrive(0);
        for machine in 1..=last_to_come {
            meeting.say(machine, &ToHead::Arrive(after(machine, 1, Vec::new()).into(), None));
        }
        meeting.pass(LAST_CALL.as_secs() + 1, heard, &Stage::Waiting);
        let Some(FromHead::Prepare(preparation)) = meeting.last_word_to(1) else { panic!("it still waits") };
        assert_eq!((preparation.machines, preparation.last_may_go_on), (heard.len(), heard.len() == 2));
    }
}

#[test]
fn a_launch_has_not_ended_everywhere_while_a_standby_that_lost_its_place_may_run() {
    for is_same_folder in [false, true] {
        let with_standby = |mut machine: Arrival| {
            (machine.settings.masters, machine.settings.machines) = (2, "2".parse().unwrap());
            machine
        };
        let mut meeting = Meeting::headed_by("2", &with_standby(arrival(0, "2")));
        for machine in 0..2 {
            meeting.say(machine, &ToHead::Arrive(with_standby(arrival(machine, "2")).into(), None));
        }
        meeting.pass(2, &[0, 1], &prepared(1));
        let launch = meeting.start_of(1).unwrap().launch;
        meeting.pass(10, &[0], &Stage::Running);
        let last = after(1, launch.0, Vec::new()).last.filter(|_| is_same_folder);
        meeting.say(2, &ToHead::Arrive(with_standby(Arrival { last, ..arrival(2, "2") }).into(), None));
        meeting.pass(2, &[0, 2], &Stage::Running);
        assert_eq!(meeting.start_of(2).unwrap().worker, "w1");
        meeting.pass(1, &[0, 2], &Stage::Failed);
        assert_eq!(meeting.words_to(0).any(|word| word == FromHead::EndsEverywhere), is_same_folder);
    }
}

#[test]
fn a_launch_is_later_than_the_one_in_etcd_whatever_the_clock_says() {
    let (mut meeting, mut stage, ahead) = (Meeting::new("1"), prepared(0), LaunchId(3_600_000));
    if let Stage::Prepared { predecessor, .. } = &mut stage {
        *predecessor = Some(protocol::Predecessor { claim: None, writer: Some(ahead) }.into());
    }
    meeting.arrive(0);
    meeting.pass(2, &[0], &stage);
    assert!(meeting.start_of(0).unwrap().launch > ahead);
}

/// Machines 0 to 2 train, and the head has just heard them. Also returns the folder of machine 2.
fn a_full_launch() -> (Meeting, Option<LastLaunch>) {
    let mut meeting = Meeting::new("2:3");
    (0..3).for_each(|machine| meeting.arrive(machine));
    meeting.pass(2, &[0, 1, 2], &prepared(2));
    meeting.pass(2, &[0, 1, 2], &Stage::Running);
    let folder = after(2, meeting.start_of(2).unwrap().launch.0, Vec::new()).last;
    (meeting, folder)
}

#[test]
fn a_member_that_is_back_is_never_called_a_spare() {
    let (mut meeting, last) = a_full_launch();
    meeting.say(3, &ToHead::Arrive(Arrival { last, ..arrival(3, "2:3") }.into(), None));
    meeting.pass(6, &[0, 1, 3], &Stage::Running);
    assert_eq!(meeting.start_of(3).unwrap().worker, "w2");
    assert!(meeting.words_to(3).all(|word| word != SPARE));
}

#[test]
fn the_folder_of_a_names_former_holder_does_not_show_that_its_successor_has_ended() {
    let (mut meeting, last) = a_full_launch();
    meeting.head.closed(meeting.now, LinkId(2), &mut meeting.out);
    meeting.arrive(3);
    meeting.pass(6, &[0, 1, 3], &Stage::Running);
    meeting.say(4, &ToHead::Arrive(Arrival { last, ..arrival(4, "2:3") }.into(), None));
    meeting.pass(3, &[0, 1, 3, 4], &Stage::Running);
    meeting.pass(30, &[0, 1, 4], &Stage::Running);
    assert_eq!(meeting.last_word_to(4), Some(SPARE));
}

#[test]
fn a_machine_that_has_only_its_master_left_outlasts_a_pause() {
    let with_a_workers_credentials = Arrival { may_run: Vec::new(), ..arrival(0, "1:2") };
    let mut meeting = Meeting::headed_by("1:2", &with_a_workers_credentials);
    meeting.say(0, &ToHead::Arrive(with_a_workers_credentials.into(), None));
    meeting.arrive(1);
    meeting.pass(2, &[0, 1], &prepared(1));
    meeting.arrive(2);
    meeting.pass(1, &[1], &Stage::Failed);
    meeting.pass(60, &[0, 2], &Stage::Running);
    assert_eq!([0, 2].map(|machine| meeting.start_of(machine).unwrap().worker), ["w0", "w1"]);
}

#[test]
fn the_folder_of_a_launch_that_never_took_effect_does_not_keep_out_the_jobs_record() {
    let (record, _) = HeldRecord::of(&small_record(), None);
    let mut meeting = Meeting::new("1:2");
    meeting.arrive(0);
    for (machine, launch, record) in [(1, 8, None), (2, 7, Some(record))] {
        let last = after(machine, launch, Vec::new()).last;
        meeting
            .say(machine, &ToHead::Arrive(Arrival { last, record, ..arrival(machine, "1:2") }.into(), None));
    }
    meeting.pass(1, &[0, 1, 2], &Stage::Waiting);
    assert_eq!(meeting.last_word_to(1), Some(SPARE));
}

#[test]
fn made_up_launches_do_not_crowd_out_those_that_were_ruled_out() {
    let mut meeting = Meeting::new("2:4");
    let made_up = Vec::from_iter((u64::MAX - 2000..u64::MAX).map(LaunchId));
    meeting.say(0, &ToHead::Arrive(after(0, 7, Vec::new()).into(), None));
    meeting.say(1, &ToHead::Arrive(after(1, 7, made_up).into(), None));
    meeting.pass(LAST_CALL.as_secs() + 2, &[0, 1], &prepared(1));
    assert!(meeting.start_of(0).unwrap().follows.contains(&LaunchId(7)));
}

#[test]
fn the_head_keeps_few_long_callers_and_its_own_machines_among_them() {
    let mut meeting = Meeting::new("2");
    let long = |number, machines, bytes| {
        ToHead::Arrive(Arrival { host: "h".repeat(bytes), ..arrival(number, machines) }.into(), None)
    };
    meeting.say(2, &long(2, "2", 2 << 20));
    for stranger in 10..20 {
        meeting.say(stranger, &long(stranger, "3", 100_000));
        meeting.say(stranger + 10, &long(stranger + 10, "3", 1));
        meeting.say(stranger + 10, &ToHead::Report(Stage::Broken("x".repeat(100_000))));
    }
    (0..2).for_each(|machine| meeting.say(machine, &long(machine, "2", 100_000)));
    assert_eq!(meeting.out.actions.iter().filter(|it| matches!(it, Action::Close { .. })).count(), 18);
    meeting.pass(2, &[0, 1], &prepared(1));
    assert!(meeting.start_of(1).is_some());
}

/// The most samples that a job may drop take 4 MB of its record.
#[test]
fn a_machine_may_bring_a_long_record_under_credentials() {
    let members = Membership::new(Vec::from_iter((0..33_000).map(|it| format!("{it:0128}")))).unwrap();
    let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(4, |_| 10));
    let record = JobRecord::origin(RunId(1), Decisions::first(None, spec, members));
    let (held, parcel) = HeldRecord::of(&record, None);
    let (id, long) = (held.parcel, ToHead::Parcel(parcel.clone()));
    assert_eq!(access::check(Role::Worker, Role::Worker, &message::encode(&long)[LENGTH_BYTES..]), Ok(()));
    let mut meeting = Meeting::new("2");
    meeting.arrive(0);
    let last = after(1, 1, Vec::new()).last;
    meeting.say(1, &ToHead::Arrive(Arrival { record: Some(held), last, ..arrival(1, "2") }.into(), None));
    meeting.pass(1, &[0, 1], &Stage::Waiting);
    assert_eq!(meeting.last_word_to(1), Some(FromHead::Show(id)));
    assert!(matches!(meeting.last_word_to(0), Some(FromHead::Wait(_))));
    // It takes a minute to cross.
    for _ in 0..60 {
        meeting.head.receive_part(meeting.now, LinkId(1), 1, &mut meeting.out);
        meeting.pass(1, &[0], &Stage::Waiting);
    }
    assert_eq!(meeting.last_word_to(1), Some(FromHead::Show(id)));
    meeting.say(1, &long);
    meeting.pass(1, &[0, 1], &Stage::Waiting);
    assert!(meeting.words_to(0).any(|word| word == FromHead::Record(parcel.clone())));
    meeting.pass(2, &[0, 1], &prepared(1));
    assert!(meeting.start_of(1).is_some());
}

#[test]
fn a_head_that_can_get_no_manifest_leaves_the_corpus_to_a_machine_that_has_it() {
    let mut meeting = Meeting::new("2");
    meeting.arrive(0);
    let last = after(1, 1, Vec::new()).last;
    let keeper = Arrival { last, has_manifest: true, share_port: Some(9000), ..arrival(1, "2") };
    meeting.say(1, &ToHead::Arrive(keeper.into(), None));
    meeting.pass(1, &[0, 1], &Stage::Waiting);
    let told = meeting.preparation_of(0);
    assert!(told.roles.has_first_master() && told.has_a_stand_in);
    assert_eq!(told.manifests_at, ["10.0.0.1:9000".parse().unwrap()]);
    meeting.pass(1, &[0], &Stage::LacksManifest);
    assert_eq!([0, 1].map(|it| meeting.preparation_of(it).roles.reads_the_corpus()), [false, true]);
}

/// Machines 0 to 3 under `--senders auto`. Machine 3 cannot read the store.
fn with_automatic_senders() -> Meeting {
    with_senders(survey(0, 0, 2), |it| it.reads_the_store = it.incarnation != 3)
}

fn with_senders(survey: Survey, change: impl Fn(&mut Arrival)) -> Meeting {
    let able = |number| {
        let mut machine = Arrival { share_port: Some(9000), reads_the_store: true, ..arrival(number, "2:4") };
        machine.settings.automatic_senders = 3;
        change(&mut machine);
        machine
    };
    let mut meeting = Meeting::headed_by("2:4", &able(0));
    (0..4).for_each(|machine| meeting.say(machine, &ToHead::Arrive(able(machine).into(), None)));
    meeting.say(0, &ToHead::Report(Stage::Surveyed(Some(survey.into()))));
    meeting
}

impl Meeting {
    fn preparation_of(&self, machine: u64) -> Preparation {
        let last = self
            .words_to(machine)
            .filter_map(|it| if let FromHead::Prepare(it) = it { Some(it) } else { None });
        last.last().expect("it is to prepare")
    }

    /// A second in which these of machines 0 to 3 do as they are told.
    fn obey(&mut self, machines: &[u64]) {
        self.say(0, &ToHead::Edition(edition(1)));
        for &machine in machines {
            let told = self.preparation_of(machine);
            let held = told.edition.zip(told.share).map(|(edition, share)| Stage::Holds(edition, share));
            self.say(machine, &ToHead::Report(held.unwrap_or(prepared(3))));
        }
        self.pass(1, &[], &Stage::Waiting);
    }

    fn shares(&self) -> [Option<(usize, usize)>; 4] {
        [0, 1, 2, 3].map(|machine| self.preparation_of(machine).share.map(|it| (it.number, it.of)))
    }
}

fn senders_of(meeting: &Meeting) -> [Option<usize>; 4] {
    [0, 1, 2, 3].map(|machine| match meeting.last_word_to(machine) {
        Some(FromHead::Prepare(it)) => it.roles.number_of(NodeKind::Sender),
        Some(FromHead::Start(it)) => it.roles.number_of(NodeKind::Sender),
        other => panic!("{other:?}"),
    })
}

#[test]
fn an_automatic_sender_is_awaited_while_it_gets_on_and_keeps_its_number_when_it_is_dropped() {
    let progress = |bytes| Stage::Indexing(Indexing { bytes, ..Indexing::default() });
    let mut meeting = with_automatic_senders();
    meeting.pass(600, &[0, 1, 2, 3], &progress(0));
    assert_eq!(senders_of(&meeting), [Some(0), Some(1), Some(2), None]);
    for second in 0..400 {
        meeting.say(1, &ToHead::Report(progress(second.min(300))));
        meeting.obey(&[0, 2, 3]);
        assert_eq!(senders_of(&meeting)[1].is_some(), second < 359, "at {second}");
    }
    meeting.say(1, &ToHead::Report(Stage::Ready));
    (0..2).for_each(|_| meeting.obey(&[0, 2, 3]));
    let ports = Vec::from_iter(meeting.start_of(2).unwrap().senders.iter().map(|it| it.port()));
    assert_eq!((senders_of(&meeting), ports), ([Some(0), None, Some(2), None], vec![9000, 0, 9000]));
}

#[test]
#[ignore = "a known issue"]
fn a_slow_fetch_of_the_manifest_does_not_hold_the_start_up() {
    let mut meeting = with_automatic_senders();
    meeting.pass(1, &[0, 1, 2, 3], &Stage::Waiting);
    for second in 0..600 {
        let (stage, bytes, total_bytes) = ("writing".into(), second << 20, 1500 << 20);
        let fetching = Indexing { stage, bytes, total_bytes, ..Indexing::default() };
        meeting.say(1, &ToHead::Report(Stage::Indexing(fetching)));
        meeting.obey(&[0, 2, 3]);
    }
    assert!(meeting.start_of(0).is_some());
}

#[test]
fn the_launch_begins_only_once_each_automatic_sender_has_the_first_ones_manifest() {
    let mut meeting = with_automatic_senders();
    meeting.pass(1, &[0, 1, 2, 3], &Stage::Waiting);
    assert_eq!(meeting.preparation_of(1).edition, None);
    for _ in 0..5 {
        meeting.say(1, &ToHead::Report(Stage::Holds(edition(2), Share { number: 1, of: 3 })));
        meeting.obey(&[0, 2, 3]);
    }
    assert_eq!((meeting.start_of(0), meeting.preparation_of(1).edition), (None, Some(edition(1))));
    (0..2).for_each(|_| meeting.obey(&[0, 1, 2, 3]));
    assert!(meeting.start_of(0).is_some());
    assert_eq!(senders_of(&meeting), [Some(0), Some(1), Some(2), None]);
}

#[test]
fn a_dismissed_senders_share_goes_to_an_able_machine_if_that_has_room() {
    for (room, share) in [(40, Some((1, 3))), (39, None)] {
        let mut meeting = with_senders(survey(120, 0, 4), |it| {
            it.reads_the_store = it.incarnation != 3;
            it.room.bytes = if it.incarnation == 3 { room } else { 200 };
        });
        meeting.pass(1, &[0, 1, 2, 3], &Stage::Waiting);
        meeting.say(3, &ToHead::HasReadTheStore);
        meeting.say(1, &ToHead::Report(Stage::Withdrawn));
        meeting.pass(2, &[0, 2, 3], &Stage::Waiting);
        assert_eq!(meeting.shares(), [Some((0, 3)), None, Some((2, 3)), share]);
        assert_eq!([1, 2].map(|it| meeting.preparation_of(it).is_dismissed), [true, false]);
    }
}

#[test]
fn the_first_sender_goes_on_alone_if_another_has_no_room_for_its_part_of_a_vacant_share() {
    for (room, is_dismissed) in [(60, false), (59, true)] {
        let mut meeting = with_senders(survey(120, 0, 4), |it| {
            it.reads_the_store = it.incarnation != 3;
            it.room.bytes = if it.incarnation == 2 { room } else { 200 };
        });
        meeting.pass(1, &[0, 1, 2, 3], &Stage::Waiting);
        meeting.say(1, &ToHead::Report(Stage::Withdrawn));
        meeting.obey(&[0, 2, 3]);
        assert_eq!(meeting.preparation_of(2).is_dismissed, is_dismissed);
    }
}

#[test]
fn a_last_holder_needs_no_probe_and_loses_its_share_only_if_its_copies_cannot_fit() {
    for (room, shares) in [(40, [Some((1, 3)), None]), (39, [None, Some((1, 3))])] {
        let mut meeting = with_senders(survey(120, 0, 4), |it| {
            let number = it.incarnation;
            let share = (number < 3).then(|| Share { number: [2, 0, 1][number as usize], of: 3 });
            it.last = after(number, 1, Vec::new()).last.map(|last| LastLaunch { share, ..last });
            (it.reads_the_store, it.room.bytes) = (number % 3 == 0, if number == 2 { room } else { 200 });
        });
        meeting.pass(1, &[0, 1, 2, 3], &Stage::Waiting);
        assert_eq!(meeting.shares(), [Some((2, 3)), Some((0, 3)), shares[0], shares[1]]);
    }
}

#[test]
fn probes_are_made_again_if_the_store_has_failed_the_first_sender_too() {
    let mut meeting = with_senders(survey(0, 0, 2), |it| it.reads_the_store = false);
    meeting.pass(2, &[0, 1, 2, 3], &Stage::Waiting);
    assert!(meeting.preparation_of(1).probes);
    [1, 3].into_iter().for_each(|machine| meeting.say(machine, &ToHead::HasReadTheStore));
    meeting.pass(4, &[0, 1, 2, 3], &Stage::Waiting);
    assert_eq!(meeting.shares(), [Some((0, 3)), Some((1, 3)), None, Some((2, 3))]);
}

#[test]
fn an_error_or_a_failed_command_beside_an_automatic_sender_ends_only_its_machine() {
    for ending in [Stage::Broken("no disk".into()), Stage::Failed] {
        let mut meeting = with_automatic_senders();
        meeting.pass(1, &[0, 1, 2, 3], &Stage::Waiting);
        (0..2).for_each(|_| meeting.obey(&[0, 1, 2, 3]));
        meeting.pass(1, &[0, 1, 2, 3], &Stage::Running);
        meeting.say(1, &ToHead::Report(ending));
        meeting.pass(2, &[0, 2, 3], &Stage::Running);
        assert_eq!(meeting.last_word_to(1), Some(FromHead::Over));
        assert!(meeting.start_of(0).is_some());
    }
}

#[test]
fn a_spare_that_has_fallen_silent_takes_no_place() {
    let mut meeting = with_a_silent_machine_and_a_newcomer("2:3");
    meeting.arrive(4);
    meeting.pass(10, &[0, 1, 4], &Stage::Running);
    assert_eq!((meeting.start_of(3), meeting.start_of(4).unwrap().worker), (None, "w2".into()));
}

#[test]
fn a_broken_machine_may_leave_only_if_enough_stay_and_it_is_not_the_head() {
    let cases =
        [("2:3", 2, false, true), ("2:3", 0, false, false), ("3:4", 2, false, false), ("3:4", 2, true, true)];
    for (machines, broken, has_a_spare, may_leave) in cases {
        let (mut meeting, last) = (Meeting::new(machines), if has_a_spare { 3 } else { 2 });
        let all = Vec::from_iter(0..=last);
        all.iter().for_each(|&machine| meeting.arrive(machine));
        meeting.pass(LAST_CALL.as_secs() + 2, &all, &prepared(last));
        meeting.pass(1, &all, &Stage::Running);
        if has_a_spare {
            meeting.arrive(4);
            meeting.pass(2, &all, &Stage::Running);
            meeting.say(4, &ToHead::Report(Stage::Spare));
            // This leaves two others, and the spare.
            meeting.say(3, &ToHead::AsksToLeave(true));
        }
        meeting.say(broken, &ToHead::AsksToLeave(true));
        meeting.pass(3, &all, &Stage::Running);
        assert_eq!(
            meeting.last_word_to(broken) == Some(FromHead::MayLeave),
            may_leave,
            "{machines} {broken}"
        );
    }
}

#[test]
fn the_machine_of_the_last_master_may_not_leave() {
    let with_a_workers_credentials = Arrival { may_run: Vec::new(), ..arrival(0, "2:3") };
    let mut meeting = Meeting::headed_by("2:3", &with_a_workers_credentials);
    meeting.say(0, &ToHead::Arrive(with_a_workers_credentials.into(), None));
    (1..3).for_each(|machine| meeting.arrive(machine));
    meeting.pass(2, &[0, 1, 2], &prepared(2));
    meeting.say(1, &ToHead::AsksToLeave(true));
    meeting.pass(5, &[0, 1, 2], &Stage::Running);
    assert!(meeting.start_of(1).unwrap().roles.has(NodeKind::Master));
}

#[test]
fn automatic_senders_keep_their_numbers_when_a_machine_dies_as_they_index() {
    let mut meeting = with_automatic_senders();
    let indexing = Stage::Indexing(Indexing::default());
    meeting.pass(2, &[0, 1, 2, 3], &indexing);
    meeting.pass(120, &[0, 2, 3], &indexing);
    let Some(FromHead::Prepare(told)) = meeting.last_word_to(2) else { panic!("it is not indexing") };
    let ports = Vec::from_iter(told.senders.iter().map(|it| it.port()));
    assert_eq!(
        (told.machines, told.roles.number_of(NodeKind::Sender), ports),
        (3, Some(2), vec![9000, 0, 9000])
    );
}
