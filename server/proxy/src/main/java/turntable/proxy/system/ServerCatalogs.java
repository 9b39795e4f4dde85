package turntable.proxy.system;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;
import turntable.metadata.Rights;
import turntable.proxy.settings.Kind;
import turntable.proxy.settings.Settings;
import turntable.proxy.spi.Activity;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.schema.EventTrigger;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.Types;

/** The catalogs of roles, the database, settings and sessions. */
final class ServerCatalogs {
  private static final int UTF8_ENCODING = 6;

  private static final RoleInfo SYSTEM_ROLE =
      new RoleInfo(
          Directory.SYSTEM_ROLE,
          Directory.SYSTEM_ROLE_NAME,
          new StoredObject.Role(false, false, null, -1, List.of(), Map.of()));

  private record RoleInfo(long id, String name, StoredObject.Role role) {}

  private record Membership(long group, long member) {}

  private ServerCatalogs() {}

  /** Another role's session has no state. */
  private static Function<Activity, @Nullable Object> ifShown(Function<Activity, Object> column) {
    return session -> session.state().isEmpty() ? null : column.apply(session);
  }

  static void register(BiConsumer<String, Contents<?>> add) {
    add.accept(
        "pg_roles",
        roleColumns(
                new Contents<>(
                    Contents.FEW, seek -> Stream.concat(Stream.of(SYSTEM_ROLE), roles(seek))))
            .with("rolconfig", ServerCatalogs::configuration)
            .constant("rolpassword", "********"));
    add.accept(
        "pg_authid",
        roleColumns(new Contents<>(Contents.FEW, ServerCatalogs::rolesWithSecrets))
            .with("rolpassword", r -> r.role().verifier()));
    add.accept(
        "pg_event_trigger",
        new Contents<>(Contents.FEW, seek -> seek.directory().entries().eventTriggers().stream())
            .with("oid", EventTrigger::id)
            .with("evtname", EventTrigger::name)
            .constant("evtevent", EventTrigger.EVENT)
            .with("evtowner", EventTrigger::owner)
            .with("evtfoid", EventTrigger::functionId)
            .with("evtenabled", t -> t.enabled().charAt(0))
            .with("evttags", t -> t.tags().isEmpty() ? null : t.tags()));
    add.accept("pg_default_acl", DefaultAcl.contents());
    add.accept(
        "pg_user",
        new Contents<>(Contents.FEW, seek -> roles(seek).filter(r -> r.role().login()))
            .with("usesysid", RoleInfo::id)
            .with("usename", RoleInfo::name)
            .with("usesuper usebypassrls", r -> r.role().administrator())
            .with("useconfig", ServerCatalogs::configuration)
            .constant("usecreatedb userepl", false)
            .constant("passwd", "********"));
    add.accept(
        "pg_db_role_setting",
        new Contents<>(Contents.FEW, ServerCatalogs::storedSettings)
            .with("setdatabase", StoredSettings::database)
            .with("setrole", StoredSettings::role)
            .with("setconfig", stored -> listed(stored.values())));
    add.accept(
        "pg_auth_members",
        new Contents<>(
                Contents.FEW,
                seek ->
                    roles(seek)
                        .flatMap(r ->
                            r.role().memberOf().stream()
                                .map(group -> new Membership(group, r.id()))))
            .with("roleid", Membership::group)
            .with("member", Membership::member)
            .constant("grantor", Directory.SYSTEM_ROLE));
    add.accept(
        "pg_database",
        new Contents<>(Contents.FEW, seek -> DatabaseInfo.all(seek.directory()))
            .with("oid", DatabaseInfo::oid)
            .with("datname", DatabaseInfo::name)
            .with("datdba", DatabaseInfo::owner)
            .with("datistemplate", database -> DatabaseRights.TEMPLATE.equals(database.name()))
            .with("datacl", DatabaseInfo::acl)
            .constant("encoding", UTF8_ENCODING)
            .constant("datlocprovider", 'c')
            .constant("datallowconn", true)
            .constant("datconnlimit", -1)
            .constant("dattablespace", TypeCatalogs.TABLESPACE)
            .constant("datcollate datctype", "C"));
    add.accept(
        "pg_settings",
        new Contents<>(Contents.FEW, seek -> seek.directory().session().settings().stream())
            .with("name", SessionInfo.Setting::name)
            .with("setting", s -> Kind.of(s.name()).inUnits(s.value()))
            .with("boot_val", s -> Kind.of(s.name()).inUnits(s.builtIn()))
            .with("reset_val", s -> Kind.of(s.name()).inUnits(s.afterReset()))
            .with("vartype", ofKind(Kind::type))
            .with("unit", ofKind(Kind::unit))
            .with("context", ofKind(Kind::context))
            .with("min_val", ofKind(Kind::min))
            .with("max_val", ofKind(Kind::max))
            .with("enumvals", ofKind(Kind::choices))
            .with("short_desc", SessionInfo.Setting::description)
            .with("source", SessionInfo.Setting::source)
            .constant("pending_restart", false));
    add.accept(
        "pg_stat_activity",
        new Contents<>(Contents.PER_SCHEMA, seek -> seek.directory().session().activity().stream())
            .with("datid", a -> DatabaseInfo.oidOf(a.databaseId()))
            .with(
                "datname",
                (a, directory) ->
                    DatabaseInfo.find(DatabaseInfo.oidOf(a.databaseId()), directory)
                        .map(DatabaseInfo::name)
                        .orElse(null))
            .with("pid", Activity::processId)
            .with("usesysid", Activity::userId)
            .with("usename", Activity::user)
            .with("application_name", Activity::application)
            .with("client_addr", ifShown(Activity::clientAddress))
            .with("client_port", ifShown(Activity::clientPort))
            .with("backend_start", a -> timeOrNull(a.sessionStart()))
            .with("xact_start", a -> timeOrNull(a.transactionStart()))
            .with("query_start", a -> timeOrNull(a.statementStart()))
            .with("state_change", a -> timeOrNull(a.stateChange()))
            .with(
                "wait_event_type",
                a ->
                    a.state().startsWith("idle")
                        ? "Client"
                        : a.awaitedLock() != null ? "Lock" : null)
            .with("wait_event", a -> a.state().startsWith("idle") ? "ClientRead" : a.awaitedLock())
            .with("state", ifShown(Activity::state))
            .with("query", Activity::query)
            .with("backend_type", ifShown(_ -> "client backend")));
    add.accept(
        "pg_prepared_statements",
        new Contents<>(
                Contents.PER_SCHEMA,
                seek -> seek.directory().session().preparedStatements().stream())
            .with("name", SessionInfo.PreparedInfo::name)
            .with("statement", SessionInfo.PreparedInfo::text)
            .with("prepare_time", SessionInfo.PreparedInfo::time)
            .with("from_sql", SessionInfo.PreparedInfo::fromSql)
            .with(
                "parameter_types",
                prepared ->
                    prepared.parameters().stream().map(type -> (long) Types.oid(type)).toList()));
    add.accept(
        "pg_cursors",
        new Contents<>(Contents.PER_SCHEMA, seek -> seek.directory().session().cursors().stream())
            .with("name", SessionInfo.CursorInfo::name)
            .with("statement", SessionInfo.CursorInfo::text)
            .with("is_holdable", SessionInfo.CursorInfo::holdable)
            .with("is_binary", SessionInfo.CursorInfo::binary)
            .with("is_scrollable", SessionInfo.CursorInfo::scrollable));
  }

