package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;

/**
 * Moves the locking queries inside a statement into its WITH clause, where each becomes one of its
 * {@link WriteSteps}. Nodes that do not change stay the same objects, since literals and variables
 * are known by identity and position.
 */
@SuppressWarnings("ReferenceEquality")
final class NestedLocks {
  /** No client can write a zero byte in a name. */
  private static final String MARK = "\0";

  private final List<Query.CommonTable> tables = new ArrayList<>();
  private final Set<String> innerNames;

  private NestedLocks(Set<String> innerNames) {
    this.innerNames = innerNames;
  }

  static Stream<Query> in(Statement.Plannable statement) {
    return Nodes.all(Query.class, statement).filter(query -> query != statement && locks(query));
  }

  private static boolean locks(Query query) {
    return !query.locking().isEmpty();
  }

  /** The queries that had locks are marked, for {@link #requireSelfContained}. */
  static Statement.Plannable removed(Statement.Plannable statement) {
    return replace(
        statement,
        node ->
            node instanceof Query query && locks(query)
                ? new Query(
                    marked(query.with()),
                    query.body(),
                    query.order(),
                    query.limit(),
                    query.offset(),
                    query.withTies(),
                    List.of())
                : node);
  }

  private static Query.With marked(Query.@Nullable With with) {
    List<Query.CommonTable> tables = new ArrayList<>(with == null ? List.of() : with.tables());
    tables.add(
        new Query.CommonTable(MARK, List.of(), false, false, select(List.of(), List.of()), 0));
    return new Query.With(with != null && with.recursive(), tables);
  }

  /** Once the query is moved, an outer column's name could mean a variable or a whole row. */
  static void requireSelfContained(Query query, Plan plan) {
    if (query.with() != null
        && query.with().tables().stream().anyMatch(table -> table.name().equals(MARK))
        && !Plans.freeColumns(plan).isEmpty()) {
      throw notSelfContained();
    }
  }

  static SqlException notSelfContained() {
    return SqlException.unsupported(
        "a locking subquery that takes a column or a type from the statement around it");
  }

  static Statement.Plannable hoisted(Statement.Plannable statement) {
    requireReadToTheEnd(statement);
    Query.With with =
        Objects.requireNonNullElse(WriteSteps.with(statement), new Query.With(false, List.of()));
    NestedLocks locks =
        new NestedLocks(
            Nodes.all(Query.With.class, statement)
                .filter(inner -> inner != with)
                .flatMap(inner -> inner.tables().stream())
                .map(Query.CommonTable::name)
                .collect(Collectors.toSet()));
    for (Query.CommonTable table : with.tables()) {
      Query.CommonTable rest = locks.hoistFrom(table);
      locks.tables.add(rest);
    }
    Statement.Plannable main = locks.hoistFrom(under(null, statement));
    return under(new Query.With(with.recursive(), locks.tables), main);
  }

  /** PostgreSQL locks only the rows that are asked for, whereas a step locks all of its own. */
  private static void requireReadToTheEnd(Statement.Plannable statement) {
    Set<String> feeding = new HashSet<>();
    Predicate<Object> hasLocks =
        part ->
            Nodes.all(Record.class, part)
                .anyMatch(node ->
                    (node instanceof Query query && locks(query))
                        || (node instanceof FromItem.Named table
                            && feeding.contains(table.name().name())));
    for (int known = -1; known < feeding.size(); ) {
      known = feeding.size();
      Nodes.all(Query.CommonTable.class, statement)
          .filter(hasLocks)
          .forEach(table -> feeding.add(table.name()));
    }
    boolean givesSeveral =
        in(statement)
            .anyMatch(query ->
                !(query.limit() instanceof Expression.Literal limit && limit.text().equals("1")));
    if (givesSeveral
        && Nodes.all(Query.class, statement)
            .anyMatch(query ->
                query.limit() != null && query.order().isEmpty() && hasLocks.test(query.body()))) {
      throw SqlException.unsupported("LIMIT without ORDER BY over a locking subquery")
          .with('H', "Put the LIMIT into the subquery.");
    }
  }

  private <T> T hoistFrom(T part) {
    T limited =
        replace(
            part,
            node ->
                node instanceof Expression.ExistsQuery(Query query, int position)
                        && locks(query)
                        && query.limit() == null
                    ? new Expression.ExistsQuery(
                        new Query(
                            query.with(),
                            query.body(),
                            query.order(),
                            new Expression.Literal(Expression.LiteralKind.NUMBER, "1", 0),
                            query.offset(),
                            false,
                            query.locking()),
                        position)
                    : node);
    return replace(
        limited, node -> node instanceof Query query && locks(query) ? hoist(query) : node);
  }

  private Query hoist(Query query) {
    Set<String> own =
        Nodes.all(Query.CommonTable.class, query)
            .map(Query.CommonTable::name)
            .collect(Collectors.toSet());
    if (Nodes.all(FromItem.Named.class, query)
        .map(table -> table.name().name())
        .anyMatch(name -> innerNames.contains(name) && !own.contains(name))) {
      throw SqlException.unsupported("a locking subquery that reads a nested WITH query");
    }
    String name = MARK + tables.size();
    tables.add(new Query.CommonTable(name, List.of(), true, false, query, 0));
    return select(
        List.of(new Query.Item(new Expression.Star(List.of(), 0), null)),
        List.of(new FromItem.Named(new QualifiedName(null, name, 0), null)));
  }

  private static Query select(List<Query.Item> items, List<FromItem> from) {
    return Query.of(
        new Query.Select(false, List.of(), items, from, null, List.of(), false, null, List.of()));
  }

  static boolean isHoisted(Query.CommonTable table) {
    return table.name().startsWith(MARK);
  }

  /** Every kind of statement has its WITH clause first. */
  private static Statement.Plannable under(
      Query.@Nullable With with, Statement.Plannable statement) {
    List<@Nullable Object> parts = Nodes.children(statement);
    parts.set(0, with);
    return (Statement.Plannable) Nodes.make(statement.getClass(), parts);
  }

  private static <T> T replace(T tree, UnaryOperator<Object> change) {
    return Nodes.map(
        tree,
        (node, copy) -> {
          List<@Nullable Object> old = Nodes.children(node);
          List<@Nullable Object> now = Nodes.children(copy);
          boolean same =
              IntStream.range(0, old.size())
                  .allMatch(i ->
                      old.get(i) == now.get(i)
                          || !(old.get(i) instanceof Record || old.get(i) instanceof List));
          return change.apply(same ? node : copy);
        });
  }
}
