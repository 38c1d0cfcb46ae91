"""A corpus of rows that carry their own ids, and the ways in which users change one."""

import itertools
import json
import re
from dataclasses import dataclass, replace

import pyarrow as pa
import pyarrow.parquet as pq


@dataclass(frozen=True)
class Shard:
    """Each `edition` gives the rows other bytes. A Parquet shard with a null stores its years as floats."""

    name: str
    ids: tuple[int, ...]
    edition: int = 0
    has_null: bool = True


@dataclass(frozen=True)
class Row:
    """A sample as one manifest has it. Rows have the same bytes if their `content` is the same."""

    id: int
    key: str
    content: tuple
    shard: Shard


def id_in(sample: bytes) -> int:
    return int(re.search(rb"<row (\d+)>", sample)[1])


def has_no_year(row_id):
    """In a shard with nulls. It holds for one of any three ids in a row."""
    return row_id % 3 == 0


class Corpus:
    def __init__(self, folder, ending, key_prefix):
        self.folder, self.ending, self.key_prefix = folder, ending, key_prefix
        self.shards, self._ids, self._names = set(), itertools.count(), itertools.count()
        folder.mkdir(parents=True)

    def rows(self):
        # One shard of integers makes integers of the floats in all others.
        has_integers = any(not shard.has_null for shard in self.shards)
        return frozenset(
            Row(it, f"{self.key_prefix}{shard.name}#{number}", (it, shard.edition, has_integers), shard)
            for shard in self.shards
            for number, it in enumerate(shard.ids)
        )

    def has_files_of(self, rows):
        return {row.shard for row in rows} <= self.shards

    def in_order(self):
        return sorted(self.shards, key=lambda shard: shard.name)

    def grow(self, size, has_null=True):
        return self.put(Shard(self._name(), tuple(itertools.islice(self._ids, size)), has_null=has_null))

    def rename(self, shard):
        (self.folder / shard.name).rename(self.folder / (name := self._name()))
        self.shards ^= {shard, replace(shard, name=name)}
        return name

    def put(self, shard):
        self.shards = {it for it in self.shards if it.name != shard.name} | {shard}
        rows = [{"text": f"<row {it}> edition {shard.edition}", "year": 2000 + it} for it in shard.ids]
        if self.ending == "jsonl":
            (self.folder / shard.name).write_text("".join(json.dumps(row) + "\n" for row in rows))
        else:
            years = [None if shard.has_null and has_no_year(it) else 2000 + it for it in shard.ids]
            years = pa.array(years, pa.float64() if shard.has_null else pa.int64())
            table = pa.table({"text": [row["text"] for row in rows], "year": years})
            pq.write_table(table, self.folder / shard.name)
        return shard

    def put_back(self, rows):
        """Undoes what has happened to the files of these rows."""
        for shard in {row.shard for row in rows} - self.shards:
            for other in [it for it in self.shards if set(it.ids) & set(shard.ids)]:
                (self.folder / other.name).unlink()
                self.shards.remove(other)
            self.put(shard)

    def _name(self):
        """With no digits, so that a gap is no missing shard, and in no order, so that ids shift."""
        number = next(self._names)
        return f"{'qwertyuiopasdfghjklzxcvbnm'[number % 26] * (1 + number // 26)}.{self.ending}"