  private static Contents.Getter<SessionInfo.Setting> ofKind(Function<Kind, Object> fact) {
    return (setting, _) -> {
      Object value = fact.apply(Kind.of(setting.name()));
      return value.equals("") || value.equals(List.of()) ? null : value;
    };
  }

  private static Stream<RoleInfo> rolesWithSecrets(Seek seek) {
    if (!seek.directory().rights().administrator()) {
      throw Rights.denied("permission denied for table pg_authid");
    }
    return roles(seek);
  }

  private static Stream<RoleInfo> roles(Seek seek) {
    return seek.directory()
        .entries()
        .ofKind(Entry.Kind.ROLE)
        .map(item -> new RoleInfo(item.id(), item.name(), item.role()));
  }

  private static @Nullable List<String> configuration(RoleInfo role) {
    return listed(role.role().settings());
  }

  private record StoredSettings(long database, long role, Map<String, String> values) {}

  private static Stream<StoredSettings> storedSettings(Seek seek) {
    Entries entries = seek.directory().entries();
    return Stream.concat(
            DatabaseInfo.all(seek.directory())
                .map(each ->
                    new StoredSettings(
                        each.oid(), 0, DatabaseRights.settings(entries.in(each.id())))),
            roles(seek).map(each -> new StoredSettings(0, each.id(), each.role().settings())))
        .filter(stored -> !stored.values().isEmpty());
  }

  private static @Nullable List<String> listed(Map<String, String> settings) {
    return settings.isEmpty()
        ? null
        : settings.entrySet().stream()
            .map(setting -> Settings.displayName(setting.getKey()) + "=" + setting.getValue())
            .sorted(String.CASE_INSENSITIVE_ORDER)
            .toList();
  }

  private static @Nullable Long timeOrNull(long micros) {
    return micros == 0 ? null : Long.valueOf(micros);
  }

  private static Contents<RoleInfo> roleColumns(Contents<RoleInfo> roles) {
    return roles
        .with("oid", RoleInfo::id)
        .with("rolname", RoleInfo::name)
        .with("rolsuper rolcreaterole rolbypassrls", r -> r.role().administrator())
        .with("rolcanlogin", r -> r.role().login())
        .with("rolconnlimit", r -> r.role().connectionLimit())
        .constant("rolinherit", true)
        .constant("rolcreatedb rolreplication", false);
  }
}
