package turntable.proxy.ddl.edit;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.bind.SequenceCalls;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Stores a column's default so that it means in every session what it meant in this one. */
public final class Defaults {
  private Defaults() {}

  /**
   * A bare literal took its column's type when it was stored, and keeps it if the column's changes.
   */
  private static Expression typed(Expression stored, SqlType type) {
    return stored instanceof Expression.Literal literal
            && (literal.kind() == Expression.LiteralKind.STRING
                || (literal.kind() == Expression.LiteralKind.NULL && !type.isDomain()))
        ? new Expression.Cast(literal, nameOf(Types.ofLiteral(type)), 0)
        : stored;
  }

  private static TypeName nameOf(SqlType type) {
    return type.hasModifier() ? Parser.parseTypeName(Types.exactName(type)) : TypeName.of(type);
  }

  /**
   * PostgreSQL keeps a NULL only if something must be done to it, such as fitting it to a length.
   */
  private static boolean isPlainNull(Expression value, SqlType type, Namespace names) {
    boolean fitted =
        type.isDomain()
            || (type.hasModifier() && (type.kind() != TypeKind.INTERVAL || type.array()));
    return !fitted
        && (value instanceof Expression.Cast cast
            ? Binder.resolveType(cast.type(), names).equals(type)
                && isPlainNull(cast.operand(), type, names)
            : value instanceof Expression.Literal literal
                && literal.kind() == Expression.LiteralKind.NULL);
  }

  /** Null if it is the same as no default. */
  public static @Nullable StoredTree stored(
      Sourced<Expression> written, Definition.TableColumn column, Editor editor) {
    Workspace workspace = editor.workspace();
    // A domain is checked when the default is used.
    SqlType type = column.type().plain();
    BoundStatement bound =
        Binder.bindDefault(written.tree(), column.name(), type, workspace.names());
    editor.rights().requireNames(bound.uses());
    List<Relation> sequences =
        bound.dependencies().stream()
            .filter(each -> each.definition() instanceof Definition.Sequence)
            .toList();
    if (!sequences.isEmpty() && !SequenceCalls.namesLate(written.tree())) {
      if (!(written.tree() instanceof Expression.FunctionCall call
          && call.name().name().equals("nextval"))) {
        throw SqlException.unsupported("a default that computes with a sequence's value");
      }
      Item sequence = editor.get(sequences.getFirst().id());
      editor.relyOn(sequence);
      return SequenceCalls.nextValueOf(sequence.id());
    }
    return isPlainNull(written.tree(), column.type(), workspace.names())
        ? null
        : StoredTree.of(editor.resolver().expression(written.tree(), null, type));
  }

  /** A column's default once it has another type, which the default must suit. */
  public static @Nullable StoredTree retyped(
      Definition.TableColumn column, SqlType type, Editor editor) {
    StoredTree written = column.defaultExpression();
    boolean readAlike =
        type.kind() == column.type().kind()
            && Types.ofLiteral(type).typmod() == Types.ofLiteral(column.type()).typmod();
    if (written == null || (readAlike && Types.oid(type) == Types.oid(column.type()))) {
      return written;
    }
    Expression kept = readAlike ? written.expression() : typed(written.expression(), column.type());
    Binder.bindDefault(kept, column.name(), type, editor.workspace().names());
    return StoredTree.of(kept);
  }
}
