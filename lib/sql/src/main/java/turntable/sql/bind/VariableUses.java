package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.parse.RoutineForms;
import turntable.sql.parse.TokenEdits;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Namespace;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Spelling;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Turns a routine's statement into an ordinary one, with a parameter for each variable that it
 * names. Only the binder can tell a variable from a column, so the statement is bound to find out.
 */
public final class VariableUses {
  private static final ScopedValue<VariableUses> CURRENT = ScopedValue.newInstance();

  /**
   * The ordinary statement.
   *
   * @param parameters the variable behind each parameter of {@code text}
   * @param premises all that was learnt of the variables. The text holds while they stay so.
   */
  public record Rewritten(
      String text,
      List<List<String>> parameters,
      List<SqlType> types,
      Map<List<String>, Variables.Found> premises) {}

  private final Variables variables;
  private final Map<List<String>, Variables.Found> premises = new HashMap<>();
  private final List<List<String>> parameters = new ArrayList<>();

  /** By position in the text. */
  private final Map<Integer, List<String>> uses = new TreeMap<>();

  /** By position, what takes the place of each transition table's name. */
  private final Map<Integer, String> tables = new HashMap<>();

  private VariableUses(Variables variables) {
    this.variables = variables;
  }

  /** {@code text} is one statement. One that has no query in it stays as it is. */
  public static Rewritten rewrite(String text, Variables variables, Namespace namespace) {
    VariableUses found = new VariableUses(variables);
    String rewritten = found.rewrite(text, namespace);
    return new Rewritten(
        rewritten,
        List.copyOf(found.parameters),
        found.parameters.stream().map(name -> requireNonNull(found.find(name)).type()).toList(),
        Map.copyOf(found.premises));
  }

  private String rewrite(String written, Namespace namespace) {
    Statement.Plannable first = queryIn(Parser.parseStatement(written));
    if (first == null) {
      return written;
    }
    String text = withoutStars(written, first);
    Statement.Plannable tree =
        text.equals(written) ? first : requireNonNull(queryIn(Parser.parseStatement(text)));
    var _ =
        ScopedValue.where(CURRENT, this)
            .call(() ->
                WriteSteps.areNeeded(tree, namespace, List.of())
                    ? WriteSteps.bind(tree, namespace, List.of())
                    : Binder.bindAsWritten(tree, namespace, List.of()));
    Set<String> labels =
        Nodes.all(Query.Item.class, tree)
            .filter(item -> item.alias() == null)
            .map(item -> SelectList.label(item.value()))
            .collect(Collectors.toSet());
    Map<Integer, String> edits = new HashMap<>(tables);
    // The star of TABLE has the position of that word, which no subquery may follow.
    Nodes.all(Expression.Star.class, tables.isEmpty() ? List.of() : tree)
        .filter(star ->
            star.qualifier().isEmpty()
                && star.position() > 0
                && text.charAt(text.offsetByCodePoints(0, star.position() - 1)) != '*')
        .forEach(star -> edits.put(star.position(), "SELECT * FROM"));
    uses.forEach((position, name) -> {
      String value = spell(name);
      edits.put(
          position,
          labels.contains(name.getLast())
              ? "(" + RoutineForms.form(name.getLast(), value) + ")"
              : value);
    });
    return TokenEdits.replaceNames(text, edits);
  }

  private static Statement.@Nullable Plannable queryIn(Statement statement) {
    return switch (statement) {
      case Statement.Plannable plannable -> plannable;
      case Statement.Declare declare -> declare.query().tree();
      case Statement.Explain explain -> queryIn(explain.statement().tree());
      case SchemaChange.CreateTableAs create -> create.query().tree();
      default -> null;
    };
  }

  /**
   * Spells out {@code record.*} as its fields where it is in a list, and elsewhere as the record.
   */
  private String withoutStars(String text, Statement.Plannable tree) {
    Set<Expression> listed =
        Stream.of(
                Nodes.all(Query.Item.class, tree).map(Query.Item::value),
                Nodes.all(Expression.RowOf.class, tree).flatMap(row -> row.fields().stream()),
                Nodes.all(Query.ValueRows.class, tree)
                    .flatMap(rows -> rows.rows().stream())
                    .flatMap(List::stream))
            .flatMap(each -> each)
            .filter(Expression.Star.class::isInstance)
            .collect(Collectors.toSet());
    Set<String> ranges =
        Nodes.all(FromItem.class, tree)
            .map(item ->
                item.alias() != null
                    ? item.alias().name()
                    : item instanceof FromItem.Named table ? table.name().name() : "")
            .collect(Collectors.toSet());
    Map<Integer, String> edits = new HashMap<>();
    for (Expression.Star star : Nodes.all(Expression.Star.class, tree).toList()) {
      List<String> name = star.qualifier();
      Variables.Found record = name.isEmpty() ? null : find(name);
      if (record != null
          && record.fields() != null
          && (!ranges.contains(name.getLast()) || beatsColumn(name))) {
        String whole = name.stream().map(Identifiers::quote).collect(Collectors.joining("."));
        edits.put(
            star.position(),
            listed.contains(star)
                ? record.fields().stream()
                    .map(field -> whole + "." + Identifiers.quote(field))
                    .collect(Collectors.joining(", "))
                : whole);
      }
    }
    return edits.isEmpty() ? text : TokenEdits.replaceNames(text, edits);
  }

