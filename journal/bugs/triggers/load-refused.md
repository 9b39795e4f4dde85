# A large load into a table with a trigger always got 40001

B184. Found by a model tester of stored code.

**Showed.** 400,000 random keys were refused after 15 s, each time.

**Cause.** Each lot's round trip counted as a wait.

**Fix.** After 4,000 rows, a lot that succeeds counts as work. The load then took 86 s on a busy machine.

**Cost.** Such a write can outlast several stalls, each under the deadline.

**Test.** None of the project's own, since it would depend on speed. The tester's case holds.
