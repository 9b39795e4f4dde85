package turntable.table.format;

import java.util.List;
import turntable.table.layer.Run;

/** One step of a stored change. It means the same whichever definition the reader has. */
public sealed interface Edit {
  record Put(RowLayout layout, List<byte[]> rows) implements Edit {}

  record Add(Run run, long oldestFilePosition) implements Edit {}

  record Clear() implements Edit {}
}
