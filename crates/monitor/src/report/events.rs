//! The table of events. A busy cluster has the same mishap again and again, so like events share a row.

use maud::{Markup, html};
use reshuffle_wire::status::{EpochFigures, EventKind, JobEvent, Status};

use crate::overview::time_of;

const MOST_NAMES: usize = 6;

/// Events that differ at most in the node that they are about, and in their numbers. Never empty.
pub struct Group<'a> {
    likeness: Likeness<'a>,
    events: Vec<&'a JobEvent>,
}

#[derive(PartialEq)]
struct Likeness<'a> {
    kind: EventKind,
    role: Option<&'a str>,
    words: String,
}

/// The parts of a text such as "worker w3 fell silent".
struct AboutNode<'a> {
    role: &'a str,
    name: &'a str,
    rest: &'a str,
}

impl<'a> AboutNode<'a> {
    fn parse(text: &'a str) -> Option<Self> {
        let (role, text) = text.split_once(' ')?;
        let (name, rest) = text.split_at(text.find([' ', ':'])?);
        ["worker", "sender", "relay"].contains(&role).then_some(Self { role, name, rest })
    }
}

impl<'a> Likeness<'a> {
    fn of(event: &'a JobEvent) -> Self {
        let about = AboutNode::parse(&event.text);
        let text = about.as_ref().map_or(event.text.as_str(), |about| about.rest);
        // Each change of membership matters by itself, and its numbers are part of the workers' names.
        let words = match event.kind {
            EventKind::Membership => text.into(),
            EventKind::Fault | EventKind::Recovery => text.replace(char::is_numeric, ""),
        };
        Self { kind: event.kind, role: about.map(|about| about.role), words }
    }
}

/// In the order of their first events.
pub fn group(events: &[JobEvent]) -> Vec<Group<'_>> {
    let mut groups: Vec<Group> = Vec::new();
    for event in events {
        let likeness = Likeness::of(event);
        match groups.iter_mut().find(|group| group.likeness == likeness) {
            Some(group) => group.events.push(event),
            None => groups.push(Group { likeness, events: vec![event] }),
        }
    }
    groups
}

impl Group<'_> {
    pub fn is_fault(&self) -> bool {
        self.likeness.kind == EventKind::Fault
    }

    /// The latest event's text, with the names of all the nodes concerned.
    fn summary(&self) -> String {
        let latest = &self.events[self.events.len() - 1].text;
        let Some(AboutNode { role, rest, .. }) = AboutNode::parse(latest) else { return latest.clone() };
        let mut names = Vec::new();
        for about in self.events.iter().filter_map(|event| AboutNode::parse(&event.text)) {
            if !names.contains(&about.name) {
                names.push(about.name);
            }
        }
        match names.len() {
            1 => latest.clone(),
            2..=MOST_NAMES => format!("each of {role}s {}{rest}", names.join(", ")),
            all => format!("each of {all} {role}s{rest}"),
        }
    }

    fn row(&self, epochs: &[EpochFigures]) -> Markup {
        let epoch = |event| epoch_of(event, epochs);
        let (first, last) = (self.events[0], self.events[self.events.len() - 1]);
        html! {
            tr.fault[self.is_fault()] {
                td { (time_of(first.unix_s)) }
                td { (epoch(first)) @if epoch(last) != epoch(first) { " to " (epoch(last)) } }
                @if self.events.len() == 1 {
                    td { (first.text) }
                } @else {
                    td { details {
                        summary { (self.summary()) " (" (self.events.len()) " events)" }
                        @for event in &self.events {
                            p { (time_of(event.unix_s)) ", epoch " (epoch(event)) ": " (event.text) }
                        }
                    } }
                }
            }
        }
    }
}

fn epoch_of(event: &JobEvent, epochs: &[EpochFigures]) -> String {
    match epochs.binary_search_by_key(&event.serial, |figures| figures.serial) {
        Ok(place) => epochs[place].epoch.to_string(),
        Err(place) if place == epochs.len() => "next".into(),
        Err(_) => "earlier".into(),
    }
}

pub fn table(Status { epochs, events, .. }: &Status) -> Markup {
    html! {
        h2 { "Events" }
        @if events.is_empty() {
            p { "No fault, and no change of membership." }
        } @else {
            table {
                tr { th { "first at (UTC)" } th { "epoch" } th { "what happened" } }
                @for group in group(events) { (group.row(epochs)) }
            }
        }
    }
}
