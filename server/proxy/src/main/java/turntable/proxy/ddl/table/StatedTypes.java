package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiPredicate;
import turntable.proxy.ddl.edit.Editor;
import turntable.sql.bind.Resolver;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredTree;
import turntable.sql.show.Definitions;
import turntable.sql.show.RoutineText;
import turntable.sql.show.StatedArguments;
import turntable.sql.show.Style;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Writes out the types that a stored expression has now, which a column's new type must keep. */
record StatedTypes(Editor editor) {
  /** An expression that is only an untyped literal takes {@code type}. */
  Expression in(Expression stored, SqlType type, Relation table) {
    Resolver resolver = resolver();
    // PostgreSQL too shows the expression, and reads that anew.
    return new Definitions(new Style(Style.Mode.FULL, names()))
        .withTypes(stored, type, table)
        .map(shown -> resolver.expression(Parser.parseWrittenExpression(shown), table, null))
        .orElseGet(() -> withArgumentsTyped(resolver.withLiteralsTyped(stored, table), table));
  }

  private Expression withArgumentsTyped(Expression stored, Relation table) {
    BiPredicate<Expression, SqlType> has =
        (value, type) -> type.kind() == TypeKind.RECORD || typeOf(value, table).equals(type);
    return Nodes.map(
        stored,
        (_, copy) ->
            copy instanceof Expression.FunctionCall call && call.name().id() != 0
                ? call.with(
                    call.name(), StatedArguments.of(call, Routine.of(entryOf(call)), names(), has))
                : copy);
  }

  /**
   * Chooses anew each stored function whose arguments have other types in this draft of its table.
   */
  Expression withNewOverloads(Expression stated, Relation table) {
    if (StoredTree.of(stated).routines().findAny().isEmpty()) {
      return stated;
    }
    Relation old = editor.entries().asRelation(editor.get(table.id()));
    IdentityHashMap<Expression, List<SqlType>> before = new IdentityHashMap<>();
    Nodes.all(Expression.FunctionCall.class, stated)
        .filter(call -> call.name().id() != 0)
        .forEach(call -> before.put(call, argumentTypes(call, old)));
    Expression loosened =
        Nodes.map(
            stated,
            (node, copy) ->
                copy instanceof Expression.FunctionCall call
                        && before.containsKey(node)
                        && !argumentTypes(call, table).equals(before.get(node))
                    ? call.with(asWritten(entryOf(call)), call.arguments())
                    : copy);
    return resolver().expression(loosened, table, null);
  }

  private List<SqlType> argumentTypes(Expression.FunctionCall call, Relation table) {
    return call.arguments().stream()
        .map(argument -> typeOf(Expression.NamedArgument.valueOf(argument), table))
        .toList();
  }

  private SqlType typeOf(Expression value, Relation table) {
    return resolver().typeOf(value, table).ownUnmodified();
  }

  private QualifiedName asWritten(Relation entry) {
    return new QualifiedName(
        RoutineText.needsNoSchema(entry, names()) ? null : entry.schema(),
        Routine.nameIn(entry.name()),
        0);
  }

  private Relation entryOf(Expression.FunctionCall call) {
    return requireNonNull(names().find(call.name().id()));
  }

  private Resolver resolver() {
    return new Resolver(names(), FixedZone.UTC, false);
  }

  private Namespace names() {
    return editor.workspace().names();
  }
}
