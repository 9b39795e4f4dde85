package turntable.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;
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
      UpCommand.class,
      StatusCommand.class,
      MigrateCommand.class,
      AdoptCommand.class,
      SubscriptionCommand.class,
      RestartCommand.class,
      NodeCommand.class,
      UpgradeCommand.class,
      CatalogCommand.class,
      BlobCommand.class,
      CheckCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      DownCommand.class,
      DeployCommand.class,
      CachesCommand.class
    })
public final class Main {
  /** Others, such as status and down, must work even where no native library loads. */
  private static final Set<String> NEED_NATIVE_LIBRARIES =
      Set.of("up", "run", "adopt", "check", "backup", "restore");

  private Main() {}

  public static void main(String[] arguments) {
    run(arguments);
  }

  /** Runs one command, chosen from the product's own and {@code more}, and exits. */
  public static void run(String[] arguments, Class<?>... more) {
    // Under some hosts' locales, formatted numbers have other digits, in SQL and messages too.
    Locale.setDefault(Locale.ROOT);
    CommandLine commands = new CommandLine(new Main());
    for (Class<?> command : more) {
      commands.addSubcommand(command);
    }
    System.exit(
        commands
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExpandAtFiles(false)
            .setExecutionStrategy(Main::execute)
            .setExecutionExceptionHandler(Main::explain)
            .execute(arguments));
  }

  private static int execute(CommandLine.ParseResult parsed) {
    CommandLine command = parsed.asCommandLineList().getLast();
    NativeLibraries libraries =
        NativeLibraries.place(command.getParseResult().matchedOptionValue("--dir", null));
    try {
      if (NEED_NATIVE_LIBRARIES.contains(command.getCommandName())) {
        libraries.require();
      }
    } catch (IllegalStateException e) {
      throw new CommandLine.ExecutionException(command, e.getMessage(), e);
    }
    return new CommandLine.RunLast().execute(parsed);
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
