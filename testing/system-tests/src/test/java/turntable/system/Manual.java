package turntable.system;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Follows the manual as a reader would. */
public final class Manual {
  static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

  private static final Pattern SHELL_BLOCK = Pattern.compile("(?ms)^```sh\\n(.*?)^```$");

  private Manual() {}

  /** The page's blocks that are marked as shell commands, in order. */
  public static String commands(String page) throws IOException {
    return SHELL_BLOCK
        .matcher(Files.readString(ROOT.resolve(page)))
        .results()
        .map(block -> block.group(1))
        .collect(joining());
  }

  /** Runs commands that must all succeed, in a folder where {@code ./turntable} is this build. */
  public static String run(String commands, Path folder, Map<String, String> variables)
      throws IOException {
    String launch =
        ProcessCluster.launch().stream()
            .map(word -> "'" + word.replace("'", "'\\''") + "'")
            .collect(joining(" "));
    Path launcher = folder.resolve("turntable");
    Files.writeString(launcher, "#!/bin/sh\nexec " + launch + " \"$@\"\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    return Shell.run(
            variables, List.of("bash", "-exc", "cd \"$0\"\n" + commands, folder.toString()))
        .checked();
  }
}
