package turntable.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import turntable.bench.Bench;
import turntable.bench.BenchOptions;
import turntable.bench.Report;
import turntable.bench.client.Client;
import turntable.bench.data.Dataset;
import turntable.bench.data.LedgerTable;
import turntable.bench.payment.Course;
import turntable.bench.payment.Payments;
import turntable.bench.payment.Style;
import turntable.client.Endpoint;

/** The benchmark must pass on real PostgreSQL, and fail on one that has been tampered with. */
@ToleratesPauses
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
    return run(schema, seconds, mix, 300, 8);
  }

  private static Report run(String schema, int seconds, String mix, int rate, int connections)
      throws Exception {
    BenchOptions options =
        CommandLine.populateCommand(
            new BenchOptions(),
            ("--tables 24 --rows 5000 --warm-up 0 --job-seconds 1 --move NONE --seed 1 --schema "
                    + schema
                    + " --rate "
                    + rate
                    + " --connections "
                    + connections
                    + " --mix "
                    + mix
                    + " --before "
                    + seconds)
                .split(" ", -1));
    return new Bench(postgres.endpoint(), options).run(() -> {});
  }

  @ParameterizedTest
  @ValueSource(strings = {"LEDGERLINE", "INDEXED", "PEAK_DAY"})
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

  /** The rate is just past that at which the generator sends from lanes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void lanesPassRightAnswersAndCatchWrongOnes(int driverOneIn) throws Exception {
    String schema = "lanes_" + driverOneIn;
    String mix = "LEDGERLINE --driver-one-in " + driverOneIn;
    int connections = driverOneIn == 1 ? 8 : 32;
    Report honest = run(schema, 1, mix, 5_001, connections);
    assertThat(honest.wrong() + honest.failed()).as(honest.text()).isZero();
    assertThat(honest.text().contains("real driver")).isEqualTo(driverOneIn > 1);
    try (Connection connection = postgres.connect()) {
      for (LedgerTable table : new Dataset(schema, 24, 5_000, 1, false).tables()) {
        Endpoint.executeRetrying(
            connection,
            "UPDATE " + table.qualifiedName() + " SET fee = fee + 0.0001 WHERE id = 50");
      }
    }
    assertThat(run(schema, 1, mix, 5_001, connections).examples())
        .anyMatch(example -> example.startsWith("WRONG") && example.contains("GROUP BY"));
  }

  @ParameterizedTest
  @EnumSource
  void paysAndDeclinesOnPostgres(Style style) throws Exception {
    Report report = run("paying", 2, "PAYMENTS --payments " + style);
    assertThat(report.passed()).as(report.text()).isTrue();
    Report.Payments payments = report.phases().getFirst().payments();
    assertThat(payments.paid().count()).isPositive();
    assertThat(payments.unpaid().count()).isPositive();
  }

  @Test
  void tidyAndUntidyPaymentsTakeTurnsOnTheSameTables() throws Exception {
    for (String mix : List.of("PAYMENTS", "PAYMENTS --tidy", "PAYMENTS")) {
      Report report = run("by_turns", 1, mix);
      assertThat(report.passed()).as(report.text()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          lost_fee    | UPDATE ON accounts | IF NEW.id = 0 AND mod(NEW.cents, 7) = 0 THEN NEW := OLD; END IF | the balance of account 0
          other_entry | INSERT ON entries  | NEW.cents := NEW.cents + 1                                      | amount of entry
          late_serial | INSERT ON entries  | NEW.id := 3000000 - (NEW.id - 1) / 3 * 6 + NEW.id               | the balance of account
          lost_entry  | INSERT ON payments | DELETE FROM lost_entry.entries                                  | the balance of account
          spare_key   | INSERT ON entries  | INSERT INTO spare_key.payments VALUES (gen_random_uuid())       | idempotency keys
          declining   | INSERT ON payments | RAISE check_violation                                           | would have overdrawn
          not_saved   | INSERT ON payments | RAISE unique_violation                                          | the acknowledged payment
          overdrawing | UPDATE ON accounts | NEW.cents := greatest(NEW.cents, 0)                             | overdraws no account
          old_stamp   | UPDATE ON accounts | NEW.changed_at := OLD.changed_at                                | the history of account
          lost_stamp  | INSERT ON history  | SET session_replication_role = replica; UPDATE lost_stamp.accounts SET changed_at = NULL WHERE id = NEW.account; RESET session_replication_role | the stamp of account
          lost_change | INSERT ON history  | IF mod(NEW.id, 100) = 0 THEN RETURN NULL; END IF                | the history of account
          any_parent  | INSERT ON entries  | NEW.account := abs(NEW.account)                                 | passes its foreign key
          no_parent   | INSERT ON entries  | IF NEW.id = 90 THEN NEW.account := -1; END IF                   | lacks a parent
          undone_draw | INSERT ON entries  | NEW.id := (SELECT coalesce(max(id), 0) + 1 FROM undone_draw.entries) | is drawn once
          """)
  void catchesTamperedPayments(String schema, String event, String tampering, String complaint)
      throws Exception {
    assertThat(run(schema, 0, "PAYMENTS").passed()).isTrue();
    try (Connection connection = postgres.connect()) {
      Endpoint.executeRetrying(
          connection,
          """
          SET search_path = %s;
          CREATE FUNCTION tamper() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NEW; END';
          CREATE TRIGGER tamper BEFORE %s FOR EACH ROW EXECUTE FUNCTION tamper()
          """
              .formatted(schema, tampering, event));
    }
    assertThat(run(schema, 2, "PAYMENTS").examples())
        .anyMatch(example -> example.startsWith("WRONG") && example.contains(complaint));
  }

  /** The 50th customer can afford one such payment, and not two. */
  @ParameterizedTest
  @EnumSource(names = {"ROLLED_BACK", "MISSING_PARENT"})
  void catchesAnOverdraftThatIsNotSaved(Course course) throws Exception {
    String schema = course.name().toLowerCase(Locale.ROOT);
    try (Connection connection = postgres.connect();
        Client client = new Client(postgres.endpoint(), 0, List.of(), true, null)) {
      Endpoint.executeRetrying(connection, "CREATE SCHEMA " + schema);
      Payments payments = new Payments(connection, schema, Style.PIECE, false);
      for (Course each : List.of(course, Course.PLAIN, course)) {
        payments.send(client, payments.order(50, 1, 3_000, each));
      }
      payments.audit(connection);
      Endpoint.executeRetrying(
          connection, "ALTER TABLE " + schema + ".accounts DROP CONSTRAINT accounts_cents_check");
      payments.send(client, payments.order(50, 1, 3_000, course));
      assertThatThrownBy(() -> payments.audit(connection))
          .hasMessageContaining("overdraws no account");
    }
  }
}
