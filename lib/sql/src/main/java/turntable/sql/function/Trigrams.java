package turntable.sql.function;

import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import turntable.sql.type.Texts;

/** The similarity of pg_trgm. Under the C locale a word is a run of ASCII letters and digits. */
final class Trigrams {
  private static final Pattern WORD = Pattern.compile("[a-z0-9]+");

  private Trigrams() {}

  static void register(Registry r) {
    r.add(
        "/similarity(text, text): float4",
        a -> {
          Set<String> one = of(a.text(0));
          Set<String> other = of(a.text(1));
          long shared = one.stream().filter(other::contains).count();
          return shared == 0
              ? 0.0
              : (double) ((float) shared / (one.size() + other.size() - shared));
        });
  }

  private static Set<String> of(String text) {
    return WORD.matcher(Texts.lower(text))
        .results()
        .map(word -> "  " + word.group() + " ")
        .flatMap(
            word -> IntStream.range(0, word.length() - 2).mapToObj(i -> word.substring(i, i + 3)))
        .collect(Collectors.toSet());
  }
}
