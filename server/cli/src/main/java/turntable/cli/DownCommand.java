package turntable.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import turntable.cli.backup.Shutdown;

@Command(name = "down", description = "Stop every node on this machine. The data stays.")
final class DownCommand implements Callable<Integer> {
  @Mixin private DirectoryOption where = new DirectoryOption();

  @Override
  public Integer call() throws IOException {
    new Shutdown(where.cluster(), System.out::println).run();
    System.out.println("This machine's nodes are down.");
    return 0;
  }
}
