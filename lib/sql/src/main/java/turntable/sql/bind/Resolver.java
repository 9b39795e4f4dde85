package turntable.sql.bind;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.parse.Parser;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Turns written syntax into the tree that a definition stores. The binder decides what each name
 * and literal means, exactly as in a statement, and a {@link Resolution} takes that down.
 *
 * @param sent whether a client has written the syntax, which is then held to {@link ClientText}'s
 *     rules
 */
public record Resolver(Namespace namespace, Constants.Reader constants, boolean sent) {
  /** A view's query, and the relations that it names outside its constants. */
  public record Resolved(Query query, List<Definition.Dependency> dependencies) {}

  private record Bound<T>(
      T tree, Resolution found, IdentityHashMap<Expression.Literal, List<SqlType>> literals) {}

  /** For what a session writes, whose literals it reads now. */
  public Resolver(Namespace namespace, Environment session, boolean sent) {
    this(namespace, (text, type) -> Types.codec(type).fromText(text, session), sent);
  }

  /**
   * Resolves a default, a check or the like.
   *
   * @param table the table whose columns it may read
   * @param type the type of its value, if that is set from outside
   */
  public Expression expression(
      Expression written, @Nullable Relation table, @Nullable SqlType type) {
    return resolved(bind(written, (tree, root) -> bindValue(tree, table, type, root)));
  }

  /** Resolves the WHEN clause of a trigger. */
  public Expression condition(Expression written, Relation table) {
    return resolved(bind(written, (tree, root) -> TriggerRows.over(table, root).condition(tree)));
  }

  /** Checks a generated column's expression too. */
  public Expression generated(Expression written, TableColumn column, Relation table) {
    GeneratedColumns.check(column, written, table, new Binding(namespace, List.of()));
    return expression(written, table, column.type());
  }

  /** {@code wholeRecords} is as in {@link Outline}. */
  public Resolved query(Query written, boolean wholeRecords) {
    Bound<Query> bound = bind(RangeIds.numbered(written, wholeRecords), QueryBinder::bind);
    Query query = resolved(bound);
    return new Resolved(query, bound.found().dependencies());
  }

  /** Resolves a routine's query. {@code inputs} has a column for each parameter. */
  public Resolved body(Query written, Relation inputs) {
    Bound<Query> bound =
        bind(
            RangeIds.numbered(overInputs(written, inputs), false),
            (tree, root) -> QueryBinder.bind(tree, root.overRowOf(inputs)));
    Query query = resolved(bound);
    return new Resolved(query, bound.found().dependencies());
  }

  /** The one query of a routine in SQL, over the row of its inputs; or null if it has others. */
  static @Nullable Query queryOf(Routine routine, Relation inputs) {
    if (routine.parsed() != null) {
      return routine.parsed().view().query().query();
    }
    var statements = Parser.parse(routine.body());
    return statements.size() == 1 && statements.getFirst().tree() instanceof Query written
        ? overInputs(written, inputs)
        : null;
  }

  private static Query overInputs(Query written, Relation inputs) {
    Query named =
        Nodes.map(
            written,
            Expression.Placeholder.class,
            parameter -> {
              if (parameter.number() < 1
                  || parameter.number() > inputs.definition().columns().size()) {
                throw Parameters.undefined(parameter.number(), 0);
              }
              return Expression.ColumnId.own(parameter.number());
            });
    return withFieldsOf(inputs, named);
  }

  /** In {@code r.x}, r is an input that is a row, unless a table has that name. */
  private static Query withFieldsOf(Relation inputs, Query body) {
    Set<String> tables =
        Stream.of(
                Nodes.all(QualifiedName.class, body).map(QualifiedName::name),
                Nodes.all(FromItem.Alias.class, body).map(FromItem.Alias::name),
                Nodes.all(FromItem.Joined.class, body)
                    .flatMap(join -> Stream.ofNullable(join.usingAlias())))
            .flatMap(names -> names)
            .collect(Collectors.toSet());
    Set<List<String>> rows =
        inputs.definition().columns().stream()
            .filter(input -> input.type().kind() == TypeKind.RECORD)
            .map(input -> input.name())
            .filter(name -> !tables.contains(name) && !name.equals(inputs.name()))
            .flatMap(name -> Stream.of(List.of(name), List.of(inputs.name(), name)))
            .collect(Collectors.toSet());
    return Nodes.map(
        body,
        Expression.ColumnName.class,
        name -> {
          List<String> row = name.parts().subList(0, name.parts().size() - 1);
          return rows.contains(row)
              ? new Expression.FieldOf(new Expression.ColumnName(row, 0), name.parts().getLast(), 0)
              : name;
        });
  }

  /** Puts a cast on each literal of a stored expression that takes its type from its place. */
  public Expression withLiteralsTyped(Expression stored, Relation table) {
    Bound<Expression> bound = bindOnce(stored, (tree, root) -> bindValue(tree, table, null, root));
    Nodes.all(Expression.Cast.class, stored)
        .forEach(cast -> bound.literals().remove(cast.operand()));
    // A path is read as text, but no text may be given for it.
    JsonPaths.within(stored).forEach(bound.literals()::remove);
    return Nodes.map(
        stored,
        (node, copy) -> {
          List<SqlType> types = bound.literals().get(node);
          return types == null
              ? copy
              : new Expression.Cast((Expression) copy, TypeName.of(types.getFirst()), 0);
        });
  }

