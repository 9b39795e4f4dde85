package turntable.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RequestFormsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "bytes=0-9|0..10",
        "bytes=90-|90..100",
        "bytes=-8|92..100",
        "bytes=-500|0..100",
        "bytes=95-999999999999|95..100",
        "bytes=9-3|whole",
        "bytes=0-1,5-6|whole",
        "bytes=-|whole",
        "|whole"
      })
  void rangesOfAHundredBytes(String header, String expected) {
    assertThat(
            ObjectReads.Range.parse(header, 100)
                .map(range -> range.start() + ".." + range.end())
                .orElse("whole"))
        .isEqualTo(expected);
  }

  @Test
  void aRangePastTheEndIsRefused() {
    assertThatThrownBy(() -> ObjectReads.Range.parse("bytes=100-", 100))
        .isInstanceOf(Refusal.class);
  }

  /** The worked example in S3's documentation. */
  @Test
  void aSignatureHoldsOnlyForItsRequestItsSecretAndItsTime() {
    String secret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY";
    Instant then = Instant.parse("2013-05-24T00:00:00Z");
    HttpHeaders headers =
        new DefaultHttpHeaders()
            .add("Host", "examplebucket.s3.amazonaws.com")
            .add("Range", "bytes=0-9")
            .add("x-amz-date", "20130524T000000Z")
            .add(
                "x-amz-content-sha256",
                "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855")
            .add(
                "Authorization",
                "AWS4-HMAC-SHA256 Credential=EXAMPLE/20130524/us-east-1/s3/aws4_request,SignedHeaders=host;range;x-amz-content-sha256;x-amz-date,Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41");
    SignedRequest request = SignedRequest.of("GET", URI.create("/test.txt"), headers);
    assertThat(request.isSignedWith(secret, then)).isTrue();
    assertThat(request.isSignedWith(secret + "x", then)).isFalse();
    assertThat(request.isSignedWith(secret, then.plus(Duration.ofMinutes(16)))).isFalse();
    assertThat(
            SignedRequest.of("GET", URI.create("/other.txt"), headers).isSignedWith(secret, then))
        .isFalse();
    assertThatThrownBy(
            () -> SignedRequest.of("GET", URI.create("/test.txt"), new DefaultHttpHeaders()))
        .isInstanceOf(Refusal.class);
  }
}
