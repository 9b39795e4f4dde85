package turntable.proxy.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import turntable.proxy.plan.TableArguments.Argument;
import turntable.proxy.plan.TableArguments.Structure;
import turntable.sql.SqlException;
import turntable.sql.parse.Stencil;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.type.SqlType;

/**
 * Makes the plan of a statement from that of the same statement on similar tables, without binding
 * it. Two such statements must first have been bound, on different tables, and have come out the
 * same.
 */
final class Templates {
  private record Key(
      int hash,
      String stencil,
      List<SqlType> declared,
      NameContext scope,
      List<Structure> structures) {
    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** A statement's key, and the tables that its names mean. */
  private record Use(Key key, List<Relation> tables, List<Argument> arguments) {
    byte[] encode(Relation table) {
      return arguments.get(tables.indexOf(table)).encoded();
    }
  }

  private record Template(CachedPlan plan, List<Relation> tables, boolean confirmed) {}

  private final Cache<Key, Template> templates;
  private final TableArguments arguments;

  Templates(long maxBytes, int bytesPerCharacter) {
    arguments = new TableArguments(maxBytes);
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
    if (use == null
        || template == null
        || !template.confirmed()
        || hasLostAFunction(template.plan(), names)) {
      return null;
    }
    try {
      return template.plan().on(statement.text(), on(use.tables(), template), names, use::encode);
    } catch (SqlException _) {
      // Binding reports it, once the entries are confirmed.
      return null;
    }
  }

  /** A routine may since have taken the name of a built-in function. */
  private static boolean hasLostAFunction(CachedPlan model, Names names) {
    for (Names.Lookup lookup : model.lookups()) {
      if (Routine.isSlotName(lookup.name()) && names.find(lookup.schema(), lookup.name()) != null) {
        return true;
      }
    }
    return false;
  }

  CachedPlan on(CachedPlan model, String text, List<Relation> slots, Names names) {
    // Its caller knows the answers, but an early write rests on the look-ups that apply makes.
    var _ = Stencil.of(text, names::findTable);
    boolean _ = hasLostAFunction(model, names);
    return model.on(
        text,
        on(slots, new Template(model, model.written().relations(), true)),
        names,
        table -> arguments.of(table).encoded());
  }

  Argument argumentOf(Relation table) {
    return arguments.of(table);
  }

  /** Takes note of a statement that was bound. */
  void learn(PlanCache.Key statement, CachedPlan plan, Names names) {
    Use use = plan.readsSystemView() || plan.firesTriggers() ? null : use(statement, names);
    if (use == null
        || !ids(use.tables())
            .containsAll(map(plan.written().uses(), BoundStatement.Use::relationId))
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

  private @Nullable Use use(PlanCache.Key statement, Names names) {
    Stencil stencil = Stencil.of(statement.text(), names::findTable);
    if (stencil == null) {
      return null;
    }
    List<Argument> given = map(stencil.tables(), arguments::of);
    int hash = Objects.hash(stencil.text(), statement.declared(), statement.scope());
    for (Argument each : given) {
      hash = 31 * hash + each.structureHash();
    }
    return new Use(
        new Key(
            hash,
            stencil.text(),
            statement.declared(),
            statement.scope(),
            map(given, Argument::structure)),
        map(given, Argument::table),
        given);
  }

  /** The template's statement with other tables in the place of its own. */
  private static BoundStatement on(List<Relation> tables, Template template) {
    BoundStatement bound = template.plan().written();
    LongFunction<Relation> inPlaceOf =
        id -> {
          int place = 0;
          while (template.tables().get(place).id() != id) {
            place++;
          }
          return tables.get(place);
        };
    return new BoundStatement(
        bound.program(),
        bound.sources(),
        map(bound.relations(), old -> inPlaceOf.apply(old.id())),
        map(bound.dependencies(), old -> inPlaceOf.apply(old.id())),
        bound.parameters(),
        bound.results(),
        bound.volatility(),
        map(
            bound.uses(),
            old ->
                new BoundStatement.Use(
                    inPlaceOf.apply(old.relationId()).id(), old.viaViewId(), old.privilege())));
  }

  /** These lists have one or two elements, for which a stream costs ten times as much. */
  private static <T, R> List<R> map(List<T> few, Function<T, R> change) {
    List<R> changed = new ArrayList<>(few.size());
    for (int i = 0; i < few.size(); i++) {
      changed.add(change.apply(few.get(i)));
    }
    return changed;
  }

  private static List<Long> ids(List<Relation> relations) {
    return relations.stream().map(Relation::id).toList();
  }
}
