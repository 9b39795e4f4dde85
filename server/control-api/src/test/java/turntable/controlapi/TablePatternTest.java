package turntable.controlapi;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TablePatternTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "*|true",
        "pay_2|true",
        "pay_|false",
        "pay*|true",
        "pay%|true",
        "ledger.*|true",
        "other.*|false",
        "x, ledger.pay_2|true",
        "p*y*2|true",
        "pay_2*2|false",
        "pay.2|false",
        "shop.ledger.pay_2|true",
        "shop.*.*|true",
        "other.*.*|false",
        "shop*|false",
        "shop.*|false",
        "payx2|false"
      })
  void matchesNamesAsText(String pattern, boolean matches) {
    assertThat(new TablePattern(pattern).matches(new TableName("shop", "ledger", "pay_2")))
        .isEqualTo(matches);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"a,b|true", "b|false", "c|true", "a\\|false"})
  void aCommaAfterABackslashIsPartOfTheName(String name, boolean matches) {
    assertThat(new TablePattern("a\\,b, c").matches(new TableName("", "public", name)))
        .isEqualTo(matches);
  }
}
