package turntable.table.cache;

/** Something that the cache holds. */
public interface Weighed {
  /** About how many bytes of heap it keeps alive. */
  long weight();
}
