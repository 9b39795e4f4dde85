package turntable.proxy.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import turntable.sql.parse.Stencil;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.type.SqlType;

/**
 * Makes the plan of a statement from that of the same statement on similar tables, without binding
 * it. Two such statements must first have been bound, on different tables, and have come out the
 * same.
 */
final class Templates {
  /**
   * All that binding takes from a table. The names of its keys are left out, as each table has its
   * own.
   */
  private record Structure(
      List<Definition.TableColumn> columns,
      @Nullable List<Integer> primaryKey,
      List<Definition.Index> uniqueKeys,
      List<Definition.Check> checks) {
    static Structure of(Definition.Table table) {
      return new Structure(
          table.columns(),
          table.primaryKey() == null ? null : table.primaryKey().columnIds(),
          table.uniqueKeys().stream().map(Definition.Key::index).toList(),
          table.checks());
    }

    /** Cheap, since equal lists of columns are mostly one list. */
    @Override
    public int hashCode() {
      int hash = 0;
      for (Definition.TableColumn column : columns) {
        hash = 31 * hash + column.name().hashCode();
      }
      return hash;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Structure that
          && columns.equals(that.columns)
          && Objects.equals(primaryKey, that.primaryKey)
          && uniqueKeys.equals(that.uniqueKeys)
          && checks.equals(that.checks);
    }
  }

  private record Key(
      String stencil, List<SqlType> declared, Scope scope, List<Structure> structures) {}

  /** A statement's key, and the tables that its names mean. */
  private record Use(Key key, List<Relation> tables) {}

  private record Template(CachedPlan plan, List<Relation> tables, boolean confirmed) {}

  private final Cache<Key, Template> templates;

  Templates(long maxBytes, int bytesPerCharacter) {
    templates =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .weigher((Key key, Template template) ->
                Math.clamp(
                    (long) bytesPerCharacter * key.stencil().length()
                        + PlanCache.definitionBytes(template.plan()),
                    0,
                    Integer.MAX_VALUE))
            .build();
  }

  /** Null if the statement has to be bound. */
  @Nullable CachedPlan apply(PlanCache.Key statement, Names names) {
    Use use = use(statement, names);
    Template template = use == null ? null : templates.getIfPresent(use.key());
    if (use == null || template == null || !template.confirmed()) {
      return null;
    }
    for (Names.Lookup lookup : template.plan().lookups()) {
      // A routine may since have taken the name of a built-in function.
      if (Routine.isSlotName(lookup.name()) && names.find(lookup.schema(), lookup.name()) != null) {
        return null;
      }
    }
    return template.plan().on(statement.text(), on(use.tables(), template), names);
  }

  /** Takes note of a statement that was bound. */
  void learn(PlanCache.Key statement, CachedPlan plan, Names names) {
    Use use = plan.readsSystemView() ? null : use(statement, names);
    if (use == null
        || !Set.copyOf(ids(use.tables())).equals(Set.copyOf(ids(plan.written().dependencies())))) {
      return;
    }
    Template first = templates.getIfPresent(use.key());
    if (first == null) {
      templates.put(use.key(), new Template(plan, use.tables(), false));
    } else if (Collections.disjoint(ids(first.tables()), ids(use.tables()))
        && on(use.tables(), first).equals(plan.written())) {
      templates.put(use.key(), new Template(plan, use.tables(), true));
    }
  }

  private static @Nullable Use use(PlanCache.Key statement, Names names) {
    Stencil stencil = Stencil.of(statement.text(), names::findTable);
    return stencil == null
        ? null
        : new Use(
            new Key(
                stencil.text(),
                statement.declared(),
                statement.scope(),
                stencil.tables().stream()
                    .map(table -> Structure.of((Definition.Table) table.definition()))
                    .toList()),
            stencil.tables());
  }

  /** The template's statement with other tables in the place of its own. */
  private static BoundStatement on(List<Relation> tables, Template template) {
    BoundStatement bound = template.plan().written();
    List<Long> replaced = ids(template.tables());
    LongFunction<Relation> inPlaceOf = id -> tables.get(replaced.indexOf(id));
    return new BoundStatement(
        bound.program(),
        bound.sources(),
        bound.relations().stream().map(old -> inPlaceOf.apply(old.id())).toList(),
        bound.dependencies().stream().map(old -> inPlaceOf.apply(old.id())).toList(),
        bound.parameters(),
        bound.results(),
        bound.volatility(),
        bound.uses().stream()
            .map(old ->
                new BoundStatement.Use(
                    inPlaceOf.apply(old.relationId()).id(), old.viaViewId(), old.privilege()))
            .toList());
  }

  private static List<Long> ids(List<Relation> relations) {
    return relations.stream().map(Relation::id).toList();
  }
}
