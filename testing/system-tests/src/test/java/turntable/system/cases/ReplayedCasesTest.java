package turntable.system.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGResultSetMetaData;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Oid;
import turntable.system.Detour;
import turntable.system.Postgres;
import turntable.system.Replay;
import turntable.system.Server;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/**
 * Plays the cases again by each {@link Detour}. docs/develop/contributing.md has its properties.
 */
@ToleratesPauses
class ReplayedCasesTest {
  private static final int ONE_IN = Integer.getInteger("replays.oneIn", 40);
  private static final Pattern LARGE = Pattern.compile("generate_series\\([^)]*\\d{5}");

  /** The driver would ask for these as text. */
  private static final List<Integer> MORE_BINARY_TYPES =
      List.of(
          Oid.BOOL,
          Oid.INTERVAL,
          Oid.JSON,
          Oid.JSONB,
          Oid.BIT,
          Oid.VARBIT,
          Oid.BPCHAR,
          Oid.CHAR,
          Oid.BOOL_ARRAY,
          Oid.NUMERIC_ARRAY,
          Oid.DATE_ARRAY,
          Oid.TIMESTAMPTZ_ARRAY,
          Oid.INTERVAL_ARRAY);

  @AutoClose private static Servers servers;
  private static int databases;

  private record Difference(String engine, String seen, String expected) {
    boolean isRefusal() {
      return seen.contains(" => error 0A000");
    }

    @Override
    public String toString() {
      return "\n  on %s   %s\n  oracle %s".formatted(engine, seen, expected);
    }
  }

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException, SQLException {
    servers = new Servers(directory);
  }

  static Stream<Arguments> sample() throws IOException {
    List<Arguments> all = new ArrayList<>();
    List<String> leftOut = Files.readAllLines(Path.of("src/test/resources/replays-left-out.txt"));
    for (Detour detour : Detour.chosen()) {
      List<String> names =
          leftOut.stream()
              .map(line -> line.split(" ", 2))
              .filter(line -> detour.name().matches(line[0]))
              .map(line -> line[1])
              .toList();
      for (Case each : CasesTest.cases()) {
        if (each.openBug() == null && !names.contains(each.name()) && isDrawn(detour, each)) {
          all.add(Arguments.of(detour, each));
        }
      }
    }
    return all.stream();
  }

  /** By its name alone, so that a new case changes no other's lot. A sample has no large tables. */
  private static boolean isDrawn(Detour detour, Case each) {
    long seed = Objects.hash(Long.getLong("replays.seed", 0), detour.name(), each.name());
    return ONE_IN == 1
        || (new SplittableRandom(seed).nextInt(ONE_IN) == 0
            && each.steps().stream().noneMatch(LARGE.asPredicate()));
  }

  @ParameterizedTest
  @MethodSource("sample")
  void sessionsSeeWhatTheyWouldInPostgres(Detour detour, Case played) throws Exception {
    String database = "replay_" + ++databases;
    List<String> steps =
        JoinedSteps.areJoinedBy(detour)
            ? JoinedSteps.of(
                detour, played.steps(), play(servers.postgres, database, detour, played.steps()))
            : played.steps();
    List<Difference> differences;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<List<String>> onA = threads.submit(() -> play(servers.onA, database, detour, steps));
      Future<List<String>> onB = threads.submit(() -> play(servers.onB, database, detour, steps));
      List<String> expected = play(servers.postgres, database, detour, steps);
      if (Boolean.getBoolean("show")) {
        System.out.println("== " + played.name() + "\n" + String.join("\n", expected));
      }
      differences =
          Stream.concat(first("A", onA.get(), expected), first("B", onB.get(), expected)).toList();
    }
    String report = detour + " " + played.name() + ": " + differences;
    assertThat(differences).withFailMessage(() -> report).allMatch(Difference::isRefusal);
    assumeTrue(differences.isEmpty(), report);
  }

  @Test
  void theDriverDoesAskForBinaryResults() throws Exception {
    assertThat(play(servers.postgres, "in_binary", Detour.BINARY, List.of("1: SELECT 1, true")))
        .containsExactly("1: SELECT 1, true => 00000001|01");
  }

  /** After one difference the two servers hold different things. */
  private static Stream<Difference> first(String engine, List<String> seen, List<String> expected) {
    return IntStream.range(0, seen.size())
        .filter(i -> !seen.get(i).equals(expected.get(i)))
        .limit(1)
        .mapToObj(i -> new Difference(engine, seen.get(i), expected.get(i)));
  }

  private static List<String> play(
      Server server, String database, Detour detour, List<String> steps) throws Exception {
    Replay replay = new Replay(detour, "replay");
    if (server instanceof Postgres) {
      replay.planAnewEachTime();
    }
    replay.expectWaitsOf(
        steps.stream()
            .map(Step::parse)
            .filter(step -> step.kind() == Step.Kind.START)
            .map(Step::sql)
            .collect(Collectors.toSet()));
    List<String> definitions =
        new ArrayList<>(replay.definitions(steps.stream().map(step -> Step.parse(step).sql())));
    if (!definitions.isEmpty()) {
      definitions.addFirst("CREATE SCHEMA replay; GRANT USAGE ON SCHEMA replay TO PUBLIC");
    }
    Client.Sender sender =
        (connection, sql) -> {
          MORE_BINARY_TYPES.forEach(
              connection.unwrap(BaseConnection.class).getQueryExecutor()::addBinaryReceiveOid);
          return String.join(", ", replay.send(connection, sql, ReplayedCasesTest::asSent));
        };
    try {
      return Servers.play(
          server, database, definitions, connection -> new Client(connection, sender), steps);
    } finally {
      dropRoles(server);
    }
  }

  /** The next detour makes them again. */
  private static void dropRoles(Server server) throws SQLException {
    try (Client admin = new Client(server.connect())) {
      String roles =
          admin.must(
              "SELECT quote_ident(rolname) FROM pg_roles"
                  + " WHERE rolname <> current_user AND rolname !~ '^pg_'");
      if (!roles.isEmpty()) {
        admin.must("DROP ROLE " + roles);
      }
    }
  }

  private static String asSent(ResultSet result) throws SQLException {
    PGResultSetMetaData columns = result.getMetaData().unwrap(PGResultSetMetaData.class);
    StringJoiner rows = new StringJoiner(", ");
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
        byte[] binary = columns.getFormat(i) == 0 ? null : result.getBytes(i);
        row.add(binary == null ? result.getString(i) : HexFormat.of().formatHex(binary));
      }
      rows.add(row.toString());
    }
    return rows.toString();
  }
}
