# Settings and the isolation level were read at the wrong moment

B179. Found by a model's review of the design.

**Showed.** A condition missed its statement trigger's setting. A cursor read its literals at the first fetch. A function under `ALTER TABLE` passed the snapshot. A statement ignored its own `set_config` of the zone.

**Cause.** Each path chose its own moment to read the session.

**Fix.** Conditions are read after the statement's triggers, a cursor's literals at `DECLARE`, and a routine gets the transaction's isolation back. The proxy follows the present zone, but for literals. An engine still has one zone for a run. A cursor's condition was [fixed later](stale-settings.md).

**Cost.** `DECLARE` binds a query with such literals twice.

**Test.** `cases/statement-frames.txt`.
