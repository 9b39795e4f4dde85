# A failing leader took sound members out of the voters

**Showed.** The leader lost its links to two members of five for 34 s, and then died. The other four reached each other all along, and served nothing until it was back. With three members one link was enough.

**Cause.** `Attendance` went by the leader's own view. Two smaller faults lay beside it: a member that was out stayed out for as long as the leader alone could not reach it,
and the entry that takes a member out was appended while a hung disk kept it from committing.

**Fix.** Each member tells whom it hears. A member is taken out only if nobody has found it sound for half of the wait, and only while commits go on.
A leader hands over to a follower that has reached more members than it has for 30 s. `cuts.pml` checks that no cuts around a faulty minority cost the sound members their majority.

**Not fixed.** A member that *nobody* heard for 30 s still cannot stand in for a voter that dies before it is put back. Let L and F be the voters, and M be out. Suppose that F and M could commit while L is cut off.
F then restarts with an old disk, M falls silent, and L returns. L and F see exactly what they would if M had been dead all along and F had merely restarted. They must serve in that case, and would lose the commits in this one.
So one of the two has to wait, and a restart beside a dead machine is the more common. `NO_VOTE_RULE` and `NO_COUNT_RULE` of `absence.pml` show the loss.

**Cost.** One list in `Standing`. A member of an earlier release does not send it, and so vouches for nobody. A partial cut of 30 s now brings one change of leader.
While the leader alone is cut off from a member, a restart of a third waits for that change.

**Test.** `FailingLeaderTest`.

Found by: a model tester of the catalog's members, and a model reviewer.
