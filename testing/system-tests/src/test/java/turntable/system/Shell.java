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
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(environment);
    return run(builder);
  }

  /** The standard output of a program that must succeed, without its log lines. */
  public static String data(List<String> command) {
    return run(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT))
        .checked();
  }

  private static Result run(ProcessBuilder builder) {
    try {
      Path output = Files.createTempFile("turntable-test", ".out");
      Process process = builder.redirectOutput(output.toFile()).start();
      try {
        process.getOutputStream().close();
        process.waitFor(TIME_LIMIT_MINUTES, TimeUnit.MINUTES);
      } finally {
        process.destroyForcibly();
      }
      Result result = new Result(process.waitFor(), Files.readString(output));
      Files.delete(output);
      return result;
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot run " + builder.command(), e);
    }
  }
}
