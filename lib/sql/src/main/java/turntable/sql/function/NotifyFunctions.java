package turntable.sql.function;

import java.util.List;

/**
 * The functions of LISTEN and NOTIFY. A proxy gives their meaning, as the service {@link Channels}.
 */
public final class NotifyFunctions {
  /** A session's way to send notifications, and what it listens to. */
  public interface Channels {
    void send(String channel, String payload);

    List<String> listenedTo();
  }

  private NotifyFunctions() {}

  static void register(Registry r) {
    r.put(
        "pg_notify(text, text): void",
        new Registry.Scalar(
            ScalarFunction.Volatility.VOLATILE,
            false,
            false,
            ScalarFunction.Intrinsic.NONE,
            (Registry.InProxy) NotifyFunctions::send));
    r.put(
        "pg_listening_channels(): text",
        new Registry.Table(
            List.of("pg_listening_channels"),
            List.of(),
            true,
            a -> a.environment().service(Channels.class).listenedTo().iterator()));
  }

  private static Object send(Arguments a) {
    a.environment()
        .service(Channels.class)
        .send(a.isNull(0) ? "" : a.text(0), a.isNull(1) ? "" : a.text(1));
    return "";
  }
}
