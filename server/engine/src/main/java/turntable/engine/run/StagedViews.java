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
import turntable.table.Snapshot;
import turntable.table.Tables;

/**
 * Lays a transaction's staged parts over a snapshot, and remembers long runs of parts so that each
 * is sent once.
 */
public final class StagedViews {
  private static final Duration KEPT_FOR = Duration.ofSeconds(30);

  /** A part and those before it. */
  private record Run(@Nullable Run earlier, StagedPart part, int length, long bytes) {}

  private record Cached(Run run, long version, Definition.Table definition, Snapshot view) {}

  private final Tables tables;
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

  Snapshot over(Snapshot base, Call.Table table) {
    Cached cached = null;
    if (table.cachedPart() != 0) {
      cached = byLastPart.getIfPresent(table.cachedPart());
      if (cached == null) {
        throw new AgainException(Reply.Why.NOT_CACHED);
      }
    }
    Run run = cached == null ? null : cached.run();
    Snapshot view =
        cached != null
                && cached.version() == base.version()
                && cached.definition().equals(base.definition())
            ? cached.view()
            : lay(base, partsOf(run));
    view = lay(view, table.parts());
    for (StagedPart part : table.parts()) {
      long bytes = part.bytes();
      run =
          run == null
              ? new Run(null, part, 1, bytes)
              : new Run(run, part, run.length() + 1, run.bytes() + bytes);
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

  private Snapshot lay(Snapshot base, List<StagedPart> parts) {
    Snapshot view = base;
    for (StagedPart part : parts) {
      if (part.change().length > 0) {
        view = view.with(tables.decode(part.change(), base.definition()));
      }
    }
    return view;
  }
}
