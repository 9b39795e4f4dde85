package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.RowShape;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** A call's variables as its steps have them: each field of a record is a variable of its own. */
final class Slots {
  /** The call has come to something that no step can do. */
  static final class BeyondStepsException extends RuntimeException {
    BeyondStepsException() {
      super(null, null, false, false);
    }
  }

  private record Fields(RowShape shape, List<Variable> variables) {}

  private final Locals frame;
  private final Map<Variable, Fields> records = new HashMap<>(0);

  /** The records of no declared type, in the order in which they got their fields. */
  private final List<Variable> shaped = new ArrayList<>(0);

  /** Those that stand for a trigger's OLD or NEW, in whose place a writer has put the row. */
  private final Set<Variable> rows = new HashSet<>(0);

  /** Those that no step may assign. */
  private final Set<Variable> shared = new HashSet<>(0);

  /** Those of them whose values are known now. */
  private final Set<Variable> fixed = new HashSet<>(0);

  Slots(Locals frame) {
    this.frame = frame;
  }

  static void require(boolean possible) {
    if (!possible) {
      throw new BeyondStepsException();
    }
  }

  static boolean isPlain(SqlType type) {
    return type.named() == null && type.kind() != TypeKind.RECORD;
  }

  static Variable unnamed(SqlType type) {
    return new Variable("", type, false, null);
  }

  /** Has a record stand for a row's columns. */
  void bind(Variable record, List<Variable> columns, List<Variable> readOnly) {
    records.put(record, new Fields(record.fields(), columns));
    rows.add(record);
    shared.addAll(readOnly);
  }

  /** The variable keeps the value that it has. A record must be null. */
  void fix(Variable variable) {
    fixed.add(variable);
  }

  boolean isFixed(Variable variable) {
    return fixed.contains(variable);
  }

  boolean mayAssign(Variable variable) {
    return !fixed.contains(variable) && !shared.contains(variable);
  }

  /** As {@link #find}, for a step that only reads it. A trigger's rows may have any type. */
  Variable read(List<String> name) {
    Variable variable = frame.variable(name);
    if (!rows.contains(variable) && !fixed.contains(variable)) {
      return find(name);
    }
    if (variable.equals(frame.whole(name))) {
      return variable;
    }
    int place = variable.placeOf(name.getLast());
    if (rows.contains(variable)) {
      return fieldsOf(variable).get(place);
    }
    SqlType type = variable.fields().types().get(place);
    // A step would check the absent row's null against the domain.
    require(!type.isDomain());
    Variable none = unnamed(type);
    fix(none);
    return none;
  }

  /** Null unless it is a trigger's whole row. */
  @Nullable List<Variable> columnsOf(Variable variable) {
    return rows.contains(variable) ? fieldsOf(variable) : null;
  }

  Variable find(List<String> name) {
    Variable variable = frame.variable(name);
    require(isPlain(requireNonNull(frame.find(name)).type()));
    return isPlain(variable.declared)
        ? variable
        : fieldsOf(variable).get(variable.placeOf(name.getLast()));
  }

  /** The targets of an INTO that is given rows of this shape. */
  List<Variable> into(List<List<String>> names, RowShape given) {
    if (names.size() != 1 || isPlain(requireNonNull(frame.find(names.getFirst())).type())) {
      return names.stream().map(this::find).toList();
    }
    require(names.getFirst().size() == 1);
    Variable record = frame.variable(names.getFirst());
    if (record.declared.named() == null) {
      record.shape = given;
      records.remove(record);
      shaped.add(record);
    }
    return fieldsOf(record);
  }

  private List<Variable> fieldsOf(Variable record) {
    require(!fixed.contains(record));
    RowShape shape = record.fields();
    return records
        .computeIfAbsent(
            record, _ -> new Fields(shape, shape.types().stream().map(Slots::unnamed).toList()))
        .variables();
  }

  /** Afterwards it is not known which fields a record has, if the branch gave it any. */
  void inBranch(Runnable branch) {
    int before = shaped.size();
    branch.run();
    shaped.subList(before, shaped.size()).forEach(record -> record.shape = null);
  }

  /**
   * The result puts the present records together from their fields, for the interpreter to read.
   */
  Runnable assembler() {
    Map<Variable, Fields> present = Map.copyOf(records);
    return () ->
        present.forEach((record, fields) -> {
          record.shape = fields.shape();
          record.value =
              fields.shape().row(fields.variables().stream().map(field -> field.value).toArray());
        });
  }
}
