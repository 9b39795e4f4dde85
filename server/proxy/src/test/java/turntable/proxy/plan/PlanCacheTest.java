package turntable.proxy.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.engineapi.Slots;
import turntable.metadata.Entries;
import turntable.proxy.system.SystemViews;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

final class PlanCacheTest {
  private static final NameContext SCOPE = NameContext.of(List.of("near", "far"), null);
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

  private static final SystemViews SYSTEM = new SystemViews(null, null);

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

  @Test
  void statementsThatComeOnceFillLittleOfTheCache() {
    List<String> texts =
        IntStream.range(0, 1000).mapToObj(n -> "SELECT v + " + n + " FROM a").toList();
    CachedPlan repeated = bind("SELECT v FROM a", ENTRIES);
    assertThat(find("SELECT v FROM a")).isSameAs(repeated);
    texts.forEach(text -> bind(text, ENTRIES));
    assertThat(find("SELECT v FROM a")).isSameAs(repeated);
    assertThat(
            texts.stream()
                .filter(text -> find(text) != null)
                .mapToInt(PlanCache::bytesOfUnshared)
                .sum())
        .isBetween(1, (1 << 20) / 8);
  }

  private CachedPlan find(String text) {
    return cache.find(new PlanCache.Key(text, List.of(), SCOPE));
  }

  /** The later tables are named like a column, an alias, a keyword and each other. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM @ WHERE v = $1",
        "SELECT @.v, @.* FROM far.@",
        "SELECT @ FROM @",
        "SELECT current_user, v FROM @ WHERE 'today'::date > $1",
        "SELECT pg_advisory_lock(v), lower(v::text) FROM @",
        "UPDATE @ SET v = 2 WHERE v = $1",
        "DELETE FROM @ WHERE v IN (SELECT max(v) FROM # WHERE random() < 0.5)",
        "SELECT x.v FROM @ x JOIN # USING (v)",
        "SELECT v IS DISTINCT FROM @ FROM @",
        "WITH x AS (SELECT 'x' AS v) SELECT v FROM @",
        "SELECT * FROM @, #",
        "SELECT * FROM @ WHERE v IN (SELECT v FROM @)",
        "UPDATE @ SET v = @.v + #.v FROM # RETURNING @.v",
        "INSERT INTO @ VALUES (1) ON CONFLICT (v) DO UPDATE SET v = @.v + excluded.v",
        "DELETE FROM @ USING # WHERE #.v = 1",
        "INSERT INTO @ VALUES (1) ON CONFLICT ON CONSTRAINT t1_key DO NOTHING",
        "SELECT v FROM @ FOR UPDATE OF @"
      })
  void aPlanMadeWithoutBindingIsTheOneThatBindingGives(String form) {
    List<String> names =
        List.of("t1", "t2", "t3", "t4", "t5", "v", "x", "excluded", "far", "wide", "missing", "t1");
    List<EntryChange> tables = new ArrayList<>(List.of(keyed(20, "wide", SqlType.INT8)));
    names.subList(0, 9).forEach(name -> tables.add(keyed(20 + tables.size(), name, SqlType.INT4)));
    Entries entries = ENTRIES.with(tables);
    for (String first : names) {
      for (String second : names) {
        String text = form.replace("@", first).replace("#", second);
        CachedPlan alike = likeOthers(text, entries);
        if (alike != null) {
          assertSame(alike, bind(text, entries));
        } else {
          var _ = catchThrowableOfType(SqlException.class, () -> bind(text, entries));
        }
      }
    }
  }

  @Test
  void aThirdSimilarTableNeedsNoBindingAndItsPlanEndsWithIt() {
    Entries entries =
        ENTRIES.with(
            List.of(
                keyed(21, "t1", SqlType.INT4),
                keyed(22, "t2", SqlType.INT4),
                keyed(23, "t3", SqlType.INT4)));
    String upsert = "INSERT INTO @ VALUES (1) ON CONFLICT (v) DO UPDATE SET v = @.v + 1";
    bind(upsert.replace("@", "t1"), entries);
    assertThat(likeOthers(upsert.replace("@", "t2"), entries)).isNull();
    bind(upsert.replace("@", "t2"), entries);
    CachedPlan third = likeOthers(upsert.replace("@", "t3"), entries);
    assertThat(third.statement().tableIds()).containsExactly(23);
    assertThat(third.agreesWith(entries.with(List.of(table(13, NEAR, "t3", SqlType.INT4)))))
        .isFalse();
  }

  private static void assertSame(CachedPlan made, CachedPlan bound) {
    assertThat(factsOf(made)).as(bound.statement().text()).isEqualTo(factsOf(bound));
    assertThat(made.lookups()).containsAll(bound.lookups());
  }

  private static List<Object> factsOf(CachedPlan plan) {
    var statement = plan.statement();
    return List.of(
        plan.bound(),
        plan.parameters(),
        List.copyOf(plan.fields()),
        plan.sessionValues(),
        plan.literals(),
        List.of(
            plan.needsProxy(),
            plan.hasEffects(),
            plan.callsRoutines(),
            plan.selfContained(),
            plan.usesOnlyItsTarget()),
        statement.text(),
        statement.shipped(),
        statement.planHash(),
        statement.isKeyedWrite(),
        Arrays.toString(statement.tableIds()),
        statement.slots().relations(Slots.CODEC::fromBytes));
  }

  @Test
  void onlyPlansThatAreSoonWantedAgainAreKeptForEachTable() {
    Entries entries =
        ENTRIES.with(
            IntStream.range(20, 120).mapToObj(id -> keyed(id, "t" + id, SqlType.INT4)).toList());
    bind("SELECT v FROM t20", entries);
    bind("SELECT v FROM t21", entries);
    for (int id = 22; id < 120; id++) {
      String text = "SELECT v FROM t" + id;
      CachedPlan first = likeOthers(text, entries);
      assertThat(find(text)).isNull();
      CachedPlan second = likeOthers(text, entries);
      assertThat(find(text)).isSameAs(second);
      assertThat(second.stamp())
          .isEqualTo(first.stamp())
          .isNotEqualTo(likeOthers("SELECT v FROM t20", entries).stamp());
    }
  }

  private CachedPlan likeOthers(String text, Entries entries) {
    return cache.likeOthers(
        new PlanCache.Key(text, List.of(), SCOPE), new Names(entries, SCOPE, SYSTEM, List.of()));
  }

  private CachedPlan plan(String table) {
    return bind("SELECT v + 1, sum(v) FROM " + table + " WHERE v > $1 GROUP BY v", ENTRIES);
  }

  private CachedPlan bind(String text, Entries entries) {
    Names names = new Names(entries, SCOPE, SYSTEM, List.of());
    return cache.add(
        new PlanCache.Key(text, List.of(), SCOPE),
        Binder.bind((Statement.Plannable) Parser.parseStatement(text), names, List.of()),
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

  private static EntryChange keyed(long id, String name, SqlType type) {
    return table(id, FAR, name, type, new Definition.Key(name + "_key", List.of(1)));
  }

  private static EntryChange table(long id, long schema, String name, SqlType type) {
    return table(id, schema, name, type, null);
  }

  private static EntryChange table(
      long id, long schema, String name, SqlType type, Definition.Key key) {
    Definition.Table table =
        new Definition.Table(
            List.of(
                new Definition.TableColumn(
                    1, "v", type, false, null, Definition.Identity.NONE, null)),
            key,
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
