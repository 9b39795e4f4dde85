package turntable.control.shapes;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import turntable.control.entries.EntryCache;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.Slowdown;
import turntable.controlapi.TablePattern;

/** What the proxies say that engine B runs slowly. They repeat it for as long as it holds. */
public final class SlowShapes {
  private static final Duration UNTIL_WITHDRAWN = Duration.ofSeconds(5);
  private static final int MAX_SHAPES = 1_000;

  /** The runs of the present minute are in {@code slowdown}. */
  private record Heard(Slowdown slowdown, long minute, long runsInMinuteBefore) {
    Heard then(Heard next) {
      return next.minute == minute
          ? new Heard(
              next.slowdown.withRuns(slowdown.runs() + next.slowdown.runs()),
              minute,
              runsInMinuteBefore)
          : new Heard(next.slowdown, next.minute, slowdown.runs());
    }
  }

  private final Map<Long, Heard> heard =
      Caffeine.newBuilder()
          .expireAfterWrite(UNTIL_WITHDRAWN)
          .maximumSize(MAX_SHAPES)
          .executor(Runnable::run)
          .<Long, Heard>build()
          .asMap();
  private final ShapeBook shapes;
  private final EntryCache entries;

  public SlowShapes(ShapeBook shapes, EntryCache entries) {
    this.shapes = shapes;
    this.entries = entries;
  }

  public void hear(List<Slowdown> news) {
    long minute = TimeUnit.NANOSECONDS.toMinutes(System.nanoTime());
    news.forEach(each -> heard.merge(each.shape(), new Heard(each, minute, 0), Heard::then));
  }

  public ControlProtocol.Slowdowns matching(String pattern) {
    if (heard.isEmpty()) {
      return new ControlProtocol.Slowdowns(List.of());
    }
    entries.refresh();
    return new ControlProtocol.Slowdowns(on(Set.copyOf(entries.tables(new TablePattern(pattern)))));
  }

  /** Those on these tables that should pause a migration. */
  public List<Slowdown> pastLimit(Set<Long> tables) {
    if (heard.isEmpty()) {
      return List.of();
    }
    int limit =
        entries.setting(Slowdown.LIMIT).map(Integer::parseInt).orElse(Slowdown.DEFAULT_LIMIT);
    return on(tables).stream().filter(each -> each.passes(limit)).toList();
  }

  /** The one that loses most time comes first. */
  private List<Slowdown> on(Set<Long> tables) {
    return heard.values().stream()
        .map(each -> each.slowdown().withRuns(each.slowdown().runs() + each.runsInMinuteBefore()))
        .filter(each ->
            Arrays.stream(each.tableIds()).anyMatch(tables::contains)
                || shapes.isUsedOnAnyOf(each.shape(), tables))
        .sorted(Comparator.comparingLong(each -> each.microsOnA() - each.microsOnB()))
        .toList();
  }
}
