//! Every machine is told of every loss, so each link carries only what has changed since its last [`Roll`].

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use super::protocol::{Losses, Roll};

/// How a roll's losses follow from those of the link's last. Its own are then only the ones to add or to correct.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Amendment {
    /// Every silence is longer by so many seconds.
    passed_s: u64,
    ended_no_more: BTreeSet<(String, u64)>,
    silent_no_more: BTreeSet<String>,
}

impl Amendment {
    pub fn apply(&self, last: &Losses, news: &Losses) -> Losses {
        let ended = last.ended.iter().filter(|it| !self.ended_no_more.contains(it)).chain(&news.ended);
        let silent = last.silent.iter().filter(|(name, _)| !self.silent_no_more.contains(*name));
        let silent = silent.map(|(name, seconds)| (name.clone(), seconds.saturating_add(self.passed_s)));
        Losses { ended: ended.cloned().collect(), silent: silent.chain(news.silent.clone()).collect() }
    }
}

#[derive(Default)]
pub struct Bulletin {
    losses: Arc<Losses>,
    /// The edition before, and the way from that to this.
    before: (Arc<Losses>, Arc<Losses>, Amendment),
}

impl Bulletin {
    /// The losses as machines are to know them. Silences grow together, so one may be told a second short.
    pub fn update(&mut self, now: &Losses) -> Arc<Losses> {
        let last = &self.losses;
        let growth = last.silent.iter().filter_map(|(name, told)| now.silent.get(name)?.checked_sub(*told));
        let passed_s = growth.min().unwrap_or(0);
        let [ended_before, ended] = [&**last, now].map(|it| BTreeSet::from_iter(&it.ended));
        let amendment = Amendment {
            passed_s,
            ended_no_more: ended_before.difference(&ended).copied().cloned().collect(),
            silent_no_more: last.silent.keys().filter(|it| !now.silent.contains_key(*it)).cloned().collect(),
        };
        let mut news = now.clone();
        news.ended.retain(|it| !ended_before.contains(it));
        news.silent.retain(|name, seconds| {
            last.silent
                .get(name)
                .is_none_or(|told| !(told + passed_s..=told + passed_s + 1).contains(seconds))
        });
        if (&amendment, &news) != (&Amendment::default(), &Losses::default()) {
            let next = Arc::new(amendment.apply(last, &news));
            self.before = (std::mem::replace(&mut self.losses, next), news.into(), amendment);
        }
        self.losses.clone()
    }

    /// The `roll` for a link whose `last` is known.
    pub fn shorten(&self, last: &Roll, roll: &Roll) -> Roll {
        let (before, news, amendment) = &self.before;
        let (losses, amendment) = if Arc::ptr_eq(&last.losses, &roll.losses) {
            (Arc::default(), Some(Amendment::default()))
        } else if Arc::ptr_eq(&last.losses, before) && Arc::ptr_eq(&roll.losses, &self.losses) {
            (news.clone(), Some(amendment.clone()))
        } else {
            (roll.losses.clone(), None)
        };
        Roll { losses, amendment, ..roll.clone() }
    }
}
