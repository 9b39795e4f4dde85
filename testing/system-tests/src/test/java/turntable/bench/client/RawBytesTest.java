package turntable.bench.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.bench.check.Books;
import turntable.bench.check.WrongAnswer;
import turntable.bench.data.Dataset;
import turntable.bench.data.LedgerTable;
import turntable.bench.data.Loader;
import turntable.bench.work.Observer;
import turntable.bench.work.Query;
import turntable.bench.work.Share;
import turntable.bench.work.Workload;
import turntable.client.Endpoint;
import turntable.system.Postgres;

/** A client that sends queries raw sends what the driver does, and judges answers as it does. */
class RawBytesTest {
  private static final Dataset DATA = new Dataset("raw", 24, 30_000, 1, false);
  private static final String RIGHT = "right";

  /** The driver sends it once its collector has found the statement that set the zone. */
  private static final String CLOSE_OF_SET_UP = "C\0\0\0\tSS_1\0";

  private static final Observer OBSERVER =
      new Observer() {
        @Override
        public void answered() {}

        @Override
        public void checkLater(Runnable check) {
          check.run();
        }
      };

  private static Postgres postgres;
  private static Lane lane;

  /** Every other table has wrong values, each in another column. */
  @BeforeAll
  static void start() throws SQLException {
    postgres = new Postgres();
    lane = new Lane();
    var _ = Loader.ensure(postgres.endpoint(), DATA, _ -> {});
    Map<Integer, String> tampering =
        Map.ofEntries(
            Map.entry(1, "memo = memo || ' '"),
            Map.entry(3, "risk = risk + 1e-9"),
            Map.entry(5, "settled = NOT settled"),
            Map.entry(7, "booked_at = booked_at + interval '30 minutes'"),
            Map.entry(9, "due_on = due_on + 1"),
            Map.entry(11, "amount = -amount"),
            Map.entry(13, "fee = coalesce(fee, 0) + 0.0001"),
            Map.entry(15, "qty = coalesce(qty, 0)"),
            Map.entry(17, "balance = balance + 1"),
            Map.entry(19, "status = NULL"),
            Map.entry(21, "rev = 1"),
            Map.entry(23, "swept = 1"));
    try (Connection connection = postgres.connect()) {
      for (LedgerTable table : DATA.tables()) {
        if (isTampered(table)) {
          Endpoint.executeRetrying(
              connection,
              "UPDATE " + table.qualifiedName() + " SET " + tampering.get(table.number()));
        }
      }
    }
  }

  private static boolean isTampered(LedgerTable table) {
    return table.number() % 2 == 1;
  }

  @AfterAll
  static void stop() {
    lane.close();
    postgres.close();
  }

  /** A client whose bytes are noted on their way to the server. */
  private static final class Tapped implements AutoCloseable {
    private final ServerSocket door = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final ByteArrayOutputStream sent = new ByteArrayOutputStream();
    final Client client;

    Tapped(int number, boolean named, boolean raw) throws IOException, SQLException {
      Thread.ofPlatform().daemon().start(this::forward);
      Endpoint endpoint = postgres.endpoint().at(List.of("127.0.0.1:" + door.getLocalPort()));
      client = new Client(endpoint, number, List.of(), named, lane, raw);
      client.connection();
      sent.reset();
    }

    private void forward() {
      try (Socket near = door.accept();
          Socket far = new Socket(door.getInetAddress(), postgres.endpoint().port())) {
        near.setTcpNoDelay(true);
        far.setTcpNoDelay(true);
        var _ =
            CompletableFuture.runAsync(() -> passAnswers(far, near), Thread::startVirtualThread);
        byte[] buffer = new byte[4096];
        for (int count; (count = near.getInputStream().read(buffer)) > 0; ) {
          sent.write(buffer, 0, count);
          far.getOutputStream().write(buffer, 0, count);
        }
      } catch (IOException _) {
        // The client sees its connection end.
      }
    }

    private static void passAnswers(Socket far, Socket near) {
      try (OutputStream out = near.getOutputStream()) {
        far.getInputStream().transferTo(out);
      } catch (IOException _) {
        // Likewise.
      }
    }

    String takeSent() {
      String bytes = sent.toString(ISO_8859_1);
      sent.reset();
      return bytes.replace(CLOSE_OF_SET_UP, "");
    }

    @Override
    public void close() throws IOException {
      client.close();
      door.close();
    }
  }

  private interface Reading {
    String of(Rows rows) throws SQLException;
  }

