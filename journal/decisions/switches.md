# What is off by default

**Problem.** A switch that is off should say, beside itself, what it gains, why it is off and when to turn it on. Twelve did not.

The search covered system properties, environment variables, constants, the `turntable.*` settings, the options of subscriptions and of every command, `cluster.json`, and the build's profiles.
No faster path is kept behind a switch: a design that lost is in the history, and not in the code. The settings and the one property that are off had their comments.

A flag that only chooses a command's job or its output is no switch. Those are `--dry-run`, `--json`, `--detach`, `--observe` and their kin. Nor are `turntable.engine` and `turntable.as_of`, which choose what a session reads.

These have no entry of their own. None of them gains speed, so there was nothing to measure.

| Switch | Why the other way is the default |
| --- | --- |
| `restart --cut` | A planned restart is to cost no client an error, and a long job may need its old process for hours. |
| `node stop --force` | A member that has restarted cannot vote until it has caught up, so one stop too many needs a person. |
| `adopt --untagged` | The table's rows stay in the lake's files, which only the tag keeps from expiry. |
| `accept_collation` | Text here sorts by its bytes. A move must not change the order of an answer unasked. |
| `bench --during`, `bench --one-by-one` | The benchmark's figures are of a move as an operator makes it. |
