package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.proxy.plan.Shortcut;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/**
 * A sample sees the values and the rows that the client's run had, whichever way that ran. Each job
 * makes a row with the rare card, has engine B compute with it, and takes it away again. So no
 * other moment's rows would show the fault.
 */
@InVirtualTime
class SampledPathsTest {
  private static final String INSERT = "INSERT INTO @ VALUES (#, " + RareFault.CARD + ", 100)";
  private static final String CHARGE = "UPDATE @ SET fee = cents * 3 WHERE id = #";
  private static final String DELETE = "DELETE FROM @ WHERE id = #";
  private static final String TEMPORARY = "CREATE TEMP TABLE unused (i int)";
  private static final List<String> ENGINE_A = List.of("engine-a-1", "engine-a-2");

  /** Each of {@code requests} is sent by itself. */
  record Job(String name, String setUp, List<String> requests) {
    Job(String name, String setUp, String... requests) {
      this(name, setUp, List.of(requests));
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private EmbeddedCluster cluster;
  private Sql sql;
  private String table;
  private int lastId = 1;

  @BeforeEach
  void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory, RareFault.planted());
    sql = new Sql(cluster.connect());
    sql.run("ALTER SYSTEM SET turntable.default_engine = b");
    table = RareFault.createTable(sql);
  }

  @AfterEach
  void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  /** A new shortcut does not compile until it has its jobs here. */
  private static Stream<Job> jobsFor(Shortcut shortcut) {
    String upsert =
        "INSERT INTO @ (id) VALUES (#) ON CONFLICT (id) DO UPDATE SET fee = @.cents * 3";
    return switch (shortcut) {
      // The first has no engine, and the second has a test of its own.
      case NO_ENGINE, CACHED_RESULT -> Stream.of();
      case BATCH ->
          Stream.of(
              new Job("read by key", "", INSERT, "SELECT cents * 3 FROM @ WHERE id = #", DELETE));
      case WRITE_BATCH ->
          Stream.of(
              new Job("batched update", "", INSERT, CHARGE, DELETE),
              new Job("batched upsert", "", INSERT, upsert, DELETE),
              new Job("batched delete", "", INSERT, DELETE + " RETURNING cents * 3"),
              new Job("batched in a block", "", "BEGIN", INSERT, CHARGE, DELETE, "COMMIT"));
      case EARLY_WRITE ->
          Stream.of(
              new Job("early update", TEMPORARY, INSERT, CHARGE, DELETE),
              new Job("early in a block", TEMPORARY, "BEGIN", INSERT, CHARGE, DELETE, "COMMIT"));
      case WRITE_IN_PIECE ->
          Stream.of(
              new Job("piece", "", String.join("; ", "BEGIN", INSERT, CHARGE, DELETE, "COMMIT")),
              new Job("function", function(CHARGE.replace("#", "made")), "SELECT @_job(#)"),
              new Job(
                  "trigger",
                  """
                  CREATE TABLE @_orders (id int PRIMARY KEY);
                  CREATE FUNCTION @_charge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                    UPDATE @ SET fee = cents * 3 WHERE id = NEW.id; RETURN NEW;
                  END $$;
                  CREATE TRIGGER charge AFTER INSERT ON @_orders FOR EACH ROW EXECUTE FUNCTION @_charge()
                  """,
                  INSERT,
                  "INSERT INTO @_orders VALUES (#)",
                  DELETE));
      case READ_IN_PIECE ->
          Stream.of(
              new Job(
                  "read in a function",
                  function("SELECT cents * 3 INTO total FROM @ WHERE id = made"),
                  "SELECT @_job(#)"));
    };
  }

  private static String function(String middle) {
    return "CREATE FUNCTION @_job(wanted int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE made int; total int; BEGIN "
        + String.join(
            "; ",
            INSERT.replace("#", "wanted") + " RETURNING id INTO made",
            middle,
            DELETE.replace("#", "made"),
            "END $$");
  }

  static Stream<Job> jobs() {
    return Stream.concat(
        Stream.of(Shortcut.values()).flatMap(SampledPathsTest::jobsFor),
        Stream.of(
            new Job("own rows read", "", "BEGIN", INSERT, "SELECT sum(cents) FROM @", "ROLLBACK"),
            new Job(
                "own rows written",
                "",
                "BEGIN",
                INSERT,
                "UPDATE @ SET fee = cents * 3 WHERE id > 1",
                "ROLLBACK")));
  }

  @ParameterizedTest
  @MethodSource("jobs")
  void aFaultOnShortLivedRowsIsFound(Job job) throws Exception {
    if (!job.setUp().isEmpty()) {
      sql.run(job.setUp().replace("@", table));
    }
    assertThatFirstSampleFinds(job);
  }

  @Test
  @ExpectedToFail(value = "unsampled-schema-changes", withExceptions = AssertionError.class)
  void aTransactionThatHasMadeATemporaryTableIsSampled() throws Exception {
    assertThatFirstSampleFinds(
        new Job(
            "job", "", "BEGIN", TEMPORARY + " ON COMMIT DROP", INSERT, CHARGE, DELETE, "COMMIT"));
  }

  @Test
  void anAnswerThatOnlyTheCacheGivesAgainIsSampled() throws Exception {
    sql.run(INSERT.replace("@", table).replace("#", "0"));

    assertThatFirstSampleFinds(new Job("cached", "", "SELECT sum(cents) FROM @"));
  }

  /** Nothing is sampled without engine A, so the job has come to take its shortcuts by then. */
  private void assertThatFirstSampleFinds(Job job) throws Exception {
    ENGINE_A.forEach(cluster::stop);
    runUntilFound(job, 30);
    ENGINE_A.forEach(cluster::start);
    runUntilFound(job, 100);

    assertThat(sql.run(RareFault.reportsOn(table))).isEqualTo("sample");
  }

  /** The finding may cost the transaction that is under way. */
  private void runUntilFound(Job job, int times) throws Exception {
    for (int i = 0; i < times && sql.run(RareFault.reportsOn(table)).isEmpty(); i++) {
      String id = String.valueOf(++lastId);
      for (String request : job.requests()) {
        assertThat(sql.answer(request.replace("@", table).replace("#", id)))
            .doesNotMatch("error (?!40001|25P02).*");
      }
      Thread.sleep(Duration.ofMillis(100));
    }
  }
}
