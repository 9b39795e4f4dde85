# Two commands gave up on a busy machine

Found by a developer, who repeated the newest fault tests on overloaded cores. Each failed once, and the causes come from reading.

**`catalog add`** said that no node answered, just after `up` had started it. A node listens before it answers. The command now waits up to 20 s for that.

**`backup`** said that the catalog did not answer. Its first request had 8 s, in which a cold process must also connect. It now has 45.

**Tests.** `UnevenRestartsTest.upDoesNotWaitForAMemberThatIsYetToBeAdded` and `OriginsTest` showed them, and are unchanged. No test forces either order of events.
