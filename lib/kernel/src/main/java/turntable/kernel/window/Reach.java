package turntable.kernel.window;

import turntable.sql.plan.WindowCall;

/**
 * Which rows a function must see together. Less than a partition means that it can carry its {@link
 * Progress} from one chunk to the next.
 */
enum Reach {
  ROW,
  PEERS,
  PARTITION;

  static Reach of(WindowCall call) {
    WindowCall.Frame frame = call.frame();
    return switch (call.kind()) {
      case ROW_NUMBER -> ROW;
      case RANK, DENSE_RANK -> PEERS;
      case AGGREGATE -> {
        boolean running =
            frame.start().edge() == WindowCall.Edge.UNBOUNDED_PRECEDING
                && frame.end().edge() == WindowCall.Edge.CURRENT_ROW
                && frame.exclusion() == WindowCall.Exclusion.NO_OTHERS;
        yield !running ? PARTITION : frame.unit() == WindowCall.Unit.ROWS ? ROW : PEERS;
      }
      case PERCENT_RANK, CUME_DIST, NTILE, LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
          PARTITION;
    };
  }
}
