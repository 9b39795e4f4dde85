# Small differences in partitions' indexes and keys

Two are fixed:

| Showed | Cause | Test |
| --- | --- | --- |
| After `ALTER COLUMN ... TYPE`, an index that was made with `ONLY` still let duplicates in | PostgreSQL makes it anew, for all partitions | `cases/partition-indexes.txt` |
| A partition's index of bb3bc28b counted as attached to a new one, and was dropped with it | Older indexes paired off by age with any like index | `StoredTextsTest` |

These are open, and no fix has been tried. None stores a wrong row.

| Name | Shows | Cause |
| --- | --- | --- |
| `unattached-index` | `ON CONFLICT` takes an index that each partition has but that is not yet valid | The table's key does not say whether its index is valid |
| | A partition's unique index gets `0A000` before its table has one, so a dump from before the `ATTACH` may not restore; so does its constraint for the table's index | Only a key of the table, of the same kind, is enforced |
| `rename-beside-definition` | Renaming a label and adding it again, beside another's new table, gets `55P04` at the commit in place of `40001` | New labels are released in that table's texts too |
| `older-star-in-dump` | The text of an older view with a star over `turntable.routes` has a column too many, so its dump may not restore | It is shown as written |

Found by: a tester of the fixes.
