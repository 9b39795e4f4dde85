package turntable.system.drift;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.stream.Stream;

/**
 * An edit to the text that engine B runs, and a statement that it makes wrong. In that, @ stands
 * for the table.
 */
record Fault(String name, String pattern, String replacement, String statement) {
  /** Its replacement does decimal arithmetic on a product that B does not hold as a decimal. */
  private static final String CANNOT_BE_PLANTED = "update truncates a fee";

  static Stream<Fault> all() {
    return Stream.of("planted.csv", "planted-blind.csv", "planted-blind-2.csv")
        .flatMap(Fault::read);
  }

  static Stream<Fault> read(String resource) {
    try (InputStream in = requireNonNull(Fault.class.getResourceAsStream(resource))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .skip(1)
          .map(line -> line.split("; ", 4))
          .map(fields -> new Fault(fields[0], fields[1].strip(), fields[2].strip(), fields[3]))
          .filter(fault -> !fault.name().equals(CANNOT_BE_PLANTED));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String on(String table) {
    return statement.replace("@", table);
  }

  boolean writes() {
    return !statement.startsWith("SELECT");
  }

  @Override
  public String toString() {
    return name;
  }
}
