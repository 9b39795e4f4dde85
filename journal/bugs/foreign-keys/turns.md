# Foreign keys acted out of turn, and a delete passed RESTRICT

Found by a model tester of ordinary SQL. A model reviewer noted the slow cascade with triggers.

**Showed.** With several parents in one statement:

- A delete removed a row that `RESTRICT` protects, if an earlier parent had NULL in another referenced key, or if the two keys met below a cascade.
- Two keys `ON UPDATE CASCADE` broke a check that PostgreSQL's order keeps.
- A merge took the actions of all its deletes first.

**Cause.** [The earlier fix](key-order.md) went key by key unless it saw a reason not to. It looked one level down, and only for different actions. It also lined up the keys' lists by position, though a list leaves out NULLs.

**Fix.** Writers number their rows, and the proxy queues one turn for each row and key. See [the design](../../decisions/key-turns.md), which has the costs.

**Protocol.** `KeyReport` and `KeyWatch` each gain a field. A writer of e0207af34 sends no numbers, so the order is exact only once the engines are upgraded.

**Tests.** `cases/key-order.txt`, whose four new cases failed before, and `RandomKeysTest`, of whose 40 graphs five did.
