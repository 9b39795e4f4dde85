package turntable.proxy.ddl.view;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.UsedTypes;
import turntable.proxy.ddl.option.ViewOptions;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.bind.Collations;
import turntable.sql.bind.Resolver;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.CreateView;
import turntable.sql.syntax.Statement;
import turntable.sql.type.NamedType;
import turntable.sql.type.TypeKind;

/** CREATE VIEW, and what views need of the tables under them. */
public final class Views {
  private final Editor editor;

  public Views(Editor editor) {
    this.editor = editor;
  }

  /**
   * The views that need something.
   *
   * @param doubtful those that may, but that no longer work and have no record of what they name
   */
  public record Readers(List<Item> certain, List<Item> doubtful) {
    public boolean isEmpty() {
      return certain.isEmpty() && doubtful.isEmpty();
    }
  }

  /** The views whose own queries name a relation, and whose needs of it pass a test. */
  public Readers readers(Item relation, Predicate<Definition.Needs> test) {
    List<Item> certain = new ArrayList<>();
    List<Item> doubtful = new ArrayList<>();
    for (Item view : listing(relation)) {
      for (Definition.Dependency read : requireNonNull(view.view()).dependencies()) {
        if (read.id() == relation.id() && (read.needs() == null || test.test(read.needs()))) {
          (read.needs() == null ? doubtful : certain).add(view);
        }
      }
    }
    return new Readers(certain, doubtful);
  }

  /** Whether a view names a column, in its table or in a partition. */
  public boolean anyNames(Item table, TableColumn column) {
    return new PartitionTree(editor.entries(), table)
        .members()
        .anyMatch(
            member -> !readers(member, needs -> needs.columnIds().contains(column.id())).isEmpty());
  }

  private List<Item> listing(Item relation) {
    return editor
        .entries()
        .dependents(relation.id())
        .filter(item -> item.view() != null && item.partition() == null)
        .toList();
  }

