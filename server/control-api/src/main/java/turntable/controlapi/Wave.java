package turntable.controlapi;

import turntable.catalog.api.Engine;

/** Tables that a migration flipped in one log entry, and what it had checked first. */
public record Wave(long migration, Engine to, long atMillis, long[] tableIds, String evidence) {
  public static final RecordType<Wave> TYPE = new RecordType<>("wave", Wave.class);
}
