package turntable.system.sql;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.system.sql.Grammar.Node;

/**
 * Proves, for one generated statement and with PostgreSQL alone, that a data error on one side
 * comes from an order of evaluation which SQL leaves open.
 *
 * <p>Each operation is put in a function that catches its error, reports it and returns a stand-in.
 * Then:
 *
 * <ul>
 *   <li>Our error is in order if PostgreSQL raises that very SQLSTATE in one of the statement's
 *       operations, on rows of its tables, where no CASE, COALESCE, FILTER or WHERE guards it.
 *   <li>Our rows are in order if PostgreSQL gives the same ones whatever stands in for the failed
 *       values, so that no plan needs those values.
 * </ul>
 */
final class OrderProof {
  /** Two values of each kind of expression. NULL is the third stand-in. */
  private static final Map<String, List<String>> STAND_INS =
      Map.ofEntries(
          Map.entry("Int", List.of("1", "2")),
          Map.entry("Big", List.of("1", "2")),
          Map.entry("Num", List.of("1", "2.5")),
          Map.entry("Float", List.of("1", "2.5")),
          Map.entry("Text", List.of("a", "")),
          Map.entry("Bool", List.of("t", "f")),
          Map.entry("Date", List.of("2024-02-29", "1970-01-01")),
          Map.entry("Stamp", List.of("2024-02-29", "1970-01-01")),
          Map.entry("Instant", List.of("2024-02-29", "1970-01-01")),
          Map.entry("Span", List.of("1 day", "0")),
          Map.entry("List", List.of("{1}", "{}")),
          Map.entry("Json", List.of("1", "{}")));

  /**
   * What is computed only for the rows that a later WHERE or FILTER of the same production lets
   * through.
   */
  private static final Set<String> AFTER_FILTERING =
      Set.of("any", "key", "aggregate", "summary", "window", "set");

  /** A condition that holds wherever an operation is reached, and the aliases that it reads. */
  private record Guard(String condition, Set<Character> aliases) {}

  private final Connection postgres;
  private final Node statement;
  private final IdentityHashMap<Node, String> guarded = new IdentityHashMap<>();

  private OrderProof(Connection postgres, Node statement) {
    this.postgres = postgres;
    this.statement = statement;
  }

  static boolean holds(ThreeWays ways, Node statement, Answer expected, Answer ours) {
    Connection postgres = ways.postgres();
    ThreeWays.require(
        postgres, "BEGIN; SET LOCAL proof.stand_in = 1; SET LOCAL check_function_bodies = off");
    try {
      OrderProof proof = new OrderProof(postgres, statement);
      return ours.failed()
          ? proof.raises(ours.state())
          : expected.failed()
              && IntStream.rangeClosed(1, 3)
                  .mapToObj(proof::answer)
                  .allMatch(answer -> !answer.failed() && answer.rows().equals(ours.rows()));
    } finally {
      ThreeWays.require(postgres, "ROLLBACK");
    }
  }

  private Answer answer(int standIn) {
    String sql = catching(statement);
    ThreeWays.require(postgres, "SAVEPOINT attempt; SET LOCAL proof.stand_in = " + standIn);
    Answer answer = ThreeWays.withEffect(postgres, sql);
    ThreeWays.require(postgres, "ROLLBACK TO attempt");
    return answer;
  }

  /**
   * An assignment, an aggregate or a constraint is no operation of the grammar, so its error shows
   * in the whole statement.
   */
  private boolean raises(String state) {
    String rows =
        Stream.concat(
                Stream.of("t", "u", "(SELECT (NULL::t).*)"),
                statement
                    .descendants()
                    .filter(node -> node.symbol().equals("source"))
                    .map(this::catching))
            .map(source -> "SELECT * FROM " + source + " s")
            .collect(Collectors.joining(" UNION "));
    ThreeWays.require(
        postgres,
        "CREATE VIEW candidate AS "
            + rows
            + "; CREATE UNLOGGED TABLE reachable AS TABLE candidate");
    return raisesIn(statement, List.of(), state)
        || IntStream.rangeClosed(1, 3).anyMatch(standIn -> answer(standIn).state().equals(state));
  }

