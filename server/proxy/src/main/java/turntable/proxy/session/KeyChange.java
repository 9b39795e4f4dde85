package turntable.proxy.session;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;

/**
 * What one write did to one side of a foreign key.
 *
 * @param ofParent whether the write was to the table that the key refers to
 * @param report as {@link KeyWatch} lays it out
 */
record KeyChange(long keyId, boolean ofParent, byte[] report) {
  List<List<@Nullable Object>> rows() {
    return Values.decodeRows(report).stream().map(Arrays::asList).toList();
  }

  KeyChange with(List<List<@Nullable Object>> rows) {
    return new KeyChange(
        keyId,
        ofParent,
        Values.encodeRows(rows.stream().map(List::toArray).iterator(), Integer.MAX_VALUE));
  }
}
