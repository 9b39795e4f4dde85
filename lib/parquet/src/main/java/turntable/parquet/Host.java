package turntable.parquet;

/** What a reader needs of the statement that it works for. Both throw only SqlException. */
public interface Host {
  /** Takes memory, or gives it back if negative. It throws if there is none. */
  void reserve(long bytes);

  /** Called for every batch and page. It throws if the work should stop. */
  void checkCancelled();
}
