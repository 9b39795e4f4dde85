package turntable.proxy.dispatch.readset;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.RowRegion;
import turntable.sql.plan.ChangedColumns;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** The look-ups that a writer makes by itself, to see whether a new row's keys are taken. */
final class KeyProbes {
  private final Program.Write<Plan> write;
  private final List<Source> sources;
  private final Definition.Table table;
  private final Conditions none;

  KeyProbes(
      Program.Write<Plan> write, List<Source> sources, Definition.Table table, Conditions none) {
    this.sources = sources;
    this.write = write;
    this.table = table;
    this.none = none;
  }

  Stream<RowRegion> ofAllKeys() {
    return Stream.concat(
        keys().filter(this::mayGain).flatMap(this::regionsOf),
        keys()
            .filter(this::isSetOnConflict)
            .map(key -> new RowRegion(List.of(), Set.copyOf(key.columnIds()))));
  }

  /** DO UPDATE can give a row a key that is in none of the proposed rows. */
  private boolean isSetOnConflict(Definition.Key key) {
    Plan update = write.onConflict() == null ? null : write.onConflict().update();
    return update != null
        && !ChangedColumns.keeps(
            update,
            slot -> sources.get(slot).role() == Source.Role.CONFLICTS,
            table,
            placesOf(key));
  }

  /** Those that may have made DO NOTHING pass over a row, if the write changed so many. */
  Stream<RowRegion> ofSkippedRows(long changed) {
    Program.OnConflict<Plan> onConflict = write.onConflict();
    Plan.Values values = values();
    if (onConflict == null
        || onConflict.update() != null
        || (values != null && !write.enclosed() && values.rows().size() == changed)) {
      return Stream.empty();
    }
    List<Integer> arbiter = onConflict.arbiter();
    return keys()
        .filter(key ->
            arbiter == null
                || (key.computed() == null
                    ? arbiter.containsAll(key.columnIds())
                    : arbiter.contains(~table.uniqueKeys().indexOf(key))))
        .flatMap(this::regionsOf);
  }

  private Stream<Definition.Key> keys() {
    return Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream());
  }

  private boolean mayGain(Definition.Key key) {
    return ChangedColumns.mayGain(write, table, placesOf(key));
  }

  private List<Integer> placesOf(Definition.Key key) {
    return key.columnIds().stream().map(this::placeOf).toList();
  }

  private int placeOf(int columnId) {
    return table.columns().indexOf(table.column(columnId));
  }

  /** The rows of an INSERT that makes one of each, or null. */
  private Plan.@Nullable Values values() {
    Plan rows = write.changes();
    while (rows instanceof Plan.Project project) {
      rows = project.input();
    }
    return write.command() == Program.Command.INSERT && rows instanceof Plan.Values values
        ? values
        : null;
  }

  private Stream<RowRegion> regionsOf(Definition.Key key) {
    boolean readsRow = write.onConflict() != null && write.onConflict().update() != null;
    Set<Integer> columnIds = readsRow ? Set.of(RowRegion.STAMP) : Set.copyOf(key.columnIds());
    Plan.Values values = values();
    return values == null || key.computed() != null
        ? Stream.of(new RowRegion(List.of(), columnIds))
        : values.rows().stream().map(row -> new RowRegion(termsOf(key, row), columnIds));
  }

  private List<RowRegion.Term> termsOf(Definition.Key key, List<Expr> row) {
    Map<Integer, Expr> outputs = outputsOf(write.changes(), row);
    List<RowRegion.Term> terms = new ArrayList<>();
    for (int id : key.columnIds()) {
      Column column =
          write.changes().output().get(ChangedColumns.firstOfNewRow(table) + placeOf(id));
      SqlType type = table.column(id).type();
      TypeKind family = RowRegion.familyOf(type);
      Object value = none.valueOf(Objects.requireNonNull(outputs.get(column.id())));
      if (family != null && value != null && Conditions.areAlike(type, column.type())) {
        terms.add(new RowRegion.Term(id, family, Expr.Comparison.EQUAL, List.of(value)));
      }
    }
    return terms;
  }

  /** By column, what the projections make of one row of VALUES. */
  private static Map<Integer, Expr> outputsOf(Plan plan, List<Expr> row) {
    Map<Integer, Expr> outputs = new HashMap<>();
    if (plan instanceof Plan.Project project) {
      Map<Integer, Expr> inputs = outputsOf(project.input(), row);
      for (Plan.Assignment each : project.assignments()) {
        outputs.put(each.column().id(), Exprs.substitute(each.value(), inputs));
      }
    } else {
      for (int i = 0; i < row.size(); i++) {
        outputs.put(plan.output().get(i).id(), row.get(i));
      }
    }
    return outputs;
  }
}
