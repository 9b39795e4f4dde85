# Taking a dead member out of the voters

With one of three members dead, the restart of a second stopped the cluster until someone forced a recovery. With five, a dead member and one zone's reboot did it.
The restarted member is suspect, the rest are no majority that could clear it, and a recovery waited for every member. It has to wait for anyone whose disk may hold the only sound copy of a commit.
After `catalog remove` of the dead member, the same restart cost about 4 s.

## Options

| Option | Verdict |
| --- | --- |
| The leader removes the member by an ordinary change of members, and adds it again | Rejected. Five members that lose two become three, which commit on two disks. The loss of those two, a minority of the five, then loses a write: `absence.pml` with `NO_WHOLE_MAJORITY`. The group would also forget whom to put back, and clean-up would no longer keep the files that the absent log names. |
| The member stays in the group, but its word stops counting. A recovery then need not wait for it. | Chosen. Every quorum is still a majority of the whole group, so a second majority cannot exist, and clients' read points need no change. |
| Four of five may hold a recovery | Rejected. Two old disks beside one absent member lose a write: `ALL_BUT_ONE`. |

The price is that three voters out of five need all three to commit, as they did before. A smaller group would have served with two.

## The rules, and what the model says without each

A member is *in*, *out* (it does not count, but a recovery waits for it) or *excused*. The newest such entry of a log holds, committed or not.

| Rule | Without it |
| --- | --- |
| A member that is out does not count toward a commit | A commit rests on the excused member and on a disk that is then lost. |
| Nor toward an election | A recovery does not hear of a term, and uses it again. |
| It is out before it is excused | The entry never commits, and another leader commits with the member. The first leader later recovers by its own log. |
| It is waited for before it counts again | The entry that puts it back commits on itself and the leader. The leader returns with an old disk, and agrees with the third member that it is excused. |
| Each step is committed before the next, and after an entry of the leader's own term | Two leaders take steps in opposite directions. |

The search covers three members with up to four entries after the first and one lost disk (3.7 million states, before the rule for a restarted majority), and five members with two lost disks and two entries after any first one (21 million, in 12 minutes). CI has one entry fewer in each.
An old disk may hold any log that ever existed.

## A group that has grown

The first version missed this, since its model had a fixed group. A model tester found it on real processes. C is excused, and A's disk is copied. C returns, and the group grows to five.
After a power cut A starts with the copy, and B with an old or empty disk. By their log they are all the voters, though they are two of five. They recovered alone, and a new proxy got stale answers. Before, they would have waited for C, which knew better.

| Option | Verdict |
| --- | --- |
| Excuse a member only while fewer than a majority have restarted | Chosen. Safe whatever the group has become. A power cut, or `down` and `up`, beside a dead member needs a person, as it did before. `GROWING` checks it. |
| Wait also for the addresses that the settings name and the log lacks | They may be empty, and then prove nothing. |
| If a majority has restarted and a restarted member's settings name such an address, excuse nobody | Built (5b749b4f), and replaced. A machine that is restored whole has its old settings too, and then only the nodes' sightings stopped the catalog. That gave up a promise about data for one about service. |

## How soon

The first plan was a minute. But a member whose port refuses connections has ended, and will come back suspect. It then needs a majority of the others, just as it does to be put back.
So taking it out after one second costs nothing, and cures crashes that are only two seconds apart.

A member that is frozen or cut off is different. If the partition moved to the leader, it could at once make a majority with the third member, and once it is out it cannot. So it gets 30 s.
The transport reports "no connection in time" and "refused" alike, so a member counts as ended only if every call since its last answer failed before its deadline.

## The wait for witnesses

Before a recovery the members ask every node what it has seen, and a frozen zone makes that take 2 s. With fewer than a majority restarted no commit can be lost, so beside an excused member they now skip it.

These are single runs of sixteen nodes on four busy cores, under payments. Each is the time from when the restarted members listen until a payment has gone through. All audits were clean.

| Dead | Restarted | With the wait | Without |
| --- | --- | --- | --- |
| A frozen zone with two of five members | One member | 3.8 s | 1.4 s |
| The same | Another zone, whose processes all start on those cores | 5.3 and 6.9 s | 3.8 and 5.0 s |
| A killed zone with one of three | One member; a zone | 1.4 s; 4.0 and 4.4 s | Not run |

## What is given up

- A forced recovery may find too few voters, as when one of three is excused and running and a second is gone for good. Its leader then puts everyone back in one entry.
  The member that was left out still has the old list, and counts as an old disk until it has caught up.
- Members that were silent for 30 s cannot stand in for a voter that dies before they wake, though they are sound. Say two of five are out and commit with A and B while C is down. Old disks at A and B would then agree with C that the two are excused.

## Checks

`AbsenceTest` has the scripted cases. `SimulationTest` draws long deaths into its storms, with a patience of 0.2 to 2 s, and ends each run by killing a minority for good and restarting others. 2,000 seeds passed.
Its first failures were all the harness's: a version that was never raised, a change of members that was still on its way, and an empty member whose seeds lacked the only live one.
