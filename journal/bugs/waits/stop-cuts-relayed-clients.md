# A stop cut off clients with TLS after a restart

Found by a model tester of the fix for B248.

**Showed.** A client lost its connection in a transaction, if another had been open since the restart.

**Cause.** `node stop` spared only a process that did nothing but decrypt.

**Fix.** A proxy's processes stop in turn, the newest first.

**Test.** `UnevenRestartsTest.aStopSparesATransactionThatAnOlderProcessDecryptsFor`.
