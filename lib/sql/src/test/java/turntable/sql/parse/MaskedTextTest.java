package turntable.sql.parse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class MaskedTextTest {
  private static String masked(String source) {
    return MaskedText.of(source, Set.of()).text();
  }

  @Test
  void numbersLiteralsAfterTheParameters() {
    assertThat(masked("SELECT  1.5, $2::int -- Ada\n FROM \"T\" WHERE a='x';"))
        .isEqualTo("SELECT $3, $2::int FROM \"T\" WHERE a=$4");
  }

  @Test
  void noFormOfLiteralSurvivesWhereverTheTextIsCut() {
    List<String> parts =
        List.of(
            "'secret'",
            "E'se\\'secret'",
            "$t$secret$t$",
            "U&'secret'",
            "N'secret'",
            "'a'\n'secret'",
            "/* secret */ x",
            "x'98765'",
            "98765",
            "9.98765e3",
            "$1",
            "name",
            "'" + "secret".repeat(500) + "'");
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      String source =
          random
              .ints(1 + random.nextInt(600), 0, parts.size())
              .mapToObj(parts::get)
              .collect(Collectors.joining(", ", "SELECT ", ""));
      assertThat(masked(source))
          .doesNotContain("secret", "98765")
          .hasSizeLessThan(2 * MaskedText.MAX_LENGTH);
    }
  }
}