  private String spell(List<String> name) {
    List<String> fields = looseFields(name);
    if (fields != null) {
      return "("
          + RoutineForms.form(
              name.getLast(),
              fields.stream()
                  .map(field -> Identifiers.quote(field) + " => " + spell(fieldOf(name, field)))
                  .collect(Collectors.joining(", ")))
          + ")";
    }
    return "$" + (indexOf(name) + 1);
  }

  private Expr value(List<String> name, Binding binding) {
    List<String> fields = looseFields(name);
    if (fields != null) {
      return binding.row(
          fields.stream()
              .map(field -> new Field(field, value(fieldOf(name, field), binding)))
              .toList(),
          SqlType.of(TypeKind.RECORD));
    }
    return new Expr.Parameter(indexOf(name), requireNonNull(find(name)).type());
  }

  /** The fields of a record whose type does not tell them. Each is a parameter of its own. */
  private @Nullable List<String> looseFields(List<String> name) {
    Variables.Found found = requireNonNull(find(name));
    List<String> fields = found.fields();
    return found.type().named() == null
            && fields != null
            && Set.copyOf(fields).size() == fields.size()
        ? fields
        : null;
  }

  private static List<String> fieldOf(List<String> record, String field) {
    return Stream.concat(record.stream(), Stream.of(field)).toList();
  }

  private int indexOf(List<String> name) {
    for (int i = 0; i < parameters.size(); i++) {
      if (variables.areSame(parameters.get(i), name)) {
        return i;
      }
    }
    parameters.add(name);
    return parameters.size() - 1;
  }

  private Variables.@Nullable Found find(List<String> name) {
    return premises.computeIfAbsent(name, variables::find);
  }

  private boolean beatsColumn(List<String> name) {
    if (variables.conflict() == Variables.Conflict.ERROR) {
      throw Range.ambiguous(String.join(".", name), 0)
          .with('D', "It could refer to either a PL/pgSQL variable or a table column.");
    }
    return variables.conflict() == Variables.Conflict.USE_VARIABLE;
  }

  static boolean areSought() {
    return CURRENT.isBound();
  }

  static Expr columnOrVariable(Expression.ColumnName name, Scope scope) {
    if (!isVariable(name.parts(), () -> scope.has(name), scope.binding())) {
      return scope.column(name);
    }
    CURRENT.get().uses.put(name.position(), name.parts());
    return CURRENT.get().value(name.parts(), scope.binding());
  }

  /** Throws if the name is both a variable's and a column's, and the routine prefers neither. */
  static boolean isVariable(List<String> name, BooleanSupplier isColumn, Binding binding) {
    if (!areSought() || binding.slots().inView()) {
      return false;
    }
    VariableUses found = CURRENT.get();
    Variables.Conflict rule = found.variables.conflict();
    return !(rule == Variables.Conflict.USE_COLUMN && isColumn.getAsBoolean())
        && found.find(name) != null
        && (rule == Variables.Conflict.USE_VARIABLE
            || !isColumn.getAsBoolean()
            || found.beatsColumn(name));
  }

  /** The rows of the transition table that a name means, if it means one. */
  static @Nullable FromItem transitionTable(FromItem.Named table, Binding binding) {
    QualifiedName name = table.name();
    if (!areSought() || binding.slots().inView() || name.schema() != null) {
      return null;
    }
    VariableUses found = CURRENT.get();
    Variables.Found all = found.find(List.of(Variables.TABLES));
    if (all == null || !requireNonNull(all.fields()).contains(name.name())) {
      return null;
    }
    List<String> rows = List.of(Variables.TABLES, name.name());
    // A bare function would be lateral, and run again for each row that it is joined to.
    found.tables.put(
        name.position(),
        "(SELECT * FROM pg_catalog.unnest("
            + found.spell(rows)
            + "))"
            + (table.alias() == null ? " AS " + Identifiers.quote(name.name()) : ""));
    return new FromItem.FunctionRows(
        List.of(
            Expression.FunctionCall.of("unnest", List.of(new Expression.ColumnName(rows, 0)), 0)),
        false,
        Objects.requireNonNullElse(table.alias(), new FromItem.Alias(name.name(), List.of())),
        List.of(),
        null);
  }

  static Expr byNumber(Expression.Placeholder parameter, Scope scope) {
    VariableUses found = CURRENT.get();
    List<String> name = List.of("$" + parameter.number());
    if (found.find(name) == null) {
      throw Parameters.undefined(parameter.number(), parameter.position());
    }
    found.uses.put(parameter.position(), name);
    return found.value(name, scope.binding());
  }

  /** The binder has taken one expression for another of the same spelling, and skips it. */
  static void noteSame(Expression skipped, Expression bound) {
    if (areSought()) {
      Map<Integer, List<String>> uses = CURRENT.get().uses;
      Iterator<Object> twins = Spelling.parts(skipped).iterator();
      for (Object part : Spelling.parts(bound)) {
        if (twins.next() instanceof Expression twin
            && part instanceof Expression known
            && uses.containsKey(known.position())) {
          uses.put(twin.position(), uses.get(known.position()));
        }
      }
    }
  }
}
