package turntable.proxy.planning;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.wire.Message;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Reads the parts of a Bind message that follow its names. */
public final class BindMessage {
  private BindMessage() {}

  /** The parameters of a statement that has {@code wanted} of them. */
  public static List<@Nullable UnreadParameter> readParameters(
      Message message, String statementName, int wanted) {
    List<Boolean> formats = readFormats(message);
    int count = message.readUnsignedShort();
    if (formats.size() > 1 && formats.size() != count) {
      throw Message.violation(
          "bind message has " + formats.size() + " parameter formats but " + count + " parameters");
    }
    if (count != wanted) {
      throw Message.violation(
          "bind message supplies "
              + count
              + " parameters, but prepared statement \""
              + statementName
              + "\" requires "
              + wanted);
    }
    List<@Nullable UnreadParameter> values = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      byte[] bytes = message.readValue();
      values.add(bytes == null ? null : new UnreadParameter(bytes, isBinary(formats, i)));
    }
    return values;
  }

  /** Whether each is binary: none for all text, one for all, or one for each. */
  public static List<Boolean> readFormats(Message message) {
    int count = message.readUnsignedShort();
    List<Boolean> formats = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int code = message.readUnsignedShort();
      if (code > 1) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
      }
      formats.add(code == 1);
    }
    return formats;
  }

  public static boolean isBinary(List<Boolean> formats, int index) {
    return !formats.isEmpty() && formats.get(formats.size() == 1 ? 0 : index);
  }
}
