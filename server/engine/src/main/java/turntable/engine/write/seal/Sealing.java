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
import turntable.engine.write.OpenTransaction;
import turntable.engine.write.TableWriter;
import turntable.engine.write.chain.Version;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.table.Change;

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

  /**
   * The transaction's locks keep its rows as it found them, and the catalog checks that it kept
   * those.
   */
  public Part seal(OpenTransaction transaction, TableWriter writer) {
    Change change = change();
    Expectations expectations = new Expectations();
    parts.forEach(part -> expectations.addAll(part.expectations(), writer.layout()));
    boolean listed =
        expectations.keys().size() <= MAX_LISTED_KEYS
            && parts.stream()
                .allMatch(part ->
                    part.kind() == StagedPart.Kind.ROWS || part.kind() == StagedPart.Kind.LOCKS);
    if (listed) {
      writer.gate().enter(transaction.id());
    } else {
      writer.gate().close(transaction.id());
      writer.head().drain();
    }
    Version base = writer.confirm(expectations);
    if (base == null) {
      throw new AgainException(Reply.Why.LOCK_LOST);
    }
    transaction.sealed(
        request.commitId(), writer, request.before().equals(request.after()) ? change : null);
    return part(change, base.number(), listed ? expectations.hashes() : null);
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
        StagedPart.operationOf(parts),
        parts.getLast().shape(),
        services.tables().encode(change, request.after()));
  }
}
