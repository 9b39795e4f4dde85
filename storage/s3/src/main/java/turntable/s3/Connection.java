package turntable.s3;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import turntable.blob.BlobException;
import turntable.blob.BlobException.Reason;

/**
 * A client of one endpoint. It repeats what may pass, and takes up a new key when S3 refuses the
 * old.
 */
final class Connection implements AutoCloseable {
  /**
   * For a request that does not move. It leaves a statement time to fail before its ten seconds are
   * up.
   */
  static final Duration PATIENCE = Duration.ofSeconds(6);

  /** A listing that keeps pointing at the same page would never end. */
  private static final int MAX_REPEATS_OF_A_PAGE = 3;

  private final String endpoint;
  private final S3Client client;
  private final Supplier<S3Store.Key> keys;
  private volatile S3Store.Key key;

  /** With {@code signers}, it signs nothing itself. */
  Connection(
      String endpoint,
      String region,
      Supplier<S3Store.Key> keys,
      List<ExecutionInterceptor> signers) {
    this.endpoint = endpoint;
    this.keys = keys;
    key = keys.get();
    client =
        S3Client.builder()
            .endpointOverride(URI.create(endpoint))
            .region(Region.of(region))
            .credentialsProvider(() ->
                signers.isEmpty()
                    ? key.credentials()
                    : AnonymousCredentialsProvider.create().resolveCredentials())
            // Each of these would otherwise come from the environment, and the mode could ask a
            // metadata service.
            .defaultsMode(DefaultsMode.STANDARD)
            .dualstackEnabled(false)
            .fipsEnabled(false)
            .forcePathStyle(true)
            // Not every service that speaks S3 knows the newer checksums. Content-MD5 and our own
            // cover the same ground.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(
                s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
            .httpClientBuilder(_ -> new WatchedHttp())
            .overrideConfiguration(calls ->
                calls
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .executionInterceptors(signers)
                    .retryStrategy(Attempts.retryStrategy()))
            .build();
  }

  S3Client client() {
    return client;
  }

  /** Any error's message starts with {@code failure}. */
  <T> T call(String failure, Duration patience, Supplier<T> request) {
    S3Store.Key used = key;
    try {
      return Attempts.within(patience, request);
    } catch (S3Exception e) {
      Reason reason = ErrorAnswers.reasonFor(e);
      if (reason == Reason.DENIED) {
        key = keys.get();
        if (!key.equals(used)) {
          return call(failure, patience, request);
        }
      }
      throw new BlobException(reason, failure + ErrorAnswers.describe(e));
    } catch (SdkException e) {
      throw new BlobException(
          Reason.UNAVAILABLE,
          failure
              + (e instanceof ApiCallTimeoutException
                  ? endpoint + " did not serve it in time"
                  : e.getMessage()));
    }
  }

  /**
   * Lists until {@code wantsMore} says no. A page may be short, or even empty, without being the
   * last.
   */
  void list(
      String failure, ListObjectsV2Request.Builder next, Predicate<List<S3Object>> wantsMore) {
    // A key may have characters that XML cannot hold. The client decodes them again.
    next.encodingType(EncodingType.URL);
    for (int repeats = 0; repeats < MAX_REPEATS_OF_A_PAGE; ) {
      ListObjectsV2Request request = next.build();
      ListObjectsV2Response page =
          call(failure, PATIENCE, () -> whole(client.listObjectsV2(request)));
      if (!wantsMore.test(page.contents()) || !page.isTruncated()) {
        return;
      }
      repeats = page.nextContinuationToken().equals(request.continuationToken()) ? repeats + 1 : 0;
      next.continuationToken(page.nextContinuationToken());
    }
    throw new BlobException(Reason.UNAVAILABLE, failure + "S3 keeps giving the same page");
  }

  /**
   * S3 may answer 200 with a body that is no listing, which the client would take for an empty one.
   */
  private static ListObjectsV2Response whole(ListObjectsV2Response page) {
    String next = page.nextContinuationToken();
    if (page.isTruncated() == null || (page.isTruncated() && (next == null || next.isEmpty()))) {
      throw SdkClientException.create("S3 answered with an incomplete listing");
    }
    return page;
  }

  @Override
  public void close() {
    client.close();
  }
}
