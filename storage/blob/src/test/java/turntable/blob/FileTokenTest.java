package turntable.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class FileTokenTest {
  private static final byte[] SECRET = {1, 2, 3};

  @Test
  void aTokenCoversOnlyItsOwnNamesAndTime() {
    FileToken.Rights rights =
        new FileToken.Rights(List.of("tables/1/"), List.of("tables/2/7-"), Long.MAX_VALUE);
    FileToken token = FileToken.issue(rights, SECRET);
    token.require("tables/1/a", false, SECRET);
    token.require("tables/2/7-a", true, SECRET);

    requireDenied(token, "tables/1/a", true);
    requireDenied(token, "tables/11/a", false);
    requireDenied(token, "tables/2/8-a", true);
    requireDenied(token, "tables/1/../3/a", false);
    requireDenied(FileToken.issue(rights, new byte[] {4}), "tables/1/a", false);
    FileToken expired =
        FileToken.issue(new FileToken.Rights(rights.read(), rights.create(), 1), SECRET);
    requireDenied(expired, "tables/1/a", false);
    requireDenied(new FileToken(rights, expired.seal()), "tables/1/a", false);
  }

  private static void requireDenied(FileToken token, String name, boolean creates) {
    assertThatThrownBy(() -> token.require(name, creates, SECRET))
        .isInstanceOfSatisfying(
            BlobException.class,
            e -> assertThat(e.reason()).isEqualTo(BlobException.Reason.DENIED));
  }
}
