package turntable.proxy.cursor;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.execution.Call;
import turntable.proxy.planning.CarriedStatement;
import turntable.proxy.planning.Prepared;
import turntable.proxy.session.Session;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.ValueSizes;
import turntable.sql.memory.WorkMemory;

/** A statement with its parameters, made by Bind or by DECLARE. */
public final class Portal {
  private static final int COPIES = 3;

  private final Prepared statement;
  private final String text;
  private final List<@Nullable Object> parameters;
  private final List<Boolean> formats;
  private final Cancellation cancellation;
  private @Nullable Cursor cursor;
  private @Nullable SqlException failure;
  private boolean started;
  private boolean starting;
  private boolean declaredBinary;

  public Portal(
      Prepared statement,
      String text,
      List<@Nullable Object> parameters,
      List<Boolean> formats,
      Cancellation cancellation) {
    this.statement = statement;
    this.text = text;
    this.parameters = parameters;
    this.formats = formats;
    this.cancellation = cancellation;
  }

  /** What it keeps beside rows. Its run has copies of its parameters, and its plan of its text. */
  long bytes() {
    long bytes = text.length();
    for (Object parameter : parameters) {
      bytes += ValueSizes.of(parameter);
    }
    return COPIES * bytes
        + (cursor == null ? WorkMemory.LARGE_BYTES : cursor.answer().rows().uncountedBytes());
  }

  public Prepared statement() {
    return statement;
  }

  public List<Boolean> formats() {
    return formats;
  }

  public void declareBinary() {
    declaredBinary = true;
  }

  /** That counts for FETCH alone, as the formats of a Bind do for Execute alone. */
  public boolean declaredBinary() {
    return declaredBinary;
  }

  public Cancellation cancellation() {
    return cancellation;
  }

  public Call call(PlaceInTransaction place) {
    return new Call(parameters, formats, place);
  }

  /** Keeps an error until the client asks for rows. */
  public void failed(SqlException error) {
    failure = error;
  }

  /** Null until it has been run. One that has failed, and so lost its place, stays failed. */
  public @Nullable Cursor cursor(String name) {
    SqlException untold = failure;
    failure = null;
    if (untold != null) {
      throw untold;
    }
    if (hasFailed()) {
      throw cannotRun(name);
    }
    return cursor;
  }

  public static SqlException cannotRun(String name) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"" + name + "\" cannot be run");
  }

  public Cursor start(Supplier<Cursor> run) {
    started = true;
    starting = true;
    try {
      cursor = run.get();
      return cursor;
    } finally {
      starting = false;
    }
  }

  /** Whether the statement at hand is its own, or one of a routine that it calls. */
  boolean isRunning() {
    return starting || (cursor != null && cursor.isReading());
  }

  boolean isFinished() {
    return cursor != null && cursor.isAfterLast();
  }

  boolean hasFailed() {
    return cursor == null ? started : cursor.hasFailed();
  }

  public void readAll() {
    requireNonNull(cursor).readAll();
  }

  boolean held() {
    return cursor != null && cursor.held();
  }

  SessionInfo.CursorInfo describe(String name) {
    return new SessionInfo.CursorInfo(
        name, text, held(), declaredBinary, cursor != null && cursor.scrolls());
  }

  void close() {
    if (cursor != null) {
      cursor.close();
    }
  }

  /** A held cursor with its name. It has run, so it needs its parameters no more. */
  public record Carried(
      String name,
      CarriedStatement statement,
      String text,
      boolean declaredBinary,
      Cursor.Carried cursor) {}

  long rowBytes() {
    return cursor == null ? 0 : cursor.keptBytes();
  }

  Carried carry(String name) {
    return new Carried(
        name, CarriedStatement.of(statement), text, declaredBinary, requireNonNull(cursor).carry());
  }

  public static Portal resume(Carried carried, Session session) {
    Portal portal =
        new Portal(
            carried.statement().resume(session),
            carried.text(),
            List.of(),
            List.of(carried.declaredBinary()),
            session.newCancellation());
    portal.declaredBinary = carried.declaredBinary();
    portal.start(() -> Cursor.resume(carried.cursor(), session));
    return portal;
  }
}
