package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.kernel.DataSource;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.function.SessionFunction;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.DateTimes;
import turntable.sql.type.ObjectNames;

/** The system relations and services of one proxy. */
public final class SystemViews implements SystemCatalog {
  private record Served(Relation relation, Contents<?> contents) {}

  private final Catalog catalog;
  private final Layouts layouts = new Layouts();
  private final Map<Long, Served> served = new ConcurrentHashMap<>();
  private final long startTime = DateTimes.micros(Instant.now());

  public SystemViews(Catalog catalog, Dispatcher dispatcher) {
    this.catalog = catalog;
    // What nothing fills below lists a kind of object that cannot exist here, such as triggers.
    SchemaInfo.SYSTEM.stream()
        .flatMap(schema -> layouts.from(schema, ""))
        .forEach(relation -> serve(relation, Contents.empty()));
    BuiltIns.CATALOGS.stream()
        .map(name -> requireNonNull(layouts.find("pg_catalog", name)))
        .forEach(relation -> serve(relation, BuiltIns.contents(relation)));
    RelationCatalogs.register(into("pg_catalog"));
    TypeCatalogs.register(into("pg_catalog"));
    RelationInfo types = requireNonNull(layouts.find("pg_catalog", "pg_type"));
    serve(types, TypeCatalogs.types().after(BuiltIns.contents(types)));
    PartitionCatalogs.register(into("pg_catalog"));
    ServerCatalogs.register(into("pg_catalog"));
    InformationSchema.register(into("information_schema"));
    Routines.register(into("information_schema"));
    ClusterViews cluster = new ClusterViews(catalog, dispatcher);
    cluster.register(into("turntable"));
    into("turntable").accept("statements", StatementViews.byEngine());
    into("pg_catalog").accept("pg_stat_statements", StatementViews.asInPostgres());
    into("pg_catalog").accept("pg_stat_user_tables", cluster.tableStatistics());
  }

  /**
   * Adds a view to the turntable schema, before clients connect.
   *
   * <p>When a query asks for tables by {@code table_name}, {@code rows} is given their ids, and may
   * leave the others out.
   *
   * @param columns names and types, as in {@code shape text, seen int8}
   */
  public void add(
      String name,
      String columns,
      BiFunction<SessionInfo, Optional<long[]>, List<@Nullable Object[]>> rows) {
    addSeeking(
        name,
        columns,
        "table_name",
        seek -> rows.apply(seek.directory().session(), tablesNamed(seek)));
  }

  /**
   * As {@link #add}, for a view that also names tables which are gone. It may leave out a row if
   * none of its {@code nameColumns} passes the test that {@code rows} is given.
   */
  public void addHistory(
      String name,
      String columns,
      String nameColumns,
      BiFunction<SessionInfo, Predicate<String>, List<@Nullable Object[]>> rows) {
    addSeeking(
        name,
        columns,
        nameColumns,
        seek -> rows.apply(seek.directory().session(), seek::admitsName));
  }

  private void addSeeking(
      String name,
      String columns,
      String nameColumns,
      Function<Seek, List<@Nullable Object[]>> rows) {
    RelationInfo relation = requireNonNull(layouts.find(layouts.addView(name, columns)));
    Contents<List<@Nullable Object>> contents =
        new Contents<>(Contents.FEW, seek -> rows.apply(seek).stream().map(Arrays::asList));
    contents.seeking(nameColumns, Seek.Key.NAME);
    relation
        .columns()
        .forEach(column -> contents.with(column.name(), row -> row.get(column.id() - 1)));
    serve(relation, contents);
  }

  private static Optional<long[]> tablesNamed(Seek seek) {
    return seek.isNarrow() ? Optional.of(seek.tablesInAnyDatabase()) : Optional.empty();
  }

  private BiConsumer<String, Contents<?>> into(String schema) {
    return (name, contents) -> serve(requireNonNull(layouts.find(schema, name), name), contents);
  }

  private void serve(RelationInfo relation, Contents<?> contents) {
    if (!relation.columns().stream()
        .map(Definition.TableColumn::name)
        .toList()
        .containsAll(contents.filledColumns())) {
      throw new IllegalStateException(
          relation.name() + " lacks one of the columns " + contents.filledColumns());
    }
    served.put(
        relation.id(),
        new Served(
            new Relation(
                relation.id(), relation.schema().name(), relation.name(), relation.definition()),
            contents));
  }

  @Override
  public @Nullable Relation find(String schema, String name) {
    RelationInfo relation = layouts.find(schema, name);
    return relation == null ? null : requireNonNull(served.get(relation.id())).relation();
  }

  @Override
  public DataSource open(Relation relation, SessionInfo session) {
    return requireNonNull(served.get(relation.id()))
        .contents()
        .open(((Definition.SystemView) relation.definition()).columns(), directory(session));
  }

  @Override
  public <T> @Nullable T service(Class<T> type, SessionInfo session) {
    return type == ObjectNames.class || type == SessionFunction.Evaluator.class
        ? type.cast(
            new SnapshotFunctions(new SessionFunctions(directory(session), catalog, startTime)))
        : null;
  }

  private Directory directory(SessionInfo session) {
    return new Directory(session, session.entries(), layouts);
  }
}
