package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.schema.Definition;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * Conversions to a composite type, to the row type of a table or a view, and to arrays of those.
 */
final class RowCasts {
  /** For a text, or a record whose fields only its value tells. */
  private record AtRunTime(SqlType from, SqlType to) implements ScalarFunction.ProxyBody {
    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
      return Assignments.convert(arguments[0], from, to, environment);
    }
  }

  private RowCasts() {}

  /** Null if the context allows no such conversion. */
  static @Nullable Expr attempt(Binding binding, Expr value, SqlType type, Casts.Context context) {
    if (Casts.find(value.type(), type, context) == null) {
      return null;
    }
    if (value instanceof Expr.Constant constant && constant.value() == null) {
      return Coercions.nullOf(type);
    }
    if (value instanceof Expr.Parameter parameter && Coercions.isUntyped(value)) {
      return relabelled(binding, binding.parameters().infer(parameter.index(), type), type);
    }
    binding.slots().note(found -> found.madeRows().noteConversion(value, type));
    if (value instanceof Expr.Call(var function, var parts)) {
      if (Functions.isRow(function)) {
        return fieldByField(binding, parts, type, context);
      }
      if (function.name().equals("array")) {
        return CallBinder.scalar(
            binding,
            "array",
            Exprs.map(
                parts,
                part ->
                    Coercions.convert(
                        binding, part, part.type().array() ? type : type.element(), context)));
      }
    }
    return binding.call(
        new ScalarFunction(
            "to row type",
            List.of(value.type()),
            type,
            ScalarFunction.Volatility.SESSION,
            true,
            ScalarFunction.Intrinsic.NONE,
            new AtRunTime(value.type(), type)),
        List.of(value));
  }

  /** For a value that is known to have the type's fields. */
  static Expr relabelled(Binding binding, Expr value, SqlType type) {
    return binding.call(
        requireNonNull(Casts.find(value.type(), type, Casts.Context.IMPLICIT)), List.of(value));
  }

  private static Expr fieldByField(
      Binding binding, List<Expr> values, SqlType type, Casts.Context context) {
    List<Definition.TableColumn> columns =
        requireNonNull(binding.slots().relationOf(type)).definition().columns();
    requireWidth(values.size(), columns.size(), type);
    List<Field> fields = new ArrayList<>();
    for (Definition.TableColumn column : columns) {
      Expr value = binding.asWritten(values.get(fields.size()));
      Expr converted = Coercions.attempt(binding, value, column.type(), context);
      if (converted == null) {
        throw cannotCast(
            type,
            "Cannot cast type %s to %s in column %d."
                .formatted(
                    Coercions.name(value.type()),
                    Coercions.name(column.type()),
                    fields.size() + 1));
      }
      fields.add(new Field(column.name(), converted));
    }
    return binding.row(fields, type);
  }

  static void requireWidth(int given, int wanted, SqlType type) {
    if (given != wanted) {
      throw cannotCast(type, "Input has too " + (given < wanted ? "few" : "many") + " columns.");
    }
  }

  private static SqlException cannotCast(SqlType type, String detail) {
    return new SqlException(
            SqlState.CANNOT_COERCE, "cannot cast type record to " + Coercions.name(type))
        .with('D', detail);
  }
}
