package turntable.proxy.ddl.upgrade;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.bind.Resolver;
import turntable.sql.bind.RowExpression;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** What the names and strings in one entry's older text meant to the release that stored it. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class OlderNamespace implements Namespace {
  /** What the turntable schema's views have gained since the last release that stored texts. */
  private static final Set<String> LATER_COLUMNS =
      Set.of(
          "blockers.database",
          "evidence.database",
          "evidence.reason",
          "migrations.undoable",
          "moves.database",
          "moves.name_now",
          "moves.schema_now",
          "needs_engine_a.tables",
          "needs_summary.tables",
          "progress.database");

  private final Item owner;
  private final Entries entries;
  private final Names present;
  private final Definition.@Nullable View view;

  /**
   * With a {@code view}, the text is its query. Otherwise it is an expression of the table or the
   * domain {@code owner}.
   */
  OlderNamespace(
      Item owner, Definition.@Nullable View view, Entries entries, SystemCatalog system) {
    String home = entries.schemaName(owner);
    this.owner = owner;
    this.view = view;
    this.entries = entries;
    present =
        new Names(
            entries,
            NameContext.of(List.of(), home.startsWith(NameContext.TEMP_PREFIX) ? home : null)
                .in(entries.database()),
            system,
            List.of());
  }

  Resolver resolver() {
    return new Resolver(this, this::read, false);
  }

  /** Whether a view is from before its needs were recorded. */
  static boolean isOfFirstReleases(Definition.View view) {
    return view.dependencies().isEmpty()
        || view.dependencies().stream().anyMatch(read -> read.needs() == null);
  }

  @Override
  public List<String> searchPath() {
    return view != null
        ? view.olderPath()
        : List.of("pg_catalog", entries.schemaName(owner), "public");
  }

  /** A view saw only the relations that it listed. */
  @Override
  public @Nullable Relation find(String schema, String name) {
    if (view != null && !view.dependencies().isEmpty()) {
      return view.dependencies().stream()
          .filter(read -> read.older().schema().equals(schema) && read.older().name().equals(name))
          .findFirst()
          .map(this::asSeen)
          .orElse(null);
    }
    Relation found = present.find(schema, name);
    return found == null && movedSequence(schema, name) instanceof Item moved
        ? entries.asRelation(moved)
        : found;
  }

  @Override
  public @Nullable Relation find(long id) {
    return (view == null ? Stream.<Definition.Dependency>empty() : view.dependencies().stream())
        .filter(read -> read.id() == id)
        .findFirst()
        .map(this::asSeen)
        .orElseGet(() -> present.find(id));
  }

  /** A type that was made while its schema was renamed went on under the schema's former name. */
  @Override
  public @Nullable Relation findType(String schema, String name) {
    Relation found = present.findType(schema, name);
    return found != null
        ? found
        : entries
            .ofKind(Entry.Kind.TYPE)
            .filter(type ->
                entries.isHere(type)
                    && type.name().equals(name)
                    && !type.isComposite()
                    && type.type().declared().getFirst().schema().equals(schema))
            .findFirst()
            .map(entries::asRelation)
            .orElse(null);
  }

  private @Nullable Relation asSeen(Definition.Dependency read) {
    Definition.OlderNames names = read.older();
    Relation now =
        present.find(read.id()) instanceof Relation same
            ? same
            : present.find(names.lastSchema(), names.lastName());
    return now == null
        ? null
        : new Relation(
            now.id(),
            names.schema(),
            names.name(),
            switch (now.definition()) {
              case Definition.Table _, Definition.View _ -> asTable(now, names.columns());
              case Definition.SystemView(var columns) when names.schema().equals("turntable") ->
                  new Definition.SystemView(
                      columns.stream()
                          .filter(column -> !cameLater(names.name() + "." + column.name()))
                          .toList());
              case Definition other -> other;
            },
            now.oid());
  }

  private boolean cameLater(String column) {
    return LATER_COLUMNS.contains(column)
        || (column.equals("routes.merge_increments") && isOfFirstReleases(requireNonNull(view)));
  }

  /**
   * With the columns that it had, the dropped ones too. A view's own query need not be converted
   * yet.
   */
  private Definition.Table asTable(Relation now, Map<Integer, String> names) {
    Map<Integer, TableColumn> columns = new TreeMap<>();
    names.forEach((id, name) ->
        columns.put(
            id,
            new TableColumn(id, name, SqlType.TEXT, false, null, Definition.Identity.NONE, null)));
    now.definition()
        .columns()
        .forEach(column ->
            columns.computeIfPresent(column.id(), (_, then) -> column.withName(then.name())));
    Definition.Key key = primaryKey(now);
    return new Definition.Table(
        List.copyOf(columns.values()),
        key != null && names.keySet().containsAll(key.columnIds()) ? key : null,
        List.of(),
        List.of(),
        0);
  }

  private Definition.@Nullable Key primaryKey(Relation relation) {
    if (!(PartitionTree.of(requireNonNull(entries.byId(relation.id())), entries)
            .table()
            .rel()
            .definition()
        instanceof Definition.Table table)) {
      return null;
    }
    return (relation.definition() instanceof Definition.View partition
            ? partition.keys()
            : table.uniqueKeys())
        .stream().filter(Definition.Key::isMarkedPrimary).findFirst().orElse(table.primaryKey());
  }

  /** A time that the first releases left to each session's zone or clock is still left to them. */
  private @Nullable Object read(String text, SqlType type) {
    TypeCodec codec = Types.codec(type);
    if (!RowExpression.readsSession(session -> codec.fromText(text, session))) {
      return codec.fromText(text, FixedZone.UTC);
    }
    try {
      return type.equals(SqlType.of(TypeKind.REGCLASS))
          ? relationId(Parser.parseRelationName(text))
          : type.equals(SqlType.of(TypeKind.REGTYPE)) ? typeId(Parser.parseTypeName(text)) : null;
    } catch (SqlException _) {
      // It fails at each use too, with the same error.
      return null;
    }
  }

  private @Nullable Long relationId(QualifiedName name) {
    List<String> path = name.schema() == null ? searchPath() : List.of(name.schema());
    for (String schema : view == null ? List.<String>of() : path) {
      if (find(schema, name.name()) instanceof Relation listed) {
        return listed.oid();
      }
    }
    for (String schema : path) {
      if (entries.relation(schema, name.name()) instanceof Item found
          && found.kind() != Entry.Kind.TYPE) {
        return found.oid();
      }
      if ((view == null ? this : present).find(schema, name.name()) instanceof Relation found) {
        return found.oid();
      }
    }
    return elsewhere(name) instanceof Item found && found.kind() != Entry.Kind.TYPE
        ? Long.valueOf(found.oid())
        : null;
  }

  private Long typeId(TypeName name) {
    TypeName meant =
        !Types.isBuiltIn(name.name().name()) && elsewhere(name.name()) instanceof Item only
            ? new TypeName(
                name.name().orIn(entries.schemaName(only)), name.modifiers(), null, name.array())
            : name;
    return Integer.toUnsignedLong(Types.oid(Binder.resolveType(meant, this)));
  }

  /** An expression kept no path, so its bare name may be in any schema, if just one has it. */
  private @Nullable Item elsewhere(QualifiedName name) {
    return view != null || name.schema() != null
        ? null
        : only(
            inSchemas(name.name(), schema -> !schema.name().startsWith(NameContext.TEMP_PREFIX))
                .toList());
  }

  /** A default that was made while its sequence's schema was renamed kept the former name. */
  private @Nullable Item movedSequence(String schema, String name) {
    List<Item> own =
        entries
            .dependents(owner.id())
            .filter(each -> each.kind() == Entry.Kind.SEQUENCE && each.name().equals(name))
            .toList();
    boolean renamed =
        !SystemCatalog.SCHEMAS.contains(schema)
            && !(entries.schema(schema) instanceof Item now && now.id() < owner.id());
    return only(
        !own.isEmpty() || !renamed
            ? own
            : inSchemas(name, older -> older.id() < owner.id())
                .filter(found -> found.kind() == Entry.Kind.SEQUENCE)
                .toList());
  }

  private Stream<Item> inSchemas(String name, Predicate<Item> which) {
    return entries
        .ofKind(Entry.Kind.SCHEMA)
        .filter(which.and(entries::isHere))
        .flatMap(schema -> Stream.ofNullable(entries.relation(schema.name(), name)));
  }

  private static @Nullable Item only(List<Item> found) {
    return found.size() == 1 ? found.getFirst() : null;
  }
}
