# A moved session went on without its temporary table (B240)

**Showed.** A proxy stopped and started while the one that had taken its session was paused. The session's next `DELETE` emptied the lasting table that its temporary one had hidden.

**Cause.** The starting proxy dropped the schema, which still had its name. The other then took a missing schema for one that had never been committed. The drop, and its retries, also did not look again at who had claimed the schema.

**Fix.** The receiver notes whether the schema exists before it takes the socket, and ends the session with `57P01` if it is gone afterwards. A proxy drops a leftover schema only if the very version that it drops has its name and no session.

**Cost.** In this race the session loses its connection. A move with temporary tables takes one more read point in a restart.

**Test.** `MovedTemporaryTablesTest`.

Found by: a model tester of restarts.
