package turntable.control.shapes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import turntable.controlapi.ControlProtocol.Evidence;
import turntable.controlapi.ControlProtocol.Need;
import turntable.controlapi.ControlProtocol.Obstacle;
import turntable.controlapi.KnownShape;
import turntable.controlapi.KnownShape.Verdict;
import turntable.net.Deadline;

/**
 * What is known about some tables once each of their shapes has been checked: which need engine A,
 * and which go together.
 *
 * @param needingA each statement that needs engine A, on whatever tables, even if they are gone
 */
public record Survey(
    long shapes,
    List<Obstacle> obstacles,
    List<Need> needingA,
    List<long[]> usedTogether,
    Map<Long, Evidence> evidence) {
  private static final int CHECKS_AT_ONCE = 4;

  /** Real Spark takes seconds over one shape, and longer on a busy machine. */
  static final Duration LONGEST_CHECK = Duration.ofMinutes(1);

  public static final Survey EMPTY = new Survey(0, List.of(), List.of(), List.of(), Map.of());

  /** Shapes that came only once can be very many, so they are checked only {@code forSingles}. */
  static Survey take(
      Set<Long> tables,
      ShapeRegistry registry,
      Usage usage,
      boolean anyQuarantine,
      Duration forSingles,
      ShapeChecks checks) {
    Deadline singlesUntil = Deadline.after(forSingles);
    List<ShapeRegistry.Known> known =
        registry.contents().shapes().stream()
            .filter(each -> !usage.sendersOf(each.shape()).allDismissed())
            .filter(each -> each.shape().needsEngineA() || isOnAnyOf(each, tables))
            .toList();
    List<KnownShape> checked =
        known.stream()
            .map(ShapeRegistry.Known::shape)
            .gather(
                Gatherers.mapConcurrent(
                    CHECKS_AT_ONCE,
                    shape -> {
                      boolean single =
                          shape.verdict() == Verdict.UNCHECKED && !singlesUntil.passed();
                      if (!single && !registry.needsCheck(shape)) {
                        return anyQuarantine ? registry.put(checks.checkBans(shape)) : shape;
                      }
                      return registry.putChecked(shape, checks.check(shape));
                    }))
            .toList();
    List<Obstacle> obstacles = new ArrayList<>();
    List<long[]> together = new ArrayList<>();
    List<Need> needs = new ArrayList<>();
    Map<Long, Evidence> evidence = new HashMap<>();
    for (int i = 0; i < known.size(); i++) {
      KnownShape shape = checked.get(i);
      Senders senders = usage.sendersOf(shape);
      if (shape.needsEngineA()) {
        senders.needs().forEach(needs::add);
      }
      List<long[]> uses = known.get(i).uses().stream().filter(senders::stillSendFor).toList();
      Set<Long> written =
          uses.stream()
              .filter(use -> shape.writes() && use.length > 0)
              .map(use -> use[0])
              .collect(Collectors.toSet());
      uses.stream().filter(use -> use.length > 1).forEach(together::add);
      for (long table :
          uses.stream()
              .flatMapToLong(Arrays::stream)
              .distinct()
              .filter(tables::contains)
              .toArray()) {
        evidence.merge(
            table,
            new Evidence(
                table, 1, shape.verdict() == Verdict.PASSED ? 1 : 0, usage.firstUseOf(table)),
            (sum, one) ->
                new Evidence(
                    table, sum.seen() + 1, sum.passed() + one.passed(), sum.sinceMillis()));
        if (shape.needsEngineA()) {
          obstacles.add(
              new Obstacle(
                  table,
                  shape.key(),
                  senders.statementOn(table),
                  written.contains(table),
                  shape.reason()));
        }
      }
    }
    return new Survey(
        known.stream().filter(each -> isOnAnyOf(each, tables)).count(),
        obstacles,
        needs,
        together,
        evidence);
  }

  private static boolean isOnAnyOf(ShapeRegistry.Known known, Set<Long> tables) {
    return known.uses().stream().flatMapToLong(Arrays::stream).anyMatch(tables::contains);
  }

  /** The tables that a write would only move back. */
  public Set<Long> held() {
    return obstacles.stream()
        .filter(Obstacle::writes)
        .map(Obstacle::tableId)
        .collect(Collectors.toSet());
  }
}
