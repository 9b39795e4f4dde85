# System tests in virtual time

**The problem.** 107 classes of system tests had the real time limits, under which a pause of a second is a failed node. A busy host could fail any of them, and each held several cores while it mostly waited.

**What we chose.** A class marked `@InVirtualTime` runs unchanged in a JVM with the simulation's agent. Its `EmbeddedCluster` still starts the product's own `Node`s, with blob nodes, a controller and real files.
The agent replaces the bodies of about fifteen methods that reach a socket or ask the system (`NodeHooks`). Nodes talk over the simulation's `Wires`, and the driver over its `Pipe`s.
One in 50 uses of a concurrent class in the writer, the dispatcher and the catalog client loses the thread its turn.

| Option | Why not |
| --- | --- |
| Port the tests to the simulation's own `Cluster` | It has no blob nodes or controller, and tiny limits. Each test would have changed. |
| Keep real threads and sockets, and skip the clock ahead when all are idle | Nothing tells for sure that no packet is on its way. Not built. |
| Netty's in-memory channels, to keep `Network` itself | The product casts their addresses to those of sockets. Not built. |
| One JVM for many classes | It saves about 6 s a class, but a failure would not repeat with the class alone |

**Tried.** Of 46 classes, 41 passed at the first try.

| Class | What went wrong | Now |
| --- | --- | --- |
| `FailuresTest` | Port 0, and a write to a closed pipe | Fixed in the hooks |
| `SessionEndsTest`, `LimpingNodeTest` | They use the JDK's common pool | Real time |
| `RoutinesTest`, `TriggersTest` | They hung. Both have `@AutoClose`, which JUnit runs on a real thread, and one has an endless loop. | Real time, and `@AutoClose` is refused |

**Passing is not enough.** `AcrossProxiesTest` passed, though it is about a session that moves, and none can move without real sockets. Now an attempt to move fails the class.
Classes whose point is a free race or the time that work takes passed too, and stay in real time: `FlipsTest`, `MergedIncrementsTest`, `QueueTest`, `CopyAcrossFlipTest`, `TwoProxiesTest`, `OnlineKeysTest`, `IndexBuildTest` and `GuardTest`.
That left 31 classes. The five expected failures among them still failed at an assertion about their bugs.

**What is lost.** These classes no longer pass through `Network`, or run on several processors at once. The classes in real time still do.

**Other orders.** With `-Dsimulation.first=2` all 31 passed. With 1, `LostLocksTest.aNameIsHeldThroughFlipsAndACrashThatNoOneUses` failed. The test did not wait until its proxy had heard of a stop, and now does.
Any change of the code gives another order, so such a test can begin to fail at an unrelated commit. It then fails every time, and can be traced.

**Cost.** A class takes 7 to 25 s on one core, of which about 6 s is its start. The quick compiler alone is used, since the JVM has one core and a short life.
The simulation's own seeds did not change: three gave the same fingerprint before and after.
