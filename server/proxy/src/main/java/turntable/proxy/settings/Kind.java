package turntable.proxy.settings;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What pg_settings says of a setting's values. Empty texts stand for facts that it does not have.
 */
public record Kind(
    String type, String unit, String context, String min, String max, List<String> choices) {
  private static final Kind TEXT = new Kind("string", "", "user", "", "", List.of());
  private static final Map<String, Kind> BY_KEY = read();

  public static Kind of(String name) {
    return BY_KEY.getOrDefault(Parameter.keyOf(name), TEXT);
  }

  /** A value that SHOW prints, as a bare number of this kind's unit if it has one. */
  public String inUnits(String shown) {
    return switch (unit) {
      case "ms" -> Long.toString(Checks.milliseconds(unit, shown));
      case "kB" -> Long.toString(Checks.bytes(unit, shown) >> 10);
      case "8kB" -> Long.toString(Checks.bytes(unit, shown) >> 13);
      default -> shown;
    };
  }

  private static Map<String, Kind> read() {
    try (InputStream in = Kind.class.getResourceAsStream("kinds.txt")) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split("\\|", -1))
          .collect(
              Collectors.toUnmodifiableMap(
                  facts -> facts[0],
                  facts ->
                      new Kind(
                          facts[1],
                          facts[2],
                          facts[3],
                          facts[4],
                          facts[5],
                          facts[6].isEmpty() ? List.of() : List.of(facts[6].split(",", -1)))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
