package turntable.proxy.cursor;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.ZoneChanges;
import turntable.proxy.rows.RowReader;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.Session;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Charge;

/**
 * A position in an answer. One that scrolls or is held keeps its rows; any other only streams them.
 */
public final class Cursor {

  public enum Scrolling {
    ALWAYS,
    NEVER,
    /**
     * Not stated, for a query that PostgreSQL can always run backward: until it has read many rows.
     */
    WHILE_SMALL,
    /** Not stated, where it depends on PostgreSQL's plan or the rows are gone. */
    UNSUPPORTED
  }

  private static final int ROW_OVERHEAD_BYTES = 48;

  /** What a cursor keeps unasked. Most that are read on from there only stream a large answer. */
  private static final int SMALL_BYTES = 64 << 10;

  private final Answer answer;
  private final Charge memory;
  private final ZoneChanges zones;
  private final boolean held;
  private Scrolling scrolling;
  private long keptBytes;
  private boolean keeps;
  private final List<Chunk> kept = new ArrayList<>();

  /**
   * The row last returned, counted from one; 0 is before the first, and one past the last is after
   * it.
   */
  private long position;

  private boolean afterLast;

  /** True during a move, and for good once one has failed. */
  private boolean unsettled;

  private boolean reading;

  public Cursor(Answer answer, Scrolling scrolling, boolean held, Session session) {
    this(answer, scrolling, held, session, new ZoneChanges(session.host(), answer));
  }

  private Cursor(
      Answer answer, Scrolling scrolling, boolean held, Session session, ZoneChanges zones) {
    this.zones = zones;
    this.memory = session.services().memory().open("the rows of this cursor");
    this.answer = answer;
    this.held = held;
    this.scrolling = held && scrolling != Scrolling.NEVER ? Scrolling.ALWAYS : scrolling;
    this.keeps = held || scrolls();
  }

  public Answer answer() {
    return answer;
  }

  public ZoneChanges zones() {
    return zones;
  }

  public boolean mayShowLabels() {
    return zones.mayShowLabels();
  }

  public List<Field> shownFields() {
    return zones.shownFields();
  }

  public boolean held() {
    return held;
  }

  boolean scrolls() {
    return scrolling == Scrolling.ALWAYS || scrolling == Scrolling.WHILE_SMALL;
  }

  boolean hasFailed() {
    return unsettled;
  }

  boolean isReading() {
    return reading;
  }

  boolean isAfterLast() {
    return afterLast;
  }

  public boolean isOnRow() {
    return position > 0 && !afterLast;
  }

  public long position() {
    return position;
  }

  /**
   * Moves forward over at least one and at most {@code max} rows and returns them; null at the end.
   */
  public @Nullable Chunk forward(long max) {
    if (afterLast) {
      return null;
    }
    unsettled = true;
    if (scrolling == Scrolling.WHILE_SMALL && keptBytes > SMALL_BYTES && position == kept.size()) {
      scrolling = Scrolling.UNSUPPORTED;
      keeps = false;
      kept.clear();
      memory.remove(keptBytes);
    }
    Chunk rows =
        !keeps
            ? read(max)
            : position < kept.size() || keepNext(max) ? kept.get((int) position) : null;
    afterLast = rows == null;
    position += rows == null ? 1 : rows.rows();
    unsettled = false;
    return rows == null ? null : zones.applyTo(rows);
  }

  /** PostgreSQL refuses a backward fetch even if it is of no rows. */
  public void refuseIfOnlyForward() {
    if (scrolling == Scrolling.NEVER) {
      unsettled = true;
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward")
          .with('H', "Declare it with SCROLL option to enable backward scan.");
    }
  }

  /** Moves back one row and returns it; null at the start. */
  public @Nullable Chunk backward() {
    refuseIfOnlyForward();
    unsettled = true;
    if (!scrolls()) {
      throw SqlException.unsupported("moving backward in a cursor that was not declared SCROLL");
    }
    unsettled = false;
    afterLast = false;
    position = Math.max(0, position - 1);
    return position == 0 ? null : zones.applyTo(kept.get((int) position - 1));
  }

  void readAll() {
    unsettled = true;
    while (keepNext(Long.MAX_VALUE)) {}
    unsettled = false;
  }

  /** A held cursor, which has all its rows. */
  record Carried(
      List<Field> fields,
      boolean recordsAsValues,
      ZoneChanges.Carried zones,
      Scrolling scrolling,
      List<Chunk> rows,
      long position,
      boolean afterLast,
      boolean unsettled) {}

  long keptBytes() {
    return keptBytes;
  }

  Carried carry() {
    return new Carried(
        requireNonNull(answer.fields()),
        answer.hasRecordsAsValues(),
        zones.carry(),
        scrolling,
        kept,
        position,
        afterLast,
        unsettled);
  }

  static Cursor resume(Carried carried, Session session) {
    Answer answer =
        new Answer(
            carried.fields(), () -> null, sent -> "SELECT " + sent, carried.recordsAsValues());
    Cursor cursor =
        new Cursor(
            answer,
            carried.scrolling(),
            true,
            session,
            new ZoneChanges(session.host(), answer, carried.zones()));
    cursor.keptBytes = carried.rows().stream().mapToLong(Cursor::bytesOf).sum();
    cursor.memory.add(cursor.keptBytes);
    cursor.kept.addAll(carried.rows());
    cursor.position = carried.position();
    cursor.afterLast = carried.afterLast();
    cursor.unsettled = carried.unsettled();
    return cursor;
  }

  private static long bytesOf(Chunk rows) {
    return rows.dataRows().length + (long) ROW_OVERHEAD_BYTES * rows.rows();
  }

  void close() {
    answer.close();
    kept.clear();
    memory.close();
  }

  private @Nullable Chunk read(long max) {
    zones.noteZone();
    reading = true;
    try {
      return answer.rows().read(max);
    } finally {
      reading = false;
    }
  }

  private boolean keepNext(long max) {
    Chunk rows = read(max);
    if (rows == null) {
      return false;
    }
    long bytes = bytesOf(rows);
    memory.add(bytes);
    keptBytes += bytes;
    RowReader each = new RowReader(RowSource.of(List.of(rows)));
    for (Chunk row = each.read(1); row != null; row = each.read(1)) {
      kept.add(row);
    }
    return true;
  }
}
