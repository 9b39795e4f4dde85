package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.EmbeddedCluster;

/**
 * What the cases cannot show of stored functions: a driver's calls, a cancel, and flips under load.
 */
class RoutinesTest {
  private static final int CLIENTS = 3;
  private static final int CALLS = 60;

  @AutoClose private static EmbeddedCluster cluster;
  @AutoClose private static Sql sql;

  @BeforeAll
  static void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory);
    sql = new Sql(cluster.connect());
    sql.run("CREATE FUNCTION plus(a int, b int) RETURNS int RETURN a + b");
  }

  @Test
  void aDriverMaySendAParameterForEachOutput() throws SQLException {
    sql.run("CREATE PROCEDURE twice(n int, OUT result int) LANGUAGE sql AS 'SELECT 2 * n'");
    try (Connection connection = cluster.connect();
        CallableStatement function = connection.prepareCall("{? = call plus(?, 1)}");
        CallableStatement procedure = connection.prepareCall("CALL twice(?, ?)")) {
      function.registerOutParameter(1, Types.INTEGER);
      function.setInt(2, 4);
      function.execute();
      procedure.setInt(1, function.getInt(1));
      procedure.registerOutParameter(2, Types.INTEGER);
      procedure.execute();
      assertThat(procedure.getInt(2)).isEqualTo(10);
    }
  }

  @Test
  void anEndlessLoopIsCancelledWithItsWrites() throws Exception {
    sql.run("CREATE TABLE marks (n int); CREATE SEQUENCE begun");
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Sql looping = new Sql(cluster.connect())) {
      String session = looping.answer("SELECT pg_backend_pid()");
      Future<String> answer =
          threads.submit(() ->
              looping.answer(
                  "DO $$BEGIN INSERT INTO marks VALUES (nextval('begun')); LOOP END LOOP; END$$"));
      sql.await("SELECT is_called::text FROM begun", "true", "SELECT 1");
      sql.run("SELECT pg_cancel_backend(" + session + ")");
      assertThat(answer.get()).isEqualTo("error 57014");
    }
    assertThat(sql.answer("SELECT count(*) FROM marks")).isEqualTo("0");
  }

  @Test
  void aProcedureSeesANewBodyAfterItsCommit() throws Exception {
    sql.run("CREATE FUNCTION finished() RETURNS boolean RETURN false; CREATE SEQUENCE rounds");
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Sql looping = new Sql(cluster.connect())) {
      looping.run("SET statement_timeout = '20s'");
      Future<?> ended =
          threads.submit(() -> {
            looping.run(
                "DO $$BEGIN PERFORM finished(), nextval('rounds'); WHILE NOT finished() LOOP COMMIT; END LOOP; END$$");
            return true;
          });
      sql.await("SELECT is_called::text FROM rounds", "true", "SELECT 1");
      sql.run("CREATE OR REPLACE FUNCTION finished() RETURNS boolean RETURN true");
      ended.get();
    }
  }

  @Test
  void eachCallHappensOnceWhileItsTablesMove() throws Exception {
    sql.run(
        """
        CREATE TABLE counter (id int PRIMARY KEY, n int);
        CREATE TABLE entries (n int PRIMARY KEY);
        CREATE SEQUENCE calls;
        INSERT INTO counter VALUES (1, 0);
        CREATE FUNCTION entered() RETURNS bigint STABLE RETURN (SELECT count(*) FROM entries);
        CREATE FUNCTION enter() RETURNS int LANGUAGE plpgsql AS $$
          DECLARE now int;
          BEGIN
            PERFORM nextval('calls');
            UPDATE counter SET n = plus(n, 1) WHERE id = 1 RETURNING n INTO now;
            INSERT INTO entries VALUES (now);
            RETURN 0;
          END $$
        """);
    List<Future<?>> clients = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int i = 0; i < CLIENTS; i++) {
        clients.add(
            threads.submit(() -> {
              try (Sql client = new Sql(cluster.connect())) {
                for (int call = 0; call < CALLS; call++) {
                  assertThat(client.answer("SELECT enter()")).isEqualTo("0");
                  assertThat(client.answer("SELECT n - entered() FROM counter")).isEqualTo("0");
                }
              }
              return true;
            }));
      }
      for (int flip = 0; !clients.stream().allMatch(Future::isDone); flip++) {
        sql.run(
            "ALTER TABLE %s SET ENGINE %s"
                .formatted(flip % 2 == 0 ? "counter" : "entries", flip % 4 < 2 ? "b" : "a"));
        sql.run("SELECT pg_sleep(0.1)");
      }
    }
    for (Future<?> client : clients) {
      client.get();
    }
    assertThat(sql.answer("SELECT n FROM counter UNION SELECT last_value FROM calls"))
        .isEqualTo(String.valueOf(CLIENTS * CALLS));
  }
}
