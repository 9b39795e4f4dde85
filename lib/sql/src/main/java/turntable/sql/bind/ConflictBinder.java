package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.EqualNulls;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.Nodes;
import turntable.sql.type.SqlType;

/** ON CONFLICT: which key it watches, and what it does to the row that is in the way. */
final class ConflictBinder {
  private static final String NO_ARBITER =
      "there is no unique or exclusion constraint matching the ON CONFLICT specification";

  /** See {@link ZonedBounds}. */
  private final List<Expr> assumed = new ArrayList<>();

  /** The same rows, which fail if the session's zone makes the clause name another index. */
  Plan requiringAssumed(Plan rows, Binding binding) {
    return assumed.isEmpty()
        ? rows
        : new Plan.Filter(
            rows,
            Requirement.that(
                Exprs.and(assumed), SqlState.INVALID_COLUMN_REFERENCE, NO_ARBITER, binding));
  }

  Program.OnConflict<Plan> bind(
      Modification.ConflictClause clause, WriteTarget target, CommonTables tables) {
    List<Integer> arbiter = arbiter(clause, target);
    if (arbiter != null) {
      // Whether a row conflicts tells what the key's columns hold.
      target.need(Access.Privilege.SELECT);
    }
    if (clause.updates().isEmpty()) {
      return new Program.OnConflict<>(arbiter, null);
    }
    if (arbiter == null) {
      throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "ON CONFLICT DO UPDATE requires inference specification or constraint name")
          .with('H', "For example, ON CONFLICT (column_name).")
          .at(clause.position());
    }
    target.need(Access.Privilege.UPDATE);
    Binding binding = target.binding();
    WriteTarget.OldRow old = target.newOldRow();
    List<Column> proposed =
        target.columns().stream()
            .map(column -> binding.column("_new_" + column.name(), column.type()))
            .toList();
    List<Column> all = Stream.concat(old.all().stream(), proposed.stream()).toList();
    Plan conflicts =
        Slots.scan(
            binding.slots().add(target.relation(), Slots.keyless(Source.Role.CONFLICTS, all)), all);

