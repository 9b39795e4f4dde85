package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.schema.Definition;
import turntable.sql.schema.MissingRelations;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.SqlType;

/**
 * The names that an expression can see: this level's ranges first, then those of each enclosing
 * level.
 */
record Scope(
    Binding binding,
    @Nullable Scope parent,
    Block block,
    List<Range> ranges,
    Clause clause,
    @Nullable CommonTables tables) {

  static Scope root(Binding binding) {
    return new Scope(binding, null, new Block(), List.of(), Clause.FROM, null);
  }

  /** The scope of a query inside this one. */
  Scope nested() {
    return new Scope(binding, this, new Block(), List.of(), Clause.FROM, tables);
  }

  Scope with(List<Range> visible) {
    return new Scope(binding, parent, block, visible, clause, tables);
  }

  Scope with(CommonTables visible) {
    return new Scope(binding, parent, block, ranges, clause, visible);
  }

  /** The scope of an expression in a table's definition. Its one range has the table's columns. */
  Scope overRowOf(Relation table) {
    return with(
        List.of(
            Range.ofOwnRow(
                table, Field.of(binding.columns(WriteTarget.definition(table).columns())))));
  }

  /**
   * Whether the item of FROM at hand may run for each row of an enclosing query or of earlier
   * items, or for each round of a recursion.
   */
  boolean mayRunAgain() {
    for (Scope level = this; level != null; level = level.parent) {
      if ((level.parent != null && !level.parent.ranges.isEmpty())
          || level.block.laterJoins.stream().anyMatch(Scope::hasLateral)) {
        return true;
      }
    }
    return tables != null && tables.isInRound();
  }

  /** A join runs as a whole for each row that one of its items reads. */
  private static boolean hasLateral(FromItem item) {
    return switch (item) {
      case FromItem.Named _ -> false;
      case FromItem.Derived derived -> derived.lateral();
      case FromItem.FunctionRows _ -> true;
      case FromItem.Joined join -> hasLateral(join.left()) || hasLateral(join.right());
    };
  }

  Scope in(Clause place) {
    return new Scope(binding, parent, block, ranges, place, tables);
  }

  /** The result may still be a literal or parameter of unknown type. */
  Expr bind(Expression expression) {
    return ExpressionBinder.bind(expression, this);
  }

  List<Expr> bind(List<Expression> expressions) {
    List<Expr> bound = new ArrayList<>(expressions.size());
    expressions.forEach(expression -> bound.add(bind(expression)));
    return bound;
  }

  /**
   * Whether an expression is spelled as one that was bound, whose value the caller then takes for
   * it.
   */
  boolean repeats(Expression written, Expression bound) {
    boolean same = Spelling.same(written, bound);
    if (same) {
      binding.slots().note(found -> found.same(written, bound));
      VariableUses.noteSame(written, bound);
    }
    return same;
  }

  /**
   * Whether a value reads a column of this level's FROM, or of the row that a definition is about.
   */
  boolean readsRow(Expr value) {
    return clause.isStored() ? !Exprs.freeColumns(value).isEmpty() : block.readsInput(value);
  }

  /** Binds, taking a value of unknown type as text. */
  Expr typed(Expression expression) {
    return Coercions.typed(binding, bind(expression));
  }

  Expr condition(Expression expression) {
    return argument(expression, SqlType.BOOL, clause.toString());
  }

  /** Binds the argument of a construct that takes only one type. */
  Expr argument(Expression expression, SqlType type, String construct) {
    Expr value = bind(expression);
    try {
      Expr converted = Coercions.attempt(binding, value, type, Casts.Context.ASSIGNMENT);
      if (converted != null) {
        return converted;
      }
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of "
              + construct
              + " must be type "
              + Coercions.name(type)
              + ", not type "
              + Coercions.name(value.type()));
    } catch (SqlException e) {
      throw e.at(expression.position());
    }
  }

  Plan filter(Plan input, @Nullable Expression where) {
    return where == null ? input : new Plan.Filter(input, in(Clause.WHERE).condition(where));
  }

  Expr column(ColumnId id) {
    for (Scope level = this; level != null; level = level.parent) {
      for (Range range : level.ranges) {
        if (id.column() == ColumnId.WHOLE && range.number() == id.range()) {
          return CompositeBinder.wholeRow(range, binding);
        }
        Field found = range.find(id);
        if (found != null) {
          return found.value();
        }
      }
    }
    throw new SqlException(SqlState.UNDEFINED_COLUMN, "column " + id.column() + " does not exist");
  }

  Expr wholeRow(Expression written, Range range) {
    binding.slots().note(found -> found.wholeRow(written, range));
    return CompositeBinder.wholeRow(range, binding);
  }

  Expr column(Expression.ColumnName written) {
    List<String> parts = written.parts();
    int position = written.position();
    if (clause == Clause.DEFAULT) {
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "cannot use column reference in DEFAULT expression")
          .at(position);
    }
    String name = parts.getLast();
    Range named = parts.size() == 1 ? null : range(parts.subList(0, parts.size() - 1), position);
    Field column = named == null ? visible(name, position) : named.find(name, position);
    if (column != null) {
      binding.slots().note(found -> found.column(written, column));
      return column.value();
    }
    Range whole = named == null ? findRange(parts, position) : null;
    if (whole != null) {
      return wholeRow(written, whole);
    }
    if (Definition.SYSTEM_COLUMNS.contains(name)) {
      if (name.equals(RowVersions.NAME)) {
        binding.wantVersions();
      }
      throw SqlException.unsupported("system column " + name).at(position);
    }
    Expr call =
        parts.size() == 1
            ? null
            : CallBinder.asField(
                name, new Expression.Star(parts.subList(0, parts.size() - 1), position), this);
    if (call != null) {
      binding.slots().note(found -> found.call(written, requireNonNull(named)));
      return call;
    }
    for (Scope level = this; level != null; level = level.parent) {
      for (Range range : level.ranges) {
        Relation relation = range.wholeRow().relation();
        if (relation != null
            && (parts.size() == 1 || parts.get(parts.size() - 2).equals(range.name()))
            && MissingRelations.lacks(relation, name)) {
          throw SqlException.unsupported("the column " + relation.name() + "." + name).at(position);
        }
      }
    }
    String shown = parts.size() == 1 ? '"' + name + '"' : parts.get(parts.size() - 2) + "." + name;
    throw new SqlException(SqlState.UNDEFINED_COLUMN, "column " + shown + " does not exist")
        .at(position);
  }

  /** Whether a name means a column or a whole row here. */
  boolean has(Expression.ColumnName name) {
    List<String> parts = name.parts();
    if (parts.size() == 1) {
      return visible(parts.getFirst(), name.position()) != null
          || findRange(parts, name.position()) != null;
    }
    Range range = findRange(parts.subList(0, parts.size() - 1), name.position());
    return range != null && range.find(parts.getLast(), name.position()) != null;
  }

  /** The range whose whole row the expression names, if it does. */
  @Nullable Range wholeRange(Expression expression) {
    return switch (expression) {
      case Expression.ColumnName(var parts, int position)
          when parts.size() == 1 && visible(parts.getFirst(), position) == null ->
          findRange(parts, position);
      case Expression.Star(var qualifier, int position) when !qualifier.isEmpty() ->
          findRange(qualifier, position);
      default -> null;
    };
  }

  private @Nullable Field visible(String name, int position) {
    for (Scope level = this; level != null; level = level.parent) {
      Field found = level.local(name, position);
      if (level.lacksSystemColumn(name, found)) {
        return null;
      }
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /**
   * Whether PostgreSQL would find a system column at this level that Turntable does not have. The
   * name must then not pass for that of another table, here or further out.
   */
  private boolean lacksSystemColumn(String name, @Nullable Field found) {
    return Definition.SYSTEM_COLUMNS.contains(name)
        && ranges.stream()
            .anyMatch(
                range -> range.bare() && range.hasSystemColumns() && range.find(name, 0) == null)
        && (found == null || ranges.stream().noneMatch(range -> range.fields().contains(found)));
  }

  /** The column of this level that has a bare name. */
  @Nullable Field local(String name, int position) {
    Field found = null;
    for (Range range : ranges) {
      Field value = range.bare() ? range.find(name, position) : null;
      if (value != null) {
        if (found != null) {
          throw Range.ambiguous(name, position);
        }
        found = value;
      }
    }
    return found;
  }

  Range range(List<String> qualifier, int position) {
    Range range = findRange(qualifier, position);
    if (range != null) {
      return range;
    }
    throw new SqlException(
            SqlState.UNDEFINED_TABLE,
            "missing FROM-clause entry for table \"" + qualifier.getLast() + '"')
        .at(position);
  }

  private @Nullable Range findRange(List<String> qualifier, int position) {
    for (Scope level = this; level != null; level = level.parent) {
      Range found = null;
      for (Range range : level.ranges) {
        if (qualifier.getLast().equals(range.name())
            && (qualifier.size() == 1 || qualifier.getFirst().equals(range.schema()))) {
          if (found != null) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_ALIAS,
                    "table reference \"" + range.name() + "\" is ambiguous")
                .at(position);
          }
          found = range;
        }
      }
      if (found != null) {

        return found;
      }
    }
    return null;
  }
}
