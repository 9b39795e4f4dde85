package turntable.proxy.routine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.proxy.execution.NestedRows;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Assignments;
import turntable.sql.function.Casts;
import turntable.sql.memory.ValueSizes;
import turntable.sql.plan.RoutineCall;
import turntable.sql.type.Environment;
import turntable.sql.type.NamedType;
import turntable.sql.type.PseudoType;
import turntable.sql.type.RowShape;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Gathers what one call returns, and fits it to the routine's declared result. */
final class Results {
  private final RoutineCall call;
  private final Locals frame;
  private final List<@Nullable Object> values = new ArrayList<>(1);

  /** The fields of its result, if that is a record and they are known. */
  private final @Nullable RowShape fields;

  /** What RETURN gave. It is converted only at the end, where no handler can catch a failure. */
  private @Nullable Value returned;

  Results(RoutineCall call, Locals frame) {
    this.call = call;
    this.frame = frame;
    this.fields =
        Value.isRecord(call.result()) && call.result().named() instanceof NamedType.Row row
            ? RowShape.of(row, frame.environment())
            : call.fields();
  }

  /** A list, for a function that returns a set. */
  @Nullable Object value() {
    if (returned != null) {
      try {
        convert(returned);
      } catch (SqlException error) {
        throw Raising.inContext(error, "the value that function " + call.name() + " returned");
      }
    }
    return call.routine().returnsSet()
        ? Collections.unmodifiableList(values)
        : values.isEmpty() ? null : values.getFirst();
  }

  boolean isEmpty() {
    return values.isEmpty() && returned == null;
  }

  private void keep(@Nullable Object value) {
    frame.hold(ValueSizes.of(value) + 2 * ValueSizes.REFERENCE_BYTES);
    values.add(value);
  }

  void add(Value value) {
    if (call.routine().returnsSet()) {
      convert(value);
    } else {
      returned = value;
    }
  }

  private void convert(Value value) {
    if (!Value.isRecord(call.result())) {
      keep(value.as(call.result(), frame.environment()));
    } else if (value.value() instanceof RowValue row && fields != null) {
      RowShape given = frame.shapeOf(value.type(), row);
      requireAlike(
          given,
          fields,
          PseudoType.isTrigger(call.routine().result())
              ? "returned row structure does not match the structure of the triggering table"
              : "returned record type does not match expected record type");
      keep(Assignments.fill(fields, row, given.types(), frame.environment()));
    } else if (value.value() == null && fields != null && call.routine().returnsSet()) {
      keep(fields.row(new Object[fields.size()]));
    } else if (value.value() == null || value.value() instanceof RowValue) {
      keep(value.value());
    } else {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot return non-composite value from function returning composite type");
    }
  }

  /** Adds the present values of the OUT parameters. */
  void addOutputs() {
    @Nullable Object[] outputs = frame.outputs().stream().map(variable -> variable.value).toArray();
    keep(call.fields() == null ? outputs[0] : call.fields().row(outputs));
  }

  /** For RETURN QUERY, whose columns must have the very types of the result. */
  void addExactly(NestedRows rows) {
    RowShape given = rows.shape();
    if (given == null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "the query does not return tuples");
    }
    boolean record = Value.isRecord(call.result());
    RowShape wanted =
        record
            ? Objects.requireNonNullElse(fields, given)
            : new RowShape(List.of(""), List.of(call.result()));
    requireAlike(given, wanted, "structure of query does not match function result type");
    for (@Nullable Object[] row : rows.rows()) {
      // A base type may stand in the place of its domain, whose constraints must then hold.
      RowValue fitted =
          Assignments.fill(wanted, Arrays.asList(row), given.types(), frame.environment());
      keep(record ? fitted : fitted.get(0));
    }
  }

  private static void requireAlike(RowShape given, RowShape wanted, String message) {
    if (given.size() != wanted.size()) {
      throw new SqlException(SqlState.DATATYPE_MISMATCH, message)
          .with(
              'D',
              "Number of returned columns (%d) does not match expected column count (%d)."
                  .formatted(given.size(), wanted.size()));
    }
    for (int i = 0; i < given.size(); i++) {
      SqlType one = given.types().get(i);
      SqlType other = wanted.types().get(i);
      if (!one.plain().unmodified().equals(other.plain().unmodified())
          || (other.hasModifier() && one.typmod() != other.typmod())) {
        throw new SqlException(SqlState.DATATYPE_MISMATCH, message)
            .with(
                'D',
                "Returned type %s does not match expected type %s in column %d."
                    .formatted(Types.displayName(one), Types.displayName(other), i + 1));
      }
    }
  }

  /**
   * For the last statement of a routine in SQL, whose columns are converted as in an assignment.
   */
  void addConverted(@Nullable RowShape given, List<@Nullable Object[]> rows) {
    if (given == null) {
      throw mismatch(
          "Function's final statement must be SELECT or INSERT/UPDATE/DELETE RETURNING.");
    }
    Environment environment = frame.environment();
    boolean whole =
        given.size() == 1
            && !call.routine().procedure()
            && Value.isRecord(given.types().getFirst())
            && Casts.find(given.types().getFirst(), call.result(), Casts.Context.ASSIGNMENT)
                != null;
    if (whole || !Value.isRecord(call.result())) {
      requireConvertible(given.types(), List.of(call.result()));
      for (@Nullable Object[] row : rows) {
        Object value =
            Assignments.convert(row[0], given.types().getFirst(), call.result(), environment);
        keep(
            value instanceof RowValue record && call.fields() != null
                ? Assignments.fill(call.fields(), record, record.types(), environment)
                : value);
      }
      return;
    }
    RowShape wanted = Objects.requireNonNullElse(fields, given);
    requireConvertible(given.types(), wanted.types());
    rows.forEach(
        row -> keep(Assignments.fill(wanted, Arrays.asList(row), given.types(), environment)));
  }

  private void requireConvertible(List<SqlType> given, List<SqlType> wanted) {
    if (given.size() != wanted.size()) {
      throw mismatch(
          "Final statement returns too "
              + (given.size() < wanted.size() ? "few" : "many")
              + " columns.");
    }
    for (int i = 0; i < given.size(); i++) {
      if (Casts.find(given.get(i), wanted.get(i), Casts.Context.ASSIGNMENT) == null) {
        throw mismatch(
            "Actual return type is " + Types.displayName(given.get(i).ownUnmodified()) + ".");
      }
    }
  }

  private SqlException mismatch(String detail) {
    return new SqlException(
            SqlState.INVALID_FUNCTION_DEFINITION,
            "return type mismatch in function declared to return "
                + Types.displayName(call.result()))
        .with('D', detail);
  }
}
