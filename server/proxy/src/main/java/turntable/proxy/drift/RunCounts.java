package turntable.proxy.drift;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Caller;
import turntable.controlapi.KnownShape;
import turntable.controlapi.Runs;
import turntable.controlapi.TableName;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.plan.NameContext;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;

/** The runs that the controller has yet to be told of. Safe for several threads. */
final class RunCounts {
  /** Past this, runs are counted by shape alone. */
  private static final int MAX_ROWS = 10_000;

  private static final int MAX_TEXT_LENGTH = 1_000;

  private record Key(long shape, Caller caller, LongList tables) {}

  private final Map<Key, Runs> counts = new ConcurrentHashMap<>();
  private final Supplier<Entries> entries;

  RunCounts(Supplier<Entries> entries) {
    this.entries = entries;
  }

  /**
   * Returns whether it is the first such run since the controller was last told. With no statement,
   * the runs on all tables are counted together.
   */
  boolean add(KnownShape shape, Caller caller, @Nullable Statement statement) {
    long nowMillis = System.currentTimeMillis();
    Key key =
        new Key(
            shape.key(),
            caller,
            statement == null ? LongList.of() : LongList.of(statement.tableIds()));
    Runs known = counts.get(key);
    if (known == null && counts.size() >= MAX_ROWS) {
      Runs run = new Runs(shape.key(), caller, 1, nowMillis, null).amongOthers();
      return shape.needsEngineA() && add(new Key(shape.key(), run.caller(), LongList.of()), run);
    }
    Runs.Target target =
        known != null ? known.target() : statement == null ? null : targetOf(statement);
    return add(key, new Runs(shape.key(), caller, 1, nowMillis, target));
  }

  private boolean add(Key key, Runs run) {
    return counts.size() < Shapes.MAX_NEWS && counts.merge(key, run, Runs::plus).count() == 1;
  }

  Runs.Target targetOf(Statement statement) {
    String text = statement.text();
    return new Runs.Target(
        statement.bound().relations().stream()
            .filter(relation -> relation.definition() instanceof Definition.Table)
            .map(this::nameOf)
            .distinct()
            .collect(Collectors.joining(", ")),
        Shapes.tablesOf(statement),
        text.length() <= MAX_TEXT_LENGTH
            ? text
            : text.substring(0, text.offsetByCodePoints(MAX_TEXT_LENGTH + 1, -1)) + " [cut]");
  }

  /** A job's temporary table has the same name here in each of its sessions. */
  private String nameOf(Relation table) {
    return table.schema().startsWith(NameContext.TEMP)
        ? NameContext.TEMP + "." + table.name()
        : new Naming(entries.get())
            .of(table.id())
            .orElseGet(() -> new TableName("", table.schema(), table.name()))
            .toString();
  }

  List<Runs> take() {
    return counts.keySet().stream().map(counts::remove).filter(Objects::nonNull).toList();
  }
}
