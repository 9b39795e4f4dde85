# Changing the hash that an index stores

**Problem.** Indexes on `jsonb` and on arrays store a hash, and [long numbers shared one](../bugs/waits/long-loops-in-the-kernel.md). Among 60,000 documents with consecutive 19-digit ids, each look-up scanned the table.
A better hash existed, but old files must keep serving, and nodes of a4f7e0ac must read whatever is written until the upgrade is finalized.

| Option | Verdict |
| --- | --- |
| A new fingerprint, which disowns the old files | Built (22d70422) and taken back. A writer read a whole table of 1.5 million rows before its first insert, and stalled for 9 s. |
| Keep the fingerprint, and seek both hashes | On paper. An old node would miss rows without knowing it, and nothing would tell which runs to build again. |
| A mark in the table's definition | On paper. It changes a stored format, and changing the mark disowns the files again. |
| Store both until every run has the new one | On paper. Whoever writes a run does not know the others, so all would store both for ever. |
| Each run has one of two fingerprints, and a reader makes its key for each run | Chosen |

An entry only suggests a row, so a look-up can ask each run in its own form. A read in the index's order cannot: it merges the layers' entries, and keeps the rows whose entries it can make again.
It would have dropped every row of an older run without a word, so it now leaves such an index alone. It loses little, since it already gave up at the first hashed value.

The newer form is written from cluster version 7. A table's writer then has the older runs indexed again at its next commit.
A table that nobody writes keeps the older form. Letting readers start that build was turned down, since every node would do the same work at the moment of `finalize`.

**Run.** Real processes went from a4f7e0ac to this build, back, forward again, through `finalize` and to engine B, with 3,000 new rows at each step.
A client checked look-ups in two such indexes, an ordered read and a duplicate key 806 times. None was wrong or refused, and `check` found the files sound.
A look-up took 21 to 31 ms by a scan before `finalize`. After a restart it used the index, and fell from 9 to 1.5 ms as the nodes warmed. The whole cluster had two cores, so these are rough.

**Test.** `LongNumbersTest`. Before the change, a look-up of an absent id read the table's rows.
