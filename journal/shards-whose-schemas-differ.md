# Shards whose schemas differ

## The problem

pandas and pyarrow infer each shard's types from its own rows. We compared schemas as text, so a corpus that `pq.read_table(folder)` reads was refused if one shard had
a column of all `None`, only empty lists, no rows, or a stored index. The remedies that the error named lost a column or a shard.
JSONL had the same fault: one file without a chosen column ended indexing.

## Options

| option | why not, or why |
|---|---|
| Compare only the columns' names | A label that is an integer in one shard and a string in the next would reach the trainer |
| Cast all to the first file's schema, as pyarrow does | The result depends on the files' names, and an empty column in the first file has no type to cast to |
| Read all footers first, and unify them | Two more requests a file for every corpus. A footer also cannot say that a float column holds only whole numbers |
| **Merge as the files are read, and read again the few that need converting** | A corpus with one schema is read once, into the same bytes as before |

A schema is a map from each field's path to its type, with no entry where there are only nulls. Merging is the union of those maps, and a conflict is two types for one path, in any order.
Comparing each file with the first would not do: an empty column there would agree with both an integer and a string.

Most differences need no conversion, since a packed row does not show them. Two do: an index that only some shards have would give rows unequal keys,
and integers that pandas made floats would give a label two types. The manifest stores each file's conversion, so a sender stages the same bytes.
If all shards have the index, or all have floats, they stay, since such corpora were accepted and must keep their slices.

A chosen column that a JSONL file lacks is a field with no type. It is a typo if it has none in the merged schema. The cost is that a typo shows only when every file has been read.

## Padded gzip

gzip and Python skip zeros after a member. A download that reserved its room and stopped exactly between two members looks the same. We accept up to 1 MiB, since tar pads to 10 KiB by default.
A download that stopped inside a member still fails its checksum.
