package turntable.table;

/** Something that the cache holds. */
interface Weighed {
  /** About how many bytes of heap it keeps alive. */
  long weight();
}
