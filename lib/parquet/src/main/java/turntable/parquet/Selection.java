package turntable.parquet;

import java.util.BitSet;
import java.util.List;
import turntable.kernel.Restriction;

/**
 * The rows that a scan wants.
 *
 * @param rows by position in the file
 * @param deleted positions to leave out; the scan does not change it
 * @param restrictions whose fields number the outputs. A row that fails one may be left out, so the
 *     caller must still test those that it gets.
 */
public record Selection(Span rows, BitSet deleted, List<Restriction> restrictions) {
  public static Selection all() {
    return where(List.of());
  }

  public static Selection where(List<Restriction> restrictions) {
    return new Selection(Span.ALL, new BitSet(), restrictions);
  }
}
