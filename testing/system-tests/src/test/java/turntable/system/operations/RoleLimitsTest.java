package turntable.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.client.Endpoint;
import turntable.system.EmbeddedCluster;

/** What an administrator can hold a role to, and see of its statements. */
class RoleLimitsTest {
  private static final String WIDE_ROWS =
      "(SELECT n, md5(n::text) AS key FROM limited, generate_series(1, 300000) n) AS wide";

  private static final EmbeddedCluster CLUSTER = EmbeddedCluster.shared();

  @BeforeAll
  static void createTable() throws SQLException {
    asAdministrator(
        "CREATE TABLE limited (id int PRIMARY KEY, n0 int); INSERT INTO limited VALUES (1, 0)");
  }

  private static void asAdministrator(String sql) throws SQLException {
    try (Connection connection = CLUSTER.connect()) {
      answer(connection, sql);
    }
  }

  private static Endpoint role(String name, String setting) throws SQLException {
    asAdministrator(
        "CREATE USER %1$s PASSWORD 'secret'; GRANT ALL ON limited TO %1$s; ALTER ROLE %1$s SET %2$s"
            .formatted(name, setting));
    Map<String, String> variables = new HashMap<>(CLUSTER.environment());
    variables.putAll(Map.of("PGUSER", name, "PGPASSWORD", "secret"));
    return Endpoint.fromEnvironment(variables);
  }

