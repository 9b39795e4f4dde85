# A session in the past read another snapshot after it moved

B244. Found by a model tester of moving sessions.

**Showed.** Two reads under one `turntable.as_of` disagreed.

**Cause.** The position that the time stood for stayed behind, and the new proxy worked out another.

**Fix.** It goes along, in a last field of `Session.Carried` that an older proxy ignores.

**Cost.** None.

**Test.** `AcrossProxiesTest`.
