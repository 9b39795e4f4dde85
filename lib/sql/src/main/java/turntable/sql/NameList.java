package turntable.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;

/** A resource that lists the names of what PostgreSQL has. Only errors ask, so none is kept. */
public final class NameList {
  private NameList() {}

  public static boolean contains(Class<?> owner, String resource, String name) {
    return List.of(read(owner, resource).split("\\s+", -1)).contains(name);
  }

  static String read(Class<?> owner, String resource) {
    try (InputStream in = owner.getResourceAsStream(resource)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
