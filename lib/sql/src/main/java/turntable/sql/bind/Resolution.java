package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.Expression.FieldId;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Outline;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Spelling;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.SqlType;

/** What the binder finds the names and stars of one tree to mean. Nodes are known by identity. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class Resolution {
  /** {@code value} is given the node that it stands for, with its children resolved. */
  private record Part(String name, UnaryOperator<Expression> value) {}

  private final IdentityHashMap<Object, Object> twins = new IdentityHashMap<>();
  private final IdentityHashMap<Object, UnaryOperator<Object>> changes = new IdentityHashMap<>();
  private final IdentityHashMap<Object, List<Part>> stars = new IdentityHashMap<>();
  private final Map<Long, Set<Integer>> columnsNamed = new LinkedHashMap<>();
  private final Map<Expr, Long> relationsOfValues = new HashMap<>();
  private final Set<Long> groupedByKey = new HashSet<>();
  private final MadeRows madeRows = new MadeRows(this::twin);

  MadeRows madeRows() {
    return madeRows;
  }

  /** The binder has taken one expression for another of the same spelling, and skips it. */
  void same(Expression skipped, Expression bound) {
    Iterator<Object> parts = Spelling.parts(bound).iterator();
    Spelling.parts(skipped).forEach(part -> twins.put(part, twin(parts.next())));
  }

  /** The node that was bound in this one's place, which is nearly always itself. */
  Object twin(Object node) {
    return twins.getOrDefault(node, node);
  }

  void column(Expression written, Field column) {
    ColumnId id = use(column);
    changes.put(written, _ -> id);
  }

  void routine(QualifiedName written, Relation routine) {
    columnsOf(routine.id());
    // Its name is only the label of its column.
    changes.put(written, _ -> new QualifiedName("", written.name(), 0, false, routine.id()));
  }

  /** Writes out the implicit casts of a call's arguments at these places. */
  void casts(Expression.FunctionCall written, Map<Integer, SqlType> types) {
    changes.put(
        written,
        copy -> {
          Expression.FunctionCall call = (Expression.FunctionCall) copy;
          List<Expression> arguments = new ArrayList<>(call.arguments());
          types.forEach((place, type) ->
              arguments.set(
                  place, Expression.NamedArgument.cast(arguments.get(place), TypeName.of(type))));
          return call.with(call.name(), List.copyOf(arguments));
        });
  }

  /** For a cast that is written as a call. */
  void cast(Expression.FunctionCall written, SqlType type) {
    changes.put(written, copy -> new Expression.Cast(rowOf(copy), TypeName.of(type), 0));
  }

  void wholeRow(Expression written, Range range) {
    ColumnId id = whole(range);
    if (written instanceof Expression.Cast cast) {
      changes.put(cast.type(), UnaryOperator.identity());
    }
    changes.put(written, _ -> id);
  }

  private ColumnId whole(Range range) {
    return range.wholeRow().scalar()
        ? use(range.fields().getFirst())
        : new ColumnId(range.number(), ColumnId.WHOLE, 0);
  }

  /** For {@code range.name}, where the name is a function's. */
  void call(Expression.ColumnName written, Range range) {
    ColumnId row = whole(range);
    changes.put(written, _ -> call(written.parts().getLast(), row));
  }

  /** For {@code (value).name}, where the name is a function's. */
  void call(Expression.FieldOf written) {
    changes.put(written, copy -> call(requireNonNull(written.field()), rowOf(copy)));
  }

  private static Expression call(String name, Expression argument) {
    return Expression.FunctionCall.of(name, List.of(argument), 0);
  }

  /** For {@code (row).name} or {@code name(row)}. */
  void field(Expression written, Field field) {
    Part part = fieldOfRow(field);
    changes.put(written, copy -> part.value().apply((Expression) copy));
  }

  /** A definition's own row has no relation that could give a field an id, so it is a column. */
  void field(Expression.FunctionCall written, Field field, @Nullable Range range) {
    if (range != null && range.number() == ColumnId.OWN_ROW && !range.wholeRow().scalar()) {
      column(written, requireNonNull(range.find(field.name(), 0)));
    } else {
      field(written, field);
    }
  }

  private Part fieldOfRow(Field field) {
    int column = use(field).column();
    long relation = requireNonNull(field.label()).relation();
    return new Part(field.name(), copy -> new FieldId(rowOf(copy), column, field.name(), relation));
  }

  private static Expression rowOf(Object access) {
    return access instanceof Expression.FieldOf field
        ? field.row()
        : ((Expression.FunctionCall) access).arguments().getFirst();
  }

  void star(Expression written, List<Field> columns) {
    stars.put(
        written,
        columns.stream()
            .map(column -> {
              ColumnId id = use(column);
              return new Part(column.name(), _ -> id);
            })
            .toList());
  }

  void starOfRow(Expression.FieldOf written, List<Field> fields) {
    stars.put(written, fields.stream().map(this::fieldOfRow).toList());
  }

  void item(Query.Item written, String name) {
    changes.put(written, copy -> new Query.Item(((Query.Item) copy).value(), name));
  }

  /** For a key that names an item of the select list, which is counted from zero. */
  void key(Expression written, int item) {
    changes.put(
        written,
        _ -> new Expression.Literal(Expression.LiteralKind.NUMBER, Integer.toString(item + 1), 0));
  }

  /** The system's relations keep their names, since their ids may differ in another release. */
  void relation(QualifiedName written, Relation relation) {
    columnsOf(relation.id());
    changes.put(
        written,
        _ ->
            relation.definition() instanceof Definition.SystemView
                ? new QualifiedName(relation.schema(), relation.name(), 0)
                : QualifiedName.ofId(relation.id(), written.only()));
  }

  /** {@code columns} are the item's own, before its alias names them. */
  void range(FromItem written, Range range, List<Field> columns) {
    boolean stored =
        written instanceof FromItem.Named
            && columns.stream().anyMatch(column -> requireNonNull(column.label()).relation() != 0);
    if (stored) {
      columns.forEach(column ->
          relationsOfValues.put(column.value(), requireNonNull(column.label()).relation()));
    }
    FromItem.Alias alias =
        written.alias() == null && written instanceof FromItem.FunctionRows
            ? new FromItem.Alias(requireNonNull(range.name()), List.of())
            : written.alias();
    Outline outline =
        new Outline(
            range.number(),
            labels(
                stored ? columns.subList(0, alias == null ? 0 : alias.columns().size()) : columns),
            List.of(),
            (requireNonNull(written.outline()).wholeRecords() || spreadsNothing(written, columns))
                && columns.stream()
                    .anyMatch(column -> CompositeBinder.isRecord(column.value().type())));
    changes.put(written, copy -> ((FromItem) copy).with(alias, outline));
  }

  /**
   * The last release would spread a row among a function's outputs, unless the outline forbids it.
   */
  private static boolean spreadsNothing(FromItem item, List<Field> columns) {
    return item instanceof FromItem.FunctionRows
        && columns.size() > 1
        && labels(columns).stream().allMatch(label -> label.relation() == 0);
  }

  /** {@code pairs} has the two sides of each of the first columns. A natural join gets its list. */
  void join(FromItem.Joined written, List<Field> columns, List<List<Field>> pairs) {
    Outline outline =
        new Outline(
            requireNonNull(written.outline()).number(),
            labels(written.alias() == null ? List.of() : columns),
            pairs.stream().map(pair -> pair.stream().map(this::use).toList()).toList(),
            false);
    List<String> using = columns.stream().limit(pairs.size()).map(Field::name).toList();
    changes.put(
        written,
        copy -> {
          FromItem.Joined join = (FromItem.Joined) copy;
          return new FromItem.Joined(
              join.kind(),
              join.left(),
              join.right(),
              false,
              using,
              join.usingAlias(),
              join.on(),
              join.alias(),
              outline);
        });
  }

  private static List<Outline.Label> labels(List<Field> columns) {
    return columns.stream()
        .map(column ->
            new Outline.Label(
                column.id(), column.name(), requireNonNull(column.label()).relation()))
        .toList();
  }

  /** The column is selected without being grouped by, which its table's primary key allows. */
  void determine(Column column) {
    if (relationsOfValues.get(new Expr.Reference(column)) instanceof Long relation) {
      groupedByKey.add(relation);
    }
  }

  private ColumnId use(Field column) {
    Outline.Label label = requireNonNull(column.label());
    if (label.relation() != 0) {
      columnsOf(label.relation()).add(label.id().column());
    }
    return label.id();
  }

  private Set<Integer> columnsOf(long relationId) {
    return columnsNamed.computeIfAbsent(relationId, _ -> new TreeSet<>());
  }

  /**
   * As in PostgreSQL, a column counts even if no answer rests on it, and a whole row names no
   * column.
   */
  List<Definition.Dependency> dependencies() {
    return columnsNamed.entrySet().stream()
        .map(each ->
            new Definition.Dependency(
                each.getKey(),
                new Definition.Needs(
                    List.copyOf(each.getValue()), groupedByKey.contains(each.getKey()))))
        .toList();
  }

  boolean knows(Object node) {
    return changes.containsKey(twin(node));
  }

  /** For {@link Nodes#map}. */
  Object apply(Object node, Object copy) {
    if (!(node instanceof List<?> written && copy instanceof List<?> copies)) {
      return changes.getOrDefault(twin(node), UnaryOperator.identity()).apply(copy);
    }
    List<Object> expanded = new ArrayList<>();
    for (int i = 0; i < written.size(); i++) {
      Object each = copies.get(i);
      if (stars.get(twin(valueOf(written.get(i)))) instanceof List<Part> parts) {
        for (Part part : parts) {
          Expression value = part.value().apply((Expression) valueOf(each));
          expanded.add(each instanceof Query.Item ? new Query.Item(value, part.name()) : value);
        }
      } else {
        expanded.add(each);
      }
    }
    return List.copyOf(expanded);
  }

  private static Object valueOf(Object element) {
    return element instanceof Query.Item item ? item.value() : element;
  }
}
