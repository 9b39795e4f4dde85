package turntable.system.cases;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One case of a case file. docs/develop/contributing.md gives the format.
 *
 * @param openBug the known issue that makes it fail
 */
public record Case(String name, @Nullable String openBug, List<String> steps) {
  private static final Pattern HEADING =
      Pattern.compile("== (?:open (?<bug>[a-z0-9-]+): )?(?<title>.+)");

  public static List<Case> read(Path file) throws IOException {
    String topic = file.getFileName().toString().replace(".txt", "");
    String content = Files.readString(file).replaceAll("(?m)^(#.*)?\n", "");
    return Stream.of(content.split("\n(?===)", -1)).map(text -> parse(topic, text)).toList();
  }

  private static Case parse(String topic, String text) {
    List<String> lines = List.of(text.strip().split("\n(?! )", -1));
    Matcher heading = HEADING.matcher(lines.getFirst());
    if (!heading.matches()) {
      throw new IllegalArgumentException("not a heading, in " + topic + ": " + lines.getFirst());
    }
    List<String> steps = lines.subList(1, lines.size());
    // A mistyped step must not pass for an open bug's failure.
    steps.forEach(Step::parse);
    return new Case(topic + "/" + heading.group("title"), heading.group("bug"), steps);
  }
}
