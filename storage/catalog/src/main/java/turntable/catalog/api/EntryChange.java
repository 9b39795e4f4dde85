package turntable.catalog.api;

import org.jspecify.annotations.Nullable;
import turntable.net.codec.Since;

/** A change to the entries. Each is rejected unless the entry is still as the sender saw it. */
public sealed interface EntryChange {
  /** Holds the place of a change that is no longer needed. */
  EntryChange NOTHING = new RequireUnchanged(Long.MAX_VALUE);

  /**
   * The name must be free and its parent, if positive, must exist. A table starts on {@code engine}
   * at epoch 1.
   */
  record Create(Entry entry, Engine engine) implements EntryChange {}

  /** Redefines or renames the entry with this id. */
  record Replace(Entry entry, long expectedDefinedAt) implements EntryChange {}

  /** The entry must be the parent of nothing, once the earlier changes have applied. */
  record Drop(long id, long expectedDefinedAt) implements EntryChange {
    /** Expects nothing: the entry may have changed, or be gone already. */
    public static final long IF_PRESENT = -1;
  }

  /** Changes nothing, but makes the commit depend on an entry. */
  record Require(long id, long expectedDefinedAt) implements EntryChange {}

  /** Changes nothing, but the entry must be the parent of nothing. */
  record RequireNoChildren(long id) implements EntryChange {}

  /** Commits an alteration of a sequence, which must not have been released. */
  record KeepSequence(long id, long alteration) implements EntryChange {}

  /** Changes nothing, but no entry may have changed after this position. */
  record RequireUnchanged(long definitionsAt) implements EntryChange {}

  /** Changes nothing, but the sequence must have been altered or locked just this many times. */
  record RequireUnaltered(long sequenceId, long alterations) implements EntryChange {}

  /** Changes nothing, but the entry must have this name. */
  record RequireName(long id, Entry.Name name) implements EntryChange {}

  /** Changes nothing, but no child or grandchild of the entry may be newer than this position. */
  record RequireUnchangedUnder(long id, long definitionsAt) implements EntryChange {}

  /**
   * Lets the commit pass the {@link Room}, for the few entries without which nothing can be
   * dropped, and for taking rights away.
   */
  record BeyondRoom() implements EntryChange {}

  /**
   * Says that no write can mind how this commit replaces the table's entry, as when only rights or
   * comments differ. The table then keeps its schema version, and with it all locks and staged
   * rows.
   */
  record SameRows(long tableId) implements EntryChange {}

  /** Changes nothing, but no entry may have this name. */
  record RequireFree(Entry.Name name) implements EntryChange {}

  /** Changes nothing, but the table must not have been moved by force since this epoch. */
  record RequireTrusted(long tableId, long epoch) implements EntryChange {}

  /**
   * For a commit that only creates entries on which no statement rests. It does not move {@link
   * ReadPoint#definitionsAt}, so copies of the entries get them with the next other change.
   */
  record Quiet() implements EntryChange {}

  /**
   * Changes nothing, but no commit after this version may have written these keys of the table.
   *
   * @param keys as in {@link Part#keys}. With null, the version must be the head.
   */
  @Since(5)
  record RequireUnwritten(long tableId, long version, long @Nullable [] keys)
      implements EntryChange {}

  /** Changes nothing, but adds a message to the {@link Announcements} if the commit applies. */
  @Since(5)
  record Announce(byte[] message) implements EntryChange {}

  /** Changes nothing, but the table must not have flipped since this epoch. */
  @Since(5)
  record RequireEpoch(long tableId, long epoch) implements EntryChange {}

  /**
   * Takes the next values of a sequence, which must stand at {@code from}, unclaimed and unlocked.
   * Only earlier releases send it.
   */
  @Since(5)
  record Draw(long sequenceId, SequenceState from, int count) implements EntryChange {}

  /** Changes nothing, but no lease of this {@link SequenceLease#lineage} may have been seized. */
  @Since(SequenceLease.SINCE_VERSION)
  record RequireLineage(long sequenceId, long lineage) implements EntryChange {}
}
