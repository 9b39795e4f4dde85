package turntable.proxy.copy;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.type.Environment;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** Turns records of text or CSV into values, for one thread. Each error says where it was. */
final class Records {
  /** PostgreSQL shows this much of a bad line or value. */
  private static final int MAX_SHOWN_LENGTH = 100;

  private final String table;
  private final List<TableColumn> columns;
  private final TypeCodec[] codecs;
  private final CopyOptions options;
  private final Environment environment;
  private final Fields fields;

  Records(String table, List<TableColumn> columns, CopyOptions options, Environment environment) {
    this.table = table;
    this.columns = columns;
    this.options = options;
    this.environment = environment;
    codecs = columns.stream().map(column -> Types.codec(column.type())).toArray(TypeCodec[]::new);
    fields = new Fields(options);
  }

  Records forAnotherThread() {
    return new Records(table, columns, options, environment);
  }

  @Nullable Object[] parse(byte[] bytes, int start, int length, long line) {
    List<@Nullable String> texts;
    try {
      texts =
          columns.isEmpty() && length == 0
              ? List.of()
              : fields.split(bytes, start, length, codecs.length + 1);
    } catch (SqlException error) {
      throw located(error, line, "");
    }
    try {
      return requireValues(convert(texts, line));
    } catch (SqlException error) {
      throw located(error, line, shown(new String(bytes, start, length, options.charset())));
    }
  }

  private @Nullable Object[] convert(List<@Nullable String> texts, long line) {
    if (texts.size() > codecs.length) {
      throw Input.badFormat("extra data after last expected column");
    }
    @Nullable Object[] row = new Object[codecs.length];
    for (int i = 0; i < row.length; i++) {
      if (i == texts.size()) {
        throw Input.badFormat("missing data for column \"" + columns.get(i).name() + "\"");
      }
      String text = texts.get(i);
      if (text != null) {
        try {
          row[i] = codecs[i].fromText(text, environment);
        } catch (SqlException error) {
          throw located(error, line, ", column " + columns.get(i).name() + shown(text));
        }
      }
    }
    return row;
  }

  /** The writer checks this too, but it does not have the line's text. */
  @Nullable Object[] requireValues(@Nullable Object[] row) {
    for (int i = 0; i < row.length; i++) {
      if (row[i] == null && columns.get(i).notNull()) {
        String name = columns.get(i).name();
        throw new SqlException(
            SqlState.NOT_NULL_VIOLATION,
            "null value in column \""
                + name
                + "\" of relation \""
                + table
                + "\" violates not-null constraint",
            Map.of('t', table, 'c', name));
      }
    }
    return row;
  }

  SqlException located(SqlException error, long line, String detail) {
    return error.fields().containsKey('W')
        ? error
        : error.with('W', "COPY " + table + ", line " + line + detail);
  }

  private static String shown(String text) {
    return ": \""
        + (text.length() > MAX_SHOWN_LENGTH ? text.substring(0, MAX_SHOWN_LENGTH) + "..." : text)
        + "\"";
  }
}
