# A table's history waited for a silent node

**Problem.** A read of `turntable.commits` got `40001` after its whole deadline if the table's writer was frozen or cut off. The request had a loop that tried other nodes, but
gave the first one all of the statement's time. `Silences` shows both cases.

| Option | Outcome |
| --- | --- |
| A short limit for each attempt | Not built. A long history on a slow store would never be read. |
| Give up once the node leaves the fleet | Not built. One that only this proxy cannot reach stays in it. |
| Probe the node meanwhile, and fail the request with the probe | Chosen (`Nodes.failIfSilent`). The answer comes within two seconds. |
