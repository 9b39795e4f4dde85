# One slow probe made a proxy think that it was cut off

Found by CI, at five times as much work as cores.

**Cause.** The catalog was asked twice, but the other zones only once. With the catalog really down, one pause of a second was enough.

**Fix.** All are asked twice. A real cut is found up to a second later.

**Test.** `IsolationTest.onePauseDoesNotPassForACut`.
