package turntable.lake;

import java.util.List;
import java.util.Map;
import turntable.kernel.Restriction;
import turntable.parquet.Span;

/**
 * What a query wants of a snapshot.
 *
 * @param columns the snapshot's, and perhaps {@link LakeColumn#ROW_ID}
 * @param restrictions whose fields number these columns. A row that fails one may be left out, so
 *     the caller must still test those that it gets.
 */
public record LakeScan(List<LakeColumn> columns, List<Restriction> restrictions) {
  public LakeScan {
    columns = List.copyOf(columns);
    restrictions = List.copyOf(restrictions);
  }

  /** Whether the file's partition, bounds and row ids leave room for a wanted row. */
  public boolean mayMatch(LakeFile file) {
    return allows(file.facts()) && narrow(file, Span.ALL).length() > 0;
  }

  /** Whether facts about some rows, by column id, leave room for a wanted one. */
  public boolean allows(Map<Integer, List<Fact>> known) {
    for (Restriction restriction : restrictions) {
      LakeColumn column = columns.get(restriction.field());
      List<Fact> facts = known.getOrDefault(column.id(), List.of());
      if (!facts.stream().allMatch(fact -> fact.allows(restriction, column.type()))) {
        return false;
      }
    }
    return true;
  }

  /** The positions in a file, of those given, that the restrictions on row ids leave. */
  Span narrow(LakeFile file, Span rows) {
    long first = file.idBase() + rows.start();
    long last = file.idBase() + Math.min(rows.end(), file.rows()) - 1;
    for (Restriction restriction : restrictions) {
      if (columns.get(restriction.field()).equals(LakeColumn.ROW_ID)) {
        Restriction.Range range =
            switch (restriction) {
              case Restriction.Range given -> given;
              case Restriction.OneOf(int field, List<Object> ids) ->
                  new Restriction.Range(
                      field,
                      ids.isEmpty() ? null : ids.getFirst(),
                      true,
                      ids.isEmpty() ? null : ids.getLast(),
                      true);
            };
        first = range.low() instanceof Long low ? Math.max(first, low) : first;
        last = range.high() instanceof Long high ? Math.min(last, high) : last;
      }
    }
    return first > last
        ? new Span(0, 0)
        : new Span(first - file.idBase(), last + 1 - file.idBase());
  }
}
