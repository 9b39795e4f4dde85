package turntable.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VerifierTest {
  @Test
  void takesAPasswordOfWhichSaslprepLeavesNothing() {
    String softHyphen = Character.toString(0xad);
    String fromPostgres =
        "SCRAM-SHA-256$4096:TJgjQxubZvnFrOwvwycRug==$STyq4m2pjU3Vt7CoiU5PyoySGv41Kl9ANMzz9QbpInI=:xXlTTyJlN4F3PKCzgjiyLc2BfrGoRELtOtmNGss+M7s=";
    assertThat(Verifier.accepts(fromPostgres, softHyphen)).isTrue();
    assertThat(Verifier.accepts(fromPostgres, softHyphen.repeat(2))).isFalse();
  }
}
