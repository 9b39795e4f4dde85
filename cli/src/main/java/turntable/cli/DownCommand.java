package turntable.cli;

import java.util.concurrent.Callable;
import turntable.catalog.state.Command;
import java.io.IOException;

import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "down", description = "Stop every node on this machine. The data stays.")
final class DownCommand implements Callable<Integer> {
  @Mixin private DirectoryOption where = new DirectoryOption();

  @Override
  public Integer call() throws IOException {
    where.cluster().down();
    return 0;
  }
}
