package turntable.controlapi;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a subscription writes its source's changes. Triggers need to know. */
public enum Applying {
  /** Changes are merged and reordered. So a write that may fire a trigger gets 39P01. */
  GATHERED,

  /** Each statement stands for one changed row. So it fires no statement trigger. */
  ONE_BY_ONE,

  /**
   * A TRUNCATE names partitions, or leaves out tables copied after it. It checks no foreign key.
   */
  PART_OF_TRUNCATE,

  /** A refresh of a materialized view takes the rows of {@link #VIEW_ROWS}, not of its query. */
  COPY_OF_VIEW;

  /** A temporary table. */
  public static final String VIEW_ROWS = "turntable_view_rows";

  /** A custom setting, which proxies of every release accept. */
  public static final String SETTING = "turntable_subscription.applying";

  public static @Nullable Applying named(@Nullable String name) {
    return Stream.of(values()).filter(each -> each.name().equals(name)).findAny().orElse(null);
  }
}