  private boolean raisesIn(Node node, List<Guard> guards, String state) {
    for (int i = 0; i < node.children().size(); i++) {
      Set<Character> hidden = node.aliasesBoundAt(i);
      List<Guard> inside =
          Stream.concat(
                  guards.stream().filter(guard -> Collections.disjoint(guard.aliases(), hidden)),
                  guardsOf(node, i).stream())
              .toList();
      if (raisesIn(node.children().get(i), inside, state)) {
        return true;
      }
    }
    return isOperation(node) && reported(node, guards).contains(state);
  }

  /** The orders that PostgreSQL defines. */
  private List<Guard> guardsOf(Node node, int child) {
    List<Node> children = node.children();
    if (node.template().startsWith("CASE WHEN") && child > 0) {
      return List.of(guard(children.getFirst(), child == 1 ? "IS TRUE" : "IS NOT TRUE"));
    }
    if (node.template().startsWith("coalesce(")) {
      return children.subList(0, child).stream().map(earlier -> guard(earlier, "IS NULL")).toList();
    }
    return !AFTER_FILTERING.contains(children.get(child).symbol())
        ? List.of()
        : children.stream()
            .skip(child)
            .filter(later -> later.symbol().equals("where") || later.symbol().equals("filter"))
            .limit(1)
            .flatMap(clause -> clause.children().stream())
            .map(condition -> guard(condition, "IS TRUE"))
            .toList();
  }

  private Guard guard(Node value, String test) {
    return new Guard("(" + catching(value) + ") " + test, value.freeAliases());
  }

  /** The SQLSTATEs that the operation raises on the rows that can reach it. */
  private Set<String> reported(Node operation, List<Guard> guards) {
    Set<Character> aliases = new TreeSet<>(operation.freeAliases());
    guards.forEach(guard -> aliases.addAll(guard.aliases()));
    String value = catching(operation);
    for (Guard guard : guards.reversed()) {
      value = "CASE WHEN " + guard.condition() + " THEN " + value + " END";
    }
    try (var probe = postgres.createStatement()) {
      probe.setEscapeProcessing(false);
      probe.execute(
          "SELECT count("
              + value
              + ") FROM (SELECT) one"
              + aliases.stream()
                  .map(alias -> ", reachable " + alias)
                  .collect(Collectors.joining()));
      return Stream.iterate(probe.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
          .map(SQLWarning::getMessage)
          .collect(Collectors.toSet());
    } catch (SQLException e) {
      throw new IllegalStateException(statement.text(), e);
    }
  }

  private static boolean isOperation(Node node) {
    return STAND_INS.containsKey(node.symbol()) && !node.template().matches("«\\w+»");
  }

  /**
   * The node's text, with each operation in a function of its own. The last argument is never
   * computed, and only gives the type.
   */
  private String catching(Node node) {
    if (!isOperation(node)) {
      return node.text(this::catching);
    }
    if (!guarded.containsKey(node)) {
      String body = node.text(this::catching);
      String name = "operation" + guarded.size();
      Set<Character> aliases = node.freeAliases();
      List<String> standIns = requireNonNull(STAND_INS.get(node.symbol()));
      ThreeWays.require(
          postgres,
          """
          CREATE FUNCTION %s(%s typed anyelement) RETURNS anyelement STABLE LANGUAGE plpgsql AS $body$
          #variable_conflict use_column
          BEGIN RETURN %s;
          EXCEPTION WHEN data_exception OR cardinality_violation THEN
            RAISE NOTICE '%%', SQLSTATE;
            RETURN (ARRAY[NULL, '%s', '%s'])[current_setting('proof.stand_in')::int];
          END $body$\
          """
              .formatted(
                  name,
                  aliases.stream().map(alias -> alias + " t, ").collect(Collectors.joining()),
                  body,
                  standIns.get(0),
                  standIns.get(1)));
      guarded.put(
          node,
          "("
              + name
              + "("
              + aliases.stream()
                  .map(alias -> "ROW(" + alias + ".*)::t, ")
                  .collect(Collectors.joining())
              + "CASE WHEN false THEN "
              + node.text()
              + " END))");
    }
    return requireNonNull(guarded.get(node));
  }
}
