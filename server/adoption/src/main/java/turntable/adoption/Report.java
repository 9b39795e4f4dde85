package turntable.adoption;

/** What became of one table in a command. */
public record Report(String table, Result result, long files, long rows, long bytes, String note) {
  public enum Result {
    /** In a dry run, it would have been. */
    DONE,
    /** An earlier command has done it. */
    ALREADY,
    FAILED
  }

  static Report of(String table, Result result) {
    return new Report(table, result, 0, 0, 0, "");
  }

  static Report failed(String table, RuntimeException failure) {
    return new Report(table, Result.FAILED, 0, 0, 0, Cluster.messageOf(failure));
  }

  /** Hears of each table as it is finished. */
  public interface Listener {
    void hear(Report report, int total);
  }
}
