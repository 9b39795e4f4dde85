package turntable.system.transactions.generated;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads a resource of sections, each headed "== name". */
final class Sections {
  private Sections() {}

  static Map<String, List<String>> of(String resource) {
    try (InputStream file =
        requireNonNull(Sections.class.getResourceAsStream("/transactions/" + resource))) {
      Map<String, List<String>> sections = new LinkedHashMap<>();
      Stream.of(new String(file.readAllBytes(), StandardCharsets.UTF_8).split("\n== ", -1))
          .skip(1)
          .map(text -> text.lines().filter(Sections::isContent).toList())
          .forEach(lines -> sections.put(lines.getFirst(), lines.subList(1, lines.size())));
      return sections;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean isContent(String line) {
    return !line.isBlank() && !line.startsWith("#");
  }
}
