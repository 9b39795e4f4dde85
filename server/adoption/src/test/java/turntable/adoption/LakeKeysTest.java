package turntable.adoption;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LakeKeysTest {
  private static final byte[] SECRET = "of this cluster".getBytes(UTF_8);
  private static final LakeKeys TOKEN =
      LakeKeys.in(Map.of("TURNTABLE_LAKE_CATALOG_TOKEN", "t0ken"));

  @Test
  void onlyTheClusterThatSealedThemOpensThem() {
    String sealed = TOKEN.seal(SECRET);
    assertThat(sealed).doesNotContain(HexFormat.of().formatHex("t0ken".getBytes(UTF_8)));
    assertThat(LakeKeys.unseal(sealed, SECRET)).contains(TOKEN);
    assertThat(LakeKeys.unseal(sealed, "of another".getBytes(UTF_8))).isEmpty();
  }

  @Test
  void aKeyGoesNeitherIntoAnAddressNorOverPlainHttp() {
    assertThatThrownBy(() -> new LakeSettings("https://me:pw@127.0.0.1", null, null, "r", TOKEN))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("pw");
    assertThatThrownBy(() ->
            new LakeSettings("http://lake.invalid", null, null, "r", TOKEN).requireSafeFor(TOKEN))
        .hasMessageContaining("https");
  }
}
