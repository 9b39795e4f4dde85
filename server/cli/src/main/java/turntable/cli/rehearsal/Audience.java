package turntable.cli.rehearsal;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import turntable.cli.rehearsal.Script.Scene;
import turntable.client.Endpoint;
import turntable.net.Deadline;

/** The clients of a rehearsal. Each scene is played once, and then they are drawn by weight. */
public final class Audience {
  /** Enough for requests to share batches and meet at locks. More would starve the compilers. */
  private static final int CLIENTS = 6;

  private static final int SCHEMAS = 2;

  /** The script's tables have rows for the keys below this. */
  private static final int KEYS = 200;

  /**
   * The JVM compiles nothing that has run under 200 times. A slow machine gets overtime for these.
   */
  private static final int LEAST_SCENES_PER_SECOND = 400;

  private static final int SCENES_PER_LOGIN = 300;

  /** Prepared, with literals, and with parameters but no name. */
  private static final List<Map<String, String>> STYLES =
      List.of(
          Map.of("prepareThreshold", "1"),
          Map.of("preferQueryMode", "simple"),
          Map.of("prepareThreshold", "0"));

  private final List<Endpoint> proxies;
  private final Script script;
  private final List<String> engines;
  private final Queue<Scene> unplayed;
  private final List<Scene> weighted;
  private final LongAdder played = new LongAdder();
  private final Queue<SQLException> failures = new ConcurrentLinkedQueue<>();

  public Audience(List<Endpoint> proxies, Script script, List<String> engines) {
    this.proxies = proxies;
    this.script = script;
    this.engines = engines;
    unplayed = new ConcurrentLinkedQueue<>(script.scenes());
    weighted =
        script.scenes().stream()
            .flatMap(scene -> Collections.nCopies(scene.weight(), scene).stream())
            .toList();
  }

  /** Returns the number of scenes played. Any error but a refusal ends it early. */
  public long attend(Duration length) throws SQLException {
    proxies.getFirst().forEach(IntStream.range(0, SCHEMAS).boxed().toList(), _ -> {}, this::setUp);
    Deadline end = Deadline.after(length);
    Deadline overtime = Deadline.after(length.multipliedBy(2));
    long leastScenes = LEAST_SCENES_PER_SECOND * length.toSeconds();
    BooleanSupplier over =
        () ->
            !failures.isEmpty()
                || (unplayed.isEmpty() && (played.sum() < leastScenes ? overtime : end).passed());
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int i = 0; i < CLIENTS; i++) {
        int client = i;
        threads.execute(() -> {
          SplittableRandom random = new SplittableRandom(client);
          while (!over.getAsBoolean()) {
            visit(client, random, over);
          }
        });
      }
    }
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
    return played.sum();
  }

  private void setUp(Connection connection, int schema) throws SQLException {
    for (String sql : script.setUp()) {
      Endpoint.executeRetrying(connection, place(sql, schema));
    }
  }

  private void visit(int client, SplittableRandom random, BooleanSupplier over) {
    try (Connection connection =
        proxies.get(client % proxies.size()).connect(STYLES.get(client % STYLES.size()))) {
      for (int i = 0; i < SCENES_PER_LOGIN && !over.getAsBoolean(); i++) {
        Scene first = unplayed.poll();
        play(
            connection,
            first != null ? first : weighted.get(random.nextInt(weighted.size())),
            random.nextInt(SCHEMAS),
            random.nextInt(KEYS));
      }
    } catch (SQLException e) {
      if (!Endpoint.isRefusal(e)) {
        failures.add(e);
      }
    } catch (IOException e) {
      failures.add(new SQLException(e));
    }
  }

  private void play(Connection connection, Scene scene, int schema, int key)
      throws SQLException, IOException {
    CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
    StringWriter copied = new StringWriter();
    for (String template : scene.statements()) {
      String sql = place(template, schema);
      if (sql.endsWith("TO STDOUT")) {
        copy.copyOut(sql, copied);
      } else if (sql.endsWith("FROM STDIN")) {
        copy.copyIn(sql, new StringReader(copied.toString()));
      } else {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
          for (int i = (int) sql.chars().filter(c -> c == '?').count(); i > 0; i--) {
            statement.setInt(i, key);
          }
          statement.execute();
        }
      }
    }
    played.increment();
  }

  private String place(String sql, int schema) {
    return sql.replace("$s", "s" + schema).replace("$e", engines.get(schema % engines.size()));
  }
}
