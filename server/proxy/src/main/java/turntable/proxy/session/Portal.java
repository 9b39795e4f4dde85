package turntable.proxy.session;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.Cancellation;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;

/** A statement with its parameters, made by Bind or by DECLARE. */
final class Portal {
  private final Prepared statement;
  private final String text;
  private final List<@Nullable Object> parameters;
  private final List<Boolean> formats;
  private final Cancellation cancellation;
  private @Nullable Cursor cursor;
  private @Nullable SqlException failure;

  Portal(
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

  Prepared statement() {
    return statement;
  }

  List<Boolean> formats() {
    return formats;
  }

  Cancellation cancellation() {
    return cancellation;
  }

  Call call(boolean last) {
    return new Call(parameters, formats, last);
  }

  /** Keeps an error until the client asks for rows. */
  void failed(SqlException error) {
    failure = error;
  }

  /** Null until it has been run. */
  @Nullable Cursor cursor() {
    if (failure != null) {
      throw failure;
    }
    return cursor;
  }

  void started(Cursor over) {
    cursor = over;
  }

  boolean held() {
    return cursor != null && cursor.held();
  }

  SessionInfo.CursorInfo describe(String name) {
    return new SessionInfo.CursorInfo(
        name, text, held(), formats.contains(true), cursor != null && cursor.scrolls());
  }

  void close() {
    if (cursor != null) {
      cursor.close();
    }
  }
}
