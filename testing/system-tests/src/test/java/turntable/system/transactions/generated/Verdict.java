package turntable.system.transactions.generated;

/** How the play of a script ended. */
sealed interface Verdict {
  /** Every answer and the final tables were right. */
  record Agreed() implements Verdict {}

  /** All was right until Turntable took a permitted turn that PostgreSQL cannot be made to take. */
  record Parted(String reason) implements Verdict {}

  /**
   * Turntable answered, waited or ended as it must not.
   *
   * @param kind is alike for like faults, and stays the same while a script is shrunk
   * @param transcript what was played, with its answers as comments
   */
  record Wrong(String kind, String transcript) implements Verdict {}
}
