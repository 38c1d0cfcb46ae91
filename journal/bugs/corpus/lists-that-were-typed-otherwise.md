# Lists of splits that were typed otherwise were passed over

Found by writing each list again as editors and scripts save it: 177 variants of JSONL, a card, and the lists of Energon, wids, timm and Speech Commands. A tester of corpora found the comment.

| the list | what happened | now |
|---|---|---|
| `testing_list.txt` with bare CR | Its files were trained on, with no word | A CR ends a line |
| a card with bare CR | Refused | Read |
| a count as `4.0` or `"4"` | A short shard passed | It counts |
| JSON after a comment or a fence | It passed for no list, so held-out shards were trained on | Refused as damaged |
| a card with `"default"# comment` | Refused, though PyYAML reads it | Read |

The other refusals name the file, and are right: tabs or a fence in YAML, JSONL that is an array, and names in another Unicode form, which on Linux are other files.

**Tests.** `test_a_list_counts_however_it_was_typed` and `test_a_cards_comment_needs_no_space_after_a_quote`.
