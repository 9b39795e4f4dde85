package turntable.engine.write.table;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.lock.FreedRows;
import turntable.engine.write.lock.LockedKeys;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.lock.Revocations;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.LockMode;
import turntable.engineapi.StagedPart;
import turntable.sql.SqlException;

/** The rows that some parts have locked, to be compared with those that a failure has freed. */
final class HeldRows {
  private final TableWriter writer;
  private final List<StagedPart> large;
  private final Map<RowKey, List<LockMode>> byKey = new HashMap<>();
  private final Map<Long, List<LockMode>> byHash = new HashMap<>();

  HeldRows(TableWriter writer, List<StagedPart> parts) {
    this.writer = writer;
    this.large = parts.stream().filter(part -> part.kind() == StagedPart.Kind.BULK).toList();
    for (StagedPart part : parts) {
      LockedKeys.decode(requireNonNull(part.grant()).keys(), writer.layout())
          .forEach((key, mode) -> {
            List<LockMode> modes = byHash.computeIfAbsent(key.hash(), _ -> new ArrayList<>(1));
            modes.add(mode);
            byKey.put(key, modes);
          });
    }
  }

  /** Null stands for all rows. */
  boolean meet(FreedRows.@Nullable Rows freed) {
    if (freed == null) {
      return !large.isEmpty() || !byKey.isEmpty();
    }
    // A hash cannot be looked up in a large change.
    return freed.keys().stream()
            .anyMatch(key ->
                !large.isEmpty()
                    || Revocations.conflicts(
                        key.mode(), byHash.getOrDefault(key.hash(), List.of())))
        || freed.claims().stream().anyMatch(this::meet);
  }

  private boolean meet(Locks.Region claim) {
    try {
      return byKey.entrySet().stream()
              .anyMatch(key ->
                  claim.covers(key.getKey())
                      && Revocations.conflicts(claim.modeAt(key.getKey()), key.getValue()))
          || large.stream().anyMatch(part -> new StagedRegion(writer, part).overlaps(claim));
    } catch (SqlException _) {
      // Nothing keeps a freed claim's files.
      return true;
    }
  }
}
