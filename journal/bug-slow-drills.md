# Five drills failed with 20 seeds (B119, in part)

**Showed.** With `-Dsimulation.drills=20`, a frozen or isolated node of B stalled clients for 2 s, a proxy cut from one engine node for 505 ms long after, and a stuttering node of A or
lossy links to B for over 200 ms long after.

**Cause.** A shape's first check waited out its own two seconds for a node that had left the fleet. A flip waited half a second to warm a node that its proxy could not reach.

**Fix.** The check gives up on a node that leaves the fleet, and a flip waits only for a node that answers a probe within 100 ms. With 20 seeds those three drills now give 1,350, 1,318 and 31 ms.

**Test.** The drills themselves, with 20 seeds. The default single seed passed before too.

**A failed try** also marked the unanswering node as lagging. The longest stall on lossy links then grew from 1.5 to 3.7 s.

**Still open.** Eight seconds after a node of A began to stutter, writes still meet a pause of it in about one seed of five: 276 ms. They come in one or two of its cycles, on both proxies, which suggests a flip's
new writer asking it for locks. That was not traced. The lossy drill gave 872 ms at one commit and 105 ms at another.
`ClusterSimulationTest.writesLeaveAnEngineNodeThatStutters` is the expected failure.
