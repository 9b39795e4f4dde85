package turntable.bench;

import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import turntable.client.Endpoint;

/** {@code turntable bench}. */
@Command(
    name = "bench",
    showDefaultValues = true,
    description =
        "Run the Ledgerline workload against the server that the PG* variables name, and check every answer.")
public final class BenchCommand implements Callable<Integer> {
  @Mixin private BenchOptions options = new BenchOptions();

  @Override
  public Integer call() throws SQLException, IOException {
    Report report = new Bench(Endpoint.fromEnvironment(System.getenv()), options).run(() -> {});
    System.out.println(report.text());
    return report.passed() ? 0 : 1;
  }
}
