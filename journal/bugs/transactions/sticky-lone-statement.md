# After a Parse or `PREPARE`, half a transaction committed

B150. Found by a model reviewer of the design.

**Showed.** An acknowledged `TRUNCATE` vanished, and a failed string kept its `DROP TABLE`.

**Cause.** A Parse set a flag which said that the statement was its whole transaction, and utility statements left it set. A later statement then committed or discarded its predecessors' work.

**Fix.** The flag is gone. `placeOfNext` decides `Place.ALONE` before the statement starts, and counts advisory locks, sequences and constraint timings as something to keep. `EXECUTE` asks again after its arguments have run.

**Cost.** A write that follows such a statement in one request commits through the proxy, and so does every `COPY`. An index made there keeps its lock throughout. Not measured.

**Test.** `WholeRequestsTest`.
