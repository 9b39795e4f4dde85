package turntable.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.Routine;

/** A statement that defines, changes or removes functions, procedures or aggregates. */
public sealed interface RoutineChange {
  /** The word that the statement uses. A routine is any of the others. */
  enum Kind {
    FUNCTION,
    PROCEDURE,
    ROUTINE,
    AGGREGATE
  }

  /** A type, as a parameter or a variable is given one. */
  sealed interface TypeOf {}

  record Named(TypeName type) implements TypeOf {}

  /** {@code name%TYPE}. */
  record SameAs(List<String> name) implements TypeOf {}

  /** {@code table%ROWTYPE}. */
  record RowsOf(QualifiedName table) implements TypeOf {}

  /** {@code mode} is null if none was stated. */
  record Parameter(
      String name, Routine.@Nullable Mode mode, TypeOf type, @Nullable Expression defaultValue) {}

  /** An existing routine. Without a list of parameters, its name must be enough. */
  record Target(Kind kind, QualifiedName name, @Nullable List<Parameter> parameters) {}

  /**
   * A SET or a RESET clause.
   *
   * @param name null for ALL
   * @param values none to take the clause away, and null for FROM CURRENT
   */
  record Setting(@Nullable String name, @Nullable List<String> values) {}

  enum Option {
    LANGUAGE,
    BODY,
    VOLATILITY,
    STRICT,
    SECURITY,
    LEAKPROOF,
    PARALLEL,
    COST,
    ROWS
  }

  record Options(Map<Option, String> stated, List<Setting> settings) {}

  /** A body that is no string: BEGIN ATOMIC, or else RETURN. */
  record Parsed(Query query, boolean atomic) {}

  /** The columns of RETURNS TABLE are among the parameters. */
  record Create(
      QualifiedName name,
      boolean procedure,
      boolean orReplace,
      List<Parameter> parameters,
      @Nullable TypeOf result,
      boolean returnsSet,
      Options options,
      @Nullable Parsed body)
      implements RoutineChange {}

  record CreateAggregate(
      QualifiedName name,
      boolean orReplace,
      List<Parameter> parameters,
      TypeOf state,
      @Nullable String initial,
      QualifiedName transition,
      @Nullable QualifiedName finish,
      String parallel)
      implements RoutineChange {}

  record SetOptions(Target target, Options options) implements RoutineChange {}

  /** A rename, or a change of schema or of owner. */
  record Alter(Target target, SchemaChange.Alteration alteration) implements RoutineChange {}

  record Comment(Target target, @Nullable String text) implements RoutineChange {}

  record Drop(List<Target> targets, boolean ifExists, boolean cascade) implements RoutineChange {}
}
