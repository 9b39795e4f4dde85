package turntable.engineapi;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;

/**
 * Two states of a row, which a proxy is to test against its {@link RowCondition}s. Null stands for
 * no row.
 */
public record ChangedRow(
    @Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
  /** Those of its {@link #fields}. */
  public static List<SqlType> typesIn(Definition.Table table) {
    List<SqlType> state =
        Stream.concat(
                table.columns().stream().map(Definition.TableColumn::type), Stream.of(SqlType.BOOL))
            .toList();
    return Collections.nCopies(2, state).stream().flatMap(List::stream).toList();
  }

  /** For each state its columns, NULL but for those places, and then whether the row is there. */
  public @Nullable Object[] fields(int columns, int[] places) {
    @Nullable Object[] fields = new Object[2 * (columns + 1)];
    for (int place : places) {
      fields[place] = before == null ? null : before[place];
      fields[columns + 1 + place] = after == null ? null : after[place];
    }
    fields[columns] = before != null;
    fields[fields.length - 1] = after != null;
    return fields;
  }

  public static ChangedRow of(@Nullable Object[] fields) {
    int half = fields.length / 2;
    return new ChangedRow(stateIn(fields, 0, half), stateIn(fields, half, fields.length));
  }

  private static @Nullable Object @Nullable [] stateIn(
      @Nullable Object[] fields, int from, int to) {
    return Boolean.TRUE.equals(fields[to - 1]) ? Arrays.copyOfRange(fields, from, to - 1) : null;
  }
}
