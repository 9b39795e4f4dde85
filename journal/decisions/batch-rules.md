# The rules of a batch

**Problem.** A prototype that took a round's statements through each stage together made the ordinary day 2.2 times cheaper. It also applied an upsert twice, and gave a statement another's columns.
So the protocol was modelled first. [Reads](read-batches.md) have since been built on these rules.

## Reads

`testing/model/rounds.pml` has two sessions, a table that is being written, and a change of definitions. All 24,814 states hold.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| A round closes before it asks for its read point | `NO_CLOSING` | A statement misses a change that was acknowledged before it came |
| Rows leave only if they were read at the read point's versions | `NO_AGREEMENT` | A stale read |
| A decision is used only if the read point has its definitions | `NO_CHECK_OF_DECISION` | A statement runs on a revoked right |
| An answer names its statement, and not only its session's slot | `NO_NUMBERING` | After a cancel, the next statement gets the old one's rows |

One round is under way at a time, and a session's own settings never change. The model does not show that every read is answered, since a session may always cancel.

## Writes

This is the model as it stood before anything was built (a2096d5e). [What was built](write-batches.md) has no handles and no empty links, and the model now follows that.

`testing/model/batches.pml` had two guarded debits in one frame, a client that holds a row, and any two of a flip, a crash and a revoked right. All 192,380 states hold.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| The proxy chooses each statement's commit id, and resolves it before it runs the statement again | `NO_RESOLVING` | A write is applied twice, as in the prototype |
| A resolved id never applies | `NO_ID_MEMORY` | The same |
| A handle is good only for the start of the engine that gave it | `NO_INCARNATION` | Another plan runs |
| Each commit carries the definitions that its decision rests on | `NO_PREMISES` | A write commits on a revoked right |
| A statement that changes nothing is an empty link, and is answered at its outcome | `NO_CONFIRMING`, `NO_WAITING` | A false "0 rows" from a stale writer, or from a debit that never commits |
| That link has an id of its own | `NO_OWN_ID` | The writer's answer is lost, the proxy finds the id committed, and a debit that never was is acknowledged |
| A statement that would wait for a lock is handed back, and the rest go on | `NO_SETTING_ASIDE` | A deadlock that PostgreSQL lacks |
| The fence, the order of a chain and the check of rows, as for any commit | `NO_FENCE`, `NO_ORDER`, `NO_ROWS` | A stale epoch; a lost update |

The first model lacked `NO_OWN_ID`, because its proxy could read the writer's memory. A resolved id says only that something committed, which the proxy takes for one changed row.
Any other answer, such as `RETURNING` rows, must [reach it first](one-piece-commits.md#lost-answers) or be rebuilt from the table's history. That is not modelled here.

## One commit for a batch, or one for each statement

| Option | Verdict |
| --- | --- |
| One commit for the frame | Not modelled. One client's cancel would have to cancel everyone's commit, and a table's history would lose its version for each transaction. |
| One commit for each statement, in one submit | Chosen. A cancel still ends the chain, so the later links are rejected and run again, which their clients do not see. |

That is also what a [piece](one-piece-commits.md) does, so a write by key can be a piece of one step. The models leave out writes inside a transaction, which are staged and not committed, and all questions of speed.
