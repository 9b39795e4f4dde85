package turntable.system;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import turntable.cli.cluster.FreePorts;

/** A real PostgreSQL 15 with UTF8 and C collation: the oracle. */
public final class Postgres implements Server {
  /** Debian's place for the server's programs, and for pgbench. */
  public static final Path BIN =
      Path.of(System.getProperty("postgres.bin", "/usr/lib/postgresql/15/bin"));

  private final int port = FreePorts.block();
  private final String directory = asOwner("mktemp", "-d", "/tmp/turntable-oracle.XXXXXX").strip();

  private final String options;

  public Postgres() {
    this(System.getProperty("postgres.options", ""));
  }

  /** With further options of the server's command line. */
  public Postgres(String options) {
    this.options = options;
    asOwner(
        BIN + "/initdb",
        "-A",
        "trust",
        "-U",
        "postgres",
        "-E",
        "UTF8",
        "--locale=C",
        "--no-sync",
        "-D",
        directory);
    start();
  }

  private void start() {
    asOwner(
        BIN + "/pg_ctl",
        "-D",
        directory,
        "-l",
        directory + "/log",
        "-o",
        "-p "
            + port
            + " -k "
            + directory
            + " -h 127.0.0.1 -F -c timezone=UTC -c jit=off "
            + options,
        "start");
  }

  /** Restarts the server, and meanwhile runs a shell script whose $0 is its data directory. */
  public void whileStopped(String script) {
    asOwner(BIN + "/pg_ctl", "-D", directory, "-m", "fast", "stop");
    asOwner("sh", "-ec", script, directory);
    start();
  }

  /** PostgreSQL refuses to run as root. */
  private static String asOwner(String... command) {
    List<String> prefix =
        System.getProperty("user.name").equals("root")
            ? List.of("runuser", "-u", "postgres", "--", "env", "-C", "/")
            : List.of();
    return Shell.run(Map.of(), Stream.concat(prefix.stream(), Stream.of(command)).toList())
        .checked();
  }

  /** The 20 of 15.20. */
  public int minorVersion() {
    return EmbeddedCluster.unchecked(() -> {
      try (Connection connection = connect()) {
        return connection.getMetaData().getDatabaseMinorVersion();
      }
    });
  }

  @Override
  public Map<String, String> environment() {
    return Map.of(
        "PGHOST",
        "127.0.0.1",
        "PGPORT",
        String.valueOf(port),
        "PGUSER",
        "postgres",
        "PGDATABASE",
        "postgres");
  }

  @Override
  public void close() {
    asOwner(BIN + "/pg_ctl", "-D", directory, "-m", "immediate", "stop");
    asOwner("rm", "-r", directory);
  }
}
