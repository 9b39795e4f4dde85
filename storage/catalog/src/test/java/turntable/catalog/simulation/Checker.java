package turntable.catalog.simulation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Outcome.Committed;
import turntable.catalog.api.Part;
import turntable.catalog.api.Route;
import turntable.catalog.api.TableHead;
import turntable.catalog.api.TableLog;
import turntable.catalog.api.TableLog.Version;
import turntable.catalog.simulation.History.Edit;

/**
 * Checks a history against the promises. It shares no code with the state machine. Each violation
 * starts with its kind.
 */
final class Checker {
  private final History history;
  private final List<String> violations;
  private final Map<Long, History.Sent> sent = new HashMap<>();
  private final Map<Long, Outcome> outcomes = new HashMap<>();
  private final Map<Long, TreeMap<Long, Version>> versions = new TreeMap<>();

  Checker(History history, List<String> violations) {
    this.history = history;
    this.violations = violations;
  }

  void check() {
    history.sent.forEach(each -> sent.put(each.commit().id().unique(), each));
    checkOutcomesAgree();
    checkLogsAgree();
    checkReadsAreFresh();
    versions.forEach(this::replay);
    checkAcknowledgedCommitsRemain();
  }

  private void require(boolean holds, String kind, Object subject) {
    if (!holds) {
      violations.add(kind + ": " + subject);
    }
  }

  private void checkOutcomesAgree() {
    for (History.Heard heard : history.heard) {
      if (!(heard.outcome() instanceof Outcome.Unknown)) {
        Outcome first = outcomes.computeIfAbsent(heard.id().unique(), _ -> heard.outcome());
        require(
            (first instanceof Committed a && heard.outcome() instanceof Committed b)
                ? a.position() == b.position()
                : first.equals(heard.outcome()),
            "two outcomes",
            heard);
      }
    }
  }

  private void checkLogsAgree() {
    for (TableLog log : history.logs) {
      for (Version version : log.tail()) {
        Version first =
            versions
                .computeIfAbsent(log.head().id(), _ -> new TreeMap<>())
                .computeIfAbsent(version.version(), _ -> version);
        require(
            first.position() == version.position()
                && Arrays.equals(first.change(), version.change()),
            "two histories",
            version);
      }
    }
  }

  /**
   * A read point is at or after every position that anyone had heard of before it was asked for.
   */
  private void checkReadsAreFresh() {
    TreeMap<Long, Long> known = new TreeMap<>(Map.of(-1L, 0L));
    history.reads.forEach(read -> known.merge(read.end(), read.point().position(), Math::max));
    history.heard.forEach(heard ->
        known.merge(
            heard.time(),
            heard.outcome() instanceof Committed committed ? committed.position() : 0L,
            Math::max));
    long highest = 0;
    for (Map.Entry<Long, Long> moment : known.entrySet()) {
      highest = Math.max(highest, moment.getValue());
      moment.setValue(highest);
    }
    for (History.Read read : history.reads) {
      require(
          read.point().position() >= known.lowerEntry(read.start()).getValue(), "stale read", read);
      for (TableHead head : read.point().tables().values()) {
        long due =
            versions.getOrDefault(head.id(), new TreeMap<>()).values().stream()
                .filter(version -> version.position() <= read.point().position())
                .count();
        require(head.version() == due, "mixed snapshot", read);
      }
    }
  }

  private void replay(long table, SortedMap<Long, Version> log) {
    require(log.lastKey() == log.size(), "missing version", table);
    Route route = new Route(Engine.A, 1, 1);
    Map<Integer, Long> contents = new HashMap<>();
    Set<Long> done = new HashSet<>();
    for (Version version : log.values()) {
      if (version.operation().equals("route")) {
        // Only a forced flip raises the epoch of a table that stays where it is.
        require(
            version.epoch() == route.epoch() + 1
                && (version.engine() != route.engine() || table == History.DISTRUSTING_TABLE),
            "bad flip",
            version);
        route =
            new Route(
                version.engine(),
                version.epoch(),
                table == History.DISTRUSTING_TABLE ? version.epoch() : 1);
        continue;
      }
      Edit edit = Edit.CODEC.fromBytes(version.change());
      History.Sent attempt = sent.get(edit.attempt());
      Part part =
          attempt.commit().parts().stream()
              .filter(each -> each.tableId() == table)
              .findFirst()
              .orElseThrow();
      require(
          !(outcomes.get(edit.attempt()) instanceof Outcome.Rejected),
          "rejected but applied",
          edit);
      require(done.add(edit.work()), "applied twice", edit);
      require(
          part.engine() == route.engine() && part.epoch() == route.epoch(), "stale epoch", edit);
      require(part.computedEpoch() >= route.trustedSince(), "distrusted work", edit);
      require(
          Objects.requireNonNullElse(contents.put(edit.key(), edit.work()), 0L) == edit.replaces(),
          "lost update",
          edit);
      require(!redefinedBetween(table, part.definedAt(), version.position()), "stale schema", edit);
      require(
          history.horizons.stream()
              .noneMatch(horizon ->
                  horizon.time() < attempt.time()
                      && horizon.position() > part.oldestFilePosition()),
          "deleted file",
          edit);
      require(
          attempt.commit().parts().stream().allMatch(each -> holds(each, version.position())),
          "half a commit",
          edit);
    }
  }

  private boolean redefinedBetween(long table, long after, long before) {
    return history.sent.stream()
        .map(History.Sent::commit)
        .anyMatch(commit ->
            !commit.changes().isEmpty()
                && commit.changes().getFirst() instanceof EntryChange.Replace replace
                && replace.entry().id() == table
                && outcomes.get(commit.id().unique()) instanceof Committed committed
                && committed.position() > after
                && committed.position() < before);
  }

  private void checkAcknowledgedCommitsRemain() {
    outcomes.forEach((id, outcome) -> {
      if (outcome instanceof Committed committed) {
        require(
            sent.get(id).commit().parts().stream()
                .allMatch(part -> holds(part, committed.position())),
            "lost write",
            id);
      }
    });
  }

  private boolean holds(Part part, long position) {
    return versions.getOrDefault(part.tableId(), new TreeMap<>()).values().stream()
        .anyMatch(version ->
            version.position() == position && Arrays.equals(version.change(), part.change()));
  }
}