  /** The type of a part of a stored expression. */
  public SqlType typeOf(Expression part, Relation table) {
    Binding binding = new Binding(namespace, List.of());
    return Scope.root(binding).overRowOf(table).in(Clause.CHECK).bind(part).type();
  }

  static void bindValue(
      Expression tree, @Nullable Relation table, @Nullable SqlType type, Scope root) {
    Expr value = (table == null ? root : root.overRowOf(table)).in(Clause.CHECK).bind(tree);
    if (type != null) {
      Coercions.assign(root.binding(), value, "", type);
    }
  }

  /** A literal that is compared at several types becomes one literal for each. */
  private <T> Bound<T> bind(T tree, BiConsumer<T, Scope> binder) {
    Bound<T> first = bindOnce(tree, binder);
    if (first.literals().values().stream().allMatch(types -> types.size() == 1)) {
      return first;
    }
    T apart =
        Nodes.map(
            first.tree(),
            (node, copy) ->
                switch (node) {
                  case Expression.Between test when hasSeveralValues(test.value(), first) ->
                      comparisons((Expression.Between) copy);
                  case Expression.In test when hasSeveralValues(test.value(), first) ->
                      comparisons((Expression.In) copy);
                  default -> copy;
                });
    // The comparisons share their value's nodes until this copy.
    return bindOnce(Nodes.map(apart, (_, copy) -> copy), binder);
  }

  private <T> Bound<T> bindOnce(T tree, BiConsumer<T, Scope> binder) {
    Resolution found = new Resolution();
    Binding binding = new Binding(namespace, List.of());
    binding.slots().report(found);
    Supplier<Bound<T>> work =
        () ->
            new Bound<>(
                tree, found, Literals.of(tree, () -> binder.accept(tree, Scope.root(binding))));
    return sent ? ClientText.bind(tree, work) : work.get();
  }

  private static boolean hasSeveralValues(Expression value, Bound<?> bound) {
    return Nodes.all(Expression.Literal.class, value)
        .anyMatch(literal -> typesToFix(literal, bound).size() > 1);
  }

  /** All that a literal is read at, if it must become a constant; else none. */
  private static List<SqlType> typesToFix(Expression.Literal literal, Bound<?> bound) {
    List<SqlType> types = bound.literals().getOrDefault(bound.found().twin(literal), List.of());
    return literal.kind() == Expression.LiteralKind.STRING
            && types.stream().anyMatch(type -> Constants.isNeededFor(literal.text(), type))
        ? types
        : List.of();
  }

  private static Expression comparisons(Expression.Between test) {
    BinaryOperator<Expression> within =
        (low, high) ->
            new Expression.Junction(
                true,
                List.of(
                    new Expression.Infix(">=", test.value(), low, 0),
                    new Expression.Infix("<=", test.value(), high, 0)),
                0);
    Expression plain = within.apply(test.low(), test.high());
    return negatedIf(
        test.negated(),
        test.symmetric()
            ? new Expression.Junction(
                false, List.of(plain, within.apply(test.high(), test.low())), 0)
            : plain);
  }

  private static Expression comparisons(Expression.In test) {
    return negatedIf(
        test.negated(),
        new Expression.Junction(
            false,
            test.candidates().stream()
                .<Expression>map(each -> new Expression.Infix("=", test.value(), each, 0))
                .toList(),
            0));
  }

  private static Expression negatedIf(boolean negated, Expression test) {
    return negated ? new Expression.Negation(test, 0) : test;
  }

  private <T> T resolved(Bound<T> bound) {
    T tree =
        Nodes.map(
            bound.tree(),
            (node, copy) ->
                switch (copy) {
                  case Expression.Literal _ ->
                      Objects.requireNonNullElse(constant((Expression.Literal) node, bound), copy);
                  case TypeName name when !bound.found().knows(node) -> byId(name);
                  case Expression.Cast(Expression.Constant value, TypeName type, int _)
                      when Constants.typeOf(value, namespace)
                          .equals(TypeNames.resolve(type, namespace)) ->
                      value;
                  default -> bound.found().apply(node, copy);
                });
    if (Nodes.all(Expression.class, tree)
        .anyMatch(node ->
            node instanceof Expression.ColumnName
                || node instanceof Expression.Star
                || node instanceof Expression.FieldOf)) {
      throw SqlException.unsupported("a column in a part of a definition that is never computed");
    }
    return tree;
  }

  private @Nullable Object constant(Expression.Literal literal, Bound<?> bound) {
    List<SqlType> types = typesToFix(literal, bound);
    if (types.size() > 1) {
      throw SqlException.unsupported("a literal that is read at several types in a definition")
          .with('H', "Give it a cast.");
    }
    Object value = types.isEmpty() ? null : constants.read(literal.text(), types.getFirst());
    return value == null ? null : Constants.of(value, types.getFirst());
  }

  /** A built-in type gets its schema, so that no later type can hide it. */
  private TypeName byId(TypeName name) {
    SqlType type = JsonPaths.isType(name) ? SqlType.JSONPATH : TypeNames.resolve(name, namespace);
    return type.named() != null
        ? TypeName.of(type)
        : new TypeName(
            name.name().orIn("pg_catalog"), name.modifiers(), name.intervalFields(), name.array());
  }
}
