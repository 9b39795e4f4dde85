# Notifications ride in the commit

## The problem

Job queues and pgloader stopped at `LISTEN`. A listener on any proxy must hear each committed notification once and in commit order, also when the sender's proxy dies just after its commit.

## Options

| Option | Outcome |
| --- | --- |
| The sender's proxy tells the others after the commit | Not built. Its death loses notifications without anyone knowing, and two senders have no common order. |
| A hidden table of notifications | Not built. It needs a writer, flushes and clean-up, and stops with its engine. |
| A message in the commit's log entry, which each member keeps in memory for a while | Chosen |

A listener's whole state is its channels and one position in the log. A new leader can answer from that position, and so can another proxy after a move. A member that has forgotten
part of the stretch says so, and the listener is disconnected. Snapshots hold only the position of the last message. Without that, a restarted member would have to disconnect listeners that had missed nothing.

A proxy with listeners asks every 20 ms, and at once again while there is news. A request that waits at the leader would be quicker, but members and relays take a slow answer for a fault. It was not tried.

PostgreSQL makes senders fail when a stuck listener has filled its queue. Here the listener pays, since it can recover by reconnecting and a payment cannot.
