package turntable.proxy.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.spi.Forecast;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.type.NamedType;
import turntable.sql.type.PseudoType;

/** Reads the stored functions that a write to a table can run without naming them. */
final class TableCode {
  private final SessionInfo session;
  private final Entries entries;

  /** By the id of a routine, since many tables may share one. */
  private final Map<Long, Optional<Forecast.Gap>> refusals = new HashMap<>();

  TableCode(SessionInfo session) {
    this.session = session;
    entries = session.entries();
  }

  /** A session can read only the functions of its own database. */
  boolean isOutOfReach(long tableId) {
    Item table = entries.byId(tableId);
    return table != null && !entries.isHere(table) && codeOf(table).findAny().isPresent();
  }

  /** The first statement in them, or in what they call, that would get 0A000. */
  Optional<Forecast.Gap> refusal(long tableId) {
    Item table = entries.byId(tableId);
    if (table == null || !entries.isHere(table)) {
      return Optional.empty();
    }
    return codeOf(table)
        .distinct()
        .flatMap(code ->
            (isPolymorphic(code)
                    ? refusalOfInsert(table)
                    : refusals.computeIfAbsent(code.id(), _ -> refusalOf(code)))
                .stream())
        .findFirst();
  }

  private static boolean isPolymorphic(Item code) {
    return code.kind() == Entry.Kind.ROUTINE
        && code.routine().types().anyMatch(PseudoType::isPolymorphic);
  }

  private Optional<Forecast.Gap> refusalOf(Item code) {
    RetryBudget.current().goOnToNext();
    return session.foresee(code).refusal();
  }

  /** A polymorphic function has a meaning only in a call, which an insert shows. */
  private Optional<Forecast.Gap> refusalOfInsert(Item table) {
    RetryBudget.current().goOnToNext();
    String write =
        table.isMaterialized() ? "REFRESH MATERIALIZED VIEW %s" : "INSERT INTO %s DEFAULT VALUES";
    try {
      return session
          .foresee(Parser.parse(write.formatted(entries.sqlName(table))).getFirst(), null)
          .refusal();
    } catch (SqlException error) {
      return Optional.of(new Forecast.Gap(table.name(), 0, error)).filter(Forecast.Gap::isRefusal);
    }
  }

  /** Routines, and the table or its partitions where they have triggers. */
  private Stream<Item> codeOf(Item table) {
    List<Item> members = PartitionTree.of(table, entries).from(table).toList();
    return Stream.concat(
        members.stream().filter(member -> !member.triggers().isEmpty()),
        members.stream()
            .flatMap(this::treesOf)
            .flatMap(StoredTree::routines)
            .flatMap(id -> Stream.ofNullable(entries.byId(id)))
            .filter(routine -> routine.routine().language() != Routine.Language.C));
  }

  /** Of a table, a partition or a type, with those of the types that it is made of. */
  private Stream<StoredTree> treesOf(Item item) {
    StoredObject.Rel rel = item.rel();
    return Stream.of(
            rel.expressions(),
            rel.triggerConditions(),
            checksOf(rel.definition()).map(Definition.Check::expression),
            Stream.ofNullable(rel.source()).map(Definition.View::query),
            rel.typeIds().stream()
                .flatMap(id -> Stream.ofNullable(entries.byId(id)))
                .filter(type -> type.kind() == Entry.Kind.TYPE && type.id() != item.id())
                .flatMap(this::treesOf))
        .flatMap(trees -> trees);
  }

  /** A table's checks include one that computes its indexed expressions. */
  private static Stream<Definition.Check> checksOf(Definition definition) {
    return switch (definition) {
      case Definition.Table table -> table.checks().stream();
      case Definition.Type(var type) when type.named() instanceof NamedType.Domain domain ->
          domain.checks().stream();
      default -> Stream.empty();
    };
  }
}
