package turntable.proxy.batch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Names;
import turntable.proxy.plan.PlanCache;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.parse.TextForm;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Relation;

/**
 * A decision, applied to one text.
 *
 * @param named the tables of the text's names, if the decision is a template
 */
@SuppressWarnings("ArrayRecordComponent")
record Choice(
    Decision decision, TextForm.Filling filling, List<KnownTable> named, KnownTable[] slots) {
  /** Each table once, in the order of the slots. */
  long[] tableIds() {
    LongList ids = new LongArrayList(slots.length);
    for (KnownTable table : slots) {
      if (!ids.contains(table.relation.id())) {
        ids.add(table.relation.id());
      }
    }
    return ids.toLongArray();
  }

  /** Null for a write that returns no rows. */
  @Nullable List<Field> fields() {
    if (decision.description == null) {
      return null;
    }
    long[] oids = new long[slots.length];
    Arrays.setAll(oids, slot -> slots[slot].relation.oid());
    return decision.model.fieldsOn(oids);
  }

  int tableOidOf(int column) {
    BoundStatement.ResultColumn result = decision.model.bound().results().get(column);
    return (int) (result.slot() < 0 ? result.viewId() : slots[result.slot()].relation.oid());
  }

  List<Relation> relations() {
    List<Relation> relations = new ArrayList<>(slots.length);
    for (KnownTable table : slots) {
      relations.add(table.relation);
    }
    return relations;
  }

  /** The text that the general path would bind. */
  String sharedText() {
    return decision.form.sharedText(filling.names());
  }

  /** The plan that the general path would have. */
  CachedPlan plan(PlanCache plans, Names names) {
    return decision.isTemplate()
        ? plans.on(decision.model, sharedText(), relations(), names)
        : decision.model;
  }

  Object stamp() {
    if (!decision.isTemplate()) {
      return decision.model.stamp();
    }
    long[] ids = new long[slots.length];
    Arrays.setAll(ids, slot -> slots[slot].relation.id());
    List<Item> items = new ArrayList<>(named.size());
    named.forEach(table -> items.add(table.item));
    return decision.model.stampOn(ids, items);
  }
}
