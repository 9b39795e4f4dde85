package turntable.proxy.ddl.table;

import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.Workspace;
import turntable.sql.bind.Resolver;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredTree;
import turntable.sql.show.Definitions;
import turntable.sql.show.RoutineText;
import turntable.sql.show.Style;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.type.SqlType;

/** Writes out the types that a stored expression has now, which a column's new type must keep. */
record StatedTypes(Editor editor) {
  /** An expression that is only an untyped literal takes {@code type}. */
  Expression in(Expression stored, SqlType type, Relation table) {
    Workspace workspace = editor.workspace();
    Resolver resolver = new Resolver(workspace.names(), FixedZone.UTC, false);
    // PostgreSQL too shows the expression, and reads that anew.
    return new Definitions(new Style(Style.Mode.FULL, workspace.names()))
        .withTypes(stored, type, table)
        .map(shown -> resolver.expression(Parser.parseWrittenExpression(shown), table, null))
        .orElseGet(() -> resolver.withLiteralsTyped(stored, table));
  }

  /** Chooses each stored function anew, for the types that the table's columns now have. */
  Expression withNewOverloads(Expression stated, Relation table) {
    if (StoredTree.of(stated).routines().findAny().isEmpty()) {
      return stated;
    }
    Namespace names = editor.workspace().names();
    return new Resolver(names, FixedZone.UTC, false)
        .expression(
            Nodes.map(stated, QualifiedName.class, name -> asWritten(name, names)), table, null);
  }

  private static QualifiedName asWritten(QualifiedName name, Namespace names) {
    Relation entry = name.id() == 0 ? null : names.find(name.id());
    return entry != null && entry.definition() instanceof Definition.Callable
        ? new QualifiedName(
            RoutineText.isVisible(entry, names) ? null : entry.schema(),
            Routine.nameIn(entry.name()),
            0)
        : name;
  }
}
