package turntable.proxy.drift;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Caller;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.KnownShape;
import turntable.proxy.dispatch.Statement;
import turntable.proxy.plan.PlanCache;
import turntable.sql.function.ScalarFunction;
import turntable.sql.memory.ValueSizes;

/** The shapes that this proxy has seen, and what it has yet to tell the controller about them. */
final class Shapes {
  private static final int MAX_SHAPES = 20_000;

  /**
   * Without a controller, news past this is dropped; it is told again when a statement is next
   * planned.
   */
  static final int MAX_NEWS = 200_000;

  /** Longer statements are bulk inserts, which do not come again. */
  static final int MAX_TEXT_LENGTH = 1 << 16;

  private static final int MAX_PARAMETER_BYTES = 1 << 16;

  private final Cache<Long, Watch> watches;
  private final Cache<Long, Long> passedUnder =
      Caffeine.newBuilder().maximumSize(MAX_NEWS).executor(Runnable::run).build();
  final WatchQueue changed = new WatchQueue(MAX_NEWS);
  final BlockingQueue<ControlProtocol.Use> uses = new LinkedBlockingQueue<>(MAX_NEWS);

  private record Call(long shape, Caller caller) {}

  private final Map<Call, ControlProtocol.Calls> calls = new ConcurrentHashMap<>();

  /** Shapes to check ahead of need: those that came twice. */
  final WatchQueue unchecked = new WatchQueue(MAX_SHAPES);

  /** Shapes that came once, which are only tried against the rewriter. */
  final WatchQueue fresh = new WatchQueue(MAX_SHAPES);

  /** A shape that no longer fits in {@code maxBytes} lives on with the plans that have it. */
  Shapes(long maxBytes) {
    long leastWeight = maxBytes / MAX_SHAPES;
    watches =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .weigher((Long _, Watch watch) -> (int) Math.max(leastWeight, bytesOf(watch.example)))
            .build();
  }

  private static long bytesOf(Watch.Example example) {
    return PlanCache.bytesOfUnshared(example.statement().text())
        + (example.parameters() == null ? 0 : bytesOf(example.parameters()));
  }

  private static long bytesOf(List<@Nullable Object> parameters) {
    return parameters.stream().mapToLong(ValueSizes::of).sum();
  }

  /** Notes a run. After a statement's first in a zone, this is one look-up. */
  Watch seen(Statement statement, @Nullable List<@Nullable Object> parameters, ZoneId sessionZone) {
    ZoneId zone =
        statement.bound().volatility() == ScalarFunction.Volatility.IMMUTABLE
            ? ZoneOffset.UTC
            : sessionZone;
    if (statement.notes().get(zone) instanceof Watch watch) {
      return again(watch);
    }
    long key = statement.planHash().low() + zone.getId().hashCode();
    Watch watch = watches.getIfPresent(key);
    if (watch == null) {
      watch =
          watches.get(
              key,
              _ ->
                  new Watch(
                      key,
                      new Watch.Example(
                          statement,
                          parameters == null || areLarge(parameters)
                              ? null
                              : new ArrayList<>(parameters),
                          zone)));
      fresh.offer(watch);
      changed.offer(watch);
    } else {
      again(watch);
    }
    statement.notes().put(zone, watch);
    uses.offer(new ControlProtocol.Use(key, statement.tableIds()));
    return watch;
  }

  void called(Watch watch, Caller caller) {
    if (calls.size() < MAX_NEWS) {
      calls.merge(
          new Call(watch.key, caller),
          new ControlProtocol.Calls(watch.key, caller, 1, System.currentTimeMillis()),
          ControlProtocol.Calls::plus);
    }
  }

  List<ControlProtocol.Calls> takeCalls() {
    return calls.keySet().stream().map(calls::remove).filter(Objects::nonNull).toList();
  }

  /** Such values are not kept beyond their statement, where nothing would account for them. */
  static boolean areLarge(List<@Nullable Object> parameters) {
    return bytesOf(parameters) > MAX_PARAMETER_BYTES;
  }

  private Watch again(Watch watch) {
    if (!watch.known.repeated()) {
      update(watch, KnownShape::seenAgain);
      unchecked.offer(watch);
    }
    return watch;
  }

  void update(Watch watch, UnaryOperator<KnownShape> change) {
    synchronized (watch) {
      watch.known = change.apply(watch.known);
    }
    changed.offer(watch);
  }

  /** Takes another proxy's verdict, for this shape now or when it first comes here. */
  void passedElsewhere(long key, long builds) {
    passedUnder.put(key, builds);
  }

  boolean hasPassedElsewhere(long key, long builds) {
    return Objects.equals(passedUnder.getIfPresent(key), builds);
  }

  @Nullable Watch find(long key) {
    return watches.getIfPresent(key);
  }

  Collection<Watch> all() {
    return watches.asMap().values();
  }
}
