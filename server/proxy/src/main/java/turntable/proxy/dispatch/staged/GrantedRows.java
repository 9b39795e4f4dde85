package turntable.proxy.dispatch.staged;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Grant;
import turntable.engineapi.GrantedKey;
import turntable.engineapi.LockMode;
import turntable.engineapi.StagedPart;

/**
 * Reads from a table's staged parts which rows their transaction holds. Nothing is remembered, so
 * going back to a savepoint takes the knowledge away with the lock. In doubt, each answer is no.
 * See testing/model/parents.pml.
 */
final class GrantedRows {
  /** Going through more would take longer than the round trip that it may save. */
  private static final int MAX_KEY_BYTES = 4 << 10;

  private GrantedRows() {}

  /** Whether a row has this primary key, and no other transaction can take the key from it. */
  static boolean include(List<StagedPart> parts, List<@Nullable Object> key) {
    int bytes = 0;
    for (StagedPart part : parts.reversed()) {
      Grant grant = part.grant();
      if (grant == null || !listsAllKeys(part) || (bytes += sizeOf(grant)) > MAX_KEY_BYTES) {
        return false;
      }
      List<GrantedKey> rows = rowsOf(grant);
      for (GrantedKey row : rows) {
        if (row.value().equals(key)) {
          // Any other mode is kept only on a row that is there.
          return row.mode() != LockMode.CHANGE_KEY || onlyAdds(part, rows);
        }
      }
      if (!onlyAdds(part, rows)) {
        // An equal key may be spelt otherwise, as 1.0 and 1.00 are.
        return false;
      }
    }
    return false;
  }

  private static boolean onlyAdds(StagedPart part, List<GrantedKey> rows) {
    return part.rowDelta()
        == rows.stream().filter(row -> row.mode() == LockMode.CHANGE_KEY).count();
  }

  /** Whether it has no lock but on rows that it writes. */
  static boolean areAllWritten(List<StagedPart> parts) {
    if (parts.stream().noneMatch(part -> part.grant() != null && part.grant().beyondRows())) {
      return true;
    }
    Set<Object> written = new HashSet<>();
    int bytes = 0;
    for (StagedPart part : parts.reversed()) {
      Grant grant = part.grant();
      if (grant == null
          || !listsAllKeys(part)
          || !LockMode.ROW_EXCLUSIVE.covers(grant.table())
          || (bytes += sizeOf(grant)) > MAX_KEY_BYTES) {
        return false;
      }
      if (!grant.beyondRows()) {
        rowsOf(grant).forEach(row -> written.add(row.value()));
      } else if (!GrantedKey.decode(grant.keys()).stream()
          .allMatch(
              key -> key.constraint() == GrantedKey.PRIMARY && written.contains(key.value()))) {
        return false;
      }
    }
    return true;
  }

  /** Whether the two have no row in common. */
  static boolean areApart(StagedPart one, StagedPart other) {
    return one.grant() != null
        && other.grant() != null
        && listsAllKeys(one)
        && listsAllKeys(other)
        && Collections.disjoint(keysOf(one), keysOf(other));
  }

  private static Set<Object> keysOf(StagedPart part) {
    return rowsOf(requireNonNull(part.grant())).stream()
        .map(GrantedKey::value)
        .collect(Collectors.toSet());
  }

  private static boolean listsAllKeys(StagedPart part) {
    return (part.kind() == StagedPart.Kind.ROWS || part.kind() == StagedPart.Kind.LOCKS)
        && requireNonNull(part.grant()).lockedRows().length == 0;
  }

  private static int sizeOf(Grant grant) {
    return Math.max(Long.BYTES, grant.keys().length);
  }

  private static List<GrantedKey> rowsOf(Grant grant) {
    return GrantedKey.decode(grant.keys()).stream()
        .filter(key -> key.constraint() == GrantedKey.PRIMARY)
        .toList();
  }
}
