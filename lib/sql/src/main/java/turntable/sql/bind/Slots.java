package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement.Use;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Source;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;
import turntable.sql.schema.MissingRelations;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;

/**
 * Looks relations up, numbers the sources that a statement reads, and notes the privileges that it
 * needs.
 */
final class Slots {
  static final String ROW_ID = "_row_id";
  static final String STAMP = "_stamp";

  private final Namespace namespace;
  private final List<Source> sources = new ArrayList<>();
  private final List<Relation> relations = new ArrayList<>();
  private final Map<Long, Integer> readSlots = new HashMap<>();
  private final Map<Long, Relation> dependencies = new LinkedHashMap<>();
  private final Set<Use> uses = new LinkedHashSet<>();
  private final Deque<Relation> openViews = new ArrayDeque<>();
  private @Nullable ViewNeeds needs;
  private @Nullable ViewNames names;

  private boolean inDefault;

  Slots(Namespace namespace) {
    this.namespace = namespace;
  }

  boolean isDivided(Relation partition) {
    return namespace.isDivided(partition);
  }

  Relation find(QualifiedName name) {
    for (String schema : name.schema() != null ? List.of(name.schema()) : searchPath()) {
      Relation relation =
          seenByView().isEmpty()
              ? namespace.find(schema, name.name())
              : findForView(schema, name.name());
      if (relation != null && !(relation.definition() instanceof Definition.Type)) {
        if (name.only()
            && (relation.definition() instanceof Definition.Table table
                ? table.isPartitioned()
                : namespace.isDivided(relation))) {
          throw SqlException.unsupported("ONLY with a partitioned table");
        }
        dependOn(relation);
        return relation;
      }
    }
    throw MissingRelations.error(name).at(name.position());
  }

  /** What a name means to the session, even inside a view, which does not come to rest on it. */
  @Nullable Relation findForCaller(QualifiedName name) {
    for (String schema : name.schema() != null ? List.of(name.schema()) : namespace.searchPath()) {
      Relation relation = namespace.find(schema, name.name());
      if (relation != null && !(relation.definition() instanceof Definition.Type)) {
        dependencies.put(relation.id(), relation);
        return relation;
      }
    }
    return null;
  }

  /**
   * Inside a view, the id of the stored relation that a string names. Otherwise, and for any other
   * string, it is null, and the session reads the string.
   */
  @Nullable Long idInView(String text) {
    if (!inView() || !(openViews.getLast().definition() instanceof Definition.View view)) {
      return null;
    }
    try {
      QualifiedName name = Parser.parseRelationName(text);
      // An earlier release recorded no dependency for such a name.
      Relation relation =
          Stream.<BiFunction<String, String, @Nullable Relation>>of(
                  this::findForView, namespace::find)
              .flatMap(finder ->
                  (name.schema() != null ? List.of(name.schema()) : view.searchPath())
                      .stream()
                          .flatMap(schema -> Stream.ofNullable(finder.apply(schema, name.name()))))
              .findFirst()
              .orElse(null);
      if (relation == null || relation.id() < ObjectIds.FIRST_STORED) {
        return null;
      }
      dependOn(relation);
      return relation.oid();
    } catch (SqlException _) {
      return null;
    }
  }

  private List<String> searchPath() {
    return !openViews.isEmpty() && openViews.getLast().definition() instanceof Definition.View view
        ? view.searchPath()
        : namespace.searchPath();
  }

  private List<Definition.Dependency> seenByView() {
    return !openViews.isEmpty() && openViews.getLast().definition() instanceof Definition.View view
        ? view.dependencies()
        : List.of();
  }

  private @Nullable Relation findForView(String schema, String name) {
    for (Definition.Dependency seen : seenByView()) {
      if (seen.schema().equals(schema) && seen.name().equals(name)) {
        Relation named = namespace.find(seen.presentSchema(), seen.presentName());
        // A transaction's own rename reaches another's new view only at the commit.
        Relation same =
            named != null && named.id() == seen.id() ? named : namespace.find(seen.id());
        return same != null ? same : named;
      }
    }
    return null;
  }

  private Definition.@Nullable Dependency seen(Relation relation) {
    for (Definition.Dependency seen : seenByView()) {
      if (seen.id() == relation.id()) {
        return seen;
      }
    }
    return null;
  }

  /** Inside a view, the relation under the name that it had when the view was made. */
  Relation asWritten(Relation relation) {
    Definition.Dependency seen = seen(relation);
    return seen == null
        ? relation
        : new Relation(relation.id(), seen.schema(), seen.name(), relation.definition());
  }

  /**
   * Inside a view, only the columns that existed when it was made, as they were called. They come
   * first.
   */
  List<Definition.TableColumn> visible(Relation relation, List<Definition.TableColumn> columns) {
    Definition.Dependency seen = seen(relation);
    return seen == null
        ? columns
        : columns.stream()
            .filter(column -> seen.columns().containsKey(column.id()))
            .map(column -> column.withName(requireNonNull(seen.columns().get(column.id()))))
            .toList();
  }

