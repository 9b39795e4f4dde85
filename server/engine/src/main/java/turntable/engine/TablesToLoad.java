package turntable.engine;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.sql.schema.DefinitionSizes;
import turntable.table.Tables;
import turntable.table.UsedTable;

/** One engine node's advice to another. */
record TablesToLoad(List<UsedTable> tables) {
  private static final Logger LOG = LoggerFactory.getLogger(TablesToLoad.class);

  /** Room for some thousands of ordinary definitions. */
  private static final long MAX_BYTES = 8 << 20;

  /** As many as fit in one message. */
  static TablesToLoad firstOf(List<UsedTable> all) {
    List<UsedTable> first = new ArrayList<>();
    long bytes = 0;
    for (UsedTable table : all) {
      bytes += DefinitionSizes.of(table.definition());
      if (bytes > MAX_BYTES) {
        break;
      }
      first.add(table);
    }
    return new TablesToLoad(first);
  }

  /** False if that failed. The table may have been dropped or redefined since it was used. */
  static boolean load(UsedTable table, Tables into) {
    try {
      into.warm(table.id(), table.position(), table.definition());
      return true;
    } catch (RuntimeException failure) {
      LOG.debug("Table {} could not be loaded ahead", table.id(), failure);
      return false;
    }
  }
}
