package turntable.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import turntable.cli.rehearsal.Training;

@Command(
    name = "caches",
    description = "Make the caches with which nodes start sooner, for this build and JDK.")
final class CachesCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, InterruptedException {
    Training.makeCaches();
    System.out.println("The code caches are ready.");
    return 0;
  }
}
