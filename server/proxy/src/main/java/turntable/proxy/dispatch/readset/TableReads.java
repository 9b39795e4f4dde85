package turntable.proxy.dispatch.readset;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import turntable.engineapi.Call;
import turntable.engineapi.RowRegion;
import turntable.sql.memory.ValueSizes;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.schema.Definition;

/** The regions of one table that a transaction has read, and the oldest state that it read. */
public final class TableReads {
  private static final long REGION_BYTES = 128;

  private final Set<RowRegion> regions = new LinkedHashSet<>();
  private long position = Long.MAX_VALUE;
  private long version = Call.Table.AT_POSITION;
  private long bytes;
  private boolean widened;

  public long position() {
    return position;
  }

  /** The table's at that position, or {@link Call.Table#AT_POSITION}. */
  public long version() {
    return version;
  }

  public List<RowRegion> under(Definition.Table table) {
    return regions.stream().map(region -> region.under(table)).toList();
  }

  /** What widening it would free. */
  long bytes() {
    return bytes;
  }

  void add(RowRegion region, long atPosition, long atVersion) {
    if (atPosition < position) {
      position = atPosition;
      version = atVersion;
    }
    if (regions.add(region)) {
      bytes +=
          REGION_BYTES
              + region.terms().stream().mapToLong(term -> ValueSizes.of(term.values())).sum()
              + region.conditions().stream().mapToLong(each -> bytesOf(each.expr())).sum();
      if (widened) {
        widen();
      }
    }
  }

  private static long bytesOf(Expr expr) {
    return ValueSizes.OBJECT_BYTES
        + (expr instanceof Expr.Constant constant ? ValueSizes.of(constant.value()) : 0)
        + Exprs.children(expr).stream().mapToLong(TableReads::bytesOf).sum();
  }

  void addAll(TableReads other) {
    other.regions.forEach(region -> add(region, other.position, other.version));
  }

  /** From now on it has every row, in the columns that any region has. */
  void widen() {
    Set<Integer> columnIds =
        regions.stream().flatMap(region -> region.columnIds().stream()).collect(Collectors.toSet());
    regions.clear();
    regions.add(new RowRegion(List.of(), columnIds));
    bytes = 0;
    widened = true;
  }
}
