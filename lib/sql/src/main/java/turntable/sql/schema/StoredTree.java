package turntable.sql.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.function.Sampling;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.TypeKind;

/**
 * An expression, a query or an index's shape as a definition holds it. It names columns, relations
 * and declared types by id, so no rename changes it, and it means the same in every session. Two
 * are equal if their syntax is. docs/formats/trees.md gives the bytes.
 */
@SuppressWarnings("ArrayRecordComponent") // It is compared by content, and never changed.
public record StoredTree(byte[] bytes) {
  public static StoredTree of(Expression expression) {
    return encoding(expression);
  }

  public static StoredTree of(Query query) {
    return encoding(query);
  }

  public static StoredTree of(IndexShape shape) {
    return encoding(shape);
  }

  private static StoredTree encoding(Object syntax) {
    // Its text would come back with a function that PostgreSQL lacks.
    if (Nodes.all(Expression.FunctionCall.class, syntax)
        .anyMatch(call -> call.name().name().equals(Sampling.SHARE))) {
      throw SqlException.unsupported("TABLESAMPLE in a stored definition");
    }
    return new StoredTree(TreeFormat.encode(syntax));
  }

  /**
   * The SQL that an earlier release stored in this place, or null. Storage reads such definitions
   * until a proxy has converted them, and in a table's past versions.
   */
  public @Nullable String olderText() {
    return TreeFormat.isTree(bytes) ? null : new String(bytes, UTF_8);
  }

  public Expression expression() {
    return (Expression) read(Parser::parseExpression);
  }

  public boolean isQuery() {
    return read(_ -> List.of()) instanceof Query;
  }

  public Query query() {
    return (Query) read(Parser::parseQuery);
  }

  public IndexShape shape() {
    return (IndexShape) read(Parser::parseIndexShape);
  }

  private Object read(Function<String, Object> parser) {
    String text = olderText();
    return text == null ? TreeFormat.decode(bytes) : parser.apply(text);
  }

  /** Its nodes of one kind. Older text has none. */
  public <T> Stream<T> all(Class<T> kind) {
    return Nodes.all(kind, read(_ -> List.of()));
  }

  /** The same, with each node of one kind changed. */
  public <T> StoredTree map(Class<T> kind, Function<T, Object> change) {
    return TreeFormat.isTree(bytes)
        ? encoding(Nodes.map(TreeFormat.decode(bytes), kind, change))
        : this;
  }

  /** Whether it names this column of its own table, or with {@link ColumnId#WHOLE} the row. */
  public boolean names(int columnId) {
    return all(ColumnId.class).anyMatch(ColumnId.own(columnId)::equals);
  }

  /**
   * The oids in its constants of the type regclass or regtype. As in PostgreSQL, arrays do not
   * count.
   */
  public Stream<Long> named(TypeKind kind) {
    return all(Expression.Constant.class)
        .map(constant -> constant.names(kind))
        .filter(oid -> oid != 0);
  }

  /** The ids of the routines that it calls. */
  public Stream<Long> routines() {
    return all(Expression.FunctionCall.class).map(call -> call.name().id()).filter(id -> id != 0);
  }

  /** The oids of the composite types and row types that it casts to. */
  public Stream<Long> rowTypes() {
    return all(TypeName.class)
        .map(type -> type.name().id())
        .filter(oid -> oid != ObjectIds.relationOf(oid));
  }

  /**
   * The oids of the relations that its constants name, and the ids of its routines and of the
   * entries that define its row types.
   */
  public Stream<Long> namedEntries() {
    return Stream.of(named(TypeKind.REGCLASS), routines(), rowTypes().map(ObjectIds::relationOf))
        .flatMap(ids -> ids);
  }

  /** The same over another table, whose columns have the same names. */
  public StoredTree moved(List<TableColumn> from, List<TableColumn> to) {
    Map<String, Integer> ids =
        to.stream().collect(Collectors.toMap(TableColumn::name, TableColumn::id));
    Map<Integer, Integer> moves = new HashMap<>();
    from.forEach(column -> moves.put(column.id(), ids.getOrDefault(column.name(), column.id())));
    return map(ColumnId.class, id -> ColumnId.own(moves.getOrDefault(id.column(), id.column())));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StoredTree tree && Arrays.equals(bytes, tree.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** Differs for different trees. The fingerprints of stored indexes are made of it. */
  @Override
  public String toString() {
    return Objects.requireNonNullElseGet(olderText(), () -> HexFormat.of().formatHex(bytes));
  }
}
