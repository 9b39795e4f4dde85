package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.StatementHost;
import turntable.sql.bind.StepInputs;
import turntable.sql.bind.WriteSteps;
import turntable.sql.plan.Program;
import turntable.sql.schema.Trigger;

/**
 * Tells whether the steps of a statement need the turns that the binder gave them. It knows only
 * that a table has triggers, and turns take round trips for each row.
 */
final class StepOrder {
  private StepOrder() {}

  static boolean canBeNoticed(Confirmed confirmed, StatementHost host) {
    List<WriteSteps.Step> steps =
        confirmed.plan().steps().stream().map(CachedPlan.Step::step).toList();
    if (WriteSteps.shareSequence(steps)
        || StepInputs.anyEscapesCounting(steps)
        || steps.stream().anyMatch(WriteSteps.Step::callsVolatile)) {
      return true;
    }
    List<List<Trigger>> triggers =
        steps.stream()
            .map(step -> reachingOut(step.statement().program().fires(), confirmed.entries(), host))
            .filter(some -> !some.isEmpty())
            .toList();
    // The AFTER triggers of a single step fire at the end, in one order either way.
    return triggers.size() > 1
        || triggers.stream()
            .flatMap(List::stream)
            .anyMatch(
                each -> each.timing() != Trigger.Timing.AFTER || each.action().condition() != null);
  }

  private static List<Trigger> reachingOut(
      Program.@Nullable Fires fires, Entries entries, StatementHost host) {
    if (fires == null) {
      return List.of();
    }
    Item named = requireNonNull(entries.byId(fires.namedId()));
    return PartitionTree.of(named, entries)
        .from(named)
        .flatMap(member ->
            member.triggers().stream()
                .filter(each ->
                    !Collections.disjoint(each.events(), fires.events())
                        || member.partition() != null)
                .filter(each -> !host.nesting().keepsToItsRow(each, member)))
        .toList();
  }
}
