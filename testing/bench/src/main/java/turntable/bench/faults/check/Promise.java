package turntable.bench.faults.check;

/** What a history is tested for. */
public enum Promise {
  DURABLE("an acknowledged write survives, exactly once"),
  VISIBLE("every later read sees an acknowledged write"),
  NO_EFFECT("a refused or rolled-back write has no effect"),
  ATOMIC("a write is all or nothing"),
  ISOLATED("nothing comes between a write and the lock or repeatable read that it rests on"),
  SNAPSHOT("a read sees one committed snapshot"),
  PAST("a read as of a time sees one committed snapshot from within a second of it"),
  SESSION("a session sees its own writes and never goes backward"),
  SEQUENCE("a sequence gives each value once, and the row keeps the value that its session saw"),
  REFERENCES("no row is without the parent that its foreign key names"),
  SERIAL("committed serializable transactions have a serial order"),
  NOTIFIED("a listener hears each committed notification once, in order, and no other"),
  TRIGGERS("functions and triggers commit with their statement, once for each changed row"),
  FENCED("nothing commits through a stale engine or epoch"),
  PROMPT("no statement waits over 10 seconds"),
  SQLSTATE("a fault shows only as 40001, 08007 or a lost connection"),
  UNSEEN("the restart command ends no connection, fails no statement and loses no lock"),
  RECOVERS("the cluster recovers from each fault that it is said to survive");

  private final String text;

  Promise(String text) {
    this.text = text;
  }

  public String text() {
    return text;
  }
}
