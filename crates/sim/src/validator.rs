//! A trainer that now and then stops to read its worker's validation part: before its first epoch, and then at
//! any point. So a part that never becomes readable stalls the job, and the run fails.

use std::{cell::RefCell, mem, rc::Rc, time::Duration};

use bytes::Bytes;
use reshuffle_node::{Action, Exit, LinkId, Machine, Outbox, Time};
use reshuffle_plan::Membership;
use reshuffle_wire::{
    local::{Entry, Request, Response, SliceHeader, ValidationRequest},
    message,
};

use crate::{
    clients::{Folder, MAX_LOCATES, Trainer, dial, send},
    launcher::Launcher,
    lists::Lists,
    network::Host,
    random::Random,
};

/// As an elastic `ValidationDataset` does.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct Validator {
    trainer: Trainer,
    worker: Host,
    folder: Folder,
    launcher: Rc<RefCell<Launcher>>,
    /// The link of the request that is unanswered.
    asking: Option<LinkId>,
    pass: Option<Pass>,
    due_at: Time,
    is_in_a_new_group: bool,
    random: Random,
}

struct Pass {
    header: SliceHeader,
    lists: Lists,
    /// What the worker has just said of the next sample.
    located: Option<Entry>,
    position: usize,
    locates: u32,
}

impl Validator {
    pub fn new(
        trainer: Trainer,
        worker: usize,
        folder: Folder,
        launcher: Rc<RefCell<Launcher>>,
        random: Random,
    ) -> Self {
        Self {
            trainer,
            worker: Host::Worker(worker),
            folder,
            launcher,
            asking: None,
            pass: None,
            due_at: Time::ZERO,
            is_in_a_new_group: false,
            random,
        }
    }

    fn ask(&mut self, request: ValidationRequest, out: &mut Outbox) {
        let link = *self.asking.insert(dial(&self.worker.to_string(), out));
        send(link, &Request::Validation(request), out);
    }

    /// A script that validates first never reaches its epoch, and asks again after each refusal.
    fn poll_in_a_new_group(
        &mut self,
        now: Time,
        members: Membership,
        validates_first: bool,
        out: &mut Outbox,
    ) -> Time {
        if !mem::replace(&mut self.is_in_a_new_group, true) {
            out.actions.extend(self.asking.take().map(Action::Close));
        }
        self.pass = None;
        if !validates_first {
            return self.trainer.poll(now, out);
        }
        self.trainer.hang_up(out);
        self.due_at = self.due_at.min(now + ASK_AGAIN_AFTER);
        if self.asking.is_none() && now >= self.due_at {
            self.ask(ValidationRequest { members: Some(members), position: None }, out);
        }
        now + ASK_AGAIN_AFTER / 4
    }

    fn read_on(&mut self, mut pass: Pass, out: &mut Outbox) {
        let is_intact = |entry: &Entry| {
            let bytes = entry.extents.as_ref().and_then(|extents| self.folder.disk.read_extents(extents));
            bytes.is_some_and(|bytes| blake3::hash(&bytes) == entry.hash)
        };
        let count = pass.header.count as usize;
        while pass.position < count
            && pass.located.take().or_else(|| pass.lists.entry(pass.position)).as_ref().is_some_and(is_intact)
        {
            (pass.position, pass.locates) = (pass.position + 1, 0);
        }
        if pass.locates == MAX_LOCATES {
            let line = format!("cannot read validation position {}, though it was located", pass.position);
            out.actions.push(Action::Exit(Exit::Fatal(line)));
        } else if pass.position < count {
            let (members, position) = (Some(pass.header.members.clone()), Some(pass.position as u32));
            self.ask(ValidationRequest { members, position }, out);
            self.pass = Some(pass);
        }
    }
}

impl Machine for Validator {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if self.asking != Some(link) {
            return self.trainer.receive(now, link, body, out);
        }
        match (message::decode(&body).expect("a worker's answers are well formed"), &mut self.pass) {
            (Response::Waiting(_), _) => return,
            (Response::Slice(header), _) => {
                self.pass =
                    Some(Pass { header, lists: Lists::default(), located: None, position: 0, locates: 0 });
            }
            (Response::Located(entry), Some(pass)) => {
                (pass.located, pass.locates) = (Some(entry), pass.locates + 1);
            }
            _ => self.pass = None,
        }
        let list = self.folder.attachments.take(self.trainer.host(), link);
        if let Some(pass) = &mut self.pass {
            pass.lists.add(list);
        }
        out.actions.extend(self.asking.take().map(Action::Close));
        // Faults may come between the listing and the reads.
        self.due_at = now + self.random.millis(1..3000);
    }

    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        if self.asking.take_if(|asking| *asking == link).is_none() {
            return self.trainer.closed(now, link, out);
        }
        self.due_at = now + self.random.millis(100..1000);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        let launcher = self.launcher.borrow();
        let group =
            launcher.group_of(&self.worker.to_string()).map(|it| (it.members.clone(), it.validates_first));
        drop(launcher);
        if let Some((members, validates_first)) = group {
            return self.poll_in_a_new_group(now, members, validates_first, out);
        }
        self.is_in_a_new_group = false;
        if self.asking.is_none() && now >= self.due_at {
            self.due_at = now + self.random.millis(500..4000);
            if let Some(pass) = self.pass.take() {
                self.read_on(pass, out);
            } else {
                let launcher = self.launcher.borrow();
                let released = launcher.release.as_ref().map(|release| release.members.clone());
                let mut choices = vec![None, released, Some(launcher.roster.clone())];
                drop(launcher);
                let members = choices.swap_remove(self.random.below(3));
                self.ask(ValidationRequest { members, position: None }, out);
            }
        }
        match self.asking {
            Some(_) => now + self.random.millis(500..4000),
            None => self.trainer.poll(now, out).min(self.due_at),
        }
    }
}
