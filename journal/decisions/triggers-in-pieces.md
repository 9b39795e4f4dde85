# Row triggers in a piece

**Problem.** A write that could fire a trigger ran only through the proxy, so its transaction held the busy row for every round trip. A trigger that stamps the time or keeps history
cost a sale 13 to 32 times its rate, though the same work written out by hand cost nothing. Most real ledgers have both.

| Option | Outcome |
| --- | --- |
| Fold a `BEFORE` trigger's assignments into the write's plan | Not built. It serves only triggers that compute, and `RAISE`, a lookup or a second trigger would each need another rule. |
| Call the trigger's steps from inside the write, once for each row | Not built. A piece's position is both a step's index and the time by which two writers order their errors and locks. Loops would split the two everywhere. |
| Cut the write into stages, and put the triggers' steps between them, repeated for each row that is expected | Chosen. Steps still lead only forward, and all state is in numbered variables, so the batch, its reruns and its waits did not change. |

The write is bound as if its table had no triggers, and so has the plan, the drift check and the form for engine B that it would have anyway. Only `UnfoldedWrite` asks for that plan.
Its stages are: compute and lock all changes; write one row; check one row's foreign keys; test a variable; and end. What `DO UPDATE` computes is handed back as one more proposed row, so an upsert needs no rule of its own.

The price of leading only forward is a guess at the number of rows: the longest list in the statement. A writer that finds more sends the piece back.

## What computing all rows first could show

| In PostgreSQL | Here |
| --- | --- |
| The second row draws its serial after the first row's triggers | While later rows wait, a step that fails, draws or reads `currval` gives up, if the write uses a sequence. |
| The first row's trigger fails before the second row is computed | Any error in computing the changes gives up. |
| A row that a trigger has changed is an error, or skips its foreign key's check | The row's stamp is compared at each stage, and a change gives up. |
| A foreign key is checked if a trigger changes it | The plan watches only the keys that `SET` names, so an assignment to another gives up. |
| A subquery in `RETURNING` does not see what triggers wrote | Such a write is not unfolded. |

A condition on nothing but `TG_` variables or `pg_trigger_depth()` is decided while unfolding, so one function for three events costs only its branch.
The triggers' functions join the commit's premises. The table's entry, which lists its triggers, was there already.

## Wrong guesses

- `RETURN NEW` was expected to bind to a bare parameter. It does not, so every trigger gave up, and every comparison of answers still passed. Only the count of pieces showed it.
- A way whose target was never set used to end the call. That was harmless until a write could be abandoned half unfolded. It now gives up.
