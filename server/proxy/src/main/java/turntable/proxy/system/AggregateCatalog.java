package turntable.proxy.system;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.QualifiedName;

/** pg_aggregate, which lists only the aggregates that users have made. */
final class AggregateCatalog {
  private record Row(Item item, Routine.Aggregate aggregate) {}

  private AggregateCatalog() {}

  static Contents<?> contents() {
    return new Contents<>(Contents.FEW, AggregateCatalog::rows)
        .with("aggfnoid", row -> row.item().id())
        .constant("aggkind", 'n')
        .with(
            "aggtransfn",
            row -> oidOf(row.aggregate().transition(), row, row.item().routine().signature()))
        .with("aggfinalfn", row -> oidOf(row.aggregate().finish(), row, List.of()))
        .constant("aggfinalmodify aggmfinalmodify", 'r')
        .with("aggtranstype", row -> row.aggregate().state())
        .with("agginitval", row -> row.aggregate().initial());
  }

  private static Stream<Row> rows(Seek seek) {
    return new StoredRoutines(seek.directory())
        .all()
        .flatMap(item ->
            Stream.ofNullable(item.routine().aggregate())
                .map(aggregate -> new Row(item, aggregate)));
  }

  /**
   * Of the built-in functions of one name, it is that with the same types, or else with as many.
   */
  private static long oidOf(@Nullable StoredTree function, Row row, List<Long> inputs) {
    if (function == null) {
      return 0;
    }
    QualifiedName name = ((Expression.FunctionCall) function.expression()).name();
    String types =
        Stream.concat(Stream.of(row.aggregate().state()), inputs.stream())
            .map(String::valueOf)
            .collect(Collectors.joining(" "));
    return BuiltInFunctions.named(name.name()).stream()
        .filter(each -> each.number("pronargs") == inputs.size() + 1L)
        .max(Comparator.comparing(each -> each.text("proargtypes").equals(types)))
        .map(BuiltIns.Row::id)
        .orElse(name.id());
  }
}
