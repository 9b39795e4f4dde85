package turntable.controlapi;

/** A table whose every statement on engine B is compared with engine A before it is answered. */
public record VerifiedTable(long tableId) {
  public static final RecordType<VerifiedTable> TYPE = new RecordType<>("verified", VerifiedTable.class);
}
