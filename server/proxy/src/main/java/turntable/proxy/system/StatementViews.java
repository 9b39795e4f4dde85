package turntable.proxy.system;

import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.statistics.Timings;
import turntable.proxy.statistics.Usage;

/** Each statement's calls and speed. Only a role's own members see its texts. */
final class StatementViews {
  /** {@code own} says whether the session may see the text. */
  private record Counted(
      Usage usage, boolean own, Directory directory, String engine, Timings timings) {}

  private StatementViews() {}

  static Contents<?> byEngine() {
    return contents((usage, _) -> Map.of("a", usage.a(), "b", usage.b()))
        .with("engine", Counted::engine)
        .with("mean_ms", StatementViews::meanMillis)
        .with("p99_ms", c -> millis(c.timings().microsAt(0.99)))
        .with("max_ms", c -> millis(c.timings().mostMicros()))
        .with("total_ms", c -> millis(c.timings().micros()))
        .with("role", c -> c.directory().roleName(c.usage().role()))
        .with("database", StatementViews::databaseName);
  }

  static Contents<?> asInPostgres() {
    return contents((usage, directory) ->
            usage.database() == directory.entries().database()
                ? Map.of("", usage.total())
                : Map.of())
        .with("userid", c -> c.usage().role())
        .with("dbid", c -> DatabaseInfo.oidOf(c.usage().database()))
        .constant("toplevel", true)
        .with("queryid", StatementViews::queryId)
        .with("total_exec_time", c -> millis(c.timings().micros()))
        .with("max_exec_time", c -> millis(c.timings().mostMicros()))
        .with("mean_exec_time", StatementViews::meanMillis);
  }

  private static Contents<Counted> contents(
      BiFunction<Usage, Directory, Map<String, Timings>> parts) {
    return new Contents<>(Contents.PER_RELATION, seek -> counted(seek.directory(), parts))
        .with("query", c -> c.own() ? c.usage().shownText() : "<insufficient privilege>")
        .with("calls", c -> c.timings().calls())
        .with("rows", c -> c.timings().rows());
  }

  private static Stream<Counted> counted(
      Directory directory, BiFunction<Usage, Directory, Map<String, Timings>> parts) {
    SessionInfo session = directory.session();
    Rights rights = session.rights();
    return session
        .statistics()
        .everywhere(
            () -> session.warn("the statements' counts are incomplete: a proxy does not answer"))
        .stream()
        .flatMap(usage ->
            parts.apply(usage, directory).entrySet().stream()
                .filter(part -> part.getValue().calls() > 0)
                .map(part ->
                    new Counted(
                        usage,
                        rights.actsAs(usage.role()),
                        directory,
                        part.getKey(),
                        part.getValue())));
  }

  private static @Nullable String databaseName(Counted counted) {
    long id = counted.usage().database();
    Item database = counted.directory().entries().byId(id);
    return id == Entries.FIRST_DATABASE
        ? counted.directory().session().firstDatabase()
        : database == null ? null : database.name();
  }

  private static @Nullable Long queryId(Counted counted) {
    Usage usage = counted.usage();
    return counted.own()
        ? usage.shape() + (usage.manyTables() ? 0 : usage.text().hashCode())
        : null;
  }

  private static double meanMillis(Counted counted) {
    return millis(counted.timings().micros()) / counted.timings().calls();
  }

  private static double millis(long micros) {
    return micros / 1e3;
  }
}
