package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.Shell;

/** The script of a release that has no code caches, with a JDK that only notes its last word. */
class LauncherTest {
  @ParameterizedTest
  @CsvSource({"restart, 4, caches restart", "restart, 0, restart", "up, 4, up"})
  void aRestartFirstMakesTheCodeCaches(
      String command, String rehearsal, String expected, @TempDir Path root) throws IOException {
    launch(root, command, rehearsal).checked();
    assertThat(String.join(" ", Files.readAllLines(root.resolve("jdk/bin/java.log"))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"test", "archive"})
  void aCommandThatNeedsTheSourceSaysSo(String command, @TempDir Path root) throws IOException {
    Shell.Result refused = launch(root, command, "0");
    assertThat(refused.status()).isEqualTo(1);
    assertThat(refused.output()).contains(command + " needs a checkout");
  }

  @Test
  void javaGetsALocaleThatCanNameAnyFile(@TempDir Path root) throws IOException {
    assertThat(launch(root, "up", "0").checked()).contains("UTF-8");
  }

  private static Shell.Result launch(Path root, String command, String rehearsal)
      throws IOException {
    Path jdk = Files.createDirectories(root.resolve("jdk/bin")).getParent();
    Files.writeString(jdk.resolve("release"), "JAVA_VERSION=\"25\"\n");
    for (String program : List.of("bin/java", "bin/javac")) {
      Files.writeString(
          jdk.resolve(program), "#!/bin/bash\necho \"${!#}\" >>\"$0.log\"\nlocale charmap\n");
      Files.setPosixFilePermissions(
          jdk.resolve(program), PosixFilePermissions.fromString("rwx------"));
    }
    Files.createDirectory(root.resolve("lib"));
    Path launcher = root.resolve("turntable");
    Files.copy(Path.of("../../turntable"), launcher, StandardCopyOption.COPY_ATTRIBUTES);

    return Shell.run(
        Map.of(
            "JAVA_HOME", jdk.toString(), "TURNTABLE_REHEARSAL_SECONDS", rehearsal, "LC_ALL", "C"),
        List.of(launcher.toString(), command));
  }
}
