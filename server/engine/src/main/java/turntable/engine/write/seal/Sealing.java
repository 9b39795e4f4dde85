package turntable.engine.write.seal;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Part;
import turntable.catalog.api.TableHead;
import turntable.engine.run.AgainException;
import turntable.engine.run.Services;
import turntable.engine.write.Changes;
import turntable.engine.write.Layout;
import turntable.engine.write.TableWriter;
import turntable.engine.write.Writer;
import turntable.engine.write.chain.Version;
import turntable.engine.write.lock.Locking;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.table.Change;
import turntable.table.Snapshot;

/**
 * Validates what a transaction staged for one table, on whichever node it was computed, and makes
 * the part that commits it.
 */
public final class Sealing {
  /** A part that writes more keys lists none, as the catalog remembers only so many. */
  private static final int MAX_LISTED_KEYS = 10_000;

  private final Services services;
  private final Request.Seal request;
  private final List<StagedPart> parts;

  public Sealing(Services services, Request.Seal request) {
    this.services = services;
    this.request = request;
    this.parts = request.parts();
  }

  /** For a table that the transaction itself creates. */
  public Part sealNew() {
    return part(change(), 0, null);
  }

  public Part seal(Locking locking) {
    TableWriter writer = locking.writer();
    Change change = change();
    Expectations expectations = new Expectations();
    parts.forEach(part -> expectations.addAll(part.expectations(), writer.layout()));
    boolean listed =
        expectations.keys().size() <= MAX_LISTED_KEYS
            && parts.stream().allMatch(part -> part.kind() == StagedPart.Kind.ROWS);
    // These are held already, unless the table has changed writers. Waiting then could only end in
    // a
    // conflict, or in a deadlock that the clients' own order of locking does not have.
    if (!expectations.keys().stream().allMatch(key -> locking.acquire(key, false))) {
      throw lostLock();
    }
    long transaction = locking.transaction().id();
    Version base;
    if (listed) {
      writer.gate().enter(transaction);
      base = writer.confirm(expectations);
    } else {

      requireUntouched(locking, writer.head().version());
      writer.gate().close(transaction);
      writer.head().drain();
      base = writer.confirm(expectations);
      if (base != null) {
        requireUntouched(locking, base);
      }
    }
    if (base == null) {
      throw lostLock();
    }
    locking
        .transaction()
        .sealed(
            request.commitId(), writer, request.before().equals(request.after()) ? change : null);
    return part(change, base.number(), listed ? expectations.hashes() : null);
  }

  /**
   * Checks the parts that list no keys against the table's history. A seal that took long is asked
   * for again, and must then be quick.
   */
  private void requireUntouched(Locking locking, Version through) {
    TableWriter writer = locking.writer();
    Changes changes = writer.changes();
    for (StagedPart part : parts) {
      long from = locking.transaction().checkedThrough(part);
      boolean touched =
          from < through.number()
              && switch (part.kind()) {
                case ROWS, ALONE, REPLACE -> false;
                case TABLE_LOCK -> changes.anyBetween(from, through, _ -> true);
                case BULK -> {
                  Snapshot before =
                      changes.at(new Version(part.baseVersion(), part.basePosition()));
                  Change own = changes.decode(part.change());
                  Snapshot written = before.with(own);
                  yield changes.anyMeeting(
                      own,
                      from,
                      through,
                      row ->
                          writer.layout().keys(row).stream()
                              .anyMatch(key -> key.differs(before, written)));
                }
              };
      if (touched) {
        throw lostLock();
      }
      locking.transaction().noteChecked(part, through.number());
    }
  }

  private static AgainException lostLock() {
    return new AgainException(Reply.Why.LOCK_LOST);
  }

  /** The parts that still have an effect: those since the table was last emptied. */
  private List<StagedPart> effective() {
    int start = parts.size() - 1;
    while (start > 0 && parts.get(start).kind() != StagedPart.Kind.REPLACE) {
      start--;
    }
    return parts.subList(start, parts.size());
  }

  private boolean empties() {
    return effective().getFirst().kind() == StagedPart.Kind.REPLACE;
  }

  private Change change() {
    Changes changes =
        new Changes(services.tables(), request.target().head().id(), new Layout(request.after()));
    List<Change> all = new ArrayList<>();
    if (empties()) {
      all.add(new Change.Truncate());
    }
    effective().stream()
        .filter(part -> part.change().length > 0)
        .forEach(part -> all.add(changes.decode(part.change())));
    return all.size() == 1 ? all.getFirst() : changes.combine(all, request.target().position());
  }

  private Part part(Change change, long baseVersion, long @Nullable [] keys) {
    TableHead table = request.target().head();
    long computedEpoch = parts.stream().mapToLong(StagedPart::epoch).min().orElseThrow();
    long rowDelta =
        effective().stream().mapToLong(StagedPart::rowDelta).sum() - (empties() ? table.rows() : 0);
    return new Part(
        table.id(),
        services.engine(),
        table.route().epoch(),
        computedEpoch,
        table.definedAt(),
        baseVersion,
        0,
        0,
        keys,
        Changes.oldestFilePosition(change),
        rowDelta,
        operation(),
        parts.getLast().shape(),
        services.tables().encode(change, request.after()));
  }

  /** Locks are named only if nothing else was done. */
  private String operation() {
    List<String> operations =
        parts.stream()
            .map(StagedPart::operation)
            .filter(name -> !name.equals(Writer.LOCK))
            .distinct()
            .toList();
    return operations.isEmpty()
        ? Writer.LOCK
        : operations.size() == 1 ? operations.getFirst() : "transaction";
  }
}
