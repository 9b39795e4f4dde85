package turntable.proxy.transaction;

import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.proxy.settings.Settings;
import turntable.proxy.settings.Values;
import turntable.sql.memory.MemoryAccount;

/** Charges a session for its settings, and for its transaction's savepoints and schema changes. */
public final class SessionMemory {
  /** About what a savepoint or a staged change takes, beside its settings or its definition. */
  private static final int BYTES_PER_RECORD = 256;

  /** What was held at a savepoint, that one included. */
  record Mark(long staged, long savepoints, Settings.State settings) {}

  private final Holdings memory;
  private final Settings settings;

  /** The settings that a rollback would restore. */
  private Values atStart;

  private boolean settingsChanged;
  private long settingsBytes;
  private long stagedBytes;
  private long savepointBytes;

  SessionMemory(MemoryAccount account, Settings settings) {
    this.memory = new Holdings(account, "this session's settings, savepoints and schema changes");
    this.settings = settings;
    this.atStart = settings.values();
  }

  /** Call it after a change of the settings. */
  public void chargeSettings() {
    settingsChanged = true;
    settingsBytes = atStart.bytesBeyond(null) + settingsBeyond(atStart);
    require();
  }

  /** For the rows of a trigger that is put off. */
  public void chargeDeferred(long bytes) {
    stagedBytes += bytes;
    require();
  }

  void freeStaged(long bytes) {
    stagedBytes -= bytes;
  }

  void chargeStaged(@Nullable Entry entry) {
    stagedBytes += BYTES_PER_RECORD + (entry == null ? 0 : entry.definition().length);
    require();
  }

  /** {@code last} is that of the savepoint before, with which it may share its settings. */
  void chargeSavepoint(@Nullable Mark last) {
    boolean shared = last != null && last.settings().equals(settings.save());
    savepointBytes +=
        BYTES_PER_RECORD
            + (shared ? 0 : settingsBeyond(last == null ? atStart : last.settings().current()));
    require();
  }

  Mark mark() {
    return new Mark(stagedBytes, savepointBytes, settings.save());
  }

  /** For when the savepoints after this one, or all, are released. */
  void keepSavepointsTo(@Nullable Mark last) {
    savepointBytes = last == null ? 0 : last.savepoints();
  }

  void undoTo(Mark mark) {
    stagedBytes = mark.staged();
    savepointBytes = mark.savepoints();
  }

  /** Call it once the settings are those that outlast the transaction. */
  void endTransaction() {
    stagedBytes = 0;
    savepointBytes = 0;
    if (settingsChanged || !settings.values().equals(atStart)) {
      settingsChanged = false;
      atStart = settings.values();
      settingsBytes = atStart.bytesBeyond(null);
    }
    memory.shrinkTo(settingsBytes);
  }

  public void close() {
    memory.shrinkTo(0);
  }

  private long settingsBeyond(Values earlier) {
    Settings.State state = settings.save();
    return state.current().bytesBeyond(earlier)
        + (state.kept().equals(earlier) ? 0 : state.kept().bytesBeyond(state.current()));
  }

  private void require() {
    memory.require(settingsBytes + stagedBytes + savepointBytes);
  }
}
