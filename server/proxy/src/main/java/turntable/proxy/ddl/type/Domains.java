package turntable.proxy.ddl.type;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Defaults;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.GeneratedNames;
import turntable.proxy.ddl.edit.UsedTypes;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.bind.Collations;
import turntable.sql.bind.RowExpression;
import turntable.sql.bind.SequenceCalls;
import turntable.sql.function.ScalarFunction;
import turntable.sql.parse.Identifiers;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.show.Definitions;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Sourced;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** The default and the constraints of a domain. */
public final class Domains {
  private final Editor editor;

  public Domains(Editor editor) {
    this.editor = editor;
  }

  public void create(SchemaChange.CreateDomain create) {
    new UserTypes(editor)
        .create(
            create.name(),
            named -> {
              SchemaChange.ColumnDefinition value = create.value();
              SqlType base =
                  Collations.checked(
                      Binder.resolveType(value.type(), editor.workspace().names()),
                      value.collation());
              if (Types.category(base.element()) == 'P' || base.kind() == TypeKind.UNKNOWN) {
                throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "\"" + Types.displayName(base) + "\" is not a valid base type for a domain");
              }
              if (base.named() instanceof NamedType.Domain && !base.isDomain()) {
                throw SqlException.unsupported("a domain over an array of a domain");
              }
              NamedType.Domain domain =
                  new NamedType.Domain(
                      named.entryId(),
                      named.schema(),
                      named.name(),
                      UsedTypes.storable(named.name(), base),
                      value.notNull(),
                      base.named() instanceof NamedType.Domain inner
                          ? inner.defaultExpression()
                          : null,
                      List.of(),
                      value.collation() == null ? base.collation() : value.collation());
              if (value.defaultValue() != null) {
                domain = withDefault(domain, value.defaultValue());
              }
              for (SchemaChange.Constraint constraint : value.constraints()) {
                if (((SchemaChange.CheckConstraint) constraint).noInherit()) {
                  throw new SqlException(
                      SqlState.FEATURE_NOT_SUPPORTED,
                      "CHECK constraints for domains cannot be marked NO INHERIT");
                }
                domain =
                    withCheck(domain, check(domain, (SchemaChange.CheckConstraint) constraint));
              }
              return domain;
            });
  }

  NamedType.Domain alter(Item type, NamedType.Domain domain, SchemaChange.Alteration alteration) {
    return switch (alteration) {
      case SchemaChange.SetDefault set ->
          set.value() == null ? domain.withDefault(null) : withDefault(domain, set.value());
      case SchemaChange.SetNotNull set -> {
        if (set.notNull() && !domain.notNull()) {
          requireAll(
              type,
              NamedType.Domain.VALUE + " IS NOT NULL",
              SqlState.NOT_NULL_VIOLATION,
              "null values");
        }
        yield domain.withNotNull(set.notNull());
      }
      case SchemaChange.AddConstraint(SchemaChange.CheckConstraint written) -> {
        if (written.notValid()) {
          throw SqlException.unsupported("a NOT VALID check of a domain");
        }
        Definition.Check check = check(domain, written);
        requireAll(
            type,
            Definitions.sql(
                check.expression().expression(), rowOf(domain), editor.workspace().names()),
            SqlState.CHECK_VIOLATION,
            "values that violate the new constraint");
        yield withCheck(domain, check);
      }
      case SchemaChange.AddConstraint _ ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "only NOT NULL and CHECK constraints are possible for domains");
      case SchemaChange.DropConstraint drop ->
          find(domain, drop.name()).isPresent()
                  || editor.skip(drop.ifExists(), missing(domain, drop.name()))
              ? without(domain, drop.name())
              : domain;
      case SchemaChange.RenameConstraint rename -> {
        Definition.Check old =
            find(domain, rename.name()).orElseThrow(() -> missing(domain, rename.name()));
        requireFree(domain, rename.newName());
        yield domain.withChecks(
            domain.checks().stream()
                .map(check -> check.equals(old) ? old.withName(rename.newName()) : check)
                .toList());
      }
      case SchemaChange.ValidateConstraint validate ->
          find(domain, validate.name())
              .map(_ -> domain)
              .orElseThrow(() -> missing(domain, validate.name()));
      default ->
          throw new SqlException(SqlState.WRONG_OBJECT_TYPE, domain.name() + " is not an enum");
    };
  }

  private NamedType.Domain withDefault(NamedType.Domain domain, Sourced<Expression> written) {
    StoredTree value = Defaults.stored(written, domain.asTable().columns().getFirst(), editor);
    if (SequenceCalls.drawnBy(value) != 0 || SequenceCalls.namesLate(written.tree())) {
      throw SqlException.unsupported("a domain's default that draws from a sequence");
    }
    return domain.withDefault(value == null ? null : withinBase(value, domain));
  }

  /** Its copies must be complete without any other entry. */
  private StoredTree withinBase(StoredTree tree, NamedType.Domain domain) {
    List<Long> own = domain.base().declared().stream().map(NamedType::entryId).toList();
    if (!UsedTypes.namedIn(tree, editor.entries())
        .allMatch(type ->
            type.named() instanceof NamedType.Row
                || own.contains(requireNonNull(type.named()).entryId()))) {
      throw SqlException.unsupported(
          "an enum or a domain, other than its base, in a domain's definition");
    }
    return tree;
  }

  private static Relation rowOf(NamedType.Domain domain) {
    return new Relation(0, domain.schema(), domain.name(), domain.asTable());
  }

  private Definition.Check check(NamedType.Domain domain, SchemaChange.CheckConstraint written) {
    Relation row = rowOf(domain);
    if (Exprs.any(
        RowExpression.of(written.condition().tree(), true, row, editor.workspace().names()).value(),
        node ->
            node instanceof Expr.Call call
                && call.function().volatility().compareTo(ScalarFunction.Volatility.STABLE) > 0)) {
      throw SqlException.unsupported("a domain's check that is volatile or reads the session");
    }
    StoredTree condition =
        withinBase(
            UsedTypes.withoutRowTypes(
                StoredTree.of(
                    editor.resolver().expression(written.condition().tree(), row, SqlType.BOOL)),
                "a domain's check"),
            domain);

    String name =
        written.name() != null
            ? written.name()
            : GeneratedNames.choose(
                domain.name(), List.of(), "check", taken -> find(domain, taken).isPresent());
    requireFree(domain, name);
    return new Definition.Check(name, condition);
  }

  /** Checks every stored value of the domain, under the locks of their tables. */
  private void requireAll(Item type, String condition, SqlState state, String others) {
    for (Item user : new TypeUsers(editor).of(type)) {
      for (Definition.TableColumn column :
          user.kind() == Entry.Kind.TABLE
              ? user.table().columns()
              : List.<Definition.TableColumn>of()) {
        if (column.type().declared().stream().noneMatch(each -> each.entryId() == type.id())) {
          continue;
        }
        if (!column.type().isDomain()) {
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cannot alter type \""
                  + type.name()
                  + "\" because column \""
                  + user.name()
                  + "."
                  + column.name()
                  + "\" uses it");
        }
        editor.workspace().lock(user);
        // The domain's owner needs no right on the tables that use it.
        if (!user.rel().options().contains(StoredObject.Rel.UNPOPULATED)
            && editor
                    .workspace()
                    .firstText(
                        List.of(user),
                        "SELECT 'found' FROM (SELECT %s AS value FROM %s) AS stored WHERE NOT (%s\n) LIMIT 1"
                            .formatted(
                                Identifiers.quote(column.name()),
                                editor.entries().sqlName(user),
                                condition))
                != null) {
          throw new SqlException(
              state,
              "column \""
                  + column.name()
                  + "\" of table \""
                  + user.name()
                  + "\" contains "
                  + others);
        }
      }
    }
  }

  private static Optional<Definition.Check> find(NamedType.Domain domain, String name) {
    return domain.checks().stream().filter(check -> check.name().equals(name)).findFirst();
  }

  private static void requireFree(NamedType.Domain domain, String name) {
    if (find(domain, name).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"" + name + "\" for domain \"" + domain.name() + "\" already exists");
    }
  }

  private static SqlException missing(NamedType.Domain domain, String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT,
        "constraint \"" + name + "\" of domain \"" + domain.name() + "\" does not exist");
  }

  private static NamedType.Domain withCheck(NamedType.Domain domain, Definition.Check check) {
    return domain.withChecks(Stream.concat(domain.checks().stream(), Stream.of(check)).toList());
  }

  private static NamedType.Domain without(NamedType.Domain domain, String name) {
    return domain.withChecks(
        domain.checks().stream().filter(check -> !check.name().equals(name)).toList());
  }
}
