package turntable.controlapi;

import turntable.net.codec.Codec;

/**
 * A run that needs engine A, which its proxy has left in the catalog for the controller. It so
 * outlives a proxy that dies before its next report.
 *
 * @param tableIds a write's own table comes first
 */
public record NeedNote(KnownShape shape, long[] tableIds, Runs runs) {
  private static final int SHAPE_ARCHIVE_FORMAT = 4;

  public static final RecordType<NeedNote> TYPE =
      new RecordType<>("need", _ -> Codec.of(NeedNote.class, SHAPE_ARCHIVE_FORMAT));
}
