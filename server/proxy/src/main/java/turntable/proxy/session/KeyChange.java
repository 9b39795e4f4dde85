package turntable.proxy.session;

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
 */
record KeyChange(long keyId, boolean ofParent, KeyReport report) {
  List<List<@Nullable Object>> rows() {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    Values.decodeRows(report.keys()).forEach(row -> rows.add(Arrays.asList(row)));
    return rows;
  }

  KeyChange with(List<List<@Nullable Object>> rows) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (List<@Nullable Object> row : rows) {
      all.writeBytes(Values.encode(row));
    }
    return new KeyChange(keyId, ofParent, report.withKeys(all.toByteArray()));
  }
}
