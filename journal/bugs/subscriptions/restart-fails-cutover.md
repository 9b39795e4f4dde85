# A restart, or a refused drop, failed a running cutover

Found by a model tester of subscriptions.

**How it showed.** `restart controller-1` ended a cutover or a comparison with `08007`. So did a `DROP SUBSCRIPTION` that was itself refused.

**Cause.** A leaving controller waited for no command. The drop put the record twice, and the cutover's last step expected the version that it had read at its start.

**Fix.** A controller finishes its commands before a planned stop, and `restart` waits for that. The last step reads the record again.
By reading, a command that starts on a second controller while the first is away can still fail, with no effect, when the first returns.

**Cost.** A controller's restart lasts as long as the command, unless it has `--cut`.

**Test.** `SubscriptionControllersTest.aRestartWaitsForACutover` and `SubscriptionCutoverTest.aRefusedDropDoesNotFailARunningCutover`, which failed before.
