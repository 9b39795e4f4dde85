package turntable.proxy.execution;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.StatementHost;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.type.Environment;
import turntable.sql.type.IntervalStyle;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * A cursor's rows may have been made in another time zone, or under other enum labels, than those
 * of the fetch that shows them.
 */
public final class ZoneChanges {
  private static final Field AS_IT_IS = Field.of("", SqlType.of(TypeKind.BYTEA)).inFormat(true);

  private final StatementHost host;
  private final List<Field> fields;
  private final boolean hasValues;
  private final ZoneId first;
  private boolean changed;

  /** During a fetch, its columns. Records that are kept as values are shown in their formats. */
  private @Nullable List<Field> fetched;

  /** The zone in which a cursor began, and whether its session has had another since. */
  public record Carried(String first, boolean changed) {}

  public ZoneChanges(StatementHost host, Answer answer) {
    this(host, answer, host.settings().zone());
  }

  public ZoneChanges(StatementHost host, Answer answer, Carried carried) {
    this(host, answer, ZoneId.of(carried.first()));
    changed |= carried.changed();
  }

  private ZoneChanges(StatementHost host, Answer answer, ZoneId first) {
    this.host = host;
    this.fields = Objects.requireNonNullElse(answer.fields(), List.of());
    this.hasValues = answer.hasRecordsAsValues() && fields.stream().anyMatch(ZoneChanges::isRecord);
    this.first = first;
    noteZone();
  }

  public Carried carry() {
    return new Carried(first.getId(), changed);
  }

  /** A record's text does not say which of its fields are instants, so it stays a value. */
  static Chunk encode(List<@Nullable Object[]> rows, List<Field> fields, Environment environment) {
    convertRecords(rows, fields, value -> Values.encode(List.of(value)));
    return new RowFormat(carrying(fields), environment).encode(rows);
  }

  /** The fields by which the rows of {@link #encode} are read. */
  public static List<Field> carrying(List<Field> fields) {
    return fields.stream().map(field -> isRecord(field) ? AS_IT_IS : field).toList();
  }

  static List<@Nullable Object[]> decode(Chunk chunk, List<Field> fields, StatementHost host) {
    NewestLabels labels = labels(host);
    List<@Nullable Object[]> rows = new RowFormat(carrying(fields), labels).decode(chunk);
    restoreRecords(rows, fields, labels);
    return rows;
  }

  private static void restoreRecords(
      List<@Nullable Object[]> rows, List<Field> fields, NewestLabels labels) {
    convertRecords(rows, fields, bytes -> labels.in(Values.decode((byte[]) bytes).getFirst()));
  }

  /** Whether {@link #applyTo} now leaves the records as values, which a routine needs whole. */
  public boolean leavesRecords() {
    return hasValues && host.nesting().isInside();
  }

  private static boolean isRecord(Field field) {
    return field.type().kind() == TypeKind.RECORD;
  }

  private static void convertRecords(
      List<@Nullable Object[]> rows,
      List<Field> fields,
      Function<Object, @Nullable Object> convert) {
    for (int i = 0; i < fields.size(); i++) {
      for (@Nullable Object[] row :
          isRecord(fields.get(i)) ? rows : List.<@Nullable Object[]>of()) {
        Object value = row[i];
        row[i] = value == null ? null : convert.apply(value);
      }
    }
  }

  /** Call it before rows are made. */
  public void noteZone() {
    // Text in one style of intervals can be read in any, so the first need not be known.
    changed |=
        !host.settings().zone().equals(first)
            || host.settings().intervalStyle() != IntervalStyle.POSTGRES;
  }

  public Chunk applyTo(Chunk chunk) {
    noteZone();
    if (!changed && !hasValues && (!mayShowLabels() || shownFields().equals(fields))) {
      return chunk;
    }
    List<@Nullable Object[]> rows = format(fields, false).decode(chunk);
    boolean showsRecords = hasValues && !leavesRecords();
    if (showsRecords) {
      restoreRecords(rows, fields, labels(host));
    }
    List<Field> shown = new ArrayList<>(shownFields());
    for (int i = 0; showsRecords && fetched != null && i < shown.size(); i++) {
      if (isRecord(shown.get(i))) {
        shown.set(i, fetched.get(i));
      }
    }
    return format(shown, showsRecords).encode(rows);
  }

  /** The same rows of this cursor, with their records in the formats of these fields. */
  public RowSource withRecordsAs(List<Field> wanted, RowSource rows) {
    return () -> {
      fetched = wanted;
      try {
        return rows.next();
      } finally {
        fetched = null;
      }
    };
  }

  public boolean keepsRecordsAsValues() {
    return hasValues;
  }

  public boolean mayShowLabels() {
    for (Field field : fields) {
      if (field.type().kind() == TypeKind.ENUM) {
        return true;
      }
    }
    return hasValues;
  }

  /** The types of the rows that it gives. */
  public List<Field> shownFields() {
    if (!mayShowLabels()) {
      return fields;
    }
    NewestLabels labels = labels(host);
    return fields.stream().map(field -> field.withType(labels.of(field.type()))).toList();
  }

  private static NewestLabels labels(StatementHost host) {
    return new NewestLabels(host.environment(), host.transaction().entries());
  }

  private RowFormat format(List<Field> typed, boolean withRecords) {
    return new RowFormat(
        typed.stream()
            .map(field ->
                field.type().kind() == TypeKind.TIMESTAMPTZ
                        || field.type().kind() == TypeKind.INTERVAL
                        || field.type().kind() == TypeKind.ENUM
                        || (withRecords && isRecord(field))
                    ? field
                    : AS_IT_IS)
            .toList(),
        host.environment());
  }
}
