# Foreign keys go parent by parent, and share statements where that cannot show

**Problem.** PostgreSQL takes a write's rows in order, and for each row its keys. What an action sets off joins the end of one queue. A statement for each parent and key is exact, but costs a round trip.
Going key by key unless the order seemed to matter [lost rows](../bugs/foreign-keys/turns.md).

| Option | Result |
| --- | --- |
| Always a statement for each turn | Not built. Cascades with triggers already ran so, and took 175 s for 4,000 parents. |
| Walk the whole graph of keys, and go key by key if no two meet | Not built. Two keys that meet anywhere below would slow every level above them. |
| Keep every level in exact order, and test only neighbouring turns | Chosen |

## How it works

The queue holds *turns*, in PostgreSQL's order. `KeyOrder` takes those up to the next trigger, and gives each key one statement if no turn can notice another. Otherwise it halves them.

- Only checks, cascading deletes and `SET NULL` can share. A new key or a default may be a later turn's old key.
- Of triggers, only plain `AFTER DELETE` row triggers can, since they are merely queued.
- If two keys reach one table, a query asks whether any child would meet them in the other order.
- The writer marks each row with a hash of the key by which it was found. The proxy sorts what the statement left by those marks, so the next level is in order too.
  That needs types whose equal values have equal bytes. Others, such as `numeric` without a scale, go singly if anything follows from them.
- If a shared statement fails on its data, the halves run again to find the first turn's error.

## Cost

Seconds for one delete of all parents, with indexed children. Each build ran once, on three cores of a machine with a load average of 40 to 60, so only large factors mean anything. A range is that of three deletes.

| Children | Parents | Before | After |
| --- | --- | --- | --- |
| Two tables, both `CASCADE` | 18,000 | 0.8 to 0.9 | 0.7 to 0.8 |
| Two levels, three children each | 18,000 | 2.3 to 2.4 | 1.9 to 2.1 |
| Two cascades that meet at `CASCADE` and `NO ACTION` | 18,000 | 1.6 to 1.7 | 1.7 to 2.4 |
| One table with two keys to scattered parents, `CASCADE` | 18,000 | 0.5 to 0.6 | 0.6 to 0.7 |
| The same with `SET NULL` | 18,000 | 1.5 to 1.6 | 8.4 to 9.8 |
| `SET DEFAULT` | 2,000 | 0.1 to 0.2 | 11 to 13 |
| Two tables with an `AFTER` trigger that inserts a row | 4,000 | 175 | 18 |
| The same | 18,000 | Not run here; 270 in [an earlier run](../bugs/triggers/trigger-order.md) | 62 |
| The same with `BEFORE` triggers | 1,000 | 47 | 28 |

`SET DEFAULT` pays most. It could share if the proxy knew that the default is none of the lost keys.

**Wrong guess.** The query for two keys first compared their turns in `WHERE`. The planner then paired the two lists before it read the children: 8.8 s for 4,500 keys, and 30 s for the third row above. As an aggregate over an outer join it takes 0.06 s.
