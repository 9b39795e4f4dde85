package turntable.proxy.notify;

import io.netty.buffer.ByteBufUtil;
import java.util.List;
import turntable.net.codec.Codec;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** What one NOTIFY says. */
public record Notification(String channel, String payload) {
  private static final int MAX_CHANNEL_BYTES = 63;
  private static final int MAX_PAYLOAD_BYTES = 7_999;
  private static final long OVERHEAD_BYTES = 64;

  /** All that one commit says, as the log stores it. */
  record Sent(long databaseId, int processId, List<Notification> notifications) {
    static final Codec<Sent> CODEC = Codec.tagged(Sent.class);
  }

  static Notification checked(String channel, String payload) {
    String fault =
        channel.isEmpty()
            ? "channel name cannot be empty"
            : ByteBufUtil.utf8Bytes(channel) > MAX_CHANNEL_BYTES
                ? "channel name too long"
                : ByteBufUtil.utf8Bytes(payload) > MAX_PAYLOAD_BYTES
                    ? "payload string too long"
                    : null;
    if (fault != null) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, fault);
    }
    return new Notification(channel, payload);
  }

  long bytes() {
    return OVERHEAD_BYTES + ByteBufUtil.utf8Bytes(channel) + ByteBufUtil.utf8Bytes(payload);
  }
}
