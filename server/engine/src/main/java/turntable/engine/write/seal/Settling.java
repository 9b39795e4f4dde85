package turntable.engine.write.seal;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import turntable.engine.run.Services;
import turntable.engine.write.lock.Increment;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engine.write.table.AddedRows;
import turntable.engine.write.table.Locking;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.LockMode;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;

/**
 * Adds a transaction's increments to their rows ahead of its commit, since it is about to read. It
 * waits for those whose turns came before.
 */
public record Settling(Services services, Locking locking, Request.Settle request) {
  public StagedPart stage() {
    TableWriter writer = locking.writer();
    List<StagedPart> parts = request.increments();
    List<Increment> sums = Increment.sumsOf(parts, writer.layout());
    Map<RowKey, LockMode> keys = new LinkedHashMap<>();
    sums.forEach(sum -> keys.put(sum.key(), LockMode.CHANGE));
    keys.forEach((key, mode) -> locking.acquire(key, mode, true));
    Version base = writer.head().version();
    long stamp = services.ids().next();
    AddedRows added = AddedRows.of(sums, writer.changes().at(base), stamp, locking);
    return locking.keep(
        new StagedPart(
            stamp,
            StagedPart.Kind.SETTLED,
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
}
