package turntable.system.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import turntable.system.ReferenceAnswers;
import turntable.system.Server;
import turntable.system.SplitSource;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** Plays each case on PostgreSQL and on both engines, and compares all that the sessions saw. */
@ToleratesPauses
class CasesTest {
  private static final Path FILES = Path.of("src/test/resources/cases");

  @AutoClose private static Servers servers;
  @AutoClose private static ReferenceAnswers reference;
  private static int databases;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException, SQLException {
    assertThat(Boolean.getBoolean("record") && System.getProperty("cases") != null)
        .as("a recording needs every case")
        .isFalse();
    servers = new Servers(directory);
    reference = new ReferenceAnswers("cases", servers.postgres);
  }

  static List<Case> cases() throws IOException {
    List<Case> cases = new ArrayList<>();
    try (Stream<Path> files = Files.list(FILES)) {
      for (Path file : files.sorted().toList()) {
        cases.addAll(Case.read(file));
      }
    }
    cases.removeIf(each -> !each.name().matches(System.getProperty("cases", ".*")));
    return cases;
  }

  @ParameterizedTest
  @SplitSource("cases")
  void sessionsSeeWhatTheyWouldInPostgres(Case played) throws Exception {
    String database = "case_" + ++databases;
    List<String> expected;
    Future<List<String>> seenOnA;
    Future<List<String>> seenOnB;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      seenOnA = threads.submit(() -> play(servers.onA, database, played));
      seenOnB = threads.submit(() -> play(servers.onB, database, played));
      expected = play(servers.postgres, database, played);
    }
    if (Boolean.getBoolean("show")) {
      System.out.println("== " + played.name() + "\n" + String.join("\n", expected));
    }
    Throwable failure =
        catchThrowable(() -> compare(played, List.of(seenOnA.get(), seenOnB.get()), expected));
    if (played.openBug() == null) {
      if (failure != null) {
        throw new AssertionError(played.name() + ": " + failure.getMessage(), failure);
      }
      return;
    }
    assertThat(failure).as("%s passes, so take its open mark off", played.name()).isNotNull();
    if (Boolean.getBoolean("show")) {
      System.out.println("open: " + failure.getMessage());
    }
    abort("known issue " + played.openBug() + ": " + failure.getMessage());
  }

  private static void compare(Case played, List<List<String>> onEngines, List<String> onOracle) {
    List<String> differences = new ArrayList<>();
    for (int engine = 0; engine < onEngines.size(); engine++) {
      List<String> seen = onEngines.get(engine);
      List<String> expected = reference.expected(played.steps(), onOracle, seen);
      String name = engine == 0 ? "A  " : "B  ";
      IntStream.range(0, seen.size())
          .filter(i -> !seen.get(i).equals(expected.get(i)))
          .mapToObj(i -> "\n  on %s %s\n  oracle %s".formatted(name, seen.get(i), expected.get(i)))
          .forEach(differences::add);
    }
    if (!differences.isEmpty()) {
      throw new AssertionError(String.join("", differences));
    }
  }

  private static List<String> play(Server server, String database, Case played) throws Exception {
    return Servers.play(server, database, List.of(), Client::new, played.steps());
  }
}
