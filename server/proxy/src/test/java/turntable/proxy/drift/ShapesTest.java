package turntable.proxy.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.controlapi.Caller;
import turntable.engineapi.Slots;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.proxy.system.SystemViews;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Statement.Plannable;

final class ShapesTest {
  private static final int MAX_BYTES = 1 << 20;
  private static final String LONG_VALUE = "x".repeat(10_000);

  private final Shapes shapes = new Shapes(MAX_BYTES);
  private final Names names =
      new Names(
          Entries.EMPTY, NameContext.of(List.of(), null), new SystemViews(null, null), List.of());

  @Test
  void longStatementsAreKeptOnlyAsFarAsTheyFit() {
    for (int n = 0; n < 300; n++) {
      see(bind("SELECT '" + LONG_VALUE + n + "'"));
    }
    assertThat(shapes.all().size()).isBetween(1, MAX_BYTES / LONG_VALUE.length());
  }

  @Test
  void aStatementKeepsItsShapeAfterOthersHaveCrowdedItOut() {
    Statement tooLong = bind("SELECT '" + LONG_VALUE.repeat(5) + "'");
    Watch watch = see(tooLong);
    assertThat(shapes.find(watch.key)).isNull();
    assertThat(see(tooLong)).isSameAs(watch);
    assertThat(shapes.changed.poll()).isSameAs(watch);
  }

  @Test
  void eachTableOfATemplateIsReportedOnceHoweverOftenItsPlanIsMade() {
    Statement model = readOf(1);
    Watch watch = see(model);
    for (long table : new long[] {2, 3, 2, 3, 1}) {
      Statement bound = readOf(table);
      assertThat(see(model.on(bound.text(), bound.bound(), Slots.CODEC::toBytes))).isSameAs(watch);
    }
    assertThat(shapes.uses.stream().map(use -> use.tableIds()[0])).containsExactly(1L, 2L, 3L);
  }

  private static Statement readOf(long table) {
    Definition.Table empty = new Definition.Table(List.of(), null, List.of(), List.of(), 1);
    Names withIt =
        new Names(
            Entries.EMPTY,
            NameContext.of(List.of(), null),
            new SystemViews(null, null),
            List.of(new Relation(table, "s", "t" + table, empty)));
    String text = "SELECT count(*) FROM s.t" + table;
    return new Statement(
        text, List.of(), Binder.bind((Plannable) Parser.parseStatement(text), withIt, List.of()));
  }

  private Watch see(Statement statement) {
    return shapes.seen(statement, List.of(), ZoneOffset.UTC, () -> new Caller("ann", "job"));
  }

  private Statement bind(String text) {
    return new Statement(
        text, List.of(), Binder.bind((Plannable) Parser.parseStatement(text), names, List.of()));
  }
}
