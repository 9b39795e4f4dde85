package turntable.proxy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.proxy.mirror.Entries;
import turntable.proxy.system.SystemViews;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

final class PlanCacheTest {
  private static final Scope SCOPE = Scope.of(List.of("near", "far"), null);
  private static final long NEAR = 1;
  private static final long FAR = 2;
  private static final Entries ENTRIES =
      Entries.EMPTY.with(
          List.of(
              schema(NEAR, "near"),
              schema(FAR, "far"),
              table(10, FAR, "a", SqlType.INT4),
              table(11, FAR, "b", SqlType.INT4),
              table(12, FAR, "c", SqlType.INT8)));

  private final PlanCache cache = new PlanCache(1 << 20);

  @Test
  void aPlanOutlivesChangesToOtherTables() {
    assertThat(
            plan("a")
                .agreesWith(
                    ENTRIES.with(
                        List.of(new EntryChange.Drop(11, 0), table(13, NEAR, "d", SqlType.INT4)))))
        .isTrue();
  }

  @Test
  void aPlanEndsWhenItsNameMeansSomethingElse() {
    CachedPlan plan = plan("a");
    assertThat(plan.agreesWith(ENTRIES.with(List.of(table(13, NEAR, "a", SqlType.INT4)))))
        .isFalse();
    assertThat(
            plan.agreesWith(
                ENTRIES.with(
                    List.of(new EntryChange.Drop(10, 0), table(13, FAR, "a", SqlType.INT4)))))
        .isFalse();
    assertThat(plan.agreesWith(ENTRIES)).isTrue();
  }

  @Test
  void onlySimilarTablesShareATree() {
    CachedPlan first = plan("a");
    assertThat(plan("b").bound().program()).isSameAs(first.bound().program());
    assertThat(plan("b").statement().tableIds()).containsExactly(11);
    assertThat(plan("c").bound().program()).isNotEqualTo(first.bound().program());
  }

  private CachedPlan plan(String table) {
    String text = "SELECT v + 1, sum(v) FROM " + table + " WHERE v > $1 GROUP BY v";
    Names names = new Names(ENTRIES, SCOPE, new SystemViews(null, null), List.of());
    return cache.add(
        new PlanCache.Key(text, List.of(), SCOPE),
        Binder.bind((Query) Parser.parseStatement(text), names, List.of()),
        names);
  }

  private static EntryChange schema(long id, String name) {
    return new EntryChange.Create(
        new Entry(
            new Entry.Name(Entry.Space.SCHEMA, 0, name),
            id,
            Entry.Kind.SCHEMA,
            0,
            new StoredObject.Schema(Access.ownedBy(Access.NO_ROLE), null).toBytes()),
        Engine.A);
  }

  private static EntryChange table(long id, long schema, String name, SqlType type) {
    Definition.Table table =
        new Definition.Table(
            List.of(
                new Definition.TableColumn(
                    1, "v", type, false, null, Definition.Identity.NONE, null)),
            null,
            List.of(),
            List.of(),
            2);
    return new EntryChange.Create(
        new Entry(
            new Entry.Name(Entry.Space.RELATION, schema, name),
            id,
            Entry.Kind.TABLE,
            0,
            StoredObject.tableBytes(table)),
        Engine.A);
  }
}
