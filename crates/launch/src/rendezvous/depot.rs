//! The [parcels](super::parcel) that the head has fetched, each once, and those that it waits for.

use std::{
    cell::{OnceCell, RefCell},
    collections::{BTreeMap, BTreeSet},
};

use bytes::Bytes;
use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_plan::JobSpec;
use reshuffle_wire::{message, record::JobRecord};

use super::{
    SILENT_AFTER,
    caller::Caller,
    parcel::{Lists, Parcel, ParcelId},
    protocol::FromHead,
};

#[derive(Default)]
pub struct Depot {
    lists: BTreeMap<ParcelId, Lists>,
    records: BTreeMap<ParcelId, Record>,
    /// The records that were looked for since the last [round](Self::fetch).
    wanted: RefCell<BTreeSet<ParcelId>>,
    /// The links that were asked for each parcel, and when the last was.
    asked: BTreeMap<ParcelId, (Vec<LinkId>, Time)>,
}

struct Record {
    /// A whole [`FromHead::Record`], which all links share.
    message: Bytes,
    spec: OnceCell<Option<JobSpec>>,
}

impl Depot {
    /// Gives the caller its lists, if they are here.
    pub fn complete(&self, caller: &mut Caller) {
        if let Some(lists) = caller.arrival.lists.and_then(|id| self.lists.get(&id)) {
            lists.restore_to(&mut caller.arrival);
        }
    }

    /// Keeps a parcel that was asked for.
    pub fn receive(&mut self, parcel: Parcel, callers: &mut BTreeMap<LinkId, Caller>) {
        let id = parcel.id();
        if self.asked.remove(&id).is_none() {
            return;
        }
        if callers.values().any(|it| it.arrival.lists == Some(id)) {
            self.lists.insert(id, parcel.open().unwrap_or_default());
            callers.values_mut().for_each(|it| self.complete(it));
        } else {
            let message = message::encode(&FromHead::Record(parcel));
            self.records.insert(id, Record { message, spec: OnceCell::new() });
        }
    }

    /// The message that passes this record on. One that is missing is fetched.
    pub fn message_with(&self, id: ParcelId) -> Option<&Bytes> {
        self.wanted.borrow_mut().insert(id);
        self.records.get(&id).map(|it| &it.message)
    }

    /// The settings in a record, once that has been fetched. The inner `None` is for one that cannot be read.
    pub fn open(&self, id: ParcelId) -> Option<Option<&JobSpec>> {
        let message = self.message_with(id)?;
        let open = || match message::decode(&message[message::LENGTH_BYTES..]) {
            Ok(FromHead::Record(parcel)) => Some(parcel.open::<JobRecord>()?.payload.spec),
            _ => None,
        };
        Some(self.records[&id].spec.get_or_init(open).as_ref().filter(|it| it.is_valid()))
    }

    /// Asks for what is missing, and forgets what is of no more use. A machine that is slow to answer gets a rival.
    pub fn fetch(&mut self, now: Time, own: u64, callers: &BTreeMap<LinkId, Caller>, out: &mut Outbox) {
        let wanted = self.wanted.take();
        let named = BTreeSet::from_iter(callers.values().filter_map(|it| it.lists));
        self.lists.retain(|id, _| named.contains(id));
        self.records.retain(|id, _| wanted.contains(id));
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (&link, caller) in callers {
            let record = caller.arrival.record.as_ref().map(|it| it.parcel);
            let missing = record.filter(|id| wanted.contains(id) && !self.records.contains_key(id));
            for id in missing.into_iter().chain(caller.arrival.lists) {
                let is_silent = now >= caller.heard_at + SILENT_AFTER;
                holders.entry(id).or_default().push((is_silent, caller.arrival.incarnation != own, link));
            }
        }
        self.asked.retain(|id, _| holders.contains_key(id));
        for (id, holders) in holders {
            let (asked, at) = self.asked.entry(id).or_default();
            asked.retain(|link| callers.contains_key(link));
            let next = holders.into_iter().filter(|(.., link)| !asked.contains(link)).min();
            if let Some((.., link)) = next.filter(|_| asked.is_empty() || now >= *at + SILENT_AFTER) {
                out.send(link, &FromHead::Show(id));
                asked.push(link);
                *at = now;
            }
        }
    }
}
