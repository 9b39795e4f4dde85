# Sharing plans between statements that differ in literals

**Problem.** psycopg 2, pgbench and many ORMs write values into the statement's text. Each such text is new, so it would miss
every cache: the proxy's plan, its rewrite for engine B, the drift verdict and the engine's compiled plan.

**Options.** Microseconds a statement on one thread after warm-up, on a shared and busy 32-core machine:

| | Point read | One-row update | Dashboard join |
| --- | --- | --- | --- |
| Lift literals from the tokens | 0.6 | 1.3 | 3.9 |
| Parse, as a key made from the tree would have to | 1.4 | 1.4 | 4.6 |
| Parse and bind | 4.5 | 7.7 | 15.8 |

**Wrong guess.** We expected parsing to be the cost to avoid. It is barely dearer than lexing, and even binding is small beside
a network hop. The gain lies in the caches behind the binder, above all in not running a witness check for each new literal.

**Choice.** Lift from the tokens. Engine A binds text, so it needs the statement with `$n` in it, and splicing tokens gives that
without a printer for the whole grammar.

**Keeping it exact.** A token pass cannot know every place where a parameter differs from a literal. So it lifts only operands
of plain operators in `WHERE`, `ON`, `SET`, `VALUES`, `LIMIT` and `OFFSET`, and a number keeps the type that it had as a literal.
If the lifted text fails to bind, or a value fails to convert, the original text is bound instead, so errors and their
positions are the literal statement's. Two cases need more than that, because they would succeed with another meaning:
`-(2147483648)`, whose sign PostgreSQL folds into the number, and a string bound for an `interval hour` column, which is read by
the column's modifier. Neither is lifted. The three-way tests use the simple protocol, so every statement in them passes
through this step.

**Two more places.** A sale with its values in the select list of an `INSERT ... SELECT` ran at a third of the rate, and one with them in a function's arguments at two thirds.
The list is now lifted unless the query groups, sorts or combines its rows, since those clauses must match it. Arguments are lifted only in a statement that does nothing but call a stored function:
a built-in one may need a constant, above all to have a form for engine B. The tokens cannot tell which kind it is, so the bound plan decides. A string stays of unknown type and a number keeps its own, so the same overload is chosen.
