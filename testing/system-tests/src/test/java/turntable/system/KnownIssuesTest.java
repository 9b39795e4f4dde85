package turntable.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@ToleratesPauses
class KnownIssuesTest {

  private static final Pattern LINE = Pattern.compile("(?m)^- `([a-z0-9-]+)`: ");
  private static final Pattern MARK =
      Pattern.compile("(?m)(?:^== open |^ *@ExpectedToFail\\(\\s*(?:value = )?\")([a-z0-9-]+)");

  @Test
  void theManualListsEachExpectedFailureOnce() throws IOException {
    Set<String> marked = new TreeSet<>();
    try (Stream<Path> modules =
        Files.find(Manual.ROOT, 4, (path, _) -> path.endsWith("src/test"))) {
      for (Path tests : modules.toList()) {
        marked.addAll(marksUnder(tests));
      }
    }
    List<String> listed = new ArrayList<>(names(LINE, Manual.ROOT.resolve("README.md")));
    listed.addAll(names(LINE, Manual.ROOT.resolve("docs/known-issues.md")));
    assertThat(listed).containsExactlyInAnyOrderElementsOf(marked);
  }

  private static Set<String> marksUnder(Path tests) throws IOException {
    Set<String> marked = new TreeSet<>();
    try (Stream<Path> files = Files.walk(tests)) {
      for (Path file : files.filter(path -> path.toString().matches(".*\\.(java|txt)")).toList()) {
        marked.addAll(names(MARK, file));
      }
    }
    return marked;
  }

  private static Set<String> names(Pattern pattern, Path file) throws IOException {
    return new TreeSet<>(
        pattern.matcher(Files.readString(file)).results().map(name -> name.group(1)).toList());
  }
}
