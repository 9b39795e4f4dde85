package turntable.proxy.planning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.sql.bind.RowExpression;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Folding;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredTree;
import turntable.sql.type.Environment;
import turntable.sql.type.Types;

/**
 * For a role that may not call a function of a table's indexes. It may write only rows that would
 * not have that computed, so its writes pass through the proxy, as under a trigger.
 */
public final class IndexRights {
  /**
   * {@code condition} has the row's columns as its parameters, and tells if it comes to the call.
   */
  private record Barred(Item function, Expr condition) {}

  private final Rights rights;
  private final Definition.Table table;
  private final List<Barred> barred;
  private final BitSet indexed = new BitSet();

  private IndexRights(Rights rights, Definition.Table table, List<Barred> barred) {
    this.rights = rights;
    this.table = table;
    this.barred = barred;
    table.allIndexes().forEach(this::noteColumnsOf);
  }

  /** Null if the role has all that it could need. */
  public static @Nullable IndexRights lackedFor(Relation target, Rights rights) {
    if (!(target.definition() instanceof Definition.Table table)) {
      return null;
    }
    List<Barred> barred = new ArrayList<>();
    table
        .allIndexes()
        .forEach(index -> {
          StoredTree where = index.where();
          for (StoredTree tree : index.calls()) {
            tree.routines()
                .flatMap(id -> Stream.ofNullable(rights.entries().byId(id)))
                .filter(function -> !rights.allows(function, Privilege.EXECUTE))
                .forEach(function ->
                    barred.add(
                        new Barred(
                            function,
                            where == null || where.equals(tree)
                                ? Exprs.TRUE
                                : overParameters(where, table))));
          }
        });
    return barred.isEmpty() ? null : new IndexRights(rights, table, barred);
  }

  private static Expr overParameters(StoredTree condition, Definition.Table table) {
    return Exprs.rewrite(
        RowExpression.overPlaces(condition, true, table),
        node ->
            node instanceof Expr.Reference(Column column)
                ? new Expr.Parameter(column.id(), column.type())
                : node);
  }

  private void noteColumnsOf(Definition.Index index) {
    for (int place = 0; place < table.columns().size(); place++) {
      Definition.TableColumn column = table.columns().get(place);
      if (index.included().contains(column.name())
          || index.parts().stream().anyMatch(part -> part.columnId() == column.id())) {
        indexed.set(place);
      }
    }
    index
        .trees()
        .forEach(tree ->
            Exprs.forEachFreeColumn(
                RowExpression.overPlaces(tree, false, table), column -> indexed.set(column.id())));
  }

  /** An update that changes no indexed column makes no entry in PostgreSQL's indexes. */
  public void requireFor(
      @Nullable Object @Nullable [] before, @Nullable Object[] row, Environment environment) {
    if (before != null
        && indexed.stream()
            .allMatch(place -> Arrays.equals(image(before, place), image(row, place)))) {
      return;
    }
    for (Barred each : barred) {
      if (Boolean.TRUE.equals(
          Folding.evaluate(each.condition(), Arrays.asList(row), environment))) {
        rights.require(each.function(), Privilege.EXECUTE);
      }
    }
  }

  private byte @Nullable [] image(@Nullable Object[] row, int place) {
    Object value = row[place];
    return value == null ? null : Types.codec(table.columns().get(place).type()).toBinary(value);
  }
}
