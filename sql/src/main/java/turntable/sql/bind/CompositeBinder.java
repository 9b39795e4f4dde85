package turntable.sql.bind;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ArrayOf;
import turntable.sql.syntax.Expression.FieldOf;
import turntable.sql.syntax.Expression.RowOf;
import turntable.sql.syntax.Expression.Slice;
import turntable.sql.syntax.Expression.Subscript;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Builds arrays and records, and takes them apart. */
final class CompositeBinder {
  private CompositeBinder() {}

  /**
   * {@code target} is the array type of a cast around the constructor, which then applies to each
   * element.
   */
  static Expr array(ArrayOf array, @Nullable SqlType target, Scope scope) {
    List<Expr> elements =
        array.elements().stream()
            .map(element ->
                target != null && element instanceof ArrayOf inner
                    ? array(inner, target, scope)
                    : scope.bind(element))
            .toList();
    boolean nested = elements.stream().anyMatch(element -> element.type().array());
    if (elements.isEmpty()) {
      if (target != null) {
        return new Expr.Constant(List.of(), target);
      }
      throw new SqlException(
              SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array")
          .with('H', "Explicitly cast to the desired type, for example ARRAY[]::integer[].");
    }
    return CallBinder.scalar(
        scope.binding(),
        "array",
        target == null
            ? Coercions.unify(scope.binding(), elements, "ARRAY")
            : Exprs.map(
                elements,
                element ->
                    Coercions.convert(
                        scope.binding(),
                        element,
                        nested ? target : target.element(),
                        Casts.Context.EXPLICIT)));
  }

  static Expr subscript(Subscript subscript, Scope scope) {
    Deque<Expression> indexes = new ArrayDeque<>();
    Expression base = subscript;
    for (; base instanceof Subscript inner; base = inner.array()) {
      indexes.addFirst(inner.index());
    }
    Expr container = subscripted(base, scope);
    if (!container.type().array()) {
      Expr path =
          CallBinder.scalar(
              scope.binding(),
              "array",
              indexes.stream().map(index -> jsonStep(index, scope)).toList());
      return ExpressionBinder.operator(scope.binding(), "#>", List.of(container, path));
    }
    return CallBinder.scalar(
        scope.binding(),
        "[]",
        Stream.concat(Stream.of(container), indexes.stream().map(index -> index(index, scope)))
            .toList());
  }

  private static Expr jsonStep(Expression index, Scope scope) {
    Expr step = scope.typed(index);
    if (Stream.of(SqlType.TEXT, SqlType.INT4)
        .allMatch(type -> Casts.find(step.type(), type, Casts.Context.IMPLICIT) == null)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "subscript type " + Coercions.name(step.type()) + " is not supported");
    }
    return Coercions.convert(scope.binding(), step, SqlType.TEXT, Casts.Context.EXPLICIT);
  }

  static Expr slice(Slice slice, Scope scope) {
    Expr array = subscripted(slice.array(), scope);
    if (!array.type().array()) {
      throw new SqlException(SqlState.DATATYPE_MISMATCH, "jsonb subscript does not support slices");
    }
    return CallBinder.scalar(
        scope.binding(),
        "[:]",
        List.of(
            array,
            slice.lower() == null ? Coercions.int4(Integer.MIN_VALUE) : index(slice.lower(), scope),
            slice.upper() == null
                ? Coercions.int4(Integer.MAX_VALUE)
                : index(slice.upper(), scope)));
  }

  private static Expr subscripted(Expression expression, Scope scope) {
    if (expression instanceof Subscript || expression instanceof Slice) {
      throw SqlException.unsupported("a slice of several dimensions");
    }
    Expr array = scope.bind(expression);
    if (array.type().array() || array.type().kind() == TypeKind.JSONB) {
      return array;
    }
    if (array.type().kind() == TypeKind.NAME) {
      throw SqlException.unsupported("a subscript on type " + Coercions.name(array.type()));
    }
    throw new SqlException(
        SqlState.DATATYPE_MISMATCH,
        "cannot subscript type "
            + Coercions.name(array.type())
            + " because it does not support subscripting");
  }

  private static Expr index(Expression index, Scope scope) {
    return scope.argument(index, SqlType.INT4, "an array subscript");
  }

  static Expr row(RowOf row, Scope scope) {
    List<Field> fields = new ArrayList<>();
    for (Expression written : row.fields()) {
      for (Field field : SelectList.expand(written, scope)) {
        fields.add(
            new Field("f" + (fields.size() + 1), Coercions.typed(scope.binding(), field.value())));
      }
    }
    return scope.binding().row(fields);
  }

  static Expr wholeRow(Range range, Binding binding) {
    Range.WholeRow whole = range.wholeRow();
    if (whole.scalar()) {
      return range.readAll().getFirst().value();
    }
    Expr row = binding.row(range.readAll());
    if (!whole.optional()) {
      return row;
    }
    if (whole.witness() == null) {
      binding.wantMarks();
      return row;
    }
    Expr optional =
        new Expr.Case(
            List.of(new Expr.When(new Expr.IsNull(whole.witness()), Coercions.nullOf(row.type()))),
            row,
            row.type());
    binding.shareFields(row, optional);
    return optional;
  }

  static Expr field(FieldOf access, Scope scope) {
    Expr row = scope.bind(access.row());
    if (access.field() == null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "row expansion via \"*\" is not supported here");
    }
    Expr value =
        Range.ofFields(null, fields(row, scope.binding())).find(access.field(), access.position());
    if (value != null) {
      return value;
    }
    throw new SqlException(
        SqlState.UNDEFINED_COLUMN,
        "could not identify column \"" + access.field() + "\" in record data type");
  }

  static List<Field> fields(Expr row, Binding binding) {
    if (row.type().kind() != TypeKind.RECORD || row.type().array()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "type " + Coercions.name(row.type()) + " is not composite");
    }
    List<Column> shape = binding.fieldsOf(row);
    if (shape == null) {
      throw SqlException.unsupported("taking apart a record whose fields are not known");
    }
    List<Field> fields = new ArrayList<>();
    for (Column column : shape) {
      int index = fields.size();
      fields.add(
          new Field(
              column.name(),
              row instanceof Expr.Call constructor
                  ? constructor.arguments().get(index)
                  : binding.call(
                      Functions.field(column.type()), List.of(row, Coercions.int4(index)))));
    }
    return fields;
  }
}
