# A failed cutover left traces

Found by a model developer, by reading.

**How it showed.** With a reader on the source, the triggers stayed there under a plain `57014`. Sequences here had moved. A source that another subscription had taken over became writable.

**Cause.** The first lock timeout ended the removal without a word. The trial before the pause really copied the sequences. The undo did not ask whose freeze it had found.

**Fix.** The removal is repeated for 30 seconds, and then gives `08007`. The trial only checks the sequences' bounds. The token on the source names its slot, and another slot's freeze is handed back. A suspected rewind of a sequence that cycles cannot happen, since no sequence here may cycle.

**Cost.** While a long reader holds a table, each try stalls its other users for up to 0.2 seconds.

**Test.** `SubscriptionCutoverTest`.
