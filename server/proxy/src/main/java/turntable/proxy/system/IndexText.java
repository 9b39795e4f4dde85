package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.InstalledExtension;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.IndexShape;
import turntable.sql.type.SqlType;

/** An index's definition, as PostgreSQL shows it. */
record IndexText(RelationInfo index, boolean pretty, Directory directory) {

  String statement(String tableName) {
    boolean unique = requireNonNull(index.index()).kind() != StoredObject.IndexKind.PLAIN;
    return "CREATE "
        + (unique ? "UNIQUE " : "")
        + "INDEX "
        + Identifiers.quote(index.name())
        + (PartitionCatalogs.kind(index, directory) == 'I' && !pretty ? " ON ONLY " : " ON ")
        + tableName
        + " "
        + index.shape().text(this::key, this::expression, this::operatorClass);
  }

  private String operatorClass(String name) {
    return InstalledExtension.named("pg_trgm", directory.entries())
        .map(found -> found.schema().name())
        .filter(schema ->
            name.endsWith(IndexShape.TRIGRAMS) && !directory.session().schemas().contains(schema))
        .map(schema -> Identifiers.quote(schema, name))
        .orElse(Identifiers.quote(name));
  }

  /** A key or an included column, counted from one; empty if there is no such. */
  String column(long number) {
    IndexShape shape = index.shape();
    return Stream.concat(
            shape.keys().stream().map(key -> key(key.value())),
            shape.included().stream().map(this::key))
        .skip(number < 1 ? Long.MAX_VALUE : number - 1)
        .findFirst()
        .orElse("");
  }

  @Nullable String expressions() {
    List<String> all =
        index.shape().keys().stream()
            .filter(key -> !key.isColumn())
            .map(key -> expression(key.value()))
            .toList();
    return all.isEmpty() ? null : String.join(", ", all);
  }

  @Nullable String condition() {
    Expression where = index.shape().where();
    return where == null ? null : expression(where);
  }

  private String key(Expression key) {
    boolean bare =
        key instanceof ColumnId
            || key instanceof Expression.FunctionCall
            || key instanceof Expression.Inlined
            || key instanceof Expression.SpecialForm;
    String text = expression(key);
    return bare ? text : "(" + text + ")";
  }

  private String expression(Expression written) {
    return directory.show(written, SqlType.TEXT, index, pretty);
  }
}
