package turntable.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ongres.scram.common.ScramFunctions;
import java.util.Arrays;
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

  /** The cluster's secret also signs other things, such as the key of Iceberg's tokens. */
  @Test
  void aStrangerCannotHaveTheSecretSignATextOfTheirChoice() {
    byte[] secret = "cluster".getBytes(UTF_8);
    byte[] signed = ScramFunctions.hmac(Verifier.MECHANISM, secret, "iceberg".getBytes(UTF_8));
    byte[] salt = Verifier.decoy("iceberg", secret).salt();
    assertThat(salt).isNotEqualTo(Arrays.copyOf(signed, salt.length));
  }
}
