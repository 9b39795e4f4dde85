package turntable.system.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import turntable.system.Installed;

/** Other projects' readers of Iceberg tables. */
final class Tools {
  private Tools() {}

  static String script(String name) {
    return Path.of("src/test/resources/lake", name).toString();
  }

  static Reader pyIceberg(Map<String, String> environment) throws IOException {
    return python("reader.py", environment);
  }

  static Reader python(String name, Map<String, String> environment) throws IOException {
    return new Reader(environment, List.of(Installed.program("python"), script(name)));
  }

  static Reader spark(Map<String, String> environment) throws IOException {
    Path built = Path.of("../spark-reader/target");
    assumeTrue(Files.exists(built.resolve("classpath")), "Spark is fetched only with -Pspark");
    return new Reader(
        environment,
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx1g",
            "-Dstdout.encoding=UTF-8",
            "--sun-misc-unsafe-memory-access=allow",
            "--enable-native-access=ALL-UNNAMED",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED",
            "-Dio.netty.tryReflectionSetAccessible=true",
            "-cp",
            built.resolve("classes") + ":" + Files.readString(built.resolve("classpath")),
            "turntable.sparkreader.SparkReader"));
  }

  /** A program that answers each line with a line. */
  static final class Reader implements AutoCloseable {
    private final Process process;
    private final Path errors = Files.createTempFile(Path.of("target"), "reader", ".log");

    private Reader(Map<String, String> environment, List<String> command) throws IOException {
      ProcessBuilder builder = new ProcessBuilder(command).redirectError(errors.toFile());
      builder.environment().putAll(environment);
      builder
          .environment()
          .putAll(
              Map.of(
                  "AWS_EC2_METADATA_DISABLED",
                  "true",
                  "PYTHONUTF8",
                  "1",
                  "SPARK_LOCAL_IP",
                  "127.0.0.1"));
      process = builder.start();
    }

    String ask(String line) throws IOException {
      process.outputWriter(UTF_8).append(line).append('\n').flush();
      String answer = process.inputReader(UTF_8).readLine();
      return answer != null ? answer : "ended: " + Files.readString(errors);
    }

    @Override
    public void close() {
      process.destroyForcibly();
    }
  }
}
