package turntable.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs a program to its end. */
public final class Shell {
  private static final int TIME_LIMIT_MINUTES = 10;

  /** {@code output} has both standard streams. */
  public record Result(int status, String output) {
    /** The output of a program that must have succeeded. */
    public String checked() {
      assertThat(status).as(output).isZero();
      return output;
    }
  }

  private Shell() {}

  public static Result run(Map<String, String> environment, List<String> command) {
    try {
      Path output = Files.createTempFile("turntable-test", ".out");
      ProcessBuilder builder =
          new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
      builder.environment().putAll(environment);
      Process process = builder.start();
      process.getOutputStream().close();
      if (!process.waitFor(TIME_LIMIT_MINUTES, TimeUnit.MINUTES)) {
        process.destroyForcibly();
      }
      Result result = new Result(process.waitFor(), Files.readString(output));
      Files.delete(output);
      return result;
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot run " + command, e);
    }
  }
}
