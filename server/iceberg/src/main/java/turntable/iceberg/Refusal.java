package turntable.iceberg;

/** A request that is not served. */
final class Refusal extends RuntimeException {
  /** Each has its HTTP status, and its names in the REST catalog's errors and in S3's. */
  enum Kind {
    BAD_REQUEST(400, "BadRequestException", "InvalidRequest"),
    NOT_LOGGED_IN(401, "NotAuthorizedException", "AccessDenied"),
    FORBIDDEN(403, "ForbiddenException", "AccessDenied"),
    NO_NAMESPACE(404, "NoSuchNamespaceException", "NoSuchKey"),
    NOT_FOUND(404, "NoSuchTableException", "NoSuchKey"),
    BAD_RANGE(416, "BadRequestException", "InvalidRange"),
    FAILED(500, "ServiceFailureException", "InternalError"),
    UNAVAILABLE(503, "ServiceUnavailableException", "SlowDown");

    final int status;
    final String restName;
    final String s3Name;

    Kind(int status, String restName, String s3Name) {
      this.status = status;
      this.restName = restName;
      this.s3Name = s3Name;
    }
  }

  private final Kind kind;

  Refusal(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  Kind kind() {
    return kind;
  }
}
