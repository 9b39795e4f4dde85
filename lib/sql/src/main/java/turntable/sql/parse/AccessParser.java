package turntable.sql.parse;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.AccessChange;
import turntable.sql.syntax.AccessChange.AlterRole;
import turntable.sql.syntax.AccessChange.CreateRole;
import turntable.sql.syntax.AccessChange.DropRole;
import turntable.sql.syntax.AccessChange.Grant;
import turntable.sql.syntax.AccessChange.GrantRole;
import turntable.sql.syntax.AccessChange.Scope;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.Statement.Option;

/** Roles and privileges. Each entry point starts after its statement's first word. */
final class AccessParser {
  private static final Set<String> FLAGS =
      Keywords.words("superuser createdb createrole inherit login replication bypassrls");

  private AccessParser() {}

  static CreateRole createRole(Tokens in) {
    boolean user = in.next().is("user");
    String name = in.name();
    List<Option> options = options(in);
    if (user) {
      options.addFirst(new Option("login", List.of()));
    }
    return new CreateRole(name, options);
  }

  static Statement alterRole(Tokens in) {
    in.next();
    in.refuse("ALTER ROLE ALL", "all");
    String name = in.role();
    in.refuse("ALTER GROUP", "add", "drop");
    in.refuse("renaming a role", "rename");
    in.refuse("ALTER ROLE IN DATABASE", "in");
    if (in.at("set") || in.at("reset")) {
      return AlterParser.setting(
          in, (setting, values) -> new AccessChange.AlterRoleSetting(name, setting, values));
    }
    return new AlterRole(name, options(in));
  }

  static Statement reassign(Tokens in) {
    in.expect("owned", "by");
    List<String> roles = in.list(Tokens::role);
    in.expect("to");
    return new SchemaChange.ReassignOwned(roles, in.role());
  }

  static DropRole dropRole(Tokens in) {
    in.next();
    boolean ifExists = SchemaParser.ifExists(in);
    return new DropRole(in.list(AccessParser::droppedRole), ifExists);
  }

  private static String droppedRole(Tokens in) {
    if (in.peek().text().equals("public") || Tokens.OWN_ROLE.contains(in.peek().symbol())) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "cannot use special role specifier in DROP ROLE");
    }
    return in.name();
  }

  private static List<Option> options(Tokens in) {
    in.accept("with");
    List<Option> options = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    while (!in.atStatementEnd()) {
      options.add(option(in));
      if (!seen.add(options.getLast().name().replaceFirst("^no", ""))) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
      }
    }
    return options;
  }

  private static Option option(Tokens in) {
    if (in.accept("password") || in.accept("encrypted", "password")) {
      return new Option("password", in.accept("null") ? List.of() : List.of(in.string()));
    }
    if (in.accept("connection", "limit")) {
      return new Option("connection limit", List.of(Long.toString(in.signedInteger())));
    }
    if (in.accept("valid", "until")) {
      return new Option("valid until", List.of(in.string()));
    }
    if (in.accept("in", "role") || in.accept("in", "group")) {
      return new Option("in role", in.list(Tokens::role));
    }
    in.refuse("this role option", "role", "admin", "user", "sysid", "unencrypted");
    String word = in.peek().symbol();
    if (!FLAGS.contains(word.startsWith("no") ? word.substring(2) : word)) {
      throw in.unexpected();
    }
    return new Option(in.next().text(), List.of());
  }

  static AccessChange grant(Tokens in, boolean revoke) {
    if (in.peek(1).is("option")) {
      throw in.unsupported("GRANT OPTION");
    }
    List<String> granted = in.list(Tokens::label);
    if (granted.equals(List.of("all"))) {
      in.accept("privileges");
    }
    in.refuse("a privilege on a column", "(");
    if (!in.accept("on")) {
      in.expect(revoke ? "from" : "to");
      List<String> members = in.list(AccessParser::grantee);
      in.refuse("ADMIN OPTION", "with");
      if (in.accept("granted", "by")) {
        in.role(); // PostgreSQL only notes who granted a membership.
      }
      if (revoke) {
        SchemaParser.cascade(in);
      }
      return new GrantRole(revoke, granted, members);
    }
    for (RoutineChange.Kind kind : EnumSet.complementOf(EnumSet.of(RoutineChange.Kind.AGGREGATE))) {
      String word = kind.name().toLowerCase(Locale.ROOT);
      boolean all = in.accept("all", word + "s", "in", "schema");
      if (all
          || (!in.peek(1).is("to")
              && !in.peek(1).is("from")
              && in.peek(1).isLabel()
              && in.accept(word))) {
        List<QualifiedName> schemas = all ? in.list(Tokens::bareName) : List.of();
        List<RoutineChange.Target> routines =
            all ? List.of() : in.list(t -> RoutineParser.target(t, kind));
        return new AccessChange.GrantOnRoutines(
            new Grant(revoke, granted, Scope.ROUTINES, schemas, grantees(in, revoke)),
            kind,
            routines);
      }
    }
    Scope scope = scope(in);
    boolean ofRelations = scope == Scope.TABLE || scope == Scope.SEQUENCE;
    return new Grant(
        revoke,
        granted,
        scope,
        in.list(ofRelations ? Tokens::qualifiedName : Tokens::bareName),
        grantees(in, revoke));
  }

  static AccessChange defaults(Tokens in) {
    List<String> roles = List.of();
    List<QualifiedName> schemas = List.of();
    while (!in.at("grant") && !in.at("revoke")) {
      if (schemas.isEmpty() && in.accept("in", "schema")) {
        schemas = in.list(Tokens::bareName);
      } else if (roles.isEmpty() && (in.accept("for", "role") || in.accept("for", "user"))) {
        roles = in.list(Tokens::role);
      } else {
        throw in.unexpected();
      }
    }
    boolean revoke = in.next().is("revoke");
    in.refuse("GRANT OPTION", "grant");
    List<String> granted = in.list(Tokens::label);
    if (granted.equals(List.of("all"))) {
      in.accept("privileges");
    }
    in.expect("on");
    in.refuse("a privilege on this kind of object", "types");
    Scope scope =
        switch (in.expectAny("tables", "sequences", "schemas", "functions", "routines")) {
          case "tables" -> Scope.TABLE;
          case "sequences" -> Scope.SEQUENCE;
          case "schemas" -> Scope.SCHEMA;
          default -> Scope.ROUTINES;
        };
    return new AccessChange.GrantByDefault(
        roles, new Grant(revoke, granted, scope, schemas, grantees(in, revoke)));
  }

  private static Scope scope(Tokens in) {
    if (in.accept("all", "tables", "in", "schema")) {
      return Scope.ALL_TABLES_IN_SCHEMA;
    }
    if (in.accept("all", "sequences", "in", "schema")) {
      return Scope.ALL_SEQUENCES_IN_SCHEMA;
    }
    if (!in.at("all") && !in.peek(1).isName()) {
      return Scope.TABLE;
    }
    String word = in.acceptAny("table", "sequence", "schema", "database");
    if (word.isEmpty()) {
      throw in.unsupported("a privilege on this kind of object");
    }
    return Scope.valueOf(word.toUpperCase(Locale.ROOT));
  }

  private static List<String> grantees(Tokens in, boolean revoke) {
    in.expect(revoke ? "from" : "to");
    List<String> grantees = in.list(AccessParser::grantee);
    in.refuse("GRANT OPTION", "with");
    in.refuse("GRANTED BY for a right", "granted");
    if (revoke) {
      SchemaParser.cascade(in);
    }
    return grantees;
  }

  private static String grantee(Tokens in) {
    in.accept("group");
    return in.role();
  }
}
