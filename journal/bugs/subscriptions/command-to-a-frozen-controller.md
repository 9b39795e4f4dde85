# A cutover that was sent again went to the frozen controller

Found by CI, in `SubscriptionControllersTest`.

**Showed.** The second cutover got `08007` too, though a standby was running.

**Cause,** by reading. It came through the other proxy, whose fleet was a heartbeat older.

**Fix.** A subscription's command first waits for a controller to answer a harmless question. If none does, it gets `40001`.

**Test.** `SilencesTest.aCommandForAControllerThatIsSilentAlreadyLeavesNoDoubt`, which failed before. The test that found it is unchanged.
