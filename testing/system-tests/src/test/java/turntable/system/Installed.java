package turntable.system;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;

/** Other projects' programs, which {@code ./turntable test} fetches. */
public final class Installed {
  private Installed() {}

  public static String program(String name) {
    String prefix =
        requireNonNull(System.getenv("TEST_TOOLS"), "TEST_TOOLS is not set: use ./turntable test");
    return Path.of(prefix, "bin", name).toString();
  }
}
