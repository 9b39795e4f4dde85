package turntable.lake.source;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * Hadoop's and Spark's jobs write into {@code _temporary}, move their files out of it one by one,
 * and end with {@code _SUCCESS}. Files that are still there show that a job has not finished.
 */
final class JobMarks {
  private static final String TEMPORARY = "/_temporary/";
  private static final String SUCCESS = "/_SUCCESS";

  /** A job's tasks may end many hours apart, but none outlasts another by this much. */
  private static final Duration LONGEST_JOB = Duration.ofDays(7);

  private final Map<String, Instant> worked = new HashMap<>();
  private final Map<String, Instant> succeeded = new HashMap<>();

  /** {@code path} is within the table's folder. */
  void note(String path, Instant writtenAt) {
    String rooted = "/" + path;
    int at = rooted.indexOf(TEMPORARY);
    if (at >= 0) {
      worked.merge(path.substring(0, at), writtenAt, BinaryOperator.maxBy(Instant::compareTo));
    } else if (rooted.endsWith(SUCCESS)) {
      succeeded.put(path.substring(0, rooted.length() - SUCCESS.length()), writtenAt);
    }
  }

  /**
   * The starts of the paths below which a job has not finished, each with the time after which no
   * file can be that job's.
   */
  Map<String, Instant> unfinished() {
    return worked.entrySet().stream()
        .filter(job -> succeeded.getOrDefault(job.getKey(), Instant.MIN).isBefore(job.getValue()))
        .collect(Collectors.toMap(Map.Entry::getKey, job -> endOf(job.getValue())));
  }

  /** A store that tells no times gives the end of time. */
  private static Instant endOf(Instant worked) {
    return worked.equals(Instant.MAX) ? worked : worked.plus(LONGEST_JOB);
  }
}
