package turntable.sql.bind;

import java.util.List;
import turntable.sql.plan.Plan;

/**
 * Part of a FROM clause: its plan and the names that it makes visible.
 *
 * @param lateral whether the plan may read columns of the items before it
 */
record Rows(Plan plan, List<Range> ranges, boolean lateral) {}
