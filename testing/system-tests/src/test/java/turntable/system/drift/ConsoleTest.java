package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.demo.FaultyEngineB;
import turntable.system.EmbeddedCluster;
import turntable.system.Shell;

/** Opens the console in headless Chromium. Pictures of its pages are left in target/. */
class ConsoleTest {
  @TempDir private Path directory;

  @Test
  void showsProgressAndADriftReportToAdministratorsOnly() throws SQLException {
    FaultyEngineB engineB = new FaultyEngineB();
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory.resolve("cluster"), engineB);
        Sql sql = new Sql(cluster.connect())) {
      sql.createPayments("moved");
      sql.createPayments("left_behind");
      sql.run("CREATE USER clerk PASSWORD 'clerk-password'");
      sql.run("CALL turntable.migrate('b', 'moved')");
      sql.await("SELECT state FROM turntable.migrations", "done", "SELECT 1");
      engineB.plant("NULLS LAST", "NULLS FIRST", false);
      sql.run("SELECT id, qty, '<i>text</i>' FROM moved ORDER BY qty, id");
      String report = "/drift/" + sql.run("SELECT id FROM turntable.drift");
      String site = "@127.0.0.1:" + cluster.description().consolePort();
      String administrator = "http://admin:" + cluster.environment().get("PGPASSWORD") + site;

      assertThat(open(administrator + "/", "overview"))
          .contains(
              "1 of 2 on engine B",
              "Engine A is still needed",
              "engine-b-1",
              "href=\"" + report + "\"");
      assertThat(open(administrator + report, "report"))
          .contains("ORDER BY qty, id", "NULLS LAST", "Rows from B", "&lt;i&gt;text&lt;/i&gt;")
          .doesNotContain("<i>");
      assertThat(open("http://clerk:clerk-password" + site + report, "refusal"))
          .contains("permission denied")
          .doesNotContain("ORDER BY");
    }
  }

  /** The page as the browser holds it once it has loaded. */
  private String open(String address, String name) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + directory.resolve(name),
                "--window-size=1280,1000",
                "--screenshot=" + Path.of("target", "console-" + name + ".png").toAbsolutePath(),
                "--dump-dom",
                address));
    if ("root".equals(System.getProperty("user.name"))) {
      command.add(1, "--no-sandbox");
    }
    return Shell.run(Map.of(), command).checked();
  }
}
