package turntable.sql.bind;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.BoundStatement.Use;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.Source;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;
import turntable.sql.schema.MissingRelations;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredTree;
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
  private @Nullable Resolution resolution;

  private boolean inDefault;
  private boolean inCheck;
  private boolean inBody;

  Slots(Namespace namespace) {
    this.namespace = namespace;
  }

  boolean isDivided(Relation partition) {
    return namespace.isDivided(partition);
  }

  Relation find(QualifiedName name) {
    Relation relation = findOrNull(name);
    if (relation == null) {
      throw MissingRelations.error(name).at(name.position());
    }
    if (name.only()
        && (relation.definition() instanceof Definition.Table table
            ? table.isPartitioned()
            : namespace.isDivided(relation))) {
      throw SqlException.unsupported("ONLY with a partitioned table");
    }
    return relation;
  }

  /** A name without an id means what it does to the session, even inside a view. */
  @Nullable Relation findOrNull(QualifiedName name) {
    for (String schema : name.schema() != null ? List.of(name.schema()) : namespace.searchPath()) {
      Relation relation =
          name.id() != 0 ? namespace.find(name.id()) : namespace.find(schema, name.name());
      if (relation != null && !(relation.definition() instanceof Definition.Type)) {
        if (relation.definition() instanceof Definition.Composite) {
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, '"' + relation.name() + "\" is a composite type");
        }
        dependOn(relation);
        return relation;
      }
    }
    return null;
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

  /** Whether the syntax at hand is that of a view whose stated collations do not count. */
  boolean inOlderView() {
    return inView() && !((Definition.View) openViews.getLast().definition()).hasSureCollations();
  }

  /** The relation whose row type this is. */
  @Nullable Relation relationOf(SqlType type) {
    if (!(type.named() instanceof NamedType.Row row)) {
      return null;
    }
    Relation read = dependencies.get(row.entryId());
    Relation named = read != null ? read : namespace.find(row.entryId());
    if (read == null && named != null) {
      dependOn(named);
    }
    return named;
  }

  void dependOn(Relation relation) {
    Relation former = dependencies.put(relation.id(), relation);
    if (former != null && former.definition().getClass() != relation.definition().getClass()) {
      // A refresh has a materialized view's query under the id of its rows, which it may also read.
      dependencies.put(~relation.id(), former);
    }
  }

  /** A stored tree has no positions, and names its routines by id. */
  boolean mayBeRoutine(QualifiedName function) {
    return !inView() && (function.position() != 0 || resolution != null || inBody);
  }

  void report(Resolution found) {
    resolution = found;
  }

  boolean isResolving() {
    return resolution != null;
  }

  /** Does nothing unless the syntax at hand is being resolved for a definition. */
  void note(Consumer<Resolution> fact) {
    if (resolution != null && openViews.isEmpty()) {
      fact.accept(resolution);
    }
  }

  void need(Relation relation, Privilege privilege) {
    long own = inDefault || namespace.isAlias(relation) ? Use.UNNAMED : 0;
    uses.add(
        new Use(relation.id(), openViews.isEmpty() ? own : openViews.getLast().id(), privilege));
    if (privilege == Privilege.INSERT || privilege == Privilege.UPDATE) {
      needIndexedCalls(relation, privilege == Privilege.INSERT);
    }
  }

  /** It is the caller who needs the right, even inside a view. */
  void needToCall(Relation routine, boolean named) {
    uses.add(
        new Use(routine.id(), named ? 0 : inCheck ? Use.OF_CHECK : Use.UNNAMED, Privilege.EXECUTE));
  }

  /** An index holds only a copy of a function's body, but a write needs the right to call it. */
  private void needIndexedCalls(Relation written, boolean inserts) {
    if (written.definition() instanceof Definition.Table table) {
      for (Definition.Index index : table.callingIndexes()) {
        for (StoredTree tree : index.calls()) {
          boolean always = inserts && (index.where() == null || tree.equals(index.where()));
          tree.routines()
              .forEach(id ->
                  uses.add(new Use(id, always ? Use.UNNAMED : Use.OF_INDEX, Privilege.EXECUTE)));
        }
      }
    }
  }

  /** Binds one of the checks of a write's table. */
  Expr asCheck(Supplier<Expr> condition) {
    inCheck = true;
    Expr bound = condition.get();
    inCheck = false;
    return bound;
  }

  /** Binds a column's stored default, whose stable functions too are called for each row. */
  Expr asDefault(Supplier<Expr> value) {
    inDefault = true;
    Expr bound = RoutineCall.inTurn(value.get());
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

  /** Binds a view's query under its owner's privileges. */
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

  /** Binds the body of a function, which means the same wherever it is called. */
  <T> T asBody(Supplier<T> body) {
    List<Relation> open = List.copyOf(openViews);
    openViews.clear();
    inBody = true;
    try {
      return body.get();
    } finally {
      inBody = false;
      openViews.addAll(open);
    }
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