  Gaps gaps(Relation relation, List<Definition.TableColumn> visible) {
    Definition.Dependency seen = seen(relation);
    return seen == null ? Gaps.NONE : Gaps.ofRelation(seen.columns().keySet(), visible);
  }

  Namespace namespace() {
    return namespace;
  }

  /** A view may be older than its database's name. */
  @Nullable String database() {
    return inView() ? null : namespace.database();
  }

  boolean inView() {
    return !openViews.isEmpty();
  }

  /** Whether the text at hand may be that of a stored view from before needs were recorded. */
  boolean inOlderView() {
    return inView()
        && openViews.getLast().id() >= ObjectIds.FIRST_STORED
        && ViewNeeds.areMissing(seenByView());
  }

  /** The relation that the statement reads, and whose row type this is. */
  @Nullable Relation relationOf(SqlType type) {
    return type.named() instanceof NamedType.Row row ? dependencies.get(row.entryId()) : null;
  }

  void dependOn(Relation relation) {
    dependencies.put(relation.id(), relation);
    note(found -> found.name(relation));
  }

  void report(ViewNeeds found) {
    needs = found;
  }

  /** Does nothing unless the needs of the view whose own text is being bound are asked for. */
  void note(Consumer<ViewNeeds> fact) {
    if (needs != null && openViews.size() == 1) {
      fact.accept(needs);
    }
  }

  void report(ViewNames found) {
    names = found;
  }

  /** As {@link #note}, for what the text's names stand for. */
  void noteName(Consumer<ViewNames> fact) {
    if (names != null && openViews.size() == 1) {
      fact.accept(names);
    }
  }

  /** Notes that a text names these, by themselves or with a star. */
  List<Field> named(List<Field> fields) {
    note(found -> fields.forEach(field -> found.name(field.value())));
    return fields;
  }

  void need(Relation relation, Privilege privilege) {
    long own = inDefault || namespace.isAlias(relation) ? Use.UNNAMED : 0;
    uses.add(
        new Use(relation.id(), openViews.isEmpty() ? own : openViews.getLast().id(), privilege));
  }

  /** Binds a column's stored default. */
  Expr asDefault(Supplier<Expr> value) {
    inDefault = true;
    Expr bound = value.get();
    inDefault = false;
    return bound;
  }

  /** Binds the default of an identity column, whose sequence anyone who may insert can use. */
  Expr withoutPrivileges(Supplier<Expr> value) {
    Set<Use> before = Set.copyOf(uses);
    Expr bound = value.get();
    uses.retainAll(before);
    return bound;
  }

  /** Binds a view's query under its own search path and its owner's privileges. */
  <T> T insideView(Relation view, Supplier<T> query) {
    if (openViews.stream().anyMatch(open -> open.id() == view.id())) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "infinite recursion detected in rules for relation \"" + view.name() + '"');
    }
    openViews.addLast(view);
    T bound = query.get();
    openViews.removeLast();
    return bound;
  }

  /** The one slot that all reads of a relation share. */
  int forReading(Relation relation, Supplier<Source> source) {
    return readSlots.computeIfAbsent(relation.id(), _ -> add(relation, source.get()));
  }

  int add(Relation relation, Source source) {
    sources.add(source);
    relations.add(relation);
    return sources.size() - 1;
  }

  /** Fills in a slot that had to be numbered before all of its columns were known. */
  void replace(int slot, Source source) {
    sources.set(slot, source);
  }

  static Source stored(Source.Role role, Definition.Table table) {
    List<String> names = new ArrayList<>();
    List<SqlType> types = new ArrayList<>();
    for (Definition.TableColumn column : table.columns()) {
      names.add(column.name());
      types.add(column.type());
    }
    names.addAll(List.of(ROW_ID, STAMP));
    types.addAll(List.of(SqlType.INT8, SqlType.INT8));
    return new Source(role, List.copyOf(names), List.copyOf(types), primaryKey(table));
  }

  static Source keyless(Source.Role role, List<Column> columns) {
    return new Source(
        role, columns.stream().map(Column::name).toList(), Plans.types(columns), List.of());
  }

  /** The places of the primary key's columns among the table's. */
  static List<Integer> primaryKey(Definition.Table table) {
    return placesOf(table.primaryKey(), table);
  }

  static List<Integer> placesOf(Definition.@Nullable Key key, Definition.Table table) {
    if (key == null) {
      return List.of();
    }
    List<Integer> ids = table.columns().stream().map(Definition.TableColumn::id).toList();
    return key.columnIds().stream().map(ids::indexOf).toList();
  }

  /** A scan of a slot's first columns. */
  static Plan scan(int slot, List<Column> columns) {
    return new Plan.Scan(
        slot, IntStream.range(0, columns.size()).boxed().toList(), List.copyOf(columns));
  }

  List<Source> sources() {
    return List.copyOf(sources);
  }

  List<Relation> relations() {
    return List.copyOf(relations);
  }

  List<Relation> dependencies() {
    return List.copyOf(dependencies.values());
  }

  List<Use> uses() {
    return List.copyOf(uses);
  }
}
