package turntable.engineapi;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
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
      try (Stream<Path> files = Files.walk(Path.of(placeOf(each)))) {
        for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
          checksum.update(Files.readAllBytes(file));
        }
      } catch (IOException | URISyntaxException e) {
        throw new IllegalStateException("cannot read the code of " + each, e);
      }
    }
    return checksum.getValue();
  }

  /**
   * The archive or folder that a class comes from. Its code source will not do: from an
   * ahead-of-time cache, that is where the archive was when the cache was made.
   */
  public static URI placeOf(Class<?> type) throws URISyntaxException {
    String file = "/" + type.getName().replace('.', '/') + ".class";
    String url = Objects.requireNonNull(type.getResource(file)).toString();
    return new URI(url.substring(0, url.length() - file.length()).replaceAll("^jar:(.*)!$", "$1"));
  }
}
