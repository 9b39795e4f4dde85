# The past showed removed texts, and honoured revoked rights (B195)

**Showed.** Under `turntable.as_of`, any role read a dropped function's body. A block there called a function whose `EXECUTE` had been revoked.

**Cause.** Only the executor knew that rights are today's, and nothing guarded the catalogs' rows.

**Fix.** `CurrentRights` serves the executor, routines and the arguments of commands. The catalogs withhold a text that was dropped, or changed unless the role owns it.

**Cost.** Any change to a table withholds all its past texts from those who do not own it. Names, labels and comments stay visible.

**Test.** `PastRightsTest`.

Found by: a model tester of rights in routines, and a model review of the design.
