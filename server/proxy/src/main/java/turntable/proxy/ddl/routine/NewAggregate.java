package turntable.proxy.ddl.routine;

import java.util.List;
import java.util.stream.Stream;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.plan.Names;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.bind.StoredAggregates;
import turntable.sql.schema.Access;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.type.PseudoType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Checks what CREATE AGGREGATE states, and turns it into a definition. */
public record NewAggregate(RoutineChange.CreateAggregate create, Editor editor) {
  /** Stands for a polymorphic type while the functions are sought. It converts to no other. */
  private static final SqlType ANY = SqlType.of(TypeKind.UUID);

  public Routine define() {
    Names names = editor.workspace().names();
    List<Routine.Parameter> parameters =
        create.parameters().stream()
            .map(each ->
                new Routine.Parameter(
                    each.name(), Routine.Mode.IN, RoutineTypes.oidOf(each.type(), names), null))
            .toList();
    long stateOid = RoutineTypes.oidOf(create.state(), names);
    if (PseudoType.isPolymorphic(stateOid)) {
      if (!PseudoType.followsFrom(
          stateOid, parameters.stream().map(Routine.Parameter::type).toList())) {
        throw NewRoutine.invalid("cannot determine transition data type");
      }
      if (create.finish() != null) {
        throw SqlException.unsupported("FINALFUNC with a polymorphic state");
      }
    }
    SqlType state = sample(stateOid);
    if (state.isDomain() || stateOid == RoutineTypes.RECORD || stateOid == RoutineTypes.VOID) {
      throw SqlException.unsupported("an aggregate's state of type " + Types.displayName(state));
    }
    if (create.initial() != null && !PseudoType.isPolymorphic(stateOid)) {
      var _ = editor.resolver().constants().read(create.initial(), state);
    }
    StoredAggregates.Step transition =
        transition(state, parameters.stream().map(each -> sample(each.type())).toList());
    StoredAggregates.Step finish =
        create.finish() == null ? null : step(create.finish(), List.of(state));
    return new Routine(
        false,
        Routine.Language.INTERNAL,
        parameters,
        finish == null ? stateOid : RoutineTypes.oidOf(finish.function().result()),
        false,
        new Routine.Traits(
            Routine.Volatility.IMMUTABLE, false, false, false, create.parallel(), 1, 0),
        List.of(),
        "aggregate_dummy",
        null,
        new Routine.Aggregate(
            stateOid, create.initial(), transition.tree(), finish == null ? null : finish.tree()));
  }

  private StoredAggregates.Step transition(SqlType state, List<SqlType> inputs) {
    StoredAggregates.Step step =
        step(create.transition(), Stream.concat(Stream.of(state), inputs.stream()).toList());
    if (Types.oid(step.function().result()) != Types.oid(state)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "return type of transition function "
              + create.transition()
              + " is not "
              + Types.displayName(state));
    }
    if (step.function().strict()
        && create.initial() == null
        && (inputs.isEmpty() || !StoredAggregates.passesAs(inputs.getFirst(), state))) {
      throw NewRoutine.invalid(
          "must not omit initial value when transition function is strict and transition type is not compatible with input type");
    }
    return step;
  }

  private StoredAggregates.Step step(QualifiedName name, List<SqlType> types) {
    StoredAggregates.Step step = StoredAggregates.resolve(name, types, editor.workspace().names());
    step.tree()
        .routines()
        .map(editor::get)
        .forEach(function -> {
          editor.rights().require(editor.get(function.parent()), Access.Privilege.USAGE);
          editor.rights().require(function, Access.Privilege.EXECUTE);
        });
    return step;
  }

  private SqlType sample(long oid) {
    PseudoType pseudo = PseudoType.of(oid);
    if (pseudo == null) {
      return RoutineTypes.resolve(oid, editor.workspace().names());
    }
    return switch (pseudo) {
      case ANYELEMENT, ANYNONARRAY, ANYCOMPATIBLE -> ANY;
      case ANYARRAY, ANYCOMPATIBLEARRAY -> ANY.asArray();
      case ANYENUM, TRIGGER, EVENT_TRIGGER ->
          throw SqlException.unsupported("an aggregate of " + pseudo);
    };
  }
}
