package turntable.s3;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/** Lets a process with no key use S3 itself. A node signs each of its requests beforehand. */
public final class Presigning {
  private static final Duration LIFE = Duration.ofMinutes(15);

  /** No other header is signed, since one could turn a put into a copy of another object. */
  private static final String SUMS_HEADER = "x-amz-meta-" + BlockSums.METADATA_KEY;

  /** A get of an object or, with its checksums, a put. */
  public record Wish(String name, @Nullable String sums) {}

  /** The query parameters that make S3 accept it. */
  public record Signed(Map<String, List<String>> parameters) {}

  private Presigning() {}

  static Signed sign(Bucket bucket, Wish wish, AwsCredentials key) {
    SdkHttpRequest.Builder request =
        SdkHttpRequest.builder()
            .uri(URI.create(bucket.endpoint()))
            .encodedPath("/" + bucket.bucket() + "/" + bucket.keyOf(wish.name()))
            .method(SdkHttpMethod.GET);
    if (wish.sums() != null) {
      request.method(SdkHttpMethod.PUT).putHeader(SUMS_HEADER, wish.sums());
    }
    return new Signed(
        AwsV4HttpSigner.create()
            .sign(signing ->
                signing
                    .identity(key)
                    .request(request.build())
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, bucket.region())
                    .putProperty(
                        AwsV4HttpSigner.AUTH_LOCATION, AwsV4HttpSigner.AuthLocation.QUERY_STRING)
                    .putProperty(AwsV4HttpSigner.EXPIRATION_DURATION, LIFE)
                    .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
            .request()
            .rawQueryParameters());
  }

  /** Has each request of a client signed. */
  record Asking(Bucket bucket, Function<Wish, Signed> signer) implements ExecutionInterceptor {
    @Override
    public SdkHttpRequest modifyHttpRequest(
        Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
      String key = context.request().getValueForField("Key", String.class).orElseThrow();
      Wish wish =
          new Wish(
              key.substring(bucket.keyOf("").length()),
              context.httpRequest().firstMatchingHeader(SUMS_HEADER).orElse(null));
      return context.httpRequest().toBuilder()
          .rawQueryParameters(signer.apply(wish).parameters())
          .build();
    }
  }
}
