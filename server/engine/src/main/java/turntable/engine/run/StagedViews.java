package turntable.engine.run;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Call;
import turntable.engineapi.Reply;
import turntable.engineapi.StagedPart;
import turntable.sql.schema.Definition;
import turntable.table.Change;
import turntable.table.Snapshot;
import turntable.table.Tables;

/**
 * Lays a transaction's staged parts over a snapshot, and remembers long runs of parts so that each
 * is sent once.
 */
public final class StagedViews {
  private static final Duration KEPT_FOR = Duration.ofSeconds(30);

  /** More than a transaction without savepoints has between two folds. */
  private static final int RUNS_TO_MERGE = 12;

  private static final int MAX_MERGED = 1_000;
  private static final Duration MERGED_KEPT_FOR = Duration.ofMinutes(10);

  /** A part and those before it. */
  private record Run(@Nullable Run earlier, StagedPart part, int length, long bytes) {}

  private record Cached(Run run, long version, Definition.Table definition, Snapshot view) {}

  /** The effect of a part and those before it, as a few runs of files. */
  private record Merged(Definition.Table definition, Change change) {}

  private final Tables tables;
  private final Cache<Long, Merged> mergedThrough =
      Caffeine.newBuilder()
          .maximumSize(MAX_MERGED)
          .expireAfterAccess(MERGED_KEPT_FOR)
          .executor(Runnable::run)
          .build();
  private final Cache<Long, Cached> byLastPart;

  public StagedViews(Tables tables, long maxBytes) {
    this.tables = tables;
    this.byLastPart =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .expireAfterAccess(KEPT_FOR)
            .weigher(
                (Long _, Cached cached) -> Math.clamp(cached.run().bytes(), 0, Integer.MAX_VALUE))
            .executor(Runnable::run)
            .build();
  }

  /** {@code position} is the statement's read point, which any new files are named after. */
  Snapshot over(Snapshot base, Call.Table table, long position) {
    Cached cached = null;
    if (table.cachedPart() != 0) {
      cached = byLastPart.getIfPresent(table.cachedPart());
      if (cached == null) {
        throw new AgainException(Reply.Why.NOT_CACHED);
      }
    }
    Run run = cached == null ? null : cached.run();
    for (StagedPart part : table.parts()) {
      long bytes = part.bytes();
      run =
          run == null
              ? new Run(null, part, 1, bytes)
              : new Run(run, part, run.length() + 1, run.bytes() + bytes);
    }
    Snapshot view =
        cached != null
                && cached.version() == base.version()
                && cached.definition().equals(base.definition())
            ? addRows(cached.view(), table.parts())
            : null;
    if (view == null) {
      view = lay(base, partsOf(run), position);
    }
    if (run != null && run.length() > Call.Table.UNCACHED_PARTS) {
      byLastPart.invalidate(table.cachedPart());
      byLastPart.put(run.part().id(), new Cached(run, base.version(), base.definition(), view));
    }
    return view;
  }

  /** For parts that will not be laid over anything again. */
  public void forget(List<StagedPart> parts) {
    parts.forEach(part -> byLastPart.invalidate(part.id()));
  }

  private static List<StagedPart> partsOf(@Nullable Run last) {
    List<StagedPart> parts = new ArrayList<>();
    for (Run run = last; run != null; run = run.earlier()) {
      parts.add(run.part());
    }
    return parts.reversed();
  }

  /** Null if a part has files. */
  private @Nullable Snapshot addRows(Snapshot earlier, List<StagedPart> parts) {
    Snapshot view = earlier;
    for (StagedPart part : parts) {
      if (part.change().length > 0) {
        if (!(tables.decode(part.change(), view.definition()) instanceof Change.Rows rows)) {
          return null;
        }
        view = view.with(rows);
      }
    }
    return view;
  }

  /**
   * Savepoints keep parts from being folded, and each look-up visits every run of files. So the
   * view has merged copies of them, which no commit names.
   */
  private Snapshot lay(Snapshot base, List<StagedPart> parts, long position) {
    Definition.Table definition = base.definition();
    List<Change> changes = new ArrayList<>();
    int from = parts.size() < RUNS_TO_MERGE ? 0 : parts.size();
    for (; from > 0; from--) {
      Merged merged = mergedThrough.getIfPresent(parts.get(from - 1).id());
      if (merged != null && merged.definition().equals(definition)) {
        changes.add(merged.change());
        break;
      }
    }
    int runs = 0;
    for (StagedPart part : parts.subList(from, parts.size())) {
      if (part.change().length > 0) {
        changes.add(tables.decode(part.change(), definition));
        if (!(changes.getLast() instanceof Change.Rows) && ++runs % RUNS_TO_MERGE == 0) {
          Change merged = tables.merge(base.tableId(), position, changes, definition);
          mergedThrough.put(part.id(), new Merged(definition, merged));
          changes = new ArrayList<>(List.of(merged));
        }
      }
    }
    Snapshot view = base;
    for (Change change : changes) {
      view = view.with(change);
    }
    return view;
  }
}
