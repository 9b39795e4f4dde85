package turntable.proxy.execution;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import turntable.catalog.LocalCatalog;
import turntable.catalog.state.Past;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.memory.MemoryAccount;

/** The memory that sessions in the past take. */
class FormerDefinitionsTest {
  @AutoClose private final LoneSession lone = new LoneSession(new ScriptedWriter());
  private final Item table;

  FormerDefinitionsTest() {
    LocalCatalog catalog = (LocalCatalog) lone.session.services().catalog();
    RetryBudget.waitFor(deadline -> catalog.raiseVersion(Past.SINCE_VERSION, deadline).join());
    table = lone.createTable("t");
  }

  @Test
  void differentMomentsShareADefinition() {
    Item later = lone.createTable("later");
    lone.drop(table);
    assertThat(whenMade(table).byId(table.id()))
        .isNotNull()
        .isSameAs(whenMade(later).byId(table.id()));
  }

  @Test
  void itCountsUntilTheTransactionEnds() {
    lone.drop(table);
    MemoryAccount account = MemoryAccount.ofHeap();
    long idle = account.used();
    lone.session.transaction().past().readAt(table.entry().definedAt());
    assertThat(account.used()).isGreaterThan(idle + table.entry().definition().length);
    lone.session.transaction().rollback();
    assertThat(account.used()).isEqualTo(idle);
  }

  private Entries whenMade(Item item) {
    return RetryBudget.waitFor(
            deadline -> lone.session.services().mirror().asAt(item.entry().definedAt(), deadline))
        .orElseThrow();
  }
}
