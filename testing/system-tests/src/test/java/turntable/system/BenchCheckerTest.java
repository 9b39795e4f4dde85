package turntable.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import turntable.bench.Bench;
import turntable.bench.BenchOptions;
import turntable.bench.Report;
import turntable.bench.data.Dataset;
import turntable.bench.data.LedgerTable;
import turntable.client.Endpoint;

/** The benchmark must pass on real PostgreSQL, and fail on one that has been tampered with. */
class BenchCheckerTest {
  private static Postgres postgres;

  @BeforeAll
  static void start() {
    postgres = new Postgres();
  }

  @AfterAll
  static void stop() {
    postgres.close();
  }

  private static Report run(String schema, int seconds) throws Exception {
    return run(schema, seconds, "LEDGERLINE");
  }

  private static Report run(String schema, int seconds, String mix) throws Exception {
    BenchOptions options =
        CommandLine.populateCommand(
            new BenchOptions(),
            ("--tables 24 --rows 5000 --connections 8 --rate 300 --warm-up 0 --job-seconds 1 --move NONE --seed 1 --schema "
                    + schema
                    + " --mix "
                    + mix
                    + " --before "
                    + seconds)
                .split(" ", -1));
    return new Bench(postgres.endpoint(), options).run(() -> {});
  }

  @ParameterizedTest
  @ValueSource(strings = {"LEDGERLINE", "INDEXED"})
  void passesOnPostgresAndAgainOnTheSameTables(String mix) throws Exception {
    for (int round = 0; round < 2; round++) {
      Report report = run("honest_" + mix.toLowerCase(Locale.ROOT), 2, mix);
      assertThat(report.passed()).as(report.text()).isTrue();
      assertThat(report.statements()).isPositive();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "wrong_answer  | NEW.fee := coalesce(NEW.fee, 0) + 0.0001 | expected",
        "lost_write    | NEW.balance := OLD.balance; NEW.rev := OLD.rev | acknowledged writes",
        "doubled_write | NEW.balance := 2 * NEW.balance - OLD.balance; NEW.rev := 2 * NEW.rev - OLD.rev | acknowledged writes"
      })
  void catchesTampering(String schema, String tampering, String complaint) throws Exception {
    assertThat(run(schema, 0).passed()).isTrue();
    try (Connection connection = postgres.connect()) {
      Endpoint.executeRetrying(
          connection,
          "CREATE FUNCTION "
              + schema
              + ".tamper() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN "
              + tampering
              + "; RETURN NEW; END'");
      for (LedgerTable table : new Dataset(schema, 24, 5_000, 1, false).tables()) {
        Endpoint.executeRetrying(
            connection,
            "CREATE TRIGGER tamper BEFORE UPDATE ON "
                + table.qualifiedName()
                + " FOR EACH ROW EXECUTE FUNCTION "
                + schema
                + ".tamper()");
      }
    }
    Report report = run(schema, 2);
    assertThat(report.passed()).isFalse();
    assertThat(report.examples())
        .anyMatch(example -> example.startsWith("WRONG") && example.contains(complaint));
  }
}
