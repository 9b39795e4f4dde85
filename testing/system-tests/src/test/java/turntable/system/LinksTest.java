package turntable.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

@ToleratesPauses
class LinksTest {
  private static final Pattern CODE = Pattern.compile("(?ms)^```.*?^```$|`[^`\\n]*`");
  private static final Pattern FENCED = Pattern.compile("(?ms)^```.*?^```$");
  private static final Pattern LINK = Pattern.compile("\\]\\((?!https?:)([^)\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
  private static final Pattern MENTION = Pattern.compile("\\b(docs/[\\w/-]+\\.md(?:#[\\w-]+)?)");

  @Test
  void everyLinkHasItsPageAndAnchor() throws IOException {
    List<String> links = new ArrayList<>();
    for (Path page : files(".*\\.md")) {
      String prose = CODE.matcher(Files.readString(page)).replaceAll("");
      for (String link : matches(LINK, prose)) {
        links.add(link.startsWith("#") ? page + link : page.resolveSibling(link).toString());
      }
    }
    assertThat(links).isNotEmpty().filteredOn(link -> !exists(link)).isEmpty();
  }

  @Test
  void everyPageThatTheCodeNamesExists() throws IOException {
    List<String> mentions = new ArrayList<>();
    for (Path file : files(".*\\.(java|yml|sh|py|js|html|pml)|run|plan")) {
      mentions.addAll(matches(MENTION, Files.readString(file)));
    }
    assertThat(mentions)
        .isNotEmpty()
        .filteredOn(mention -> !exists(Manual.ROOT.resolve(mention).toString()))
        .isEmpty();
  }

  private static boolean exists(String link) {
    String[] parts = link.split("#", 2);
    Path target = Path.of(parts[0]);
    return Files.exists(target) && (parts.length == 1 || anchors(target).contains(parts[1]));
  }

  /** As GitHub makes them from the headings. */
  private static List<String> anchors(Path page) {
    String text = EmbeddedCluster.unchecked(() -> Files.readString(page));
    return matches(HEADING, FENCED.matcher(text).replaceAll("")).stream()
        .map(title -> title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<String> matches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }

  /** It does not enter what a build or a cluster has written, where files come and go. */
  private static List<Path> files(String names) throws IOException {
    List<Path> found = new ArrayList<>();
    Files.walkFileTree(
        Manual.ROOT,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
            boolean written =
                Set.of("target", ".git").contains(folder.getFileName().toString())
                    || Files.exists(folder.resolve("cluster.json"));
            return written ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (file.getFileName().toString().matches(names)) {
              found.add(file);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return found;
  }
}
