package turntable.proxy.plan;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.rows.RowSource;

/**
 * Small answers to plain reads. An entry holds the versions that a confirmed read point gave, and
 * serves only at those. Its key holds an {@link Era}, so nothing outlives a finding of drift or its
 * cure.
 */
public final class ResultCache {
  /** Holds a dashboard's answer, while no export can push many of those out. */
  private static final int MAX_RESULT_BYTES = 1 << 17;

  /** An estimate of what an entry costs besides its rows. */
  private static final int ENTRY_BYTES = 500;

  /**
   * What the engines' answers were trusted under.
   *
   * @param quarantineAt the position of the quarantine's last change, which a release also raises
   * @param builds those of the rewrite rules and of engine B
   */
  public record Era(long quarantineAt, long builds) {}

  /** {@code plan} is a {@link CachedPlan#stamp}. */
  public record Key(
      Object plan, Invocation.Question question, @Nullable Engine forced, long roleId, Era era) {
    int bytes() {
      return question.parameters().remaining();
    }
  }

  /** {@code changing} says that its last reader found an older answer in its place. */
  private record Entry(List<Long> versions, List<Chunk> chunks, boolean changing) {}

  private final Cache<Key, Entry> results;

  public ResultCache(long maxBytes) {
    results =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .weigher((Key key, Entry entry) ->
                ENTRY_BYTES
                    + key.bytes()
                    + entry.chunks().stream().mapToInt(chunk -> chunk.dataRows().length).sum())
            .build();
  }

  /**
   * The cached rows, or else those of {@code engine}, which are kept if they are read to their end.
   */
  public RowSource read(
      CachedPlan plan,
      Invocation invocation,
      ReadPoint point,
      long roleId,
      Era era,
      Supplier<RowSource> engine,
      LongConsumer rowsFound) {
    List<Long> versions = new ArrayList<>();
    for (long id : plan.statement().tableIds()) {
      versions.add(requireNonNull(point.tables().get(id)).version());
    }
    Key key = new Key(plan.stamp(), invocation.question(), invocation.forced(), roleId, era);
    List<Chunk> cached = find(key, versions);
    if (cached == null) {
      return new Recording(key, versions, engine.get());
    }
    long rows = 0;
    for (Chunk chunk : cached) {
      rows += chunk.rows();
    }
    rowsFound.accept(rows);
    return RowSource.of(cached);
  }

  /** {@code versions} are those of the plan's tables, at a confirmed read point. */
  public @Nullable List<Chunk> find(Key key, List<Long> versions) {
    Entry cached = results.getIfPresent(key);
    if (cached == null || !cached.versions().equals(versions)) {
      return null;
    }
    if (cached.changing()) {
      results.asMap().replace(key, cached, new Entry(versions, cached.chunks(), false));
    }
    return cached.chunks();
  }

  public void put(Key key, List<Long> versions, List<Chunk> chunks) {
    results.asMap().compute(key, (_, older) -> new Entry(versions, chunks, older != null));
  }

  /** Whether the answer is likely to be here, whatever the read point will be. */
  public boolean mayHave(Key key) {
    Entry cached = results.getIfPresent(key);
    return cached != null && !cached.changing();
  }

  private final class Recording implements RowSource {
    private final Key key;
    private final List<Long> versions;
    private final List<Chunk> chunks = new ArrayList<>(1);
    private final RowSource rows;

    private long bytes;

    Recording(Key key, List<Long> versions, RowSource rows) {
      this.versions = versions;
      this.key = key;
      this.rows = rows;
      this.bytes = key.bytes();
    }

    @Override
    public @Nullable Chunk next() {
      Chunk chunk = rows.next();
      bytes += chunk == null ? 0 : chunk.dataRows().length;
      if (bytes <= MAX_RESULT_BYTES && chunk == null) {
        put(key, versions, List.copyOf(chunks));
      } else if (bytes <= MAX_RESULT_BYTES) {
        chunks.add(chunk);
      }
      return chunk;
    }

    @Override
    public void close() {
      rows.close();
    }
  }
}
