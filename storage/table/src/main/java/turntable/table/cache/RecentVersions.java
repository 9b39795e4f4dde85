package turntable.table.cache;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.TableLog;
import turntable.sql.schema.Definition;
import turntable.table.format.Edits;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.format.Schemas;
import turntable.table.layer.Contents;

/**
 * One table's newest versions on this node. Readers arrive a little out of order, so more than the
 * head is kept. The monitor guards the mutable fields, and is never held across a request.
 */
public final class RecentVersions implements Weighed {
  /** A tenth of a second of the busiest table. Up to twice as many are held between trims. */
  private static final int KEPT_VERSIONS = 4096;

  private static final long KEPT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long RECHECK_NANOS = Duration.ofMillis(100).toNanos();

  /** A table is busy if it has this many uses within a second. */
  private static final int BUSY_USES = 32;

  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  /** These stay whatever their age: a reader's version is seldom further behind. */
  static final int ALWAYS_KEPT = 4;

  /** The tree nodes that a version of a row or two does not share with the next. */
  private static final int VERSION_BYTES = 900;

  /** {@code edits} made this version from the one before; null if it was read from a checkpoint. */
  record Version(long number, Contents contents, @Nullable Edits edits, long seenNanos) {
    Version next(Edits change) {
      return new Version(number + 1, contents.with(change), change, System.nanoTime());
    }
  }

  /** A committed version, a position that has it, and a definition under which it can be read. */
  public record Seen(long version, long position, Definition.Table definition) {}

  /** In order, perhaps with gaps. */
  private final List<Version> versions = new ArrayList<>(1);

  private volatile @Nullable Version newest;
  private volatile @Nullable Schema schema;
  private volatile int schemaBytes;
  private volatile @Nullable Seen seen;
  private byte @Nullable [] checkpoint;
  private long logPosition;
  private long weighedAt;
  private long recheckedAt = System.nanoTime() - RECHECK_NANOS;

  // Threads race on these, and a lost count does no harm.
  private int uses;
  private long countedSince = System.nanoTime();

  /** The newest version's number, or -1. */
  public long head() {
    Version head = newest;
    return head == null ? -1 : head.number();
  }

  public @Nullable Schema lastSchema() {
    return schema;
  }

  public @Nullable Seen seen() {
    return seen;
  }

  /** A race may keep the older of two, which is as true. */
  public void noteSeen(long version, long position, Definition.Table definition) {
    Seen last = seen;
    if (last == null
        || version > last.version()
        || (version == last.version() && !definition.equals(last.definition()))) {
      seen = new Seen(version, position, definition);
    }
  }

  /** True now and then while the table is busy. */
  boolean countUse() {
    if (++uses < BUSY_USES) {
      return false;
    }
    long since = countedSince;
    uses = 0;
    countedSince = System.nanoTime();
    return countedSince - since < SECOND_NANOS;
  }

  synchronized long logPosition() {
    return logPosition;
  }

  /** For readers that hope for a newer checkpoint: true only now and then. */
  public synchronized boolean isDueForRecheck() {
    long now = System.nanoTime();
    boolean due = now - recheckedAt >= RECHECK_NANOS;
    recheckedAt = due ? now : recheckedAt;
    return due;
  }

  /** Whether the newest version is built on this checkpoint. */
  synchronized boolean standsOn(byte[] stored) {
    return Arrays.equals(checkpoint, stored);
  }

  @SuppressWarnings(
      "ReferenceEquality") // The same object is the usual case, and saves a deep comparison.
  public Schema schema(Definition.Table definition, Schemas schemas) {
    Schema known = schema;
    if (known == null
        || (known.definition() != definition && !known.definition().equals(definition))) {
      known = schemas.of(definition);
      schema = known;
      schemaBytes = known.weight();
    }
    return known;
  }

  public @Nullable Contents find(long number) {
    Version head = newest;
    if (head == null || number >= head.number()) {
      return head != null && head.number() == number ? head.contents() : null;
    }
    synchronized (this) {
      int index = indexOf(number);
      return index < versions.size() && versions.get(index).number() == number
          ? versions.get(index).contents()
          : null;
    }
  }

  /** The changes after one version through another, or null unless all are here. */
  public synchronized @Nullable List<Edits> between(long after, long through) {
    List<Edits> changes = new ArrayList<>();
    for (Version version : versions.subList(indexOf(after + 1), indexOf(through + 1))) {
      if (version.edits() != null) {
        changes.add(version.edits());
      }
    }
    return changes.size() == through - after ? changes : null;
  }

  private int indexOf(long number) {
    return KeyOrder.countWhile(0, versions.size(), i -> versions.get(i).number() < number);
  }

  /** Adds a version if it is the next one, and returns its contents. */
  public synchronized @Nullable Contents append(long number, Edits edits) {
    Version head = newest;
    if (head == null || head.number() + 1 != number) {
      return null;
    }
    Version next = head.next(edits);
    versions.add(next);
    newest = next;
    if (versions.size() > 2 * KEPT_VERSIONS
        || next.seenNanos() - versions.getFirst().seenNanos() > 2 * KEPT_NANOS) {
      int stale =
          KeyOrder.countWhile(
              0,
              versions.size() - ALWAYS_KEPT,
              i -> next.seenNanos() - versions.get(i).seenNanos() > KEPT_NANOS);
      versions.subList(0, Math.max(stale, versions.size() - KEPT_VERSIONS)).clear();
    }
    return next.contents();
  }

  /**
   * Puts consecutive versions built on another checkpoint in place of ours, and builds our later
   * ones on them.
   */
  synchronized void rebase(TableLog log, List<Version> built) {
    Version head = built.getLast();
    List<Version> later =
        List.copyOf(versions.subList(indexOf(head.number() + 1), versions.size()));
    Version first = built.getFirst();
    int index = indexOf(first.number());
    Edits known =
        index < versions.size() && versions.get(index).number() == first.number()
            ? versions.get(index).edits()
            : first.edits();
    versions.subList(index, versions.size()).clear();
    versions.addAll(built);
    versions.set(index, new Version(first.number(), first.contents(), known, first.seenNanos()));
    for (Version version : later) {
      if (version.number() == head.number() + 1 && version.edits() != null) {
        head = head.next(version.edits());
        versions.add(head);
      }
    }
    versions.subList(0, Math.max(0, versions.size() - 2 * KEPT_VERSIONS)).clear();
    newest = head;
    checkpoint = log.checkpoint();
    logPosition = log.position();
  }

  /** Whether the weight has moved enough to be worth telling the cache. */
  synchronized boolean needsWeighing() {
    long weight = weight();
    boolean moved = Math.abs(weight - weighedAt) > weighedAt / 4;
    if (moved) {
      weighedAt = weight;
    }
    return moved;
  }

  @Override
  public synchronized long weight() {
    Version head = newest;
    return 1500L
        + schemaBytes
        + (long) VERSION_BYTES * versions.size()
        + (head == null ? 0 : head.contents().weight());
  }
}
