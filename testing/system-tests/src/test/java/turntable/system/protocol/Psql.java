package turntable.system.protocol;

import java.nio.file.Path;
import java.util.stream.Stream;
import turntable.system.Server;

/** Runs psql, and finds the scripts that these tests give it. */
public final class Psql {
  private Psql() {}

  static String resource(String name) {
    return Path.of("src/test/resources/protocol", name).toString();
  }

  public static String run(Server server, String... arguments) {
    return server
        .client(
            Stream.concat(
                    Stream.of("psql", "-X", "-A", "-v", "ON_ERROR_STOP=1"), Stream.of(arguments))
                .toArray(String[]::new))
        .checked();
  }

  /** The rows of a query, without a heading. */
  public static String query(Server server, String sql) {
    return run(server, "-t", "-c", sql).strip();
  }
}
