//! Bounds the memory that cursors take.

use std::hash::Hash;

use rustc_hash::FxHashMap;

/// Values that are made when first needed, and forgotten when they outgrow their memory.
pub(super) struct Cache<K, V> {
    entries: FxHashMap<K, (V, usize)>,
    /// Keys, oldest first.
    inserted: Vec<K>,
    free_bytes: usize,
}

impl<K: Copy + Eq + Hash, V> Cache<K, V> {
    pub fn new(bytes: usize) -> Self {
        Self { entries: FxHashMap::default(), inserted: Vec::new(), free_bytes: bytes }
    }

    /// The key's value. If it has none, `make` returns one and its size in bytes.
    ///
    /// The newest entries make room for it: callers go round and round the same keys, so evicting the oldest
    /// would miss every time.
    pub fn get(&mut self, key: K, make: impl FnOnce() -> (V, usize)) -> &mut V {
        if !self.entries.contains_key(&key) {
            let (value, bytes) = make();
            while self.free_bytes < bytes
                && let Some(newest) = self.inserted.pop()
            {
                self.free_bytes += self.entries.remove(&newest).map_or(0, |(_, bytes)| bytes);
            }
            let charged = bytes.min(self.free_bytes);
            self.free_bytes -= charged;
            self.entries.insert(key, (value, charged));
            self.inserted.push(key);
        }
        &mut self.entries.get_mut(&key).expect("just inserted").0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_cache_keeps_its_bound_and_most_of_its_hits() {
        let (mut cache, mut misses) = (Cache::new(100), 0);
        for key in (0..12).cycle().take(12 * 5) {
            let value = *cache.get(key, || {
                misses += 1;
                (key * 2, 10)
            });
            assert!(value == key * 2 && cache.entries.len() <= 10);
        }
        assert_eq!(misses, 12 + 4 * 3);
    }
}