    Scope level = tables.scope().nested();
    Range excluded = Range.ofFields("excluded", target.fields(proposed));
    Scope scope = level.with(List.of(target.range(old.columns(), level), excluded));
    scope.block().addInputs(target.relation().name(), all);
    List<Field> changes =
        target.changes(
            WriteTarget.action(Program.Action.UPDATE),
            old,
            UpdateBinder.newRow(target, old, clause.updates(), scope));
    Plan chosen =
        target
            .requireVisible(old.columns())
            .map(visible -> filterAfter(visible, conflicts, clause.where(), scope))
            .orElseGet(() -> scope.filter(conflicts, clause.where()));
    return new Program.OnConflict<>(
        arbiter,
        tables.around(
            target.forTriggers(old).isEmpty()
                ? PartitionMoves.project(chosen, changes, old.columns(), proposed, target)
                : binding.project(chosen, changes)));
  }

  /** As in PostgreSQL, the row's lock goes by the columns that are set, whatever their values. */
  static Program.Strength strength(
      Modification.@Nullable ConflictClause clause, WriteTarget target) {
    Definition.Table table = target.table();
    Set<Integer> inKeys =
        Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream())
            .filter(EqualNulls::isOnColumns)
            .flatMap(key -> key.columnIds().stream())
            .collect(Collectors.toSet());
    return clause != null
            && clause.updates().stream()
                .flatMap(set -> set.columns().stream())
                .anyMatch(
                    column -> inKeys.contains(target.columns().get(target.indexOf(column)).id()))
        ? Program.Strength.UPDATE
        : Program.Strength.NO_KEY_UPDATE;
  }

  /** The clause's own condition must not see a row that fails the first test. */
  private static Plan filterAfter(Expr first, Plan rows, @Nullable Expression where, Scope scope) {
    return new Plan.Filter(
        rows,
        where == null
            ? first
            : new Expr.Case(
                List.of(new Expr.When(first, scope.in(Clause.WHERE).condition(where))),
                new Expr.Constant(false, SqlType.BOOL),
                SqlType.BOOL));
  }

  private @Nullable List<Integer> arbiter(Modification.ConflictClause clause, WriteTarget target) {
    Definition.Table table = target.table();
    Stream<Definition.Key> keys =
        Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream());
    String name = clause.constraint();
    if (name != null) {
      Optional<Definition.Key> named =
          target
              .namedKeys()
              .filter(key ->
                  key.name().equals(name)
                      && (key.computed() == null || key.reach() != null || EqualNulls.holdFor(key)))
              .findFirst();
      if (named.isPresent() && EqualNulls.holdFor(named.get())) {
        return List.of(~table.uniqueKeys().indexOf(named.get()));
      }
      if (named.isPresent()) {
        List<Integer> columns = named.get().columnIds();
        List<Integer> arbiter = new ArrayList<>();
        if (named.get().reach() == null
            && keys.anyMatch(key -> key.computed() == null && key.columnIds().equals(columns))) {
          arbiter.addAll(columns);
        }
        for (int place = 0; place < table.uniqueKeys().size(); place++) {
          Definition.Key key = table.uniqueKeys().get(place);
          Definition.Index own = key.reach() == null ? null : target.indexOf(key);
          if (own != null && own.including(List.of()).equals(named.get().index())) {
            arbiter.add(~place);
          }
        }
        return requireAny(arbiter);
      }
      throw table.checks().stream().anyMatch(check -> check.name().equals(name))
          ? new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "constraint in ON CONFLICT clause has no associated index")
          : new SqlException(
              SqlState.UNDEFINED_OBJECT,
              "constraint \""
                  + name
                  + "\" for table \""
                  + target.relation().name()
                  + "\" does not exist");
    }
    if (target.isView() && (!clause.expressions().isEmpty() || clause.predicate() != null)) {
      throw SqlException.unsupported("ON CONFLICT on an expression through a view");
    }
    if (clause.columns().isEmpty() && clause.expressions().isEmpty()) {
      return null;
    }
    for (Modification.ColumnTarget column : clause.columns()) {
      List<String> key = List.of(column.name());
      if (VariableUses.isVariable(key, () -> target.hasColumn(column.name()), target.binding())) {
        throw new SqlException(SqlState.INVALID_COLUMN_REFERENCE, NO_ARBITER);
      }
    }
    Set<Integer> ids =
        clause.columns().stream()
            .map(column -> target.columns().get(target.indexOf(column)).id())
            .collect(Collectors.toSet());
    List<Integer> arbiter = new ArrayList<>();
    keys.filter(key ->
            key.computed() == null
                && clause.expressions().isEmpty()
                && Set.copyOf(key.columnIds()).equals(ids))
        .findFirst()
        .ifPresent(key -> arbiter.addAll(key.columnIds()));
    arbiter.addAll(computedArbiters(clause, ids, target, Implication::holds));
    if (arbiter.isEmpty()) {
      arbiter.addAll(computedArbiters(clause, ids, target, this::holdsInSomeZone));
    }
    return requireAny(arbiter);
  }

  private boolean holdsInSomeZone(Expr given, Expr wanted) {
    ZonedBounds matched = ZonedBounds.match(given, wanted);
    return Implication.holds(matched.condition(), wanted) && assumed.addAll(matched.assumed());
  }

  private static List<Integer> requireAny(List<Integer> arbiter) {
    if (arbiter.isEmpty()) {
      throw new SqlException(SqlState.INVALID_COLUMN_REFERENCE, NO_ARBITER);
    }
    return List.copyOf(arbiter);
  }

  /** The computed keys with just these parts, whose conditions the clause's implies. */
  private static List<Integer> computedArbiters(
      Modification.ConflictClause clause,
      Set<Integer> ids,
      WriteTarget target,
      BiPredicate<Expr, Expr> implies) {
    List<Integer> found = new ArrayList<>();
    Set<Expr> expressions = new HashSet<>();
    clause
        .expressions()
        .forEach(key ->
            expressions.add(
                RowExpression.overPlaces(asInIndexes(key, target), false, target.aliased())));
    Expr given =
        clause.predicate() == null
            ? Exprs.TRUE
            : RowExpression.overPlaces(
                asInIndexes(clause.predicate(), target), true, target.aliased());
    Definition.Table table = target.table();
    for (int place = 0; place < table.uniqueKeys().size(); place++) {
      Definition.Index index = target.indexOf(table.uniqueKeys().get(place));
      if (index != null) {
        StoredTree where = index.where();
        Set<Integer> itsIds = new HashSet<>();
        Set<Expr> itsExpressions = new HashSet<>();
        for (Definition.IndexPart part :
            index.parts().stream().map(EqualNulls::asDeclared).toList()) {
          if (part.expression() == null) {
            itsIds.add(part.columnId());
          } else {
            itsExpressions.add(RowExpression.overPlaces(part.expression(), false, table));
          }
        }
        if (itsIds.equals(ids)
            && itsExpressions.equals(expressions)
            && (where == null
                || implies.test(given, RowExpression.overPlaces(where, true, table)))) {
          found.add(~place);
        }
      }
    }
    return found;
  }

  /** With the body in place of each call of a stored function that a unique index has too. */
  private static Expression asInIndexes(Expression written, WriteTarget target) {
    List<Expression.Inlined> known =
        target.table().uniqueKeys().stream()
            .map(Definition.Key::index)
            .flatMap(index ->
                Stream.concat(
                    Stream.ofNullable(index.where()),
                    index.parts().stream().flatMap(part -> Stream.ofNullable(part.expression()))))
            .flatMap(tree -> tree.all(Expression.Inlined.class))
            .toList();
    return known.isEmpty()
        ? written
        : Nodes.map(
            written,
            (node, copy) ->
                !(node instanceof Expression.FunctionCall call)
                    ? copy
                    : known.stream()
                        .filter(each ->
                            RoutineChoice.named(call, target.binding().slots()).stream()
                                .anyMatch(routine -> routine.id() == each.call().name().id()))
                        .filter(each ->
                            arguments((Expression.FunctionCall) copy, target)
                                .equals(arguments(each.call(), target)))
                        .map(Expression.Inlined::body)
                        .findFirst()
                        .orElse((Expression) copy));
  }

  private static List<Expr> arguments(Expression.FunctionCall call, WriteTarget target) {
    return call.arguments().stream()
        .map(each -> RowExpression.overPlaces(each, false, target.aliased()))
        .toList();
  }
}