  /** A query's results as columns, the first of them under the given names. */
  public static List<TableColumn> columns(BoundStatement query, List<String> names) {
    List<TableColumn> columns = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    for (BoundStatement.ResultColumn result : query.results()) {
      String name = columns.size() < names.size() ? names.get(columns.size()) : result.name();
      if (!seen.add(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
      columns.add(
          new TableColumn(
              columns.size() + 1,
              name,
              result.type(),
              false,
              null,
              Definition.Identity.NONE,
              null,
              Collations.toStore(result)));
    }
    return columns;
  }

  /** {@code addFields} widens the stored rows of a replaced view's type by so many fields. */
  public void create(CreateView create, ObjIntConsumer<Item> addFields) {
    BoundStatement query = bind(create.query().tree());
    if (create.columns().size() > query.results().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    Item schema =
        editor.schemaFor(
            create.name(), create.temporary() || read(query).anyMatch(editor::isTemporary));
    Definition.View view =
        withOptions(define(create.query().tree(), query, create.columns()), create.options());
    view.columns().stream()
        .filter(column ->
            column.type().kind() == TypeKind.VOID
                || (column.type().kind() == TypeKind.RECORD && column.type().named() == null))
        .forEach(column -> UsedTypes.storable(column.name(), column.type()));
    Item old = editor.entries().byName(Editor.relationName(schema.id(), create.name().name()));
    if (old == null || !create.orReplace()) {
      editor.createRelation(
          schema.id(), create.name().name(), view, editor.rights().roleId(), List.of());
    } else {
      replace(Editor.ofKind(old, Entry.Kind.VIEW), view, query, addFields);
    }
  }

  private Definition.View withOptions(Definition.View view, List<Statement.Option> options) {
    Definition.View changed = ViewOptions.set(view, options);
    if (!options.isEmpty()) {
      editor.workspace().requireVersion(ViewOptions.SINCE_VERSION, ViewOptions.BARRIER);
    }
    return changed;
  }

  public void changeOptions(Item item, SchemaChange.ChangeStorage change) {
    editor.rights().requireOwner(item);
    editor.workspace().lock(item);
    Definition.View view = (Definition.View) item.rel().definition();
    editor.replace(
        item,
        item.rel()
            .with(
                change.set()
                    ? withOptions(view, change.options())
                    : ViewOptions.reset(view, change.options())));
  }

  public BoundStatement bind(Query tree) {
    BoundStatement query = editor.workspace().bind(tree);
    if (!query.parameters().isEmpty()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
    }
    if (!(query.program() instanceof Program.Read)) {
      throw SqlException.unsupported("a view that locks rows");
    }
    return query;
  }

  public Stream<Item> read(BoundStatement query) {
    return query.dependencies().stream()
        .flatMap(relation -> Stream.ofNullable(editor.entries().byId(relation.id())));
  }

  /** The commit then fails if another session changes what the query reads. */
  public Definition.View define(Query written, BoundStatement query, List<String> names) {
    Definition.View view =
        of(editor.resolver().query(written, false), columns(query, names), editor.entries());
    Stream.concat(
            read(query),
            view.dependencies().stream()
                .flatMap(named -> Stream.ofNullable(editor.entries().byId(named.id()))))
        .distinct()
        .forEach(editor::relyOn);
    return view;
  }

  /** It also depends on the relations that its constants name, and on its row types. */
  public static Definition.View of(
      Resolver.Resolved resolved, List<TableColumn> columns, Entries entries) {
    StoredTree tree = StoredTree.of(resolved.query());
    Stream<Definition.Dependency> inConstants =
        Stream.concat(tree.named(TypeKind.REGCLASS), tree.rowTypes().map(ObjectIds::relationOf))
            .flatMap(oid -> Stream.ofNullable(entries.byOid(oid)))
            .filter(
                item -> item.entry().name().space() == Entry.Space.RELATION && entries.isHere(item))
            .map(Item::id)
            .distinct()
            .filter(id -> resolved.dependencies().stream().noneMatch(read -> read.id() == id))
            .map(id -> new Definition.Dependency(id, new Definition.Needs(List.of(), false)));
    return new Definition.View(
        tree, columns, Stream.concat(resolved.dependencies().stream(), inConstants).toList(), null);
  }

  private void replace(
      Item old, Definition.View view, BoundStatement query, ObjIntConsumer<Item> addFields) {
    editor.rights().requireOwner(old);
    editor.workspace().lock(old);
    if (query.dependencies().stream().anyMatch(read -> read.id() == old.id())) {
      throw SqlException.unsupported("a view that reads itself");
    }
    Definition.View was = (Definition.View) old.rel().definition();
    List<TableColumn> before = withoutNamesOfRows(was.columns());
    if (view.columns().size() < before.size()) {
      throw new SqlException(SqlState.INVALID_TABLE_DEFINITION, "cannot drop columns from view");
    }
    List<TableColumn> after = withoutNamesOfRows(view.columns().subList(0, before.size()));
    if (!withoutCollations(after).equals(withoutCollations(before))) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION, "cannot change name or data type of a view column");
    }
    // Release fd38b102 gave the texts of the catalogs the default collation.
    boolean readsCatalog =
        query.relations().stream()
            .anyMatch(read -> read.definition() instanceof Definition.SystemView);
    if (was.hasSureCollations()
        && !readsCatalog
        && !after.equals(before)
        && !after.equals(derivedNow(old))) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION, "cannot change collation of a view column");
    }
    if (view.columns().size() > before.size()) {
      addFields.accept(old, view.columns().size() - before.size());
    }
    editor.replace(editor.get(old.id()), old.rel().with(view));
  }

  /** An earlier release may have stored the default for a collation that it did not derive. */
  private List<TableColumn> derivedNow(Item view) {
    Relation stored = editor.entries().asRelation(view);
    return withoutNamesOfRows(
        columns(
            Binder.bindView(stored, editor.workspace().names()),
            stored.definition().columns().stream().map(TableColumn::name).toList()));
  }

  /** A column of rows keeps the name that their table had when the view was made. */
  private static List<TableColumn> withoutNamesOfRows(List<TableColumn> columns) {
    return columns.stream()
        .map(column ->
            column.type().named() instanceof NamedType.Row row
                ? column.withType(column.type().as(new NamedType.Row(row.entryId(), "")), null)
                : column)
        .toList();
  }

  private static List<TableColumn> withoutCollations(List<TableColumn> columns) {
    return columns.stream().map(column -> column.withCollation(null)).toList();
  }
}
