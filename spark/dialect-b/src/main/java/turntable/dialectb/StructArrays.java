package turntable.dialectb;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.function.TableFunction;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.pack.SparkType.Struct;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;

/** Spark's functions on arrays of structs, which hold the state of a recursive UNION. */
final class StructArrays {

  private StructArrays() {}

  static Typed bind(String name, List<Typed> operands) {
    List<Expr> arguments = Typed.exprs(operands);
    if (name.equals("struct")) {
      List<SparkType> fields = operands.stream().map(Typed::type).toList();
      List<String> names = names(fields);
      List<SqlType> types = fields.stream().map(SparkType::inMemory).toList();
      return Calls.of(
          name,
          arguments,
          new Struct(fields, false),
          false,
          Intrinsic.NONE,
          (values, _) -> new RowValue(names, types, values));
    }
    if (!(Coercions.common(operands) instanceof Struct type) || !type.array()) {
      throw Coercions.unknownFunction(name, operands);
    }
    return switch (name + "/" + arguments.size()) {
      case "size/1" ->
          Calls.strict(
              name, arguments, Simple.INT, Intrinsic.NONE, a -> (long) ((List<?>) a[0]).size());
      case "concat/2" ->
          Calls.strict(
              name,
              arguments,
              type,
              Intrinsic.NONE,
              a -> GrowingArray.of((List<?>) a[0]).plus((List<?>) a[1]));
      case "array_distinct/1" ->
          Calls.strict(
              name,
              arguments,
              type,
              Intrinsic.NONE,
              a -> GrowingArray.of(List.of()).absent((List<?>) a[0]));
      case "array_except/2" ->
          Calls.strict(
              name,
              arguments,
              type,
              Intrinsic.NONE,
              a -> GrowingArray.of((List<?>) a[1]).absent((List<?>) a[0]));
      default -> throw Coercions.unknownFunction(name, operands);
    };
  }

  /** One row for each struct. */
  static Rows inline(Typed array, Compilation compilation) {
    if (!(array.type() instanceof Struct(var fields, boolean isArray)) || !isArray) {
      throw Coercions.unknownFunction("inline", List.of(array));
    }
    List<Column> output = compilation.newColumns(fields);
    TableFunction function =
        new TableFunction(
            "inline",
            List.of(array.type().inMemory()),
            names(fields),
            Plans.types(output),
            (values, _) ->
                (values[0] instanceof List<?> structs ? structs : List.of())
                    .stream()
                        .<@Nullable Object[]>map(struct -> ((RowValue) struct).toArray())
                        .iterator());
    return Rows.of(
        new Plan.FunctionScan(function, List.of(array.expr()), false, output),
        names(fields),
        fields);
  }

  private static List<String> names(List<SparkType> fields) {
    return IntStream.range(0, fields.size()).mapToObj(i -> "c" + i).toList();
  }
}
