# Long waits on cold nodes, and others that were seen once (B115, B120; open)

**Showed.** An engine node that restarted under load held statements for 16 to 28 s, and a cold cluster of 68 nodes for 11 s. Waits of 11 to 13 s were also seen behind a cut-off proxy, in a restart
with two proxies, and beside a long job.

**Cause.** A node that joins takes its whole share at once, with nothing compiled or cached. By reading, its queue for a thread counted as work, so the deadline did not end the wait. The others were not traced.

**Done.** [That queue now counts as a wait](bug-wedged-threads.md), which should turn such a wait into `40001` at the deadline. The runs need eight cores or more, and were not repeated.

**Not done.** A joining node does not take its tables in waves. No test makes any of these waits certain.
