package turntable.proxy.session;

import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.Result.Chunk;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.pack.FixedZone;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** A cursor's rows are encoded in the zone of its start, and shown in that of each fetch. */
final class ZoneChanges {
  private static final Field AS_IT_IS = Field.of("", SqlType.of(TypeKind.BYTEA)).inFormat(true);

  private final Session session;
  private final List<Field> fields;
  private final ZoneId first;

  ZoneChanges(Session session, @Nullable List<Field> fields) {
    this.session = session;
    this.fields = Objects.requireNonNullElse(fields, List.of());
    this.first = session.settings().values().zone();
  }

  Chunk applyTo(Chunk rows) {
    ZoneId now = session.settings().values().zone();
    if (now.equals(first)) {
      return rows;
    }
    RowFormat format =
        new RowFormat(
            fields.stream()
                .map(field -> field.type().kind() == TypeKind.TIMESTAMPTZ ? field : AS_IT_IS)
                .toList(),
            new FixedZone(FixedZone.UTC, now));
    return format.encode(format.decode(rows));
  }
}
