package turntable.sql.bind;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Folding;
import turntable.sql.plan.OuterJoins;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.UnreadColumns;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;

/**
 * The entry points of the binder. A statement that PostgreSQL would reject throws SqlException with
 * the same SQLSTATE.
 */
public final class Binder {
  private Binder() {}

  /**
   * Binds a query or a write.
   *
   * @param declared the types of the first parameters; those that are UNKNOWN or missing are
   *     inferred
   */
  public static BoundStatement bind(
      Statement.Plannable statement, Namespace namespace, List<SqlType> declared) {
    return pruned(bindAsWritten(statement, namespace, declared));
  }

  private static BoundStatement pruned(BoundStatement statement) {
    Program<Plan> program =
        statement.dependencies().stream().anyMatch(Barriers::isOne)
            ? statement.program().map(Barriers::withLeakproofInside)
            : statement.program();
    return statement.with(
        UnreadColumns.computedIn(program).map(query -> OuterJoins.reduce(Folding.prune(query))),
        statement.parameters());
  }

  /** As {@link #bind}, but keeps what constants make needless, since a view depends on that too. */
  public static BoundStatement bindAsWritten(
      Statement.Plannable statement, Namespace namespace, List<SqlType> declared) {
    return Binding.run(
        statement,
        namespace,
        declared,
        scope ->
            switch (statement) {
              case Query query ->
                  query.locking().isEmpty()
                      ? QueryBinder.outermost(query, scope)
                      : LockBinder.bind(query, scope);
              case Modification modification -> scope.binding().write(write(modification, scope));
            });
  }

  static Program.Write<Plan> write(Modification modification, Scope scope) {
    return switch (modification) {
      case Modification.Insert insert -> InsertBinder.bind(insert, scope);
      case Modification.Update update -> UpdateBinder.update(update, scope);
      case Modification.Delete delete -> UpdateBinder.delete(delete, scope);
      case Modification.Merge merge -> MergeBinder.bind(merge, scope);
    };
  }

  /**
   * Binds an insert of the rows in the SUPPLIED slot, which has the named columns in order, or all
   * that are not generated if none is named.
   */
  public static BoundStatement bindCopy(Relation table, List<String> columns, Namespace namespace) {
    Binding binding = new Binding(namespace, List.of());
    return binding.write(InsertBinder.supplied(table, columns, Scope.root(binding)));
  }

  /**
   * Binds an insert of a query's rows into all columns of a table that need not be in the
   * namespace. Identity and generated columns take the query's values.
   */
  public static BoundStatement bindInsertInto(
      Relation table, Query query, Namespace namespace, List<SqlType> declared) {
    return pruned(
        Binding.run(
            query,
            namespace,
            declared,
            scope -> scope.binding().write(InsertBinder.fill(table, query, scope))));
  }

  /**
   * Checks a column's default, and returns a query of one row that computes it in the column's
   * type.
   */
  public static BoundStatement bindDefault(
      Expression value, String column, SqlType type, Namespace namespace) {
    Binding binding = new Binding(namespace, List.of());
    Expr assigned =
        Coercions.assign(binding, Scope.root(binding).in(Clause.DEFAULT).bind(value), column, type);
    return binding.read(binding.project(FromBinder.ONE_ROW, List.of(new Field(column, assigned))));
  }

  /** Checks a CHECK constraint, and returns the columns that it reads. */
  public static List<Definition.TableColumn> checkConstraint(
      Expression condition, Relation table, Namespace namespace) {
    return RowExpression.of(condition, true, table, namespace.forObjectIn(table.schema()))
        .columns();
  }

  /** Checks a generated column, and returns the columns that it reads. */
  public static List<Definition.TableColumn> checkGenerated(
      Definition.TableColumn column, Relation table, Namespace namespace) {
    return GeneratedColumns.check(
        column, table, new Binding(namespace.forObjectIn(table.schema()), List.of()));
  }

  public static SqlType resolveType(TypeName name) {
    return TypeNames.resolve(name, Namespace.EMPTY);
  }

  public static SqlType resolveType(TypeName name, Namespace namespace) {
    return TypeNames.resolve(name, namespace);
  }

  /** The type that PREPARE declares for a parameter. */
  public static SqlType parameterType(TypeName name, Namespace namespace) {
    return JsonPaths.isType(name) ? SqlType.JSONPATH : resolveType(name, namespace).ownUnmodified();
  }

  /** Whether a type's name finds it without its schema. */
  @SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
  public static boolean isVisible(NamedType type, Namespace namespace) {
    try {
      return resolveType(
                      new TypeName(new QualifiedName(null, type.name(), 0), List.of(), null, false),
                      namespace)
                  .named()
              instanceof NamedType found
          && found.entryId() == type.entryId();
    } catch (SqlException _) {
      return false;
    }
  }

  /** Whether the name of a built-in type is not hidden by a relation or a declared type. */
  public static boolean namesBuiltIn(String type, Namespace namespace) {
    try {
      return resolveType(Parser.parseTypeName(type), namespace).named() == null;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Binds a view's query as any statement that reads the view does. */
  public static BoundStatement bindView(Relation view, Namespace namespace) {
    return Binding.run(
        null,
        namespace.forObjectIn(view.schema()),
        List.of(),
        scope -> scope.binding().read(FromBinder.viewQuery(view, scope.binding())));
  }

  /** Whether rows can be written through a view. */
  public static boolean isUpdatable(Relation view, Namespace namespace) {
    try {
      return new WriteTarget(view, null, new Binding(namespace, List.of())).isView();
    } catch (SqlException _) {
      return false;
    }
  }

  /** Whether a statement can set this column of a view. */
  public static boolean isUpdatable(Relation view, String column, Namespace namespace) {
    try {
      return new WriteTarget(view, null, new Binding(namespace, List.of()))
              .indexOf(new Modification.ColumnTarget(column, 0))
          >= 0;
    } catch (SqlException _) {
      return false;
    }
  }

  /** The name of a select list's item that has no alias. */
  public static String label(Expression item) {
    return SelectList.label(item);
  }
}
