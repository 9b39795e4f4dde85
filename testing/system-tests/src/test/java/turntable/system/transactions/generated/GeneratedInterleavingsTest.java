package turntable.system.transactions.generated;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.Detour;
import turntable.system.Postgres;

/** Its properties are described in the package's comment. */
class GeneratedInterleavingsTest {
  private static final int AT_ONCE = Integer.getInteger("interleavings.atOnce", 24);
  private static final int SHRUNK = Integer.getInteger("interleavings.shrunk", 5);

  @Test
  void sessionsSeeWhatTheyWouldInPostgres(@TempDir Path root) throws IOException {
    play(
        root,
        Integer.getInteger("interleavings.count", 300),
        scripts((seed, themes, upsets) -> Generator.script(seed, themes, upsets, false)));
  }

  @Test
  void soTheyDoWhileAStatementIsStillComputing(@TempDir Path root) throws IOException {
    play(
        root,
        Integer.getInteger("interleavings.count", 72),
        scripts((seed, themes, upsets) -> Generator.script(seed, themes, upsets, true)));
  }

  @Test
  void soTheyDoWhenTheirTablesHaveTriggers(@TempDir Path root) throws IOException {
    play(
        root,
        Integer.getInteger("interleavings.count", 96),
        scripts((seed, themes, upsets) ->
            Generator.script(seed, themes, upsets, false).withTriggers()));
  }

  @Test
  void soTheyDoBesideTransactionsInOnePiece(@TempDir Path root) throws IOException {
    play(root, Integer.getInteger("interleavings.count", 96), scripts(Generator::withPieces));
  }

  @Test
  void aSerializableOneCommitsOnlyWhileItsReadsHold(@TempDir Path root) throws IOException {
    play(root, Integer.getInteger("interleavings.count", 96), scripts(Generator::serializable));
  }

  @Test
  void soTheyDoByEveryDetour(@TempDir Path root) throws IOException {
    List<Detour> detours =
        Detour.chosen().stream()
            .filter(detour -> detour != Detour.REPEATED && detour != Detour.REHEARSED)
            .toList();
    play(
        root,
        Integer.getInteger("interleavings.count", 128),
        scripts((seed, themes, upsets) ->
            Generator.script(seed, themes, upsets, false)
                .by(detours.get((int) (seed % detours.size())))));
  }

  @Test
  void soTheyDoWithReadsInBatches(@TempDir Path root) throws IOException {
    play(
        root,
        Integer.getInteger("interleavings.count", 32),
        scripts((seed, themes, upsets) ->
            Generator.script(seed, themes, upsets, false).by(Detour.REPEATED)));
  }

  private interface Source {
    Script of(long seed, List<String> themes, List<Generator.Upset> upsets);
  }

  private static void play(Path root, int count, LongFunction<Script> scripts) throws IOException {
    long first = Long.getLong("interleavings.first", 0);
    String cluster = System.getProperty("interleavings.cluster");
    // The play ends deadlocks itself, and one that it abandons must end with its connections.
    try (Postgres oracle =
            new Postgres(
                "-c deadlock_timeout=1h -c client_connection_check_interval=500 -c max_connections="
                    + 10 * AT_ONCE * Script.SESSIONS);
        Subject subject =
            cluster == null
                ? Subject.embedded(root)
                : Subject.running(System.getProperty("interleavings.launcher"), Path.of(cluster))) {
      Campaign campaign =
          new Campaign(subject.endpoint(), oracle.endpoint(), subject.crashEngines(), AT_ONCE);
      Tally tally = new Tally();
      List<Campaign.Failure> failures =
          campaign.run(LongStream.range(first, first + count), scripts, tally);
      System.out.println(tally);
      campaign.shrink(failures.stream().limit(SHRUNK).toList());

      assertThat(failures.stream().map(failure -> failure.wrong().kind())).isEmpty();
      assertThat(tally.of("scripts compared to the end")).isGreaterThanOrEqualTo(count * 9L / 10);
    }
  }

  private static LongFunction<Script> scripts(Source source) throws IOException {
    String file = System.getProperty("interleavings.script");
    if (file != null) {
      List<Script> scripts = new ArrayList<>();
      try (Stream<Path> paths = Files.walk(Path.of(file))) {
        for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
          scripts.add(Script.parse(Files.readAllLines(path)));
        }
      }
      return seed -> scripts.get((int) (seed % scripts.size()));
    }
    List<String> themes =
        new ArrayList<>(list("themes", String.join(",", Generator.THEMES.keySet())));
    themes.removeAll(List.of(Generator.COMPUTING, Generator.PIECES, Generator.SKEW));
    List<Generator.Upset> upsets =
        list("upsets", "none,flip,flip,flip,flip,force,force,crash").stream()
            .map(name -> Generator.Upset.valueOf(name.toUpperCase(Locale.ROOT)))
            .toList();
    return seed -> source.of(seed, themes, upsets);
  }

  private static List<String> list(String property, String all) {
    return List.of(System.getProperty("interleavings." + property, all).split(",", -1));
  }
}
