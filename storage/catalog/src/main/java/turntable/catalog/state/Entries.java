package turntable.catalog.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.EntryUpdates;
import turntable.catalog.api.Outcome.Reason;
import turntable.catalog.api.Outcome.Rejected;
import turntable.catalog.api.Room;

/** The named things in the catalog, and which of them changed lately. */
final class Entries {
  /** A mirror that is further behind than this gets every entry again. */
  private static final int MAX_REMEMBERED_CHANGES = 100_000;

  private record Touched(long position, long id) {}

  private final IdMap<Entry> byId = new IdMap<>(Entry::id);
  private final Map<Entry.Name, Long> byName = new HashMap<>();
  private final Long2IntOpenHashMap childCounts = new Long2IntOpenHashMap();
  private final Deque<Touched> touched = new ArrayDeque<>();
  private long touchedKnownAfter;
  private long definitionsAt;
  private long weight;
  private long recordBytes;

  Entries(long definitionsAt) {
    this.definitionsAt = definitionsAt;
    this.touchedKnownAfter = definitionsAt;
  }

  long definitionsAt() {
    return definitionsAt;
  }

  @Nullable Entry get(long id) {
    return byId.get(id);
  }

  Optional<Entry> find(Entry.Name name) {
    return Optional.ofNullable(byName.get(name)).map(this::get);
  }

  Stream<Entry> all() {
    return byId.copy();
  }

  Collection<Entry> replacedBy(List<EntryChange> changes) {
    if (changes.isEmpty()) {
      return List.of();
    }
    Map<Long, Entry> replaced = new LinkedHashMap<>();
    for (EntryChange change : changes) {
      if (change instanceof EntryChange.Replace replace) {
        replaced.computeIfAbsent(replace.entry().id(), this::get);
      } else if (change instanceof EntryChange.Drop drop) {
        replaced.computeIfAbsent(drop.id(), this::get);
      }
    }
    return replaced.values();
  }

  /** Applies all the changes, or none of them and says why. */
  @Nullable Rejected apply(List<EntryChange> changes, long position, @Nullable Room room) {
    if (changes.isEmpty()) {
      return null;
    }
    Map<Long, Optional<Entry>> before = new LinkedHashMap<>();
    long weightBefore = weight;
    long recordBytesBefore = recordBytes;
    Rejected rejected = null;
    for (int i = 0; rejected == null && i < changes.size(); i++) {
      rejected = apply(changes.get(i), position, before);
    }
    if (rejected == null && room != null && !changes.contains(new EntryChange.BeyondRoom())) {
      rejected = checkRoom(room, before, weight > weightBefore, recordBytes > recordBytesBefore);
    }
    if (rejected != null) {
      before.keySet().forEach(this::remove);
      before.values().forEach(entry -> entry.ifPresent(this::add));
      return rejected;
    }
    if (!before.isEmpty() && !changes.contains(new EntryChange.Quiet())) {
      definitionsAt = position;
    }
    for (long id : before.keySet()) {
      touched.add(new Touched(position, id));
    }
    while (touched.size() > MAX_REMEMBERED_CHANGES) {
      touchedKnownAfter = touched.remove().position();
    }
    return null;
  }

  /** Only growth is refused, so a catalog that is past its room can still be made smaller. */
  private @Nullable Rejected checkRoom(
      Room room, Map<Long, Optional<Entry>> before, boolean grew, boolean recordsGrew) {
    boolean definitionGrew = false;
    for (Map.Entry<Long, Optional<Entry>> old : before.entrySet()) {
      Entry now = get(old.getKey());
      if (now != null && Room.bytesOf(now) > old.getValue().map(Room::bytesOf).orElse(0L)) {
        if (Room.bytesOf(now) > Room.ENTRY_BYTES) {
          return new Rejected(Reason.NO_ROOM, now.id());
        }
        definitionGrew |= now.kind() != Entry.Kind.RECORD;
      }
    }
    boolean full =
        definitionGrew
            ? weight > room.entryWeight()
            : recordsGrew && recordBytes > room.recordBytes();
    return grew && full ? new Rejected(Reason.NO_ROOM, 0) : null;
  }

