package turntable.proxy.routine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.proxy.plan.RoutineCode;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Assignments;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.bind.Variables;
import turntable.sql.memory.ValueSizes;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.NamedSchemas;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.type.Environment;
import turntable.sql.type.NamedType;
import turntable.sql.type.PseudoType;
import turntable.sql.type.RowShape;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;

/**
 * The variables of one call, block by block. It counts what they hold as its statement's memory.
 */
final class Locals implements Variables {
  record Level(@Nullable Level outer, @Nullable String label, Map<String, Variable> variables) {}

  /** A variable, or one of its fields. */
  private record Slot(Variable variable, int field) {
    boolean isWhole() {
      return field < 0;
    }

    SqlType type() {
      return isWhole() ? variable.type : variable.fields().types().get(field);
    }
  }

  private final Session session;
  private final Conflict conflict;
  private final List<Variable> outputs = new ArrayList<>();
  private Level level;

  /** What it and the calls around it hold. */
  private long bytes;

  /** A routine in SQL has only its inputs as variables. */
  Locals(
      Session session,
      RoutineCall call,
      RoutineCode code,
      @Nullable Object[] arguments,
      long outerBytes) {
    Procedural.Body body = code.body();
    this.session = session;
    this.conflict =
        body == null
            ? Conflict.USE_COLUMN
            : Conflict.valueOf(body.conflict().toUpperCase(Locale.ROOT));
    this.level = new Level(null, call.name(), new HashMap<>());
    this.bytes = outerBytes;
    List<Routine.Parameter> parameters = call.routine().parameters();
    for (int i = 0, inputs = 0; i < parameters.size(); i++) {
      Routine.Mode mode = parameters.get(i).mode();
      if (mode.isInput() || body != null) {
        Variable variable = declare(parameters.get(i).name(), call.types().get(i), false);
        store(variable, mode.isInput() ? arguments[inputs++] : null);
        if (variable.shape == null && variable.value instanceof RowValue row) {
          variable.shape = RowShape.of(row);
        }
        alias("$" + (body == null ? inputs : i + 1), variable);
        if (mode.isOutput()) {
          outputs.add(variable);
        }
      }
    }
    if (body != null) {
      declare("found", SqlType.BOOL, false).value = false;
      if (PseudoType.isPolymorphic(call.routine().result())) {
        declare("$0", call.result(), false);
      }
    }
  }

  Environment environment() {
    return new StatementContext(session);
  }

  List<Variable> outputs() {
    return outputs;
  }

  long bytes() {
    return bytes;
  }

  void hold(long more) {
    bytes += more;
    WorkMemory.expectOverAllLevels(bytes);
  }

  /**
   * Counts something that is in no variable until the present block ends. No variable can have its
   * {@code name}.
   */
  void holdInBlock(String name, long size) {
    declare(name, Value.RECORD, false).bytes = size;
    hold(size);
  }

  Level level() {
    return level;
  }

  /** Runs the work in a new block inside {@code outer}. */
  <T extends @Nullable Object> T within(Level outer, @Nullable String label, Supplier<T> work) {
    Level before = level;
    level = new Level(outer, label, new HashMap<>());
    try {
      return work.get();
    } finally {
      level
          .variables()
          .forEach((name, variable) -> bytes -= name.equals(variable.name) ? variable.bytes : 0);
      level = before;
    }
  }

  <T extends @Nullable Object> T within(@Nullable String label, Supplier<T> work) {
    return within(level, label, work);
  }

  Variable declare(String name, SqlType type, boolean notNull) {
    Variable variable =
        new Variable(
            name,
            type,
            notNull,
            type.named() instanceof NamedType.Row row && !type.array()
                ? RowShape.of(row, environment())
                : null);
    alias(name, variable);
    return variable;
  }

  /** It gets no value yet. */
  Variable declare(Procedural.Declaration declaration) {
    return switch (declaration) {
      case Procedural.Variable variable -> {
        Variable declared = declare(variable.name(), typeOf(variable.type()), variable.notNull());
        declared.constant = variable.constant();
        yield declared;
      }
      case Procedural.Alias alias -> alias(alias.name(), variable(alias.target()));
      case Procedural.Cursor cursor -> {
        Variable variable = declare(cursor.name(), SqlType.REFCURSOR, false);
        variable.value = cursor.name();
        variable.cursor = cursor;
        variable.level = level;
        yield variable;
      }
    };
  }

  private Variable alias(String name, Variable variable) {
    level.variables().put(name, variable);
    return variable;
  }

  private SqlType typeOf(RoutineChange.TypeOf written) {
    Slot other = written instanceof RoutineChange.SameAs(List<String> name) ? placeOf(name) : null;
    if (other != null) {
      return other.isWhole() ? other.variable().declared : other.type();
    }
    Entries entries = session.transaction().entries();
    NamedSchemas.in(written).forEach(session.roles().rights(entries)::requireUsable);
    try {
      return RoutineTypes.resolve(written, session.names(entries, List.of()));
    } catch (SqlException error) {
      if (written instanceof RoutineChange.SameAs(List<String> name)
          && (error.state() == SqlState.UNDEFINED_COLUMN
              || error.state() == SqlState.UNDEFINED_TABLE)) {
        throw new SqlException(
                SqlState.SYNTAX_ERROR, "invalid type name \"" + String.join(".", name) + "%TYPE\"")
            .with('D', error.getMessage());
      }
      throw error;
    }
  }