  private static String answer(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getString(1)
          : "";
    }
  }

  private static void assertFails(Connection connection, String sql, String state) {
    assertThatThrownBy(() -> answer(connection, sql))
        .as(sql)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
  }

  @Test
  void onlyAnAdministratorRaisesAPriority() throws SQLException {
    Endpoint lowly = role("lowly", "turntable.priority = LOW");
    try (Connection connection = lowly.connect()) {
      for (String raise :
          List.of(
              "SET turntable.priority = normal",
              "SET \"Turntable.Priority\" = 'HIGH'",
              "BEGIN; SET LOCAL turntable.priority = high",
              "SELECT set_config('TURNTABLE.priority', 'high', false)",
              "DO $$ BEGIN SET turntable.priority = high; END $$",
              "ALTER ROLE lowly SET turntable.priority = high",
              "ALTER ROLE lowly SET turntable.priority TO DEFAULT",
              "ALTER ROLE lowly RESET turntable.priority")) {
        assertFails(connection, raise, "42501");
        answer(connection, "ROLLBACK");
      }
      assertFails(connection, "SET turntable.priority = urgent", "22023");
      assertFails(
          connection,
          "CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE sql SET turntable.priority = high AS 'SELECT 1'",
          "0A000");
      answer(connection, "ALTER ROLE lowly RESET ALL; RESET turntable.priority; RESET ALL");
      assertThat(answer(connection, "SHOW turntable.priority")).isEqualTo("low");
    }
    assertThatThrownBy(() -> lowly.connect(Map.of("options", "-c turntable.priority=normal")))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("42501"));
    try (Connection connection = lowly.connect()) {
      assertThat(answer(connection, "SHOW turntable.priority")).isEqualTo("low");
    }
  }

  @Test
  void aRoleMayLowerItsPriorityAndReturnToWhatItWasGiven() throws SQLException {
    Endpoint payer = role("payer", "turntable.priority = high");
    try (Connection connection = payer.connect(Map.of("options", "-c turntable.priority=low"))) {
      assertThat(answer(connection, "SHOW turntable.priority")).isEqualTo("low");
      answer(connection, "SET turntable.priority = high");
      assertThat(answer(connection, "SELECT count(*) FROM limited")).isEqualTo("1");
      answer(connection, "ALTER ROLE payer RESET turntable.priority");
      assertFails(connection, "ALTER ROLE payer SET turntable.priority = high", "42501");
    }
    try (Connection connection = payer.connect()) {
      assertThat(answer(connection, "SHOW turntable.priority")).isEqualTo("normal");
    }
  }

  @Test
  void aRoleCannotLiftItsTimeLimit() throws SQLException {
    Endpoint hurried = role("hurried", "turntable.time_limit = '2s'");
    try (Connection connection = hurried.connect()) {
      for (String attempt :
          List.of(
              "SET turntable.time_limit = 0",
              "SET \"Turntable.Time_Limit\" = 0",
              "SELECT set_config('turntable.time_limit', '0', false)",
              "ALTER ROLE hurried SET turntable.time_limit = 0",
              "ALTER ROLE hurried RESET turntable.time_limit",
              "SET turntable.memory_limit = 0",
              "SET turntable.trace_one_in = 1",
              "SET turntable.trace = on")) {
        assertFails(connection, attempt, "42501");
      }
      answer(connection, "ALTER ROLE hurried RESET ALL");
    }
    assertThatThrownBy(() -> hurried.connect(Map.of("options", "-c turntable.time_limit=0")))
        .hasMessageContaining("permission denied");
    try (Connection connection = hurried.connect()) {
      answer(connection, "RESET ALL; SET statement_timeout = '1h'");
      assertFails(connection, "SELECT pg_sleep(600) FROM limited", "57014");
    }
  }

  @Test
  void aTimeLimitCoversPlanningTheCommitAndAComparison() throws SQLException {
    asAdministrator(
        "CREATE TABLE compared (id int); INSERT INTO compared VALUES (1); GRANT ALL ON compared TO PUBLIC");
    asAdministrator("ALTER TABLE compared SET ENGINE b");
    asAdministrator("CALL turntable.verify_table('public', 'compared', true)");
    String pairs =
        "SELECT count(*) FROM compared, generate_series(1, %1$d) a, generate_series(1, %1$d) b WHERE a + b + id < 0";
    // Only a shape that has passed its check is compared.
    asAdministrator("SET turntable.engine = 'b'; " + pairs.formatted(2));
    try (Connection connection = role("brief", "turntable.time_limit = '500ms'").connect()) {
      connection.setNetworkTimeout(Runnable::run, 30_000);
      assertFails(
          connection, "SELECT strpos(repeat('a', 4000000), repeat('a', 2000000) || 'b')", "57014");
      assertFails(connection, "DECLARE k CURSOR WITH HOLD FOR SELECT pg_sleep(600)", "57014");
      assertFails(connection, pairs.formatted(500_000), "57014");
    } finally {
      asAdministrator("CALL turntable.verify_table('public', 'compared', false)");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void beyondItsMemoryAQuerySpillsOrFails(String engine) throws SQLException {
    String collected = "SELECT cardinality(array_agg(key)) FROM " + WIDE_ROWS;
    try (Connection small = role("small_" + engine, "turntable.memory_limit = '1MB'").connect();
        Connection free = CLUSTER.connect()) {
      for (Connection connection : List.of(small, free)) {
        answer(
            connection,
            "SET turntable.result_cache = off; SET turntable.engine = '" + engine + "'");
        assertThat(answer(connection, "SELECT count(DISTINCT key) FROM " + WIDE_ROWS))
            .isEqualTo("300000");
      }
      assertThat(answer(free, collected)).isEqualTo("300000");
      assertFails(small, collected, "53200");
    }
  }

  @Test
  void aSampledTransactionIsLoggedWithWhereItsTimeWent() throws Exception {
    PrintStream standard = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try (Connection holder = CLUSTER.connect();
        Connection sampled = role("sampled", "turntable.trace_one_in = 1").connect()) {
      answer(holder, "BEGIN; UPDATE limited SET n0 = n0 + 1");
      FutureTask<?> waiter =
          new FutureTask<>(() -> answer(sampled, "UPDATE limited SET n0 = n0 + 7"));
      Thread.startVirtualThread(waiter);
      while (answer(holder, "SELECT count(*) FROM turntable.lock_waits").equals("0")) {
        Thread.sleep(10);
      }
      answer(holder, "COMMIT");
      waiter.get();
      for (int i = 0; i < 1_000 && !log.toString(UTF_8).contains("n0 + 7"); i++) {
        Thread.sleep(10);
      }
    } finally {
      System.setErr(standard);
    }
    assertThat(log.toString(UTF_8).lines().filter(line -> line.contains("n0 + 7")))
        .singleElement()
        .asString()
        .containsPattern(
            "in 1 round trips .* engine-a-. engine.run there .* engine-a-. lock wait .* catalog-. log sync ");
  }

  @Test
  void aConnectionLimitCountsOnAllProxies() throws SQLException {
    Endpoint single = role("single", "work_mem = 4096");
    asAdministrator("ALTER ROLE single CONNECTION LIMIT 1");
    List<Endpoint> proxies =
        CLUSTER.description().nodes().stream()
            .filter(node -> node.name().startsWith("proxy"))
            .map(node -> single.at(List.of("127.0.0.1:" + node.sqlPort())))
            .toList();
    try (Connection _ = proxies.getFirst().connect()) {
      assertThatThrownBy(proxies.getLast()::connect)
          .hasFieldOrPropertyWithValue("SQLState", "53300");
      asAdministrator("ALTER ROLE single CONNECTION LIMIT 2");
      proxies.getLast().connect().close();
    }
  }

  @Test
  void noStringReachesTheLog() throws SQLException {
    PrintStream standard = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try (Connection connection = role("discreet", "turntable.trace = on").connect()) {
      answer(connection, "SELECT md5('opensesame') FROM limited");
      answer(connection, "SELECT md5($$opensesame$$) FROM limited");
    } finally {
      System.setErr(standard);
    }
    assertThat(log.toString(UTF_8)).contains("SELECT md5(...").doesNotContain("opensesame");
  }

  @Test
  void aTracedStatementIsLoggedByEachNodeUnderOneName() throws SQLException {
    PrintStream standard = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    String name;
    System.setErr(new PrintStream(log, true, UTF_8));
    try (Connection connection = role("watched", "turntable.trace = on").connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("UPDATE limited SET n0 = n0 + 1");
      SQLWarning notice = statement.getWarnings();
      while (notice.getNextWarning() != null) {
        notice = notice.getNextWarning();
      }
      name = notice.getMessage().replace("logged as ", "");
      connection.commit();
      answer(connection, "ALTER ROLE watched PASSWORD 'hush-hush'");
      assertFails(connection, "INSERT INTO limited VALUES (1, 0)", "23505");
      asAdministrator("SELECT 'unseen' FROM limited");
    } finally {
      System.setErr(standard);
    }
    assertThat(
            log.toString(UTF_8)
                .lines()
                .filter(line -> line.contains(name + ":"))
                .collect(Collectors.joining("\n")))
        .containsSubsequence(
            "watched sent UPDATE limited",
            "took request",
            "to write at position",
            "1 rows staged",
            "committed at position")
        .doesNotContain("to seal");
    assertThat(log.toString(UTF_8))
        .contains("the client gets error 23505")
        .doesNotContain("hush-hush", "unseen");
  }
}
