package turntable.dialectb;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Spark's functions on arrays of structs, which hold the state of a recursive UNION. */
final class StructArrays {
  private static final TypeCodec RECORDS = Types.codec(SqlType.of(TypeKind.RECORD));

  /** A struct under SQL's equality, by which NULL equals NULL and 1.0 equals 1.00. */
  private record Key(Object struct) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && RECORDS.compare(struct, key.struct) == 0;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(RECORDS.hash(struct));
    }
  }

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
              a -> Stream.concat(((List<?>) a[0]).stream(), ((List<?>) a[1]).stream()).toList());
      case "array_distinct/1" ->
          Calls.strict(
              name, arguments, type, Intrinsic.NONE, a -> except((List<?>) a[0], List.of()));
      case "array_except/2" ->
          Calls.strict(
              name, arguments, type, Intrinsic.NONE, a -> except((List<?>) a[0], (List<?>) a[1]));
      default -> throw Coercions.unknownFunction(name, operands);
    };
  }

  private static List<Object> except(List<?> kept, List<?> removed) {
    Set<Key> keys = new LinkedHashSet<>();
    kept.forEach(struct -> keys.add(new Key(struct)));
    removed.forEach(struct -> keys.remove(new Key(struct)));
    return keys.stream().map(Key::struct).toList();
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
