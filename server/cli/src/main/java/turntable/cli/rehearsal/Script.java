package turntable.cli.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.Stream;

/** What is sent in a rehearsal. The file script.sql explains its own form. */
public record Script(List<String> setUp, List<Scene> scenes) {
  /** Statements that one client sends in a row, {@code weight} times as often as the rarest. */
  public record Scene(int weight, List<String> statements) {}

  public static Script standard() throws IOException {
    try (InputStream file = requireNonNull(Script.class.getResourceAsStream("script.sql"))) {
      List<Scene> scenes =
          Stream.of(new String(file.readAllBytes(), UTF_8).split("\n\n== ", -1))
              .skip(1)
              .map(text -> text.replace("\n  ", " ").lines().toList())
              .map(lines ->
                  new Scene(
                      Integer.parseInt(lines.getFirst().split(" ", -1)[0]),
                      lines.subList(1, lines.size())))
              .toList();
      return new Script(scenes.getFirst().statements(), scenes.subList(1, scenes.size()));
    }
  }
}
