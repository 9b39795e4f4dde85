package turntable.s3;

import static java.util.Objects.requireNonNullElse;

import java.util.Set;
import software.amazon.awssdk.services.s3.model.S3Exception;
import turntable.blob.BlobException.Reason;

/**
 * What an error from S3 means. Each service has codes of its own, so the status decides: a fault of
 * the request lasts, unless it is known to pass, and a fault of the server passes.
 */
final class ErrorAnswers {
  /** A new bucket's redirect, a time-out, a lock, too early, too many, and nginx's hang-up. */
  private static final Set<Integer> PASSING_STATUSES = Set.of(307, 408, 423, 425, 429, 499);

  /** Not implemented, and an HTTP version that is not served. */
  private static final Set<Integer> LASTING_STATUSES = Set.of(501, 505);

  /** The request was slow, was damaged on its way or met another, or the key service faltered. */
  private static final Set<String> PASSING_CODES =
      Set.of(
          "RequestTimeout",
          "IncompleteBody",
          "BadDigest",
          "XAmzContentSHA256Mismatch",
          "OperationAborted",
          "ConditionalRequestConflict",
          "KMS.ThrottlingException",
          "KMS.KMSInternalException",
          "KMS.DependencyTimeoutException",
          "KMS.KeyUnavailableException");

  private ErrorAnswers() {}

  /** The service's own words are left out: they may quote the key's id or the signature. */
  static String describe(S3Exception answer) {
    return "S3 answered " + answer.statusCode() + " " + codeOf(answer);
  }

  static Reason reasonFor(S3Exception answer) {
    int status = answer.statusCode();
    String code = codeOf(answer);
    // A missing bucket is a 404 too, and says nothing about the object.
    if (code.equals("NoSuchKey") || code.equals("InvalidRange")) {
      return Reason.MISSING;
    }
    if (code.contains("QuotaExceeded") || status == 507) {
      return Reason.FULL;
    }
    // A gateway gives a bare 404 while it has no server behind it.
    if (PASSING_STATUSES.contains(status)
        || PASSING_CODES.contains(code)
        || answer.isThrottlingException()
        || (status == 404 && code.isEmpty())) {
      return Reason.UNAVAILABLE;
    }
    return (status >= 300 && status < 500) || LASTING_STATUSES.contains(status)
        ? Reason.DENIED
        : Reason.UNAVAILABLE;
  }

  private static String codeOf(S3Exception answer) {
    return answer.awsErrorDetails() == null
        ? ""
        : requireNonNullElse(answer.awsErrorDetails().errorCode(), "");
  }
}
