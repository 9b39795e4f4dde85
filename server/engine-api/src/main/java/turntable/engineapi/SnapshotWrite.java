package turntable.engineapi;

import java.util.List;
import turntable.sql.schema.Definition;
import turntable.sql.type.ChanceLog;

/** A write that reads a snapshot, and keeps it through all its attempts. */
public sealed interface SnapshotWrite extends Request.Write permits GeneralWrite, BulkWrite {
  Indexes indexes();

  /**
   * Whether an earlier attempt was overtaken, as by a flip. If this one locks many rows, it then
   * does so in chunks that the next flip cannot undo.
   */
  boolean overtaken();

  /** What an attempt without effect has drawn, or else what its draft has. */
  List<Reply.Spare> spare();

  /** Those of the attempt that made its draft. */
  List<ChanceLog.Entry> chances();

  /** Whether the committed table has the indexes that the plan has. */
  sealed interface Indexes {
    /** The table's committed definition. */
    Definition.Table committed(Definition.Table planned);
  }

  record AsPlanned() implements Indexes {
    @Override
    public Definition.Table committed(Definition.Table planned) {
      return planned;
    }
  }

  record AsIn(Definition.Table definition) implements Indexes {
    @Override
    public Definition.Table committed(Definition.Table planned) {
      return definition;
    }
  }
}
