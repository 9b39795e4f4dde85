package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.RoutineOverloads;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.PseudoType;
import turntable.sql.type.RowShape;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** The types of routines' parameters and results, which are stored as oids. */
public final class RoutineTypes {
  public static final long RECORD = oidOf(SqlType.of(TypeKind.RECORD));
  public static final long VOID = oidOf(SqlType.of(TypeKind.VOID));

  private RoutineTypes() {}

  public static long oidOf(SqlType type) {
    return Integer.toUnsignedLong(Types.oid(type));
  }

  public static long oidOf(RoutineChange.TypeOf written, Namespace namespace) {
    PseudoType pseudo =
        written instanceof RoutineChange.Named(TypeName type)
                && !type.array()
                && Objects.requireNonNullElse(type.name().schema(), "pg_catalog")
                    .equals("pg_catalog")
            ? PseudoType.named(type.name().name())
            : null;
    return pseudo != null ? pseudo.oid() : oidOf(resolve(written, namespace));
  }

  public static SqlType resolve(RoutineChange.TypeOf written, Namespace namespace) {
    return switch (written) {
      case RoutineChange.Named(TypeName type) -> TypeNames.resolve(type, namespace);
      case RoutineChange.RowsOf(QualifiedName table) ->
          TypeNames.rowType(new Slots(namespace).find(table));
      case RoutineChange.SameAs(List<String> parts) -> ofColumn(parts, namespace);
    };
  }

  private static SqlType ofColumn(List<String> parts, Namespace namespace) {
    int size = parts.size();
    if (size < 2) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "improper %TYPE reference (too few dotted names): " + parts.getFirst());
    }
    Relation table =
        new Slots(namespace)
            .find(new QualifiedName(size > 2 ? parts.get(size - 3) : null, parts.get(size - 2), 0));
    return table.definition().columns().stream()
        .filter(column -> column.name().equals(parts.getLast()))
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                SqlState.UNDEFINED_COLUMN,
                "column \"%s\" of relation \"%s\" does not exist"
                    .formatted(parts.getLast(), table.name())))
        .type();
  }

  /** Not for a {@link PseudoType}. */
  public static SqlType resolve(long oid, Namespace namespace) {
    SqlType builtIn = Types.ofOid((int) oid);
    long id = ObjectIds.relationOf(oid);
    return builtIn != null
        ? builtIn
        : TypeNames.resolve(
            new TypeName(
                QualifiedName.ofId(id, false), List.of(), null, oid == ObjectIds.arrayType(id)),
            namespace);
  }

  static RoutineOverloads.Declared declared(long oid, Binding binding) {
    PseudoType pseudo = PseudoType.of(oid);
    if (pseudo != null) {
      return new RoutineOverloads.Declared(null, pseudo);
    }
    SqlType type = resolve(oid, binding.slots().namespace());
    TypeNames.dependOn(type, binding, true);
    return new RoutineOverloads.Declared(type, null);
  }

  /** A call in which each declared type comes to what {@code types} says. */
  public static RoutineCall call(
      long id, String name, Routine routine, LongFunction<SqlType> types) {
    List<Routine.Parameter> outputs = routine.outputs();
    RowShape fields =
        outputs.size() < (routine.procedure() ? 1 : 2)
            ? null
            : new RowShape(
                IntStream.range(0, outputs.size())
                    .mapToObj(i ->
                        outputs.get(i).name().isEmpty()
                            ? "column" + (i + 1)
                            : outputs.get(i).name())
                    .toList(),
                outputs.stream().map(each -> types.apply(each.type())).toList());
    return new RoutineCall(
        id,
        name,
        routine,
        routine.parameters().stream().map(each -> types.apply(each.type())).toList(),
        types.apply(routine.result()),
        fields);
  }

  /** The row whose columns a {@link Routine.Parsed} body names. */
  public static Relation inputsAsRow(String name, Routine routine, Namespace namespace) {
    return inputsAsRow(
        name, routine, routine.signature().stream().map(type -> resolve(type, namespace)).toList());
  }

  static Relation inputsAsRow(String name, Routine routine, List<SqlType> types) {
    List<Definition.TableColumn> columns = new ArrayList<>();
    for (Routine.Parameter input : routine.inputs()) {
      columns.add(
          new Definition.TableColumn(
              columns.size() + 1,
              input.name(),
              types.get(columns.size()),
              false,
              null,
              Definition.Identity.NONE,
              null,
              null));
    }
    return new Relation(
        0, "", name, new Definition.Table(columns, null, List.of(), List.of(), columns.size() + 1));
  }
}
