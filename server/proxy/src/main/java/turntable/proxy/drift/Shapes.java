package turntable.proxy.drift;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Caller;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.KnownShape;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.plan.PlanCache;
import turntable.sql.function.ScalarFunction;
import turntable.sql.memory.ValueSizes;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Relation;

/** The shapes that this proxy has seen, and what it has yet to tell the controller about them. */
final class Shapes {
  private static final String CUT = "[cut] ";

  private static final int MAX_SHAPES = 20_000;

  /**
   * Without a controller, news past this is dropped; it is told again when a statement is next
   * planned.
   */
  static final int MAX_NEWS = 200_000;

  /** Of a longer statement only the start is recorded, and no run is kept for a sample. */
  private static final int MAX_TEXT_LENGTH = 1 << 16;

  private static final int START_OF_LONG_TEXT = 2_000;

  /** Stands for every read that its session forced to engine A. */
  static final KnownShape FORCED_TO_A =
      new KnownShape(
          1,
          "SET turntable.engine = 'a'",
          List.of(),
          List.of(),
          "Z",
          false,
          true,
          KnownShape.Verdict.BLOCKED,
          0,
          "the session forces its reads to engine A",
          null);

  private static final int MAX_PARAMETER_BYTES = 1 << 16;

  private final Cache<Long, Watch> watches;
  private final ToldUses told;
  private final Cache<Long, Long> passedUnder =
      Caffeine.newBuilder().maximumSize(MAX_NEWS).executor(Runnable::run).build();
  final WatchQueue changed = new WatchQueue(MAX_NEWS);
  final BlockingQueue<ControlProtocol.Use> uses = new LinkedBlockingQueue<>(MAX_NEWS);

  /** Shapes to check ahead of need: those that came twice. */
  final WatchQueue unchecked = new WatchQueue(MAX_SHAPES);

  /** Shapes that came once, which are only tried against the rewriter. */
  final WatchQueue fresh = new WatchQueue(MAX_SHAPES);

  /** A shape that no longer fits in {@code maxBytes} lives on with the plans that have it. */
  Shapes(long maxBytes) {
    told = new ToldUses(maxBytes / 16);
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

  /**
   * Notes a run. After a statement's first in a zone, this is one look-up. It counts as traffic on
   * its tables only if a client sent it.
   */
  Watch seen(
      Statement statement,
      @Nullable List<@Nullable Object> parameters,
      ZoneId sessionZone,
      Supplier<? extends @Nullable Caller> sender) {
    ZoneId zone = zoneOf(statement, sessionZone);
    if (statement.notes().get(zone) instanceof Watch watch) {
      noteUse(watch, statement, zone, sender);
      return again(watch);
    }
    long key = keyOf(statement, zone);
    Watch watch = watches.getIfPresent(key);
    if (watch == null && isBulk(statement)) {
      return new Watch(key, new Watch.Example(statement, null, zone));
    }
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
    noteUse(watch, statement, zone, sender);
    return watch;
  }

  private void noteUse(
      Watch watch, Statement statement, ZoneId zone, Supplier<? extends @Nullable Caller> sender) {
    long mark = ToldUses.markOf(watch.key, statement, statement.tableIds());
    Caller caller = told.has(mark) ? null : sender.get();
    if (caller != null && !caller.application().equals(Caller.SCHEMA_CHANGE)) {
      statement.notes().putIfAbsent(zone, watch);
      tell(watch, tablesOf(statement), mark);
    }
  }

  /** For a client's read like {@code model}, on these tables. */
  void seenOn(Watch watch, Statement model, long[] tableIds) {
    long mark = ToldUses.markOf(watch.key, model, tableIds);
    if (!told.has(mark)) {
      tell(watch, tableIds, mark);
    }
    again(watch);
  }

  private void tell(Watch watch, long[] tableIds, long mark) {
    if (uses.offer(new ControlProtocol.Use(watch.key, tableIds))) {
      told.add(mark);
    }
  }

  /** Null unless its shape has run in this zone. */
  @Nullable Watch watchOf(Statement statement, ZoneId sessionZone) {
    ZoneId zone = zoneOf(statement, sessionZone);
    return statement.notes().get(zone) instanceof Watch watch
        ? watch
        : watches.getIfPresent(keyOf(statement, zone));
  }

  private static ZoneId zoneOf(Statement statement, ZoneId ofSession) {
    return statement.bound().volatility() == ScalarFunction.Volatility.IMMUTABLE
        ? ZoneOffset.UTC
        : ofSession;
  }

  static long keyOf(Statement statement, ZoneId zone) {
    return statement.planHash().low() + zone.getId().hashCode();
  }

  /** Whether {@link #kept} has left only the start of this text. */
  static boolean isCut(String text) {
    return text.startsWith(CUT);
  }

  static boolean isLong(Statement statement) {
    return statement.text().length() > MAX_TEXT_LENGTH;
  }

  /**
   * Whether it is a long list of rows to insert, which does not come again. Its shape is kept only
   * if it needs engine A.
   */
  static boolean isBulk(Statement statement) {
    return isLong(statement)
        && statement.bound().program() instanceof Program.Write<Plan> write
        && write.command() == Program.Command.INSERT
        && write.onConflict() == null
        && PlanParts.of(List.of(write.changes())).nodes().stream()
            .allMatch(node -> node instanceof Plan.Values || node instanceof Plan.Project);
  }

  /** The mark goes in front, so that the start of a text is never bound as if it were all. */
  static String kept(String text) {
    return text.length() <= MAX_TEXT_LENGTH
        ? text
        : CUT + text.substring(0, text.offsetByCodePoints(0, START_OF_LONG_TEXT));
  }

  /** A write's own table comes first. */
  static long[] tablesOf(Statement statement) {
    Relation target = statement.target();
    return target == null
        ? statement.tableIds()
        : LongStream.concat(LongStream.of(target.id()), Arrays.stream(statement.tableIds()))
            .distinct()
            .toArray();
  }

  /**
   * Notes a run of a shape that has not passed. One that needs A is told again, as the controller
   * may be a new one.
   */
  void called(Watch watch, Statement statement, Caller caller, RunCounts runs) {
    KnownShape shape = watch.told();
    if (shape.needsEngineA()) {
      if (runs.add(shape, caller, statement)) {
        changed.offer(watch);
        uses.offer(new ControlProtocol.Use(watch.key, tablesOf(statement)));
      }
    } else if (!isBulk(statement)) {
      runs.add(shape, caller, statement);
    }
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
    if (watch.told().needsEngineA()) {
      watches.asMap().putIfAbsent(watch.key, watch);
    } else if (watches.getIfPresent(watch.key) == null && isBulk(watch.example.statement())) {
      // Only its pass is kept, for a client that gave up waiting for it and sends the rows again.
      if (watch.known.verdict() == KnownShape.Verdict.PASSED) {
        passedUnder.put(watch.key, watch.known.checkedUnder());
      }
      return;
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
