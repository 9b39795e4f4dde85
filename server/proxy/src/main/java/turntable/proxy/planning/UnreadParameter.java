package turntable.proxy.planning;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.wire.Utf8;
import turntable.sql.pack.FixedZone;
import turntable.sql.type.Environment;
import turntable.sql.type.NamedType;
import turntable.sql.type.RowShape;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/**
 * An enum's value as the client sent it. It is read once the statement is confirmed, since the
 * labels may have changed after it was prepared.
 */
@SuppressWarnings("ArrayRecordComponent")
public record UnreadParameter(byte[] bytes, boolean binary) {
  @SuppressWarnings("ReferenceEquality") // The list is copied only if it must change.
  static List<@Nullable Object> readAll(List<@Nullable Object> values, List<SqlType> types) {
    List<@Nullable Object> read = values;
    for (int i = 0; i < Math.min(values.size(), types.size()); i++) {
      if (values.get(i) instanceof UnreadParameter unread) {
        read = read == values ? new ArrayList<>(values) : read;
        read.set(i, unread.as(types.get(i), FixedZone.UTC));
      }
    }
    return read;
  }

  public Object as(SqlType type, Environment environment) {
    TypeCodec codec = Types.codec(type);
    if (binary && type.named() instanceof NamedType.Row) {
      // Only its text is read by the type's own fields.
      return codec.fromText(
          codec.toText(RowShape.fromBinary(bytes, type, environment), environment), environment);
    }
    return binary
        ? codec.fromBinary(bytes)
        : codec.fromText(Utf8.decode(bytes, 0, bytes.length), environment);
  }
}
