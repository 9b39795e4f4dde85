package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;
import static turntable.proxy.routine.Slots.require;
import static turntable.proxy.routine.Slots.unnamed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Flow;
import turntable.metadata.Entries;
import turntable.proxy.execution.NestedRows;
import turntable.proxy.plan.UnfoldedPlan;
import turntable.proxy.session.StatementContext;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.Procedural;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** A client's call of a stored function as steps. The last of them gives the client's answer. */
public final class UnfoldedCall extends Unfolding {
  private final BareCall query;

  /** What RETURN gives, or the one row of a set so far. */
  private final List<Variable> results;

  private final Variable hasRow = unnamed(SqlType.BOOL);

  private UnfoldedCall(
      RoutineRunner routines, BareCall query, @Nullable Object[] arguments, Entries entries) {
    super(routines, query.routine(), arguments, new CallSteps(entries));
    this.query = query;
    this.results =
        (isVoid()
                ? List.<SqlType>of()
                : call.fields() == null ? List.of(call.result()) : call.fields().types())
            .stream().map(Slots::unnamed).toList();
  }

  /** Null if the function cannot run as steps. It may throw what the call would. */
  public static @Nullable UnfoldedPlan of(
      RoutineRunner routines, BareCall query, List<@Nullable Object> parameters, Entries entries) {
    Routine routine = query.routine().routine();
    if (!runsAsItsCaller(routine) || !query.routine().types().stream().allMatch(Slots::isPlain)) {
      return null;
    }
    @Nullable Object[] arguments =
        RoutineRunner.argumentsOf(query.expr(), parameters, new StatementContext(routines.session));
    if (routine.traits().strict() && Arrays.asList(arguments).contains(null)) {
      return null;
    }
    UnfoldedCall unfolding = new UnfoldedCall(routines, query, arguments, entries);
    unfolding.steps.attempt(unfolding::body);
    return unfolding.steps.finish();
  }

  @Override
  String contextAt(String place) {
    return place;
  }

  private void body() {
    Procedural.Body body = code.body();
    if (body == null) {
      statements(code.statements());
    } else {
      lines(List.of(body.block()));
      steps.attempt(() -> answer(frame.outputs()));
    }
  }

  private void statements(List<Procedural.Sql> all) {
    require(!all.isEmpty());
    for (int i = 1; i <= all.size(); i++) {
      int number = i;
      moveTo(() -> SqlBody.place(call, number));
      var _ = add(all.get(i - 1), i == all.size() ? results : List.of(), Flow.Use.STATEMENT);
    }
    if (call.routine().returnsSet() && !isVoid()) {
      copy(List.of(found), List.of(hasRow));
    }
    answer(results);
  }

  @Override
  void returns(Procedural statement) {
    switch (statement) {
      case Procedural.Return(var value) when value == null -> answer(frame.outputs());
      case Procedural.Return(var value) -> {
        require(isScalar());
        var _ = add(requireNonNull(value), results, Flow.Use.VALUE);
        answer(results);
      }
      case Procedural.ReturnNext(var value) -> returnNext(value);
      case Procedural.ReturnQuery(var source) -> returnQuery(source);
      default -> steps.giveUp();
    }
  }

  private void returnNext(Procedural.@Nullable Sql value) {
    giveUpAtSecondRow();
    if (value == null) {
      copy(frame.outputs(), results);
    } else {
      require(isScalar());
      var _ = add(value, results, Flow.Use.VALUE);
    }
    set(hasRow, true);
  }

  private void returnQuery(Procedural.Source source) {
    require(
        !source.dynamic()
            && typesOf(results)
                .equals(NestedRows.shapeOf(planOf(meanings.of(source.sql())).fields()).types()));
    giveUpAtSecondRow();
    var _ = add(source.sql(), results, Flow.Use.STATEMENT);
    copy(List.of(found), List.of(hasRow));
  }

  private void giveUpAtSecondRow() {
    require(!results.isEmpty());
    List<IntConsumer> first =
        add(select("$1", List.of(hasRow)), List.of(hasRow), List.of(), Flow.Use.TEST);
    steps.giveUp();
    steps.resume(first);
  }

  private void answer(List<Variable> unlessSet) {
    boolean set = call.routine().returnsSet();
    List<Variable> row = set ? results : unlessSet;
    if (isVoid()) {
      // On the wire, void is an empty text. A function in SQL returns NULL for it.
      row = List.of(unnamed(SqlType.TEXT));
      row.getFirst().value = code.body() == null ? null : "";
    }
    require(!row.isEmpty());
    List<Integer> columns = query.columns();
    List<Variable> shown = columns == null ? row : columns.stream().map(row::get).toList();
    boolean whole = columns == null && row.size() > 1;
    String list = whole ? "ROW(" + listOf(shown) + ")" : listOf(shown);
    List<Variable> inputs = new ArrayList<>(shown);
    if (set) {
      inputs.add(hasRow);
      list += " WHERE $" + inputs.size();
    } else if (whole && code.body() == null) {
      // Without a row the record itself is NULL, and not just its fields.
      inputs.add(found);
      list = "CASE WHEN $" + inputs.size() + " THEN " + list + " END";
    }
    var _ = add(select(list, inputs), inputs, List.of(), Flow.Use.ANSWER);
  }

  private boolean isScalar() {
    return call.fields() == null && !isVoid();
  }

  private boolean isVoid() {
    return call.result().kind() == TypeKind.VOID;
  }
}
