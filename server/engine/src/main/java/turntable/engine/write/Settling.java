package turntable.engine.write;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import turntable.catalog.api.Addition;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.engine.run.AgainException;
import turntable.engine.run.Services;
import turntable.engine.write.chain.Version;
import turntable.engine.write.lock.Increment;
import turntable.engine.write.lock.Locking;
import turntable.engine.write.lock.RowKey;
import turntable.engine.write.seal.AddedRows;
import turntable.engineapi.LockMode;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;

/**
 * Adds a transaction's increments to their rows ahead of its commit, since it is about to read.
 * Others may go on sharing those rows, but cannot commit until it has ended. After a turn, it waits
 * for those that came before.
 */
record Settling(Services services, Locking locking, Request.Settle request) {
  StagedPart stage() {
    TableWriter writer = locking.writer();
    List<StagedPart> parts = request.increments();
    List<Increment> sums = Increment.sumsOf(parts, writer.layout());
    Map<RowKey, LockMode> keys = new LinkedHashMap<>();
    sums.forEach(sum -> keys.put(sum.key(), sum.turn() == 0 ? LockMode.APPLY : LockMode.CHANGE));
    keys.forEach((key, mode) -> locking.acquire(key, mode, true));
    voidSeals(
        keys.keySet().stream()
            .filter(key -> writer.locks().isSealedByOthers(locking.holder(), key))
            .toList());

    Version base = writer.head().version();
    long stamp = services.ids().next();
    AddedRows added = AddedRows.of(sums, writer.changes().at(base), stamp, locking);
    return locking.keep(
        new StagedPart(
            stamp,
            StagedPart.Kind.ROWS,
            parts.stream().mapToLong(StagedPart::epoch).min().orElseThrow(),
            base.number(),
            base.position(),
            writer.changes().encode(writer.changes().of(added.rows(), newestPosition(base))),
            added.found().toBytes(),
            0,
            parts.getLast().operation(),
            parts.getLast().shape(),
            null),
        keys,
        false,
        false);
  }

  /**
   * On a quiet table the head's own is old, and clean-up or the catalog's memory may have passed
   * it.
   */
  private long newestPosition(Version base) {
    return Math.max(request.target().position(), base.position());
  }

  /**
   * A sealed increment goes to the catalog without a word to the writer, so only the catalog can
   * stop it. Once a barrier has committed, each is either in the table or must be sealed again.
   */
  private void voidSeals(List<RowKey> keys) {
    if (keys.isEmpty()) {
      return;
    }
    TableWriter writer = locking.writer();
    long table = writer.tableId();
    Version base = writer.head().version();
    Part part =
        new Part(
            table,
            services.engine(),
            writer.epoch(),
            writer.epoch(),
            writer.definedAt(),
            base.number(),
            0,
            0,
            new long[0],
            Long.MAX_VALUE,
            0,
            StagedPart.LOCK,
            0,
            new byte[0]);
    LockTrace trace =
        new LockTrace(
            table,
            writer.definedAt(),
            writer.epoch(),
            writer.locks().tenureOf(locking.holder()),
            LockTrace.UNCHECKED,
            false);
    Outcome outcome =
        services
            .catalog()
            .commit(
                new Commit(
                    new CommitId(newestPosition(base), services.ids().next()),
                    List.of(part),
                    List.of()),
                List.of(trace),
                keys.stream().map(key -> Addition.barrier(table, key.hash())).toList(),
                Services.catalogDeadline())
            .join();
    if (!(outcome instanceof Outcome.Committed committed)) {
      throw AgainException.overtaken();
    }
    writer.head().catchUp(new Version(committed.versions()[0], committed.position()));
    keys.forEach(writer.locks()::noteUnsealed);
  }
}
