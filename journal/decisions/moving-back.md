# A move back loads nothing first

**Problem.** Moving 40,000 tables back to engine A took 11.5 s, against a goal of 5. An operator who asks for it is in a hurry.

**How we knew.** Before each wave the new owners loaded its tables, at one request to the catalog for each, in turn. The flips
themselves are 46 log entries.

| Option | Result |
| --- | --- |
| Load every wave, as on the way to B | 11.5 s, on a quiet 32-core machine |
| One flip for all | Not tried again: it holds up the catalog for 40 to 100 ms, and cannot be paused. |
| Keep the waves, and load nothing | 0.8 s from the request to the last wave, and 3.5 s for the whole command. That was 40,000 small tables at 400 statements/s on a busy shared machine. Ledgerline itself went back in 0.5 s under 15,000 statements/s on the quiet one (a3263ea, one run). |

Engine A served those tables until lately, so it has most of them cached. If it has restarted, each table's first statement pays for the load.

Two more costs went with it. A move no longer lists every table in one request, which held the catalog's lock at its start and end.
And a table that was loaded during the rehearsal, and not written since, is not loaded again for its wave.

What is left: each wave's record is a change of definitions, so each proxy's statements wait for one request to the catalog.

Under load the waves now [rest and give way](pace-of-a-move.md), so a busy cluster goes back more slowly than this.
