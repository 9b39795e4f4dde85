# CI as tasks on cores of their own

**The problem.** A full run took 1,773 s on 32 cores, in three phases that ran in turn. Each job compiled its own copy. The tests with real time limits failed beside other jobs, and the simulation's watchdog read the wall clock.

**What we chose.** One build, which every task reads through Maven's profile `built`. `.ci/plan` packs the classes into tasks of about 150 s, and `.ci/run` pins each to free cores, longest first.
The packing is fixed by a file of times, so a class has the same neighbours in every run.

| Option | Why not |
| --- | --- |
| A few Maven runs, whose forks take cores from a pool and classes from a queue | It needs no times, but a class's neighbours would change from run to run. Not built. |
| A subclass for each part of a long class | `-Dtest=CasesTest` would no longer play every case |
| Copy a stored cluster for `MigrationTest` | It takes 48 s, and its set-up is also the test of 299 statements in one request |
| Only the quick compiler for all tests | `ScriptsTest` took 107 s of processor time in place of 175. But users run the full compiler, which reorders more. Less inlining gave 134, and is what we use. |

**What each change gave.** Most were measured once, beside other work.

| Change | Before | After |
| --- | --- | --- |
| Building once | About 45 s on five cores for each Maven run | 27 s once, and 4 s for each task |
| A node no longer waits 20 s for a member's placeholder address | `StoredClusterTest` about 300 s | 28 s |
| The quick compiler in the simulation's JVMs, in seconds of processor time | Scenarios 37, a part of the drills 56, 40 seeds 139 | 22, 28 and 87, with the same reports |
| [Virtual time](virtual-time.md) for 31 classes | Each needed several quiet cores | 608 s of one core in all |
| Code caches for `ProcessCluster` | Not measured by themselves | They take 37 s to make |

**The first full run**, on aca98f5b with 32 quiet cores, took 1,052 s. The host withheld at most 1%. Two tests failed, both for one new bug of `COPY` that lost rows.
It ran all 1,338 plain test methods that a dry run of `./turntable test` lists, and the split classes ran all 959 cases, 64 random schemas and 24 scripts.
Two tests of `ScriptsTest` run in both of its parts, since they dump what the scripts have left.

Tasks held 31,000 of the run's 33,700 core-seconds, and used 18,500. Since then the tests of answers have two cores in place of three, the simulation has the quick compiler, and a short task may pass one that does not fit yet.
A model of the schedule gives about 950 s for that. The whole simulation then passed in 2,800 core-seconds on a loaded machine, against 3,660.

**Wrong guesses.**

- The four long classes were thought to be most of the time. On cores of their own they took 890 s together, and the simulation cost more than all four.
- Tasks can share a build, but not Surefire's temporary folder: one run deleted another's files.
- Running classes by name showed that `PlannerTest` failed after the kernel's `LongWorkTest`, which kept memory charged. The file system's order had hidden it.

**What is left.** Thirteen minutes need the idle half of the pinned cores. The simulation, the models and the linter could use it at the lowest priority, on the cores of tests that start no process.
That was not tried, since it brings back the neighbours that the old failures were blamed on. Tests of processes passed on four or five cores where they have six, but some were then 98% busy.

## At 1,230 s

A full run shortly before a2096d5e had no critical path. Its tasks held 36,700 of 39,400 core-seconds and used 21,100, so only holding less shortens it: 32 core-seconds are one second.
These figures come from a model of the scheduler, fed with that run's times and 12% of noise. It gives 1,207 s for the run as it was.

| Change | The model's mean | Taken |
| --- | --- | --- |
| The 60 seeds of a stuttering engine node in three parts. That one JVM ran for 558 s, and kept eight cores for 200 s after the class's other tests. | 1,163 s, if the class then takes 390 s | Yes |
| Starting by cores times seconds, or the widest first | 1,259 s and 1,276 s | No |
| Fresh `class-times`, for the order alone | 1,202 s | No |

What stands in the way is that tests with real time limits use 40 to 55% of their cores. Three cores in place of four for those that start no process would save about 30 s, and the linter and the models on borrowed cores at most 40 s.
Both bring tests nearer to their limits, so they need a series of full runs first.
