package turntable.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;
import turntable.bench.BenchCommand;
import turntable.bench.faults.FaultsCommand;
import turntable.blob.BlobException;
import turntable.net.RpcException;

/** The entry point. */
@Command(
    name = "turntable",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    version = "Turntable 0.1.0",
    description = "One PostgreSQL endpoint in front of two engines.",
    subcommands = {
      DemoCommand.class,
      UpCommand.class,
      StatusCommand.class,
      MigrateCommand.class,
      NodeCommand.class,
      CatalogCommand.class,
      BlobCommand.class,
      CheckCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      DownCommand.class,
      DeployCommand.class,
      BenchCommand.class,
      FaultsCommand.class
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExpandAtFiles(false)
            .setExecutionExceptionHandler(Main::explain)
            .execute(arguments));
  }

  /** Bad input and a cluster that is down get one line; only our own bugs get a stack trace. */
  private static int explain(Exception failure, CommandLine command, CommandLine.ParseResult parsed)
      throws Exception {
    if (failure instanceof IllegalArgumentException
        || failure instanceof IllegalStateException
        || failure instanceof SQLException
        || failure instanceof BlobException
        || failure instanceof RpcException) {
      command.getErr().println("turntable: " + failure.getMessage());
    } else if (failure instanceof IOException || failure instanceof UncheckedIOException) {
      command.getErr().println("turntable: " + failure);
    } else {
      throw failure;
    }
    return 1;
  }
}
