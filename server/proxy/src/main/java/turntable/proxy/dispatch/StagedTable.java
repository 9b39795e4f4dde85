package turntable.proxy.dispatch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Call;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.sql.schema.Definition;

/** A transaction's parts for one table. */
final class StagedTable {
  private final Definition.Table definition;
  private final List<StagedPart> parts = new ArrayList<>();

  /** For each node, how many of the parts it was last known to have. */
  private final Map<Member, Integer> cached = new HashMap<>(0);

  private Request.Target target;
  private int firstVisible;
  private boolean emptied;
  private @Nullable StagedPart lock;

  /** {@code definition} is the one that the table had when it was first written. */
  StagedTable(Request.Target target, Definition.Table definition) {
    this.target = target;
    this.definition = definition;
  }

  Definition.Table definition() {
    return definition;
  }

  List<StagedPart> parts() {
    return parts;
  }

  Request.Target target() {
    return target;
  }

  boolean locked() {
    return lock != null;
  }

  /** Notes the table's newest route, and refuses a transaction whose parts can no longer commit. */
  void update(@Nullable TableHead head, long position) {
    if (head == null || head.definedAt() != target.head().definedAt()) {
      throw RetryBudget.refusal(
          "could not serialize access due to concurrent change of a table's definition");
    }
    if (position >= target.position()) {
      target = new Request.Target(head, position);
    }
  }

  boolean distrusted() {
    return parts.stream().anyMatch(part -> part.epoch() < target.head().route().trustedSince());
  }

  void add(StagedPart part) {
    if (part.kind() == StagedPart.Kind.REPLACE) {
      firstVisible = parts.size();
      emptied = true;
      cached.clear();
    } else if (part.kind() == StagedPart.Kind.TABLE_LOCK) {
      lock = part;
    }
    parts.add(part);
  }

  void removeLast() {
    StagedPart part = parts.removeLast();
    cached.clear();
    if (part.kind() == StagedPart.Kind.REPLACE || part.kind() == StagedPart.Kind.TABLE_LOCK) {
      List<StagedPart> kept = List.copyOf(parts);
      parts.clear();
      firstVisible = 0;
      emptied = false;
      lock = null;
      kept.forEach(this::add);
    }
  }

  /**
   * Lays the parts over what a statement would otherwise see. Without {@code resend}, those that
   * the node has are left out.
   */
  Call.Table over(Call.Table committed, Member node, boolean resend) {
    int from = resend ? firstVisible : cached.getOrDefault(node, firstVisible);
    long version =
        emptied ? Call.Table.UNCOMMITTED : lock != null ? lock.baseVersion() : committed.version();
    long position = lock != null ? lock.basePosition() : committed.position();
    return new Call.Table(
        committed.id(),
        version,
        position,
        from > firstVisible ? parts.get(from - 1).id() : 0,
        List.copyOf(parts.subList(from, parts.size())));
  }

  void noteSentTo(Member node) {
    if (parts.size() - firstVisible > Call.Table.UNCACHED_PARTS) {
      cached.put(node, parts.size());
    }
  }
}
