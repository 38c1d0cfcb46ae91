//! What a trainer sees of a worker's list.

use std::{fs::File, os::unix::fs::FileExt, thread};

use reshuffle_list::{List, ListEntry, MappedList};

fn entry(key: &[u8], position: usize) -> ListEntry<'_> {
    let extents = (0..position as u64 % 3).map(|piece| (piece << 40, position as u64)).collect();
    ListEntry { key, hash: &[7; 32], original_size: Some(position as u64), extents, is_readable: true }
}

fn add(list: &List, key: &[u8], position: usize) {
    list.publish(position, list.append([entry(key, position)]).unwrap()[0]);
    list.set_readable(position, true);
}

fn file_of(list: &List) -> File {
    list.descriptor().unwrap().try_clone_to_owned().unwrap().into()
}

#[test]
fn a_reader_sees_whole_entries_while_the_list_grows_and_after_its_writer_is_gone() {
    let keys = Vec::from_iter((0..2000).map(|len| vec![len as u8; len]));
    let list = List::shared(keys.len()).unwrap();
    let mapped = MappedList::new(file_of(&list).into(), keys.len()).unwrap();
    assert_eq!(mapped.get(0).unwrap(), None);
    thread::scope(|scope| {
        scope.spawn(|| keys.iter().enumerate().for_each(|(position, key)| add(&list, key, position)));
        for (position, key) in keys.iter().enumerate() {
            while !mapped.get(position).unwrap().is_some_and(|it| it.is_readable) {
                thread::yield_now();
            }
            assert_eq!(mapped.get(position).unwrap(), Some(entry(key, position)));
        }
    });
    list.set_readable(5, false);
    drop(list);
    assert_eq!(mapped.get(5).unwrap(), Some(ListEntry { is_readable: false, ..entry(&keys[5], 5) }));
}

#[test]
fn a_trainer_can_neither_change_a_list_nor_cut_it_short() {
    let list = List::shared(1).unwrap();
    assert!(file_of(&list).write_all_at(&[1], 0).is_err() && file_of(&list).set_len(0).is_err());
}

#[test]
fn a_file_that_could_fault_is_not_mapped() {
    let plain = tempfile::tempfile().unwrap();
    plain.set_len(4096).unwrap();
    assert!(MappedList::new(plain.into(), 1).is_err());
    assert!(MappedList::new(file_of(&List::shared(1).unwrap()).into(), 10_000).is_err());
    assert!(MappedList::new(file_of(&List::shared(0).unwrap()).into(), 0).is_ok());
}

#[test]
fn a_pointer_beyond_the_file_is_an_error() {
    let (short, long) = (List::shared(1).unwrap(), List::shared(100_000).unwrap());
    short.publish(0, long.append([entry(b"a", 0)]).unwrap()[0]);
    assert!(MappedList::new(file_of(&short).into(), 1).unwrap().get(0).is_err());
}