  /** What was read, or the code of the error. */
  private static String raw(Client client, String sql, long[] values, Reading reading) {
    CompletableFuture<String> result = new CompletableFuture<>();
    RawQueries.Outcome outcome =
        new RawQueries.Outcome() {
          @Override
          public void answered(Rows rows) {
            try {
              result.complete(reading.of(rows));
            } catch (SQLException | RuntimeException e) {
              result.completeExceptionally(e);
            }
          }

          @Override
          public void failed(SQLException failure) {
            result.complete(failure.getSQLState());
          }
        };
    lane.runSoon(() -> requireNonNull(client.raw()).send(sql, values, outcome));
    return result.join();
  }

  private interface Check {
    void run() throws SQLException;
  }

  private static String verdict(Check check) throws SQLException {
    try {
      check.run();
      return RIGHT;
    } catch (WrongAnswer e) {
      return e.getMessage();
    }
  }

  private static String rawVerdict(Client client, Query query) {
    try (Books.Read read = query.books().read()) {
      return raw(
          client,
          query.sql(),
          requireNonNull(query.plainValues()),
          rows -> verdict(() -> query.check(rows, read, client.zone(), OBSERVER)));
    }
  }

  @ParameterizedTest
  @CsvSource({"2, true", "3, true", "4, false", "6, true", "7, true"})
  void sendsTheSameBytesAndReachesTheSameVerdicts(int number, boolean named) throws Exception {
    List<Books> books = DATA.tables().stream().map(Books::new).toList();
    Workload workload = new Workload(Workload.Mix.LEDGERLINE, books, number, Share.WHOLE, null);
    Set<String> texts = new HashSet<>();
    Set<LedgerTable> caught = new HashSet<>();
    try (Tapped driver = new Tapped(number, named, false);
        Tapped own = new Tapped(number, named, true)) {
      for (int drawn = 0; drawn < 1_500; drawn++) {
        // The two keep different numbers of statements, which has a test of its own.
        if (workload.next() instanceof Query query
            && (query.kind() == Query.Kind.READ
                || texts.contains(query.sql())
                || texts.size() < 150)) {
          texts.add(query.sql());
          String verdict = verdict(() -> query.run(driver.client, OBSERVER));
          assertThat(rawVerdict(own.client, query)).isEqualTo(verdict);
          assertThat(own.takeSent()).isEqualTo(driver.takeSent());
          if (!verdict.equals(RIGHT)) {
            caught.add(query.books().table());
          }
        }
      }
    }
    assertThat(caught)
        .containsExactlyInAnyOrderElementsOf(
            DATA.tables().stream().filter(RawBytesTest::isTampered).toList());
  }

  @Test
  void closesTheStatementThatWasUsedLongestAgo() throws Exception {
    int fewer = 256 - Client.PREPARED_RAW;
    try (Tapped driver = new Tapped(0, true, false);
        Tapped own = new Tapped(0, true, true)) {
      for (int i = 0; i < 300; i++) {
        var _ = own.takeSent() + driver.takeSent();
        String sql = "SELECT ? + " + i;
        try (PreparedStatement statement = driver.client.prepare(sql, 1L)) {
          statement.executeQuery().close();
        }
        var _ = raw(own.client, sql, new long[] {1}, _ -> RIGHT);
      }
      assertThat(own.takeSent())
          .startsWith("C")
          .isEqualTo(
              Pattern.compile("S_(\\d+)")
                  .matcher(driver.takeSent())
                  .replaceFirst(name -> "S_" + (Integer.parseInt(name.group(1)) + fewer)));
    }
  }

  @Test
  void readsLongAnswersAndErrorsAndLeavesTheDriverFitToGoOn() throws Exception {
    Reading sum =
        rows -> {
          long total = 0;
          while (rows.next()) {
            total += rows.getLong(1);
          }
          return String.valueOf(total);
        };
    try (Tapped own = new Tapped(0, true, true)) {
      String series = "SELECT generate_series(1, 100000 / ?)";
      for (int round = 0; round < 2; round++) {
        assertThat(raw(own.client, series, new long[] {0}, sum)).isEqualTo("22012");
        assertThat(raw(own.client, series, new long[] {1}, sum)).isEqualTo("5000050000");
        Endpoint.executeRetrying(own.client.connection(), "SELECT " + round);
      }
      assertThat(
              raw(
                  own.client,
                  "SELECT pg_terminate_backend(pg_backend_pid()), ?",
                  new long[] {1},
                  sum))
          .isEqualTo("57P01");
      assertThat(raw(own.client, series, new long[] {1}, sum)).isEqualTo("08006");
    }
  }
}
