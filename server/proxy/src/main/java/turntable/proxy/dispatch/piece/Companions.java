package turntable.proxy.dispatch.piece;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Notices tables that keep being written together though they are not in one group. */
final class Companions {
  /** A move costs the tables' caches, which a script that runs once should not. */
  private static final int OFTEN = 8;

  private static final Duration WINDOW = Duration.ofSeconds(2);
  private static final int MAX_SETS = 10_000;

  private final Consumer<long[]> askForOneWriter;
  private final Cache<List<Long>, AtomicInteger> counts =
      Caffeine.newBuilder()
          .maximumSize(MAX_SETS)
          .expireAfterWrite(WINDOW)
          .executor(Runnable::run)
          .build();

  Companions(Consumer<long[]> askForOneWriter) {
    this.askForOneWriter = askForOneWriter;
  }

  void noteApart(long[] tableIds) {
    if (counts
            .get(Arrays.stream(tableIds).boxed().toList(), _ -> new AtomicInteger())
            .incrementAndGet()
        == OFTEN) {
      askForOneWriter.accept(tableIds);
    }
  }
}
