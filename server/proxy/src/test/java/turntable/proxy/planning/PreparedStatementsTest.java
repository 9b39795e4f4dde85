package turntable.proxy.planning;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import turntable.metadata.Entries;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.proxy.plan.PlanCache;
import turntable.proxy.system.SystemViews;
import turntable.sql.bind.Binder;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.parse.Parser;
import turntable.sql.syntax.Statement;

/** It reads the whole process's account. */
@Isolated
class PreparedStatementsTest {
  /** A header and one field, after alignment. */
  private static final long LEAST_OBJECT_BYTES = 16;

  @Test
  void aCommandIsChargedForItsSyntaxTree() throws ReflectiveOperationException {
    String text = "CREATE TABLE t AS VALUES " + "(1),".repeat(20_000) + "(1)";
    Statement tree = Parser.parseStatement(text);
    Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
    gather(tree, objects);

    PreparedStatements statements = new PreparedStatements();
    long before = MemoryAccount.ofHeap().used();
    statements.put("p", new Prepared.Utility(text, tree, List.of()));
    long charged = MemoryAccount.ofHeap().used() - before;
    statements.discard();
    assertThat(charged).isGreaterThanOrEqualTo(LEAST_OBJECT_BYTES * objects.size());
  }

  @Test
  void aLongQueryIsChargedForItsPlanUntilThatIsReleased() {
    for (String name : List.of("", "named")) {
      PreparedStatements statements = new PreparedStatements();
      String text = "VALUES " + "(1),".repeat(20_000) + "(1)";
      Planned ran = planned(text);
      Planned idle = planned(text);
      long before = MemoryAccount.ofHeap().used();
      statements.put(name, ran);
      long withPlan = MemoryAccount.ofHeap().used() - before;
      ran.releasePlan();
      assertThat(MemoryAccount.ofHeap().used() - before).isPositive().isLessThan(withPlan / 4);
      statements.close(name);
      statements.put(name, idle);
      statements.close(name);
      assertThat(MemoryAccount.ofHeap().used()).isEqualTo(before);
    }
  }

  @Test
  void theReleasedPlanOfALongStatementGoesBeforeTheHeapIsFull() {
    Planned statement = planned("SELECT 1 /*" + "x".repeat(100_000) + "*/");
    statement.releasePlan();
    System.gc();
    assertThat(statement.regainPlan()).isNull();
  }

  private static Planned planned(String text) {
    NameContext scope = NameContext.of(List.of(), null);
    Names names = new Names(Entries.EMPTY, scope, new SystemViews(null, null), List.of());
    CachedPlan plan =
        new PlanCache(1 << 20)
            .add(
                new PlanCache.Key(text, List.of(), scope),
                Binder.bind((Statement.Plannable) Parser.parseStatement(text), names, List.of()),
                names);
    return new Planned(text, Planned.Recipe.of(text, List.of()), List.of(), plan);
  }

  private static void gather(Object node, Set<Object> objects) throws ReflectiveOperationException {
    if (node instanceof List<?> list && objects.add(list)) {
      for (Object element : list) {
        gather(element, objects);
      }
    } else if (node instanceof Record && objects.add(node)) {
      for (RecordComponent part : node.getClass().getRecordComponents()) {
        gather(part.getAccessor().invoke(node), objects);
      }
    }
  }
}