  private @Nullable Rejected apply(
      EntryChange change, long position, Map<Long, Optional<Entry>> before) {
    return switch (change) {
      case EntryChange.Create(Entry entry, var _) ->
          entry.id() == 0 || byId.contains(entry.id()) || before.containsKey(entry.id())
              ? new Rejected(Reason.NAME_TAKEN, entry.id())
              : put(entry, position, before);
      case EntryChange.Replace(Entry entry, long expected) ->
          isAsSeen(entry.id(), expected, before)
                  && Objects.requireNonNull(get(entry.id())).kind() == entry.kind()
              ? put(entry, position, before)
              : new Rejected(Reason.SCHEMA, entry.id());
      case EntryChange.Drop(long id, long expected) when expected == EntryChange.Drop.IF_PRESENT ->
          byId.contains(id) ? drop(id, before) : null;
      case EntryChange.Drop(long id, long expected) ->
          isAsSeen(id, expected, before) ? drop(id, before) : new Rejected(Reason.SCHEMA, id);
      case EntryChange.KeepSequence _,
          EntryChange.RequireUnaltered _,
          EntryChange.RequireTrusted _,
          EntryChange.RequireEpoch _,
          EntryChange.Draw _,
          EntryChange.RequireLineage _,
          EntryChange.RequireUnwritten _,
          EntryChange.Announce _ ->
          null;
      case EntryChange.RequireName(long id, Entry.Name name) ->
          Objects.equals(byName.get(name), id) ? null : new Rejected(Reason.SCHEMA, id);
      case EntryChange.RequireFree(Entry.Name name) ->
          byName.containsKey(name) ? new Rejected(Reason.SCHEMA, 0) : null;
      case EntryChange.RequireUnchangedUnder(long id, long since) ->
          definitionsAt > since
                  && all()
                      .anyMatch(entry ->
                          entry.definedAt() > since
                              && entry.definedAt() != position
                              && isUnder(entry, id))
              ? new Rejected(Reason.SCHEMA, id)
              : null;
      case EntryChange.BeyondRoom _, EntryChange.Quiet _, EntryChange.SameRows _ -> null;
      case EntryChange.RequireUnchanged(long since) ->
          definitionsAt <= since ? null : new Rejected(Reason.SCHEMA, 0);
      case EntryChange.RequireNoChildren(long id) ->
          childCounts.get(id) == 0 ? null : new Rejected(Reason.NOT_EMPTY, id);
      case EntryChange.Require(long id, long expected) ->
          definedAtBefore(id, before) == expected ? null : new Rejected(Reason.SCHEMA, id);
    };
  }

  private boolean isUnder(Entry entry, long id) {
    Entry parent = get(entry.name().parent());
    return parent != null && (parent.id() == id || parent.name().parent() == id);
  }

  private boolean isAsSeen(long id, long expectedDefinedAt, Map<Long, Optional<Entry>> before) {
    return byId.contains(id) && definedAtBefore(id, before) == expectedDefinedAt;
  }

  /** Zero for an entry that did not exist before this commit. */
  private long definedAtBefore(long id, Map<Long, Optional<Entry>> before) {
    return before.getOrDefault(id, Optional.ofNullable(get(id))).map(Entry::definedAt).orElse(0L);
  }

  private @Nullable Rejected put(Entry entry, long position, Map<Long, Optional<Entry>> before) {
    long holder = byName.getOrDefault(entry.name(), entry.id());
    if (holder != entry.id()) {
      return new Rejected(Reason.NAME_TAKEN, holder);
    }
    long parent = entry.name().parent();
    if (parent > 0 && !byId.contains(parent)) {
      return new Rejected(Reason.SCHEMA, parent);
    }
    before.putIfAbsent(entry.id(), Optional.ofNullable(remove(entry.id())));
    add(new Entry(entry.name(), entry.id(), entry.kind(), position, entry.definition()));
    return null;
  }

  private @Nullable Rejected drop(long id, Map<Long, Optional<Entry>> before) {
    if (childCounts.get(id) > 0) {
      return new Rejected(Reason.NOT_EMPTY, id);
    }
    before.putIfAbsent(id, Optional.ofNullable(remove(id)));
    return null;
  }

  /** Takes an entry of a snapshot. */
  void restore(Entry entry) {
    add(entry);
    if (entry.definedAt() > definitionsAt) {
      touched.add(new Touched(entry.definedAt(), entry.id()));
    }
  }

  private void add(Entry entry) {
    count(entry, 1);
    byId.put(entry);
    byName.put(entry.name(), entry.id());
    childCounts.addTo(entry.name().parent(), 1);
  }

  private @Nullable Entry remove(long id) {
    Entry entry = byId.remove(id);
    if (entry != null) {
      count(entry, -1);
      byName.remove(entry.name());
      if (childCounts.addTo(entry.name().parent(), -1) == 1) {
        childCounts.remove(entry.name().parent());
      }
    }
    return entry;
  }

  private void count(Entry entry, long sign) {
    weight += sign * Room.weightOf(entry);
    recordBytes += entry.kind() == Entry.Kind.RECORD ? sign * entry.definition().length : 0;
  }

  /** The result may be asked for without the lock. */
  Supplier<EntryUpdates> since(long position) {
    long at = definitionsAt;
    if (position < touchedKnownAfter || position == 0) {
      Stream<Entry> all = all();
      return () -> new EntryUpdates(at, true, all.toList(), new long[0]);
    }
    LongLinkedOpenHashSet ids = new LongLinkedOpenHashSet();
    for (Touched each : touched.reversed()) {
      if (each.position() <= position) {
        break;
      }
      ids.addAndMoveToFirst(each.id());
    }
    List<Entry> put = new ArrayList<>();
    LongArrayList dropped = new LongArrayList();
    for (long id : ids.toLongArray()) {
      Entry entry = get(id);
      if (entry == null) {
        dropped.add(id);
      } else {
        put.add(entry);
      }
    }
    return () -> new EntryUpdates(at, false, put, dropped.toLongArray());
  }
}
