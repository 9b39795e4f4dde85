package turntable.sql.show;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.sql.function.Functions;
import turntable.sql.parse.Identifiers;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Outline;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.type.SqlType;

/** The functions of one item of FROM, without its alias. */
record FunctionsPrinter(FromItem.FunctionRows item, ExpressionPrinter expressions) {
  String text() {
    List<Expression> calls = calls();
    String text =
        calls.size() == 1 && !namesOverload(calls.getFirst())
            ? call(calls.getFirst())
            : calls.stream().allMatch(FunctionsPrinter::isUnnest)
                ? "UNNEST("
                    + Layout.list(
                        calls,
                        call ->
                            expressions
                                .show(((Expression.FunctionCall) call).arguments().getFirst())
                                .text())
                    + ")"
                : "ROWS FROM(" + Layout.list(calls, this::call) + ")";
    boolean lateral =
        !expressions.level().ranges.isEmpty()
            && Nodes.all(ColumnId.class, calls).findAny().isPresent();
    text += item.ordinality() ? " WITH ORDINALITY" : "";
    return (lateral ? "LATERAL " : "") + (spreadsOneOfSeveralOutputs() ? spreading(text) : text);
  }

  /** Only fd38b102 stored that. Read back, the bare call would keep such a row whole. */
  private boolean spreadsOneOfSeveralOutputs() {
    return labels().stream().anyMatch(label -> label.relation() != 0)
        && calls().size() == 1
        && item.definitions().isEmpty()
        && parts() > (item.ordinality() ? 2 : 1);
  }

  private String spreading(String call) {
    Set<Integer> spread =
        labels().stream()
            .filter(label -> label.relation() != 0)
            .map(label -> label.id().part())
            .collect(Collectors.toSet());
    return "(SELECT "
        + Layout.list(
            columns(),
            column -> {
              int part = requireNonNull(column.id()).part();
              String output = "outputs.o" + part;
              return spread.contains(part)
                  ? "(" + output + ")." + Identifiers.quote(column.name())
                  : output;
            })
        + " FROM "
        + call
        + " outputs"
        + Layout.names(IntStream.range(0, parts()).mapToObj(part -> "o" + part).toList())
        + ")";
  }

  private List<Outline.Label> labels() {
    return requireNonNull(requireNonNull(item.outline()).columns());
  }

  private int parts() {
    return labels().getLast().id().part() + 1;
  }

  /** FROM takes a name of three parts only in a list of functions. */
  private boolean namesOverload(Expression value) {
    return expressions.style().mode() == Style.Mode.PORTABLE
        && value instanceof Expression.FunctionCall call
        && call.name().id() != 0;
  }

  /** Only what looks like a call can stand here, and a cast is not shown as one. */
  private String call(Expression call) {
    String text = expressions.show(call).text();
    return call instanceof Expression.FunctionCall || call instanceof Expression.SpecialForm
        ? text
        : "COALESCE(" + text + ")";
  }

  private List<Expression> calls() {
    return item.calls().stream()
        .flatMap(call ->
            isUnnest(call)
                ? ((Expression.FunctionCall) call)
                    .arguments().stream()
                        .<Expression>map(
                            array -> Expression.FunctionCall.of("unnest", List.of(array), 0))
                : Stream.of(call))
        .toList();
  }

  private static boolean isUnnest(Expression expression) {
    return expression instanceof Expression.FunctionCall call
        && call.name().id() == 0
        && call.name().name().equals("unnest");
  }

  /** A row of a relation has all the columns that the relation has now. */
  List<Slot> columns() {
    List<SqlType> types =
        expressions.style().infers() ? calls().stream().flatMap(this::types).toList() : List.of();
    List<Slot> columns = new ArrayList<>();
    int part = -1;
    for (Outline.Label label : labels()) {
      ColumnId id = label.id();
      if (label.relation() == 0) {
        // What is past the functions' values is the ordinality.
        columns.add(
            Slot.of(
                id, label.name(), id.part() < types.size() ? types.get(id.part()) : SqlType.INT8));
      } else if (id.part() != part) {
        expressions
            .level()
            .source(QualifiedName.ofId(label.relation(), false))
            .columns()
            .forEach(column ->
                columns.add(
                    Slot.of(
                        new ColumnId(id.range(), column.id(), id.part()),
                        column.name(),
                        column.type())));
      }
      part = id.part();
    }
    return columns;
  }

  private Stream<SqlType> types(Expression value) {
    if (!item.definitions().isEmpty()) {
      throw Shown.unhandled();
    }
    return value instanceof Expression.FunctionCall call
            && Functions.kind(call.name().name()) == Functions.Kind.TABLE
        ? Functions.table(call.name().name(), Style.types(expressions.show(call.arguments())))
            .columnTypes()
            .stream()
        : Stream.of(expressions.show(value).type());
  }
}
