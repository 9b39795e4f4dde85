package turntable.proxy.dispatch.call;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Draft;
import turntable.engineapi.Request;
import turntable.engineapi.Values;

/**
 * Rows that a query has found, for their writer to lock.
 *
 * @param rows as a locking read's query of changes would give them
 * @param origin what the query saw
 */
public record PickedRows(List<@Nullable Object[]> rows, Request.Page page, CallBasis origin) {
  public Draft draftFor(long tableId) {
    return new Draft.Picked(
        new Draft.Proposals(
            origin.head(tableId).route().epoch(),
            Map.of(),
            Values.encodeRows(rows.iterator(), Integer.MAX_VALUE)),
        page);
  }
}
