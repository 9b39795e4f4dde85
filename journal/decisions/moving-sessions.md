# Keeping connections through a restart

A rolling restart ended every connection: 317 in one run with 180 clients. Each client lost its settings, prepared statements, temporary tables and advisory locks.

## Who holds the socket

| Option | For | Against |
| --- | --- | --- |
| The old process serves out its clients | No state to move | A pooled connection may live for weeks. The old build would go on answering, so an upgrade could not be finalized. Not built. |
| A thin front, as TiProxy and CockroachDB's proxy are | Sessions can change machines, with TLS | A hop on every statement, always. Restarting the front is the same problem again. Not built. |
| Pass the socket to a successor on the same machine | No hop, and nothing is left over | Linux only, one machine only, and the JDK's TLS keys cannot go along |
| Export the TLS keys by reflection, and write the record layer | TLS sockets could be passed too | Cryptography of our own, on the JDK's private fields. Not built. |

We pass the socket. For TLS the first process stays as a front for the clients that it has. Its link to the successor is a Unix socket, which later restarts pass on
like any other. So the hop is paid only by connections that are older than the last restart, and only once.

The state is one record, `Session.Carried`, sent as an ordinary message, so a front could use it later. CockroachDB's `session_state.go` refuses a session with a temporary
schema or an open portal, and prepares every statement again on arrival. Here temporary tables are in shared storage already. Statements are not prepared again, for two reasons:
the client would wait for that, and a statement whose table has changed must still fail with "cached plan must not change result type".

## What a hop costs

One TLS proxy behind HAProxy, on four cores of a crowded machine. Eight clients sent `SELECT 1` at 2,000 a second through three restarts, with no failure. Eight more connected afterwards,
and ran beside them for three spells of 10 s.

| | Mean wait, ms | Processor time for each statement, µs |
| --- | --- | --- |
| Connected afterwards | 0.37 to 0.51 | |
| Through the old process | 0.52 to 0.75 | 89 to 107 there, with TLS |
| HAProxy, which both passed | | 75 to 85 |

So a permanent front would cost about what HAProxy does. The old process kept 570 MB until its last client left.

## Advisory locks

An engine asks a lock's proxy five times a second whether its owner is still open. Telling the engine of a move would race with locks that are passing between writers.
So the old proxy answers that question with the new address, and stays until nobody has asked for two seconds.

## What went wrong

- **Statements ran twice.** A proxy finishes what a client sent before it hung up, and a moved socket looked like that. A restart under pgbench and a test of a session's state both
  passed. Playing every case while its sessions moved all the time failed 118 of 511 at once.
- **Object ids fell.** Each proxy draws ids from a block of its own, and the names of a foreign key's copies follow their order. The same cases found it. A session now carries the highest id.
- **A proxy that had left attracted sessions.** Out of the fleet, it saw one member of its name, took that for itself, and told its neighbours that it was empty. Only a run with
  60 clients on the shared port showed it. A leaving proxy now refuses offers too.
- **A late answer left a copy behind** for ten seconds, which refused the next offer. The sender now withdraws it.
- **A cut that came at once ended idle sessions.** They now move first.
