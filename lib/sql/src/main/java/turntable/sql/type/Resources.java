package turntable.sql.type;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** The tables that come with this package. */
final class Resources {
  private Resources() {}

  static Properties properties(String name) {
    try (InputStream in = Resources.class.getResourceAsStream(name)) {
      Properties properties = new Properties();
      properties.load(in);
      return properties;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
