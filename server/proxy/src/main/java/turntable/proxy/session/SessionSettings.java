package turntable.proxy.session;

import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Slowdown;
import turntable.metadata.Entries;
import turntable.proxy.ddl.edit.ClusterSettings;
import turntable.proxy.settings.PastTime;
import turntable.proxy.settings.Priorities;
import turntable.proxy.settings.Settings;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * A session's settings by name, with those that stand for its roles and its transaction's modes.
 */
public final class SessionSettings {
  private final Session session;
  private final Settings settings;
  private final TransactionState transaction;

  public SessionSettings(Session session) {
    this.session = session;
    this.settings = session.settings();
    this.transaction = session.transaction();
  }

  public @Nullable String find(String name, Supplier<Entries> entries) {
    String key = Settings.keyOf(name);
    return switch (key) {
      case Settings.ISOLATION -> transaction.modes().isolation();
      case Settings.READ_ONLY -> transaction.modes().readOnly() ? "on" : "off";
      case Settings.DEFERRABLE -> transaction.modes().deferrable() ? "on" : "off";
      case Settings.DEFAULT_ENGINE, Slowdown.LIMIT -> ClusterSettings.valueOf(key, entries.get());
      default -> settings.find(key);
    };
  }

  /** A null value restores the one that the session started with. */
  public void set(String name, @Nullable String written, boolean local) {
    String key = Settings.keyOf(name);
    Settings.requireChangeable(name, this::isAdministrator);
    if (written != null && key.equals(Settings.PRIORITY)) {
      Priorities.requireAllowed(
          written, session.roles().authenticated().role().settings(), this::isAdministrator);
    }
    if (written != null) {
      Settings.noticeOfCut(key, written).ifPresent(session::notice);
    } else if (Settings.TRANSACTION_MODES.contains(key) && transaction.modes().areFixed()) {
      if (settings.initial(key).equals(find(key, transaction::entries))) {
        return;
      }
      // PostgreSQL 15 lets this slip past its checks, and later versions refuse it.
      throw SqlException.unsupported(
          "resetting " + key + " in a transaction that has begun its work");
    }
    if (written == null && key.equals(Settings.ISOLATION) && !transaction.inAnyBlock()) {
      session.warn(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "RESET TRANSACTION can only be used in transaction blocks");
    }
    String value = written == null ? settings.initial(key) : Settings.check(name, written);
    switch (key) {
      case Settings.ISOLATION -> transaction.modes().setIsolation(value);
      case Settings.READ_ONLY -> transaction.modes().setReadOnly(value.equals("on"));
      case Settings.DEFERRABLE -> transaction.modes().setDeferrable(value.equals("on"));
      case Settings.ROLE ->
          session.roles().setRole(value, local, transaction.view().confirmedEntries());
      case Settings.SESSION_AUTHORIZATION ->
          session.roles().setSessionUser(value, local, transaction.view().confirmedEntries());
      case Settings.AS_OF -> settings.put(key, written == null ? null : readable(written), local);
      default -> settings.put(key, written == null ? null : value, local);
    }
    transaction.memory().chargeSettings();
  }

  private boolean isAdministrator() {
    return session.roles().rights(transaction.view().confirmedEntries()).administrator();
  }

  private String readable(String time) {
    String value = PastTime.canonical(time, settings.values().zone());
    if (!value.isEmpty()) {
      transaction.past().prepare(Instant.parse(value));
    }
    return value;
  }
}
