package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.sql.type.SqlType;
import turntable.table.upkeep.SpareFlusher;

class SpareFlusherTest {
  @Test
  void anEngineNodeFlushesIfTheControllerIsThereAndDoesNot() {
    Member engine = new Member("engine", Member.Role.ENGINE_A, new Address("127.0.0.1", 1), "z", 1);
    try (Fixture fixture = new Fixture(Fixture.table(List.of(1), SqlType.INT8));
        SpareFlusher spare =
            new SpareFlusher(fixture.catalog, engine, 1, fixture.blobs, (_, _) -> false)) {
      fixture.catalog.join(engine, () -> Long.MAX_VALUE);
      fixture.catalog.join(
          new Member("controller", Member.Role.CONTROLLER, new Address("127.0.0.1", 2), "z", 1),
          () -> Long.MAX_VALUE);
      fixture.commit(
          fixture.node(), new Change.Rows(List.of(new Row(1, 1, false, new Object[] {1L}))));
      for (int second = 0; second < 5; second++) {
        spare.flushIfNeeded();
      }
      assertThat(fixture.catalog.totals().tailBytes()).isZero();
    }
  }

  @Test
  void anEngineNodeFlushesOnceNoControllerIsLeft() {
    Member engine = new Member("engine", Member.Role.ENGINE_A, new Address("127.0.0.1", 1), "z", 1);
    try (Fixture fixture = new Fixture(Fixture.table(List.of(1), SqlType.INT8));
        SpareFlusher spare =
            new SpareFlusher(fixture.catalog, engine, 1, fixture.blobs, (_, _) -> false)) {
      fixture.catalog.join(engine, () -> Long.MAX_VALUE);
      fixture.catalog.join(
          new Member("controller", Member.Role.CONTROLLER, new Address("127.0.0.1", 2), "z", 1),
          () -> Long.MAX_VALUE);
      fixture.commit(
          fixture.node(), new Change.Rows(List.of(new Row(1, 1, false, new Object[] {1L}))));
      spare.flushIfNeeded();
      assertThat(fixture.catalog.totals().tailBytes()).isPositive();

      fixture.catalog.leave("controller");
      spare.flushIfNeeded();
      assertThat(fixture.catalog.totals().tailBytes()).isZero();
    }
  }
}
