package turntable.proxy.execution;

import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.rows.RowReader;
import turntable.proxy.rows.RowSource;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.type.Environment;

/** What a statement gives its client: maybe rows, then a command tag. */
public final class Answer implements AutoCloseable {
  private final @Nullable List<Field> fields;
  private final RowReader rows;
  private final LongFunction<String> tag;

  /** Whether its rows are from {@link ZoneChanges#encode}. */
  private final boolean recordsAsValues;

  /** {@code fields} is null if it returns no rows. {@code tag} is given the number of rows sent. */
  public Answer(@Nullable List<Field> fields, RowSource rows, LongFunction<String> tag) {
    this(fields, rows, tag, false);
  }

  public Answer(
      @Nullable List<Field> fields,
      RowSource rows,
      LongFunction<String> tag,
      boolean recordsAsValues) {
    this.recordsAsValues = recordsAsValues;
    this.fields = fields;
    this.rows = new RowReader(rows);
    this.tag = tag;
  }

  public static Answer done(String tag) {
    return new Answer(null, () -> null, _ -> tag);
  }

  public static Answer of(
      List<Field> fields,
      List<@Nullable Object[]> rows,
      Call call,
      Environment environment,
      String tag) {
    List<Field> formatted = Call.inFormats(fields, call.binary());
    return new Answer(
        formatted,
        RowSource.of(List.of(new RowFormat(formatted, environment).encode(rows))),
        _ -> tag);
  }

  public @Nullable List<Field> fields() {
    return fields;
  }

  public boolean hasRecordsAsValues() {
    return recordsAsValues;
  }

  public RowReader rows() {
    return rows;
  }

  public String tag(long rowsSent) {
    return tag.apply(rowsSent);
  }

  @Override
  public void close() {
    rows.close();
  }
}
