package turntable.bench.payment;

/** How one payment goes. Tidy ones are all plain. */
public enum Course {
  PLAIN,
  /** Its statements are sent one by one, whatever the {@link Style}. */
  STATEMENT_BY_STATEMENT,
  /** It ends in ROLLBACK, after its sender has been told its balances. */
  ROLLED_BACK,
  /** Its payee has no account, so its entries break their foreign key. */
  MISSING_PARENT;

  public boolean commits() {
    return this == PLAIN || this == STATEMENT_BY_STATEMENT;
  }
}
