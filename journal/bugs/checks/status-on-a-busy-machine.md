# Status called a working catalog down

On an overloaded machine, `turntable faults` gave up before its first fault with "the cluster is still not whole". `turntable status` had called all three
catalog members down, while they committed.

Pausing only the `status` process, for 0.3 to 1.2 s at a time, showed members as down in three tries of three, and clients meanwhile waited 0.2 s at most.
So the fault was the asker's. It allows each member five seconds, but asked once, and a dial gives up after one. A Java process that has just started, and gets
little processor time, can spend that second loading classes.

| Option | Verdict |
| --- | --- |
| A longer limit for every dial | Not tried. Nodes rely on it to notice a cut link. |
| Ask again after every failure | Not tried. With one dead member, every `status` would take five seconds. |
| Ask again after a slow failure, and once more if nobody answered | Chosen. A closed port still fails at once. |

`CatalogNodeTest` fails the first call to each member after a second.
