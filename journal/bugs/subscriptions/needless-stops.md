# Harmless migrations stop a table that is meant to differ

Found by a model tester of subscriptions. Still open, as `needless-stops`. They are a cost of [demanding proofs](unproven-changes.md): e0207af34 went on after all but the vacuum and the new column of the last row.

| How it showed | Cause | Why the plain cure is unsafe |
| --- | --- | --- |
| Both sides add a column and fill it at once. | The rows here must still have the first value. | Other values are right only if the source's update is sent or was the same. |
| A reload also alters a column or reindexes, in a table with no TOAST table. | The catalog rows look like those of a rewrite. | Those signs are all that shows a rewrite behind a later command. |
| `DROP v; RENAME v2 TO v`, or `RENAME v TO old; ADD v`. | The name was in use at the last look. | A change that is still on its way has the old column under that name. |
| Only a trigger makes the table differ, and the source renames a label, vacuums it or adds a column with a default. | A trigger explains a difference only after a truncation, or in an empty table. | A trigger that changes nothing would then switch off the comparison. |

No cure was tried, since each could trade a stop for a wrong row. The manual lists the cases, and how to keep such a table.

**Test.** Four in `SubscriptionProofsTest`, which are expected to fail.
