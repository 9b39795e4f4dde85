package turntable.system.transactions.generated;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.system.Detour;

/**
 * Steps in the order wished for. The steps of a session that is waiting for a lock are put off
 * until it has its answer, and every session commits at the end.
 */
record Script(List<Step> steps) {
  static final int SESSIONS = 3;
  static final Map<String, List<String>> TABLES = Sections.of("tables.txt");

  private static final String FUNCTIONS =
      """
      CREATE FUNCTION fn_plus(a int, b int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN a + b; END';
      CREATE FUNCTION fn_same(a int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN a; END';
      CREATE FUNCTION fn_total(name text) RETURNS int STABLE LANGUAGE plpgsql
        AS $$DECLARE n int; BEGIN EXECUTE 'SELECT sum(v) FROM ' || name INTO n; RETURN n; END$$;
      CREATE FUNCTION fn_rows(query text) RETURNS SETOF int LANGUAGE plpgsql
        AS 'BEGIN RETURN QUERY EXECUTE query; END'
      """;

  /** A script that starts with this has triggers on all its tables. */
  private static final Statement WITH_TRIGGERS = new Statement(1, "SELECT 'with triggers'");

  private static final String TRIGGER_LOG =
      """
      CREATE TABLE fired (what text);
      CREATE FUNCTION fn_pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN coalesce(new, old); END';
      CREATE FUNCTION fn_log() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO fired VALUES (concat(tg_table_name, tg_op, old, new)); RETURN NULL; END'
      """;

  /** The others have too many rows, or values from sequences. */
  private static final List<String> LOGGED = List.of("t", "s", "plain", "owner", "pet", "behind");

  Script withTriggers() {
    return after(WITH_TRIGGERS);
  }

  Script by(Detour detour) {
    return after(markOf(detour));
  }

  Optional<Detour> detour() {
    return Stream.of(Detour.values()).filter(each -> steps.contains(markOf(each))).findAny();
  }

  private static Statement markOf(Detour detour) {
    return new Statement(1, "SELECT 'detour: " + detour.name().toLowerCase(Locale.ROOT) + "'");
  }

  private Script after(Step first) {
    return new Script(Stream.concat(Stream.of(first), steps.stream()).toList());
  }

  private Stream<String> ifTriggered(Stream<String> lines) {
    return steps.contains(WITH_TRIGGERS) ? lines : Stream.empty();
  }

  private static String triggerOn(String table) {
    String create =
        "CREATE TRIGGER %s %s INSERT OR UPDATE OR DELETE ON "
            + table
            + " FOR EACH ROW EXECUTE FUNCTION %1$s();";
    return create.formatted("fn_pass", "BEFORE")
        + (LOGGED.contains(table) ? create.formatted("fn_log", "AFTER") : "");
  }

  /** Reads what {@link #toString} or a failure printed. */
  static Script parse(List<String> lines) {
    return new Script(lines.stream().filter(Sections::isContent).map(Step::parse).toList());
  }

  Stream<Statement> statements() {
    return steps.stream().filter(Statement.class::isInstance).map(Statement.class::cast);
  }

  List<String> tables() {
    return statements()
        .flatMap(statement -> statement.tables().stream())
        .flatMap(table ->
            table.equals("lines")
                ? Stream.of("orders", table)
                : Statement.FAMILY.contains(table) ? Statement.FAMILY.stream() : Stream.of(table))
        .map(table -> table.equals(Statement.VIEW.getFirst()) ? Statement.VIEW.getLast() : table)
        .distinct()
        .toList();
  }

  Stream<String> setUp() {
    return Stream.of(
            definitions().flatMap(lines -> lines.stream().limit(lines.size() - 1)),
            statements()
                .flatMap(statement -> Stream.ofNullable(statement.gate()))
                .map(gate -> "CREATE SEQUENCE " + gate),
            statements()
                .filter(statement -> statement.sent().contains("fn_"))
                .limit(1)
                .map(_ -> FUNCTIONS),
            ifTriggered(
                Stream.concat(Stream.of(TRIGGER_LOG), tables().stream().map(Script::triggerOn))))
        .flatMap(each -> each);
  }

  Stream<String> finalReads() {
    return Stream.concat(
        definitions().map(List::getLast), ifTriggered(Stream.of("SELECT * FROM fired ORDER BY 1")));
  }

  private Stream<List<String>> definitions() {
    return tables().stream().map(table -> requireNonNull(TABLES.get(table)));
  }

  boolean crashes() {
    return steps.contains(new Step.Crash());
  }

  Script without(int index) {
    return new Script(
        IntStream.range(0, steps.size()).filter(i -> i != index).mapToObj(steps::get).toList());
  }

  Script withoutSession(int session) {
    return new Script(
        steps.stream()
            .filter(step -> !(step instanceof Statement sent && sent.session() == session))
            .toList());
  }

  @Override
  public String toString() {
    return steps.stream().map(Step::toString).collect(Collectors.joining("\n"));
  }
}
