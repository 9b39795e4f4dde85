package turntable.proxy.transaction;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.KeyReport;
import turntable.engineapi.Values;

/**
 * What one write did to one side of a foreign key.
 *
 * @param ofParent whether the write was to the table that the key refers to
 * @param namedId the table or partition that the write named
 */
public record KeyChange(long keyId, boolean ofParent, long namedId, KeyReport report)
    implements Pending {
  public List<List<@Nullable Object>> rows() {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    Values.decodeRows(report.keys()).forEach(row -> rows.add(Arrays.asList(row)));
    return rows;
  }

  public KeyChange with(List<List<@Nullable Object>> rows) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (List<@Nullable Object> row : rows) {
      all.writeBytes(Values.encode(row));
    }
    return with(report.withKeys(all.toByteArray()));
  }

  public KeyChange with(KeyReport other) {
    return new KeyChange(keyId, ofParent, namedId, other);
  }
}
