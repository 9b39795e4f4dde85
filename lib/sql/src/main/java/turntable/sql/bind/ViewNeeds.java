package turntable.sql.bind;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;

/**
 * What a view's own text names, which is all that keeps it from outliving a drop. As in PostgreSQL,
 * a column counts even if no answer rests on it, and a whole row names no column.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
public final class ViewNeeds {
  private record Source(long relationId, int columnId) {}

  private final Map<Long, Set<Integer>> named = new HashMap<>();
  private final Set<Long> groupedByKey = new HashSet<>();
  private final Map<Expr, Source> sources = new HashMap<>();

  private ViewNeeds() {}

  /**
   * A view's dependencies, each with its needs. A list that lacks them may also hold what other
   * views once read, so the text is bound to tell. That throws if the view no longer works.
   */
  public static List<Definition.Dependency> of(Relation view, Namespace namespace) {
    List<Definition.Dependency> listed = ((Definition.View) view.definition()).dependencies();
    if (listed.stream().allMatch(read -> read.needs() != null)) {
      return listed;
    }
    ViewNeeds found = new ViewNeeds();
    Binding.run(
        namespace.forObjectIn(view.schema()),
        List.of(),
        scope -> {
          found.sources.clear();
          scope.binding().slots().report(found);
          return scope.binding().read(FromBinder.viewQuery(view, scope.binding()));
        });
    return listed.stream()
        .filter(read -> found.named.containsKey(read.id()))
        .map(read ->
            read.with(
                new Definition.Needs(
                    List.copyOf(found.columnsOf(read.id())),
                    found.groupedByKey.contains(read.id()))))
        .toList();
  }

  /** Whether a stored view is from before needs were recorded. */
  public static boolean areMissing(List<Definition.Dependency> listed) {
    return listed.isEmpty() || listed.stream().anyMatch(read -> read.needs() == null);
  }

  /** Whether a system view has gained a column since then, which such a view does not see. */
  public static boolean isNewer(String schema, String systemView, String column) {
    return schema.equals("turntable")
        && systemView.equals("routes")
        && column.equals("merge_increments");
  }

  private Set<Integer> columnsOf(long relationId) {
    return named.computeIfAbsent(relationId, _ -> new TreeSet<>());
  }

  void name(Relation relation) {
    columnsOf(relation.id());
  }

  /** Says which values stand for a relation's columns. */
  void offer(Relation relation, List<Definition.TableColumn> columns, List<Expr> values) {
    for (int i = 0; i < columns.size(); i++) {
      sources.put(values.get(i), new Source(relation.id(), columns.get(i).id()));
    }
  }

  void name(Expr value) {
    if (sources.get(value) instanceof Source from) {
      columnsOf(from.relationId()).add(from.columnId());
    }
  }

  /** The column is selected without being grouped by, which its table's primary key allows. */
  void determine(Column column) {
    if (sources.get(new Expr.Reference(column)) instanceof Source from) {
      groupedByKey.add(from.relationId());
    }
  }
}
