package turntable.dialectb;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.SlotColumns;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Source;
import turntable.sql.type.SqlType;

/** What the binders of one query share: the slots, the parameters and the supply of ids. */
final class Compilation {
  private final List<Source> sources;
  private final List<SqlType> parameters;
  private int lastId;

  Compilation(List<Source> sources, List<SqlType> parameters) {
    this.sources = sources;
    this.parameters = parameters;
  }

  int newId() {
    return ++lastId;
  }

  Column newColumn(SqlType type) {
    return new Column(newId(), "c", type);
  }

  List<Column> newColumns(List<SparkType> types) {
    return types.stream().map(type -> newColumn(type.inMemory())).toList();
  }

  /** Reads the table {@code tN}, which is slot N. */
  Rows scan(String table) {
    int slot = number(table, 't', sources.size(), SqlState.UNDEFINED_TABLE);
    Source source = sources.get(slot);
    List<Integer> fields = IntStream.range(0, source.types().size()).boxed().toList();
    List<Column> output =
        fields.stream()
            .map(field -> new Column(newId(), source.names().get(field), source.types().get(field)))
            .toList();
    return Rows.of(
        new Plan.Scan(slot, fields, output),
        fields.stream().map(field -> SlotColumns.name(source, field)).toList(),
        source.types().stream().map(SparkType::stored).toList());
  }

  Typed parameter(String name) {
    int index = number(name, 'p', parameters.size(), SqlState.UNDEFINED_PARAMETER);
    return new Typed(
        new Expr.Parameter(index, parameters.get(index)),
        SparkType.computed(parameters.get(index)));
  }

  private static int number(String name, char prefix, int count, SqlState ifMissing) {
    try {
      if (name.indexOf(prefix) == 0) {
        return Objects.checkIndex(Integer.parseInt(name.substring(1)), count);
      }
    } catch (NumberFormatException | IndexOutOfBoundsException _) {
      // Reported below, as any other unknown name is.
    }
    throw new SqlException(ifMissing, "engine B: " + name + " does not exist");
  }
}
