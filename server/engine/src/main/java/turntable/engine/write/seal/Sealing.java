package turntable.engine.write.seal;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Part;
import turntable.catalog.api.TableHead;
import turntable.engine.run.AgainException;
import turntable.engine.run.Services;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Expectations;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Version;
import turntable.engine.write.table.Locking;
import turntable.engine.write.table.OpenTransaction;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.Call;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.sql.schema.Definition;
import turntable.table.Change;

/**
 * Validates what a transaction staged for one table, on whichever node it was computed, and makes
 * the part that commits it.
 */
public final class Sealing {
  /** A part that writes more keys lists none, as the catalog remembers only so many. */
  private static final int MAX_LISTED_KEYS = 10_000;

  private static final int MAX_BYTES_AHEAD = 8 << 10;

  private final Services services;
  private final Request.Seal request;
  private final List<StagedPart> parts;

  public Sealing(Services services, Request.Seal request) {
    this.services = services;
    this.request = request;
    this.parts = request.parts();
  }

  /** For a table that the transaction itself creates. */
  public Reply.Sealed sealNew() {
    return new Reply.Sealed(0, part(change(), 0, null));
  }

  /**
   * Seals a short transaction's parts as the last is staged, which spares its commit a round trip.
   * Null if they are not few and small, or a large commit is waiting for the table to be quiet.
   */
  public static Reply.@Nullable Sealed ahead(
      WriteRun run, Locking locking, StagedPart last, Change change, long[] keys) {
    Call.Table table = run.request().call().table(locking.writer().tableId());
    if (table.cachedPart() != 0
        || !(change instanceof Change.Rows)
        || locking.writer().gate().isClosed()) {
      return null;
    }
    List<StagedPart> parts = new ArrayList<>(table.parts());
    parts.add(last);
    long bytes = 0;
    for (StagedPart part : parts) {
      bytes += isListed(part) ? part.change().length : MAX_BYTES_AHEAD;
    }
    TableWriter writer = locking.writer();

    if (bytes >= MAX_BYTES_AHEAD || bytes == 0) {
      return null;
    }
    Definition.Table definition = run.view().committed().definition();
    Sealing sealing =
        new Sealing(
            run.services(),
            new Request.Seal(run.request().target(), definition, definition, 0, parts, 0, false));
    Version base = new Version(last.baseVersion(), last.basePosition());
    return parts.size() == 1
        ? sealing.sealed(locking, change, base, keys)
        : sealing.sealed(locking, sealing.change(), base, sealing.expectations(writer).hashes());
  }

  /**
   * Seals a large write that is alone, so that others do not queue for its rows through a trip for
   * that. Null if its proxy must find out what is wrong.
   */
  public static Reply.@Nullable Sealed alone(WriteRun run, Locking locking, StagedPart part) {
    Definition.Table definition = locking.writer().layout().definition();
    Request.Seal request =
        new Request.Seal(
            run.request().target(), definition, definition, 0, List.of(part), 0, false);
    try {
      return new Sealing(run.services(), request).seal(locking);
    } catch (AgainException _) {
      locking.writer().gate().leave(locking.transaction().id());
      return null;
    }
  }

  private static boolean isListed(StagedPart part) {
    return part.kind() == StagedPart.Kind.ROWS || part.kind() == StagedPart.Kind.LOCKS;
  }

  private Expectations expectations(TableWriter writer) {
    Expectations expectations = new Expectations();
    parts.forEach(part -> expectations.addAll(part.expectations(), writer.layout()));
    return expectations;
  }

  private Reply.Sealed sealed(
      Locking locking, Change change, Version base, long @Nullable [] keys) {
    TableWriter writer = locking.writer();
    long id = services.ids().next();
    if (request.before().equals(request.after())) {
      locking.transaction().sealed(writer, id, change);
    }
    return new Reply.Sealed(id, part(change, base.number(), keys));
  }

  /**
   * The transaction's locks keep its rows as it found them, and the catalog checks that it kept
   * those.
   */
  public Reply.Sealed seal(Locking locking) {
    OpenTransaction transaction = locking.transaction();
    TableWriter writer = locking.writer();
    Change change = change();
    Expectations expectations = expectations(writer);
    boolean listed =
        expectations.keys().size() <= MAX_LISTED_KEYS && parts.stream().allMatch(Sealing::isListed);
    if (listed && !request.wide()) {
      writer.gate().enter(transaction.id());
    } else {
      writer.gate().close(transaction.id(), request.wide());
      writer.head().drain();
    }
    Version base = writer.confirm(expectations);
    if (base == null) {
      throw new AgainException(Reply.Why.LOCK_LOST);
    }
    return sealed(locking, change, base, listed ? expectations.hashes() : null);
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
    return all.isEmpty()
        ? Changes.NONE
        : all.size() == 1 ? all.getFirst() : changes.combine(all, request.target().position());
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
        StagedPart.operationOf(parts),
        parts.getLast().shape(),
        services.tables().encode(change, request.after()));
  }
}
