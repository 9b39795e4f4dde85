# The past showed removed texts, and honoured revoked rights (B195)

**Showed.** Under `turntable.as_of`, any role read a dropped function's body. A block there called a function whose `EXECUTE` had been revoked.

**Cause.** Only the executor knew that rights are today's, and nothing guarded the catalogs' rows.

**Fix.** `CurrentRights` serves the executor, routines and the arguments of commands. The catalogs withhold a text that was dropped, or changed unless the role owns it. `DroppedNames` takes dropped objects out of the catalogs, and from others' definitions their dropped columns' names, constraints, triggers, labels and comments.

**Cost.** Any change to a table withholds all its past texts from those who do not own it. A dropped type, sequence or schema stays visible if a table that is shown rested on it. Each change of definitions has such a session go through all entries again.

**Test.** `PastRightsTest`.

Found by: a model tester of rights in routines, and a model review of the design.
