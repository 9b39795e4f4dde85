# After a retype, a table with a JSON path in a check was not restored

Found by a model tester of the operator's tools.

**Showed.** The dump had `meta @? '$.a'::text`, which both servers refuse.

**Cause.** A retype states the types of literals, and a path is held as text.

**Fix.** A literal in the place of a path stays untyped. A check that an earlier release retyped must be made again.

**Test.** `FaithfulDumpsTest`.
