package turntable.proxy.transaction;

/** Where a statement stands in its transaction. */
public enum PlaceInTransaction {
  /**
   * Its transaction ends with it, and holds nothing of another statement. Only such a statement may
   * commit by itself, or discard the transaction's work to start again. {@link
   * TransactionState#placeOfNext} decides this before the statement starts.
   */
  ALONE,

  /** It ends its request, but a block is open or earlier statements have left something behind. */
  LAST,

  /** More may follow, or it runs inside another statement. It never commits. */
  FOLLOWED;

  public boolean isAlone() {
    return this == ALONE;
  }

  public boolean isLast() {
    return this != FOLLOWED;
  }
}
