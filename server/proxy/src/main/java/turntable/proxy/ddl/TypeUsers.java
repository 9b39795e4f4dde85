package turntable.proxy.ddl;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.sql.bind.TypeMentions;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Keeps the copies of an enum or a domain in step with it, in the tables, views and domains that
 * use it.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class TypeUsers {
  private final Editor editor;

  TypeUsers(Editor editor) {
    this.editor = editor;
  }

  List<Item> of(Item type) {
    return editor.entries().dependents(type.id()).toList();
  }

  /** The ids of the types that a definition uses. */
  List<Long> usedBy(StoredObject.Rel rel) {
    Definition definition = Objects.requireNonNullElse(rel.view(), rel.definition());
    if (!editor.entries().hasAny(Entry.Kind.TYPE)) {
      return List.of();
    }
    return Stream.concat(
            columns(definition).stream().map(Definition.TableColumn::type),
            trees(definition).flatMap(this::mentioned))
        .flatMap(type -> type.declared().stream())
        .map(NamedType::entryId)
        .distinct()
        .toList();
  }

  private static List<Definition.TableColumn> columns(Definition definition) {
    return switch (definition) {
      case Definition.Table table -> table.columns();
      case Definition.View view -> view.columns();
      case Definition.Type(SqlType type) when type.named() instanceof NamedType.Domain domain ->
          domain.asTable().columns();
      case Definition.Type _, Definition.Sequence _, Definition.SystemView _ -> List.of();
    };
  }

  /** An index names only the types of its columns, and a domain's check only those of its base. */
  private static Stream<Object> trees(Definition definition) {
    return switch (definition) {
      case Definition.Table table ->
          Stream.concat(
                  table.columns().stream()
                      .flatMap(column -> Stream.ofNullable(column.defaultExpression())),
                  table.checks().stream().map(Definition.Check::expression))
              .map(Parser::parseExpression);
      case Definition.View view ->
          Stream.concat(
              Stream.of(Parser.parseStatement(view.query())),
              view.columns().stream()
                  .flatMap(column -> Stream.ofNullable(column.defaultExpression()))
                  .map(Parser::parseExpression));
      case Definition.Type(SqlType type) when type.named() instanceof NamedType.Domain domain ->
          Stream.ofNullable(domain.defaultExpression()).map(Parser::parseExpression);
      case Definition.Type _, Definition.Sequence _, Definition.SystemView _ -> Stream.empty();
    };
  }

  private Stream<SqlType> mentioned(Object tree) {
    return TypeMentions.in(tree).stream()
        .flatMap(name ->
            Stream.ofNullable(
                asWritten().get(List.of(requireNonNull(name.schema()), name.name()))));
  }

  /**
   * The types by the names that stored texts have for them, which lag while a schema is renamed.
   */
  private Map<List<String>, SqlType> asWritten() {
    return editor
        .entries()
        .ofKind(Entry.Kind.TYPE)
        .filter(editor.entries()::isHere)
        .map(item -> item.type().declared().getFirst())
        .collect(
            Collectors.toMap(
                type -> List.of(type.schema(), type.name()), NamedType.Declared::type));
  }

  /** Stores the newer form of a type, under its name, and in all that use it. */
  void redefine(Item type, NamedType.Declared newer) {
    Change change = new Change(asWritten(), newer);
    editor.replace(
        type,
        Editor.relationName(
            requireNonNull(editor.entries().schema(newer.schema())).id(), newer.name()),
        type.rel().with(new Definition.Type(newer.type())));
    for (Item listed : of(type)) {
      Item user = editor.get(listed.id());
      switch (user.rel().definition()) {
        case Definition.Table _ -> follow(user, change);
        case Definition.View view -> editor.replace(user, user.rel().with(change.of(view)));
        default ->
            editor.replace(user, user.rel().with(new Definition.Type(change.of(user.type()))));
      }
    }
  }

  private void follow(Item table, Change change) {
    for (Item item : Indexes.of(table, editor)) {
      StoredObject.Index index = Indexes.index(item);
      String text = change.of(index.text(), Parser::parseIndexShape);
      if (!text.equals(index.text())) {
        editor.replace(item, index.withText(text));
      }
    }
    TableDraft draft = TableDraft.of(editor, table);
    table.table().columns().forEach(column -> draft.put(change.of(column)));
    for (Definition.Check check : table.table().checks()) {
      draft.removeConstraint(check.name());
      draft.addCheck(change.of(check));
    }
    Item saved = draft.save();
    if (table.view() instanceof Definition.View source) {
      editor.replace(saved, saved.rel().withView(change.of(source)));
    }
  }

  private record Change(Map<List<String>, SqlType> before, NamedType.Declared newer) {
    String of(String text, Function<String, Object> parser) {
      return TypeMentions.follow(text, parser.apply(text), before, newer);
    }

    @Nullable String ofDefault(@Nullable String text) {
      return text == null ? null : of(text, Parser::parseExpression);
    }

    Definition.Check of(Definition.Check check) {
      return check.withExpression(of(check.expression(), Parser::parseExpression));
    }

    SqlType of(SqlType type) {
      if (!(type.named() instanceof NamedType.Domain domain)
          || domain.entryId() == newer.entryId()) {
        return type.with(newer);
      }
      return type.as(
          domain
              .withBase(of(domain.base()))
              .withDefault(ofDefault(domain.defaultExpression()))
              .withChecks(domain.checks().stream().map(this::of).toList()));
    }

    Definition.TableColumn of(Definition.TableColumn column) {
      SqlType type = of(column.type());
      byte[] missing = column.missingValue();
      return column
          .withType(
              type,
              missing == null
                  ? null
                  : Types.codec(type).toBinary(Types.codec(column.type()).fromBinary(missing)))
          .withDefault(ofDefault(column.defaultExpression()), column.identity());
    }

    Definition.View of(Definition.View view) {
      return new Definition.View(
          of(view.query(), Parser::parseStatement),
          view.searchPath(),
          view.columns().stream().map(this::of).toList(),
          view.dependencies(),
          view.partition());
    }
  }

  static boolean isMadeOf(SqlType type, Item declared) {
    return type.declared().stream().anyMatch(each -> each.entryId() == declared.id());
  }

  /** Whether a stored expression names a type, or a domain over it. */
  boolean names(String text, Item declared) {
    return mentioned(Parser.parseExpression(text)).anyMatch(type -> isMadeOf(type, declared));
  }
}
