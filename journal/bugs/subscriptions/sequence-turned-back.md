# A cutover skipped a sequence that the source had turned back

Found by a model tester of subscriptions.

**How it showed.** The source had restarted a serial at -2147483648. After the cutover the sequence here gave 1, which the table already held.

**Cause.** A sequence here moved only forwards, and an unused one at its start passed for further on.

**Fix.** An unused sequence takes the source's state, unless its start is neither the default nor the source's. A sequence that counts the other way is refused. One that was used or set here, and is further on, still stays so.

**Cost.** Two more refusals, both before the pause.

**Test.** `SubscriptionCutoverTest.aSequenceThatTheSourceHasTurnedBackIsCopied`, which failed before.
