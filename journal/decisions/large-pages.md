# How large pages fit a node

**Problem.** A merge held a decoded page of every layer, uncounted, and [ended nodes](../bugs/memory/large-rows-end-engines.md). At a heap of 502 MB one statement may hold 175 MB.

| Option | Result |
| --- | --- |
| Only count the pages | By arithmetic, not built: ten layers of one 25 MB row need 250 MB, so a plain table could not be read, and its flush could not fit either. |
| Merge keys, and fetch values afterwards | Not built. Interleaved pages of many rows would be decoded once for each row. |
| Put off a page until its first key is due, and count what is left | Chosen. Forty runs of 4 MB scan and flush in a heap of 96 MB. |

Three kinds of memory are kept apart, because they need different answers when they do not fit.

| Memory | Lasts | When short |
| --- | --- | --- |
| Copies made while decoding or encoding | A moment | Wait for the node's other such steps. Charging them to the statement would have refused for good what can run in turn. |
| A scan's chunks | Until the next page | Wait, or be refused, with the rest of the statement. |
| The chunks of upkeep | Until the next page | Never refused, since statements may wait for a flush. Two wide merges run at once, and one that is too wide is done in halves. |

The streams of a parallel scan cannot wait for each other: the reader may need the first to go on while a later one holds the memory. So a node remembers the widest stream of a table's columns, and gives later scans fewer.
Finding the widths beforehand would mean opening files that a pruned scan never reads.
