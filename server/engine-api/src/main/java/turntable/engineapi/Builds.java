package turntable.engineapi;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Names a build by its code, so that any change to the rules or to an engine voids earlier passes.
 */
public final class Builds {
  private Builds() {}

  /** A checksum of the archives, or folders, that these classes come from. */
  public static long of(Class<?>... classes) {
    CRC32C checksum = new CRC32C();
    for (Class<?> each : classes) {
      try (Stream<Path> files =
          Files.walk(Path.of(each.getProtectionDomain().getCodeSource().getLocation().toURI()))) {
        for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
          checksum.update(Files.readAllBytes(file));
        }
      } catch (IOException | URISyntaxException e) {
        throw new IllegalStateException("cannot read the code of " + each, e);
      }
    }
    return checksum.getValue();
  }
}
