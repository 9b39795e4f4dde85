# Continuous backup

**Problem.** A lost cluster lost everything since someone last ran `backup`. The target is the last second, at little cost to commits.

The options were weighed on paper. Only the chosen ones were built.

| What to ship | Why not, or why |
| --- | --- |
| The whole catalog each second | Up to 192 MB of tails, and half a million commit ids |
| Each table's new versions, and the changed definitions | A second way to build a state, which must agree with the log on sequences, routes and counters for ever |
| Raft's files | Each member cuts them at its own snapshots, and their ends may be uncommitted. Only catalog machines have them, and those cannot read a bucket's files. |
| The applied commands, replayed by the same state machine | Chosen. A position is consistent by construction, and a new command needs only to say which files it names. |

**Members keep the commands in memory,** and only while a backup is ordered. The bytes are those of Raft's entry, so a batch costs one small record. A spool on the controller's disk would bridge longer outages,
but it is lost with the controller, and needs a bound of its own. So a long outage leaves a gap, which is reported and refused.
A member skips its snapshot at a clean stop while a backup is on, because its replay is what brings the last commands back.

**Outcomes are stored too.** A rejected commit may name files that were never kept, and the controller has no state with which to tell. A replay that ends otherwise is refused, which checks determinism for free.

**Holding the horizon is not enough.** A compaction names its files by the position at which it began, which may be behind a horizon that stays behind the backup, and the next compaction makes them garbage.
So clean-up first finds its garbage, and then waits until the backup has reached the log's present position. After an hour without progress it goes on, or an absent bucket would fill the disks.

**No lock on the destination.** Not every S3 service has conditional writes, and a paused controller can write at any later time. Each run writes under its own name and names the one before, so rivals can waste work but not mix logs.
A cluster's name does not tell it from a copy of its directory, so a head holds a sighting, as the marks in a cluster's own bucket do.

**A head beside the log.** Without one, a backup that had lost its last segments would look complete, and an idle cluster could not show that nothing was committed up to a time.

**Expiry uses the cluster's own rule:** no command names a new file from behind the horizon. So it reads only the bases' lists, not a week of segments, and needs no lock against shipping.

**Wrong guesses.** I first checked only that a run's head was still listed. An older copy of the destination passes that, and a long first copy could go into an unmounted directory. Now the head is read back, and a directory takes files only beside its marker.

**Numbers,** all rough, from three cores of a busy machine. With every node killed at 30 inserts a second, the restore lacked the last three, or 0.11 s. The lag stayed under 0.7 s beside a move.
At 300 inserts a second for 8 s, the controller used 0.98 and 0.76 s of processor time with the backup on, and 0.52 and 0.47 s with it off, in turn. The catalog's time and the latency differed by less than the noise.
A member with a heap of 1 GB bridged an outage of 44 s with 80 MB of rows, and left a gap after 160 MB. The effect on the p99 has not been measured.