  private @Nullable Slot placeOf(List<String> name) {
    for (Level each = level; each != null; each = each.outer()) {
      Slot place = placeIn(each, name);
      if (place == null && name.size() > 1 && name.getFirst().equals(each.label())) {
        place = placeIn(each, name.subList(1, name.size()));
      }
      if (place != null) {
        return place;
      }
    }
    return null;
  }

  private static @Nullable Slot placeIn(Level level, List<String> name) {
    Variable variable = level.variables().get(name.getFirst());
    if (variable == null || name.size() > (Value.isRecord(variable.declared) ? 2 : 1)) {
      return null;
    }
    return new Slot(variable, name.size() == 1 ? -1 : variable.placeOf(name.getLast()));
  }

  private Slot existing(List<String> name) {
    Slot place = placeOf(name);
    if (place == null) {
      throw name.size() > 2
          ? SqlException.unsupported("assigning to a field of a field")
          : new SqlException(
              SqlState.SYNTAX_ERROR, '"' + String.join(".", name) + "\" is not a known variable");
    }
    return place;
  }

  /** Null for a field, which the record need not have yet. */
  @Nullable Variable whole(List<String> name) {
    for (Level each = level; each != null; each = each.outer()) {
      boolean here = name.size() == 1 || (name.size() == 2 && name.getFirst().equals(each.label()));
      if (here && each.variables().containsKey(name.getLast())) {
        return each.variables().get(name.getLast());
      }
    }
    return null;
  }

  Variable variable(List<String> name) {
    return existing(name).variable();
  }

  @Override
  public @Nullable Found find(List<String> name) {
    Slot place = placeOf(name);
    if (place == null) {
      return null;
    }
    RowShape shape = place.isWhole() ? place.variable().shape : null;
    return new Found(place.type(), shape == null ? null : shape.names());
  }

  @Override
  public boolean areSame(List<String> one, List<String> other) {
    return existing(one).equals(existing(other));
  }

  @Override
  public Conflict conflict() {
    return conflict;
  }

  @Nullable Object valueOf(List<String> name) {
    Slot place = existing(name);
    Object value = place.variable().value;
    return place.isWhole() || value == null ? value : ((RowValue) value).get(place.field());
  }

  void assign(List<String> name, Value value) {
    Slot place = existing(name);
    Variable variable = place.variable();
    if (place.isWhole()) {
      assign(variable, value);
      return;
    }
    @Nullable Object[] fields =
        variable.value instanceof RowValue row
            ? row.toArray()
            : new Object[variable.fields().size()];
    fields[place.field()] = value.as(place.type(), environment());
    store(variable, variable.fields().row(fields));
  }

  void assign(Variable variable, Value value) {
    if (!Value.isRecord(variable.declared)
        || (variable.declared.named() != null && !(value.value() instanceof RowValue))) {
      store(
          variable,
          value.type().equals(variable.declared)
              ? value.value()
              : value.as(variable.declared, environment()));
    } else if (value.value() instanceof RowValue row) {
      assign(variable, shapeOf(value.type(), row), row.toArray());
      variable.type = variable.declared.named() == null ? value.type() : variable.type;
    } else if (value.value() == null) {
      variable.shape = null;
      variable.type = variable.declared;
      store(variable, null);
    } else {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "cannot assign non-composite value to a record variable");
    }
  }

  RowShape shapeOf(SqlType type, RowValue row) {
    return type.named() instanceof NamedType.Row named
        ? RowShape.of(named, environment())
        : RowShape.of(row);
  }

  private void assign(Variable record, RowShape shape, @Nullable Object[] row) {
    if (record.declared.named() == null) {
      record.shape = shape;
      record.type = record.declared;
      store(record, shape.row(row));
    } else {
      store(
          record,
          Assignments.fill(record.fields(), Arrays.asList(row), shape.types(), environment()));
    }
  }

  /** Gives a row to one record, or its fields to several targets. No row counts as one of NULLs. */
  void assign(List<List<String>> targets, RowShape shape, @Nullable Object @Nullable [] row) {
    @Nullable Object[] fields = row == null ? new Object[shape.size()] : row;
    Slot first = existing(targets.getFirst());
    if (targets.size() == 1 && first.isWhole() && Value.isRecord(first.type())) {
      assign(first.variable(), shape, fields);
      return;
    }
    for (int i = 0; i < targets.size(); i++) {
      assign(
          targets.get(i),
          i < fields.length ? new Value(fields[i], shape.types().get(i)) : Value.NULL);
    }
  }

  private void store(Variable variable, @Nullable Object value) {
    if (value == null && variable.notNull) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED,
          "null value cannot be assigned to variable \"" + variable.name + "\" declared NOT NULL");
    }
    long size = ValueSizes.of(value);
    hold(size - variable.bytes);
    variable.bytes = size;
    variable.value = value;
  }
}
