package turntable.table.cache;

import turntable.blob.ForeignStore;
import turntable.sql.SqlException;

/** Gives a process its way to the files of adopted tables. */
public interface ForeignStores {
  /** For a process that has no lake's key. */
  ForeignStores NONE =
      (_, _) -> {
        throw SqlException.unsupported("reading an adopted table on a Spark cluster");
      };

  /** The arguments are those of a {@link ForeignTable.Origin}. The caller does not close it. */
  ForeignStore open(String lake, String root);
}
