package turntable.kernel.planning;

import org.jspecify.annotations.Nullable;
import turntable.kernel.aggregate.GroupingSets;
import turntable.kernel.aggregate.HashAggregate;
import turntable.kernel.join.HashJoin;
import turntable.kernel.join.IndexedRescan;
import turntable.kernel.join.LookupJoin;
import turntable.kernel.operator.Append;
import turntable.kernel.operator.Filter;
import turntable.kernel.operator.Gate;
import turntable.kernel.operator.Lateral;
import turntable.kernel.operator.Limit;
import turntable.kernel.operator.Recursion;
import turntable.kernel.operator.Repeat;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Profile;
import turntable.kernel.scan.FirstRows;
import turntable.kernel.scan.HintFilter;
import turntable.kernel.scan.Scan;
import turntable.kernel.sort.ReversedScan;
import turntable.kernel.sort.Sort;
import turntable.kernel.window.LazyWindow;
import turntable.kernel.window.Window;

/**
 * Says which operators a {@link Profile} shows, and by what name. The rest count with their
 * readers.
 */
final class OperatorNames {
  private OperatorNames() {}

  static Operator shown(Operator operator) {
    String name = Profile.isWatching() ? nameOf(operator) : null;
    return name == null ? operator : Profile.named(name, operator);
  }

  private static @Nullable String nameOf(Operator operator) {
    return switch (operator) {
      case HintFilter(Scan scan) -> "Scan of t" + scan.slot();
      case FirstRows _ -> "First Rows";
      case ReversedScan _ -> "Backward Scan";
      case Filter _ -> "Filter";
      case Gate _ -> "One-Time Filter";
      case HashAggregate _ -> "Aggregate";
      case GroupingSets _ -> "Grouping Sets";
      case HashJoin _ -> "Hash Join";
      case LookupJoin _ -> "Lookup Join";
      case IndexedRescan _ -> "Hashed Rescan";
      case Lateral _ -> "Nested Loop";
      case Append _ -> "Append";
      case Repeat _ -> "Set Operation";
      case Recursion _ -> "Recursive Union";
      case Limit _ -> "Limit";
      case Sort _ -> "Sort";
      case Window _, LazyWindow _ -> "Window";
      default -> null;
    };
  }
}
