package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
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
import turntable.sql.syntax.Expression.Dimension;
import turntable.sql.syntax.Expression.FieldId;
import turntable.sql.syntax.Expression.FieldOf;
import turntable.sql.syntax.Expression.RowOf;
import turntable.sql.syntax.Expression.Subscript;
import turntable.sql.syntax.Modification;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Builds arrays and records, and takes them apart. */
final class CompositeBinder {
  private static final int MAX_DIMENSIONS = 6;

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
      if (target != null && target.isVector()) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH, "array is not a valid " + Coercions.name(target));
      }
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
            ? requireElements(Coercions.unify(scope.binding(), elements, "ARRAY"))
            : Exprs.map(
                elements,
                element ->
                    Coercions.convert(
                        scope.binding(),
                        element,
                        nested ? target : target.element(),
                        Casts.Context.EXPLICIT)));
  }

  private static List<Expr> requireElements(List<Expr> elements) {
    requireElement(elements.getFirst().type());
    return elements;
  }

  /** Such a value would be one element in PostgreSQL, where any other array adds a dimension. */
  static void requireElement(SqlType type) {
    if (type.array() && type.isDomain()) {
      throw SqlException.unsupported("an array of a domain over an array");
    }
    if (type.isVector()) {
      throw SqlException.unsupported("an array of the catalogs' vectors");
    }
  }

  static Expr subscript(Subscript subscript, Scope scope) {
    Expr container = scope.bind(subscript.container());
    boolean slices = subscript.dimensions().stream().anyMatch(Dimension::slice);
    if (!container.type().array()) {
      return jsonPath(container, slices, subscript.dimensions(), scope);
    }
    if (subscript.dimensions().size() > MAX_DIMENSIONS) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "number of array dimensions ("
                  + subscript.dimensions().size()
                  + ") exceeds the maximum allowed ("
                  + MAX_DIMENSIONS
                  + ")")
          .from(SqlException.Origin.POSTGRES);
    }
    List<Expr> arguments = new ArrayList<>(List.of(container));
    for (Dimension dimension : subscript.dimensions()) {
      // Beside a slice, a plain index means the slice from one up to it.
      if (slices) {
        arguments.add(index(dimension.lower(), dimension.slice() ? Integer.MIN_VALUE : 1, scope));
      }
      arguments.add(index(dimension.upper(), Integer.MAX_VALUE, scope));
    }
    return CallBinder.scalar(scope.binding(), slices ? "[:]" : "[]", arguments);
  }

  /** The container after an assignment to one of its elements. */
  static Expr withElement(Expr container, Modification.SetClause clause, Scope scope) {
    return withElement(container, clause, UnaryOperator.identity(), scope);
  }

  static Expr withElement(
      Expr container, Modification.SetClause clause, UnaryOperator<Expr> prepare, Scope scope) {
    Binding binding = scope.binding();
    SqlType type = container.type();
    if (clause.value() instanceof Expression.Default) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot set an array element to DEFAULT");
    }
    if (!type.array() && type.kind() != TypeKind.JSONB) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type "
              + Coercions.name(type)
              + " because it does not support subscripting");
    }
    Expr value =
        Coercions.assign(
            binding,
            prepare.apply(scope.bind(clause.value())),
            clause.columns().getFirst().name(),
            type.element());
    if (type.array()) {
      if (clause.subscripts().size() > 1) {
        throw SqlException.unsupported("assigning to an element of an array of several dimensions");
      }
      return CallBinder.scalar(
          binding,
          "pg_set_element",
          List.of(container, index(clause.subscripts().getFirst(), 0, scope), value));
    }
    List<Expr> steps =
        clause.subscripts().stream()
            .map(step ->
                ExpressionBinder.operator(
                    binding,
                    "||",
                    List.of(
                        new Expr.Constant(
                            Types.category(scope.typed(step).type()) == 'N' ? "i" : "s",
                            SqlType.TEXT),
                        jsonStep(step, scope))))
            .toList();
    return CallBinder.scalar(
        binding,
        "pg_set_member",
        List.of(container, CallBinder.scalar(binding, "array", steps), value));
  }

  private static Expr jsonPath(Expr container, boolean slices, List<Dimension> steps, Scope scope) {
    if (container.type().kind() == TypeKind.NAME) {
      // pg_dump looks at the first letter.
      if (slices
          || steps.size() > 1
          || !index(steps.getFirst().upper(), 0, scope).equals(Coercions.int4(0))) {
        throw SqlException.unsupported("a subscript other than 0 on type name");
      }
      return Coercions.convert(
          scope.binding(),
          Coercions.exact(scope.binding(), container, SqlType.TEXT),
          SqlType.of(TypeKind.CHAR),
          Casts.Context.EXPLICIT);
    }
    if (container.type().kind() != TypeKind.JSONB || slices) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "type "
              + Coercions.name(container.type())
              + " does not support "
              + (slices ? "slices" : "subscripting"));
    }
    Expr path =
        CallBinder.scalar(
            scope.binding(),
            "array",
            steps.stream().map(step -> jsonStep(requireNonNull(step.upper()), scope)).toList());
    return ExpressionBinder.operator(scope.binding(), "#>", List.of(container, path));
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

  private static Expr index(@Nullable Expression index, int ifOmitted, Scope scope) {
    return index == null
        ? Coercions.int4(ifOmitted)
        : scope.argument(index, SqlType.INT4, "an array subscript");
  }

  static Expr row(RowOf row, Scope scope) {
    List<Field> fields = new ArrayList<>();
    for (Expression written : row.fields()) {
      for (Field field : SelectList.expand(written, scope)) {
        fields.add(new Field("f" + (fields.size() + 1), scope.binding().asField(field.value())));
      }
    }
    return scope.binding().row(fields, SqlType.of(TypeKind.RECORD));
  }

  static Expr wholeRow(Range range, Binding binding) {
    Range.WholeRow whole = range.wholeRow();
    if (whole.scalar()) {
      return range.readAll().getFirst().value();
    }
    range.onRead().run();
    Expr row =
        binding.row(
            range.own(),
            whole.relation() == null ? SqlType.of(TypeKind.RECORD) : whole.relation().rowType());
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
    if (access.field() == null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "row expansion via \"*\" is not supported here");
    }
    Range range = scope.wholeRange(access.row());
    Expr row = range != null && !range.wholeRow().scalar() ? null : scope.bind(access.row());
    boolean composite = row == null || isRecord(row.type());
    Field field =
        composite
            ? Range.ofFields(
                    null,
                    row == null
                        ? requireNonNull(range).readAll()
                        : namedFields(row, scope.binding()))
                .find(access.field(), access.position())
            : null;
    if (field != null) {
      scope
          .binding()
          .slots()
          .note(
              row == null
                  ? found -> found.column(access, field)
                  : found -> found.field(access, field));
      return field.value();
    }
    Expr call = CallBinder.asField(access.field(), access.row(), scope);
    if (call != null) {
      scope.binding().slots().note(found -> found.call(access));
      return call;
    }
    throw composite
        ? new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "could not identify column \"" + access.field() + "\" in record data type")
        : notComposite(requireNonNull(row));
  }

  static Expr field(FieldId access, Scope scope) {
    return namedFields(scope.bind(access.row()), scope.binding()).stream()
        .filter(field -> field.id().column() == access.column())
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                SqlState.UNDEFINED_COLUMN, "column \"" + access.name() + "\" does not exist"))
        .value();
  }

  static boolean isRecord(SqlType type) {
    return type.kind() == TypeKind.RECORD && !type.array();
  }

  private static SqlException notComposite(Expr value) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE, "type " + Coercions.name(value.type()) + " is not composite");
  }

  /** A range that is taken apart at once shows its columns under their aliases. */
  static List<Field> fields(FieldOf star, Scope scope) {
    Range range = scope.wholeRange(star.row());
    if (range != null && !range.wholeRow().scalar()) {
      return SelectList.ofStar(star, range.readAll(), scope);
    }
    Binding binding = scope.binding();
    Expr row = scope.bind(star.row());
    List<Field> fields = namedFields(row, binding);
    binding.slots().note(found -> found.starOfRow(star, fields));
    return fields;
  }

  /** With the ids that a stored tree knows them by. */
  static List<Field> namedFields(Expr row, Binding binding) {
    return Field.identified(fields(row, binding), 0, 0, binding.slots().relationOf(row.type()));
  }

  static List<Field> fields(Expr row, Binding binding) {
    if (!isRecord(row.type())) {
      throw notComposite(row);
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
              row instanceof Expr.Call constructor && Functions.isRow(constructor.function())
                  ? constructor.arguments().get(index)
                  : binding
                      .collations()
                      .with(
                          binding.call(
                              Functions.field(column.type()), List.of(row, Coercions.int4(index))),
                          binding.collations().of(column).outside())));
    }
    return fields;
  }
}
