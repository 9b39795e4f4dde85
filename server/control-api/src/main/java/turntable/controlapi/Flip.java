package turntable.controlapi;

import turntable.catalog.api.Engine;

/** A flip that no migration made: who asked for it, and why. */
public record Flip(Engine to, long atMillis, long[] tableIds, String by, String reason) {
  public static final RecordType<Flip> TYPE = new RecordType<>("flip", Flip.class);

  /** Stands for the cluster itself. */
  public static final String AUTOMATIC = "turntable";
}
