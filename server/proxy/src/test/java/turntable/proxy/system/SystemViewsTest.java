package turntable.proxy.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.kernel.DataSource;
import turntable.kernel.Planner;
import turntable.kernel.PreparedQuery;
import turntable.kernel.Resources;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.metadata.Entries;
import turntable.metadata.Rights;
import turntable.net.Transport;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.statistics.Statistics;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.IndexShape;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Drivers' catalog queries must cost the same however many tables there are. */
class SystemViewsTest {
  private static final int TABLES = 3000;
  private static final long ROLE = 20_000;
  private static final long SCHEMA = 20_001;
  private static final Entries ENTRIES = entries();

  private final SystemViews views =
      new SystemViews(new LocalCatalog(), stub(Dispatcher.class, Map.of()));
  private final Namespace namespace =
      new Namespace() {
        @Override
        public Relation find(String schema, String name) {
          return views.find(schema, name);
        }

        @Override
        public List<String> searchPath() {
          return List.of("pg_catalog", "shop");
        }
      };
  private final SessionInfo session =
      stub(
          SessionInfo.class,
          Map.of(
              "statistics",
              new Statistics(
                  stub(Transport.class, Map.of()),
                  stub(Statistics.Peers.class, Map.of("ask", List.of()))),
              "cursors",
              List.of(),
              "preparedStatements",
              List.of(),
              "rights",
              new Rights(ENTRIES, ROLE),
              "entries",
              ENTRIES,
              "namespace",
              namespace,
              "currentUser",
              ENTRIES.byId(ROLE),
              "database",
              "test",
              "allowed",
              true,
              "isWithheld",
              false));
  private int rowsRead;

  private record Context(
      ZoneId timeZone,
      long transactionTime,
      long statementTime,
      SystemViews views,
      SessionInfo session)
      implements Environment {
    @Override
    public <T> T service(Class<T> type) {
      return views.service(type, session);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        SELECT c.relname, d.description FROM pg_namespace n, pg_class c
        LEFT JOIN pg_description d ON c.oid = d.objoid AND d.objsubid = 0 AND d.classoid = 'pg_class'::regclass
        WHERE c.relnamespace = n.oid AND n.nspname LIKE 'shop' AND c.relname LIKE 'sales\\_17' AND c.relkind = 'r'\
        """,
        """
        SELECT a.attname FROM pg_namespace n JOIN pg_class c ON c.relnamespace = n.oid JOIN pg_attribute a ON a.attrelid = c.oid
        JOIN pg_type t ON a.atttypid = t.oid LEFT JOIN pg_attrdef f ON a.attrelid = f.adrelid AND a.attnum = f.adnum
        LEFT JOIN pg_description d ON c.oid = d.objoid AND a.attnum = d.objsubid LEFT JOIN pg_class k ON k.oid = d.classoid AND k.relname = 'pg_class'
        WHERE c.relkind IN ('r', 'v') AND a.attnum > 0 AND NOT a.attisdropped AND n.nspname LIKE 'shop' AND c.relname LIKE 'sales_17' AND a.attname LIKE '%'\
        """,
        """
        SELECT a.attname, k.conname FROM pg_constraint k JOIN pg_class c ON k.conrelid = c.oid JOIN pg_namespace n ON c.relnamespace = n.oid
        JOIN pg_attribute a ON a.attrelid = c.oid WHERE a.attnum > 0 AND k.contype = 'p' AND n.nspname = 'shop' AND c.relname = 'sales_17'\
        """,
        """
        SELECT x.relname FROM pg_index i JOIN pg_class x ON x.oid = i.indexrelid JOIN pg_class c ON c.oid = i.indrelid
        WHERE i.indisprimary AND c.relname = 'sales_17'\
        """,
        "SELECT c.oid FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relname ~ '^(sales_17)$' AND pg_table_is_visible(c.oid)",
        "SELECT (SELECT count(*) FROM pg_attrdef d WHERE d.adrelid = a.attrelid) FROM pg_attribute a WHERE a.attrelid = 'sales_17'::regclass AND a.attnum > 0",
        "SELECT column_name FROM information_schema.columns WHERE table_schema = 'shop' AND table_name = 'sales_17'"
      })
  void readsFewRowsToDescribeOneTable(String sql) {
    assertThat(query(sql)).hasSize(1);
    assertThat(rowsRead).isLessThan(2 * Types.all().size());
  }

  /** Each table has an index named after it, and an index also finds its table. */
  @ParameterizedTest
  @CsvSource({
    "sales_17, 1",
    "sales\\_17, 1",
    "s_les_1_, 10",
    "sales\\_299%, 22",
    "sales_17_key, 2",
    "_, 0",
    "%, 6000"
  })
  void visitsOnlyTheNamesThatFitAPattern(String pattern, int visited) {
    Seek seek =
        new Seek(
            new Directory(session, ENTRIES, new Layouts()),
            Map.of(
                Seek.Key.SCHEMA_ID,
                new Restriction.OneOf(0, List.of(SCHEMA)),
                Seek.Key.NAME,
                new Restriction.Range(1, null, true, null, true, pattern)));
    assertThat(seek.relations()).hasSize(visited);
  }

  @Test
  void everyRelationOfPostgresCanBeReadWhole() {
    List<Object[]> names =
        query(
            "SELECT c.oid::regclass::text FROM pg_class c WHERE c.oid < 15000 AND c.relname NOT IN ('pg_settings', 'pg_stat_activity')");
    assertThat(names)
        .hasSizeGreaterThan(50)
        .allSatisfy(name -> assertThat(query("SELECT count(t) FROM " + name[0] + " t")).hasSize(1));
  }

  private List<Object[]> query(String sql) {
    BoundStatement bound =
        Binder.bind(
            (turntable.sql.syntax.Statement.Plannable) Parser.parseStatement(sql),
            namespace,
            List.of());
    IntFunction<DataSource> sources =
        slot -> counting(views.open(bound.relations().get(slot), session));
    PreparedQuery query =
        Planner.prepare(
            ((Program.Read<Plan>) bound.program()).query(),
            bound.sources(),
            slot -> sources.apply(slot).estimatedRows(),
            Resources.serial());
    return Batches.rows(
        query.open(sources, List.of(), new Context(ZoneOffset.UTC, 0, 0, views, session)));
  }

  private DataSource counting(DataSource source) {
    return new DataSource() {
      @Override
      public long estimatedRows() {
        return source.estimatedRows();
      }

      @Override
      public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
        List<Batch> batches = Batches.drain(source.scan(fields, restrictions, 1).getFirst());
        batches.forEach(batch -> rowsRead += batch.size());
        return List.of(Batches.stream(batches));
      }
    };
  }

  private static Entries entries() {
    List<EntryChange> changes = new ArrayList<>();
    changes.add(
        create(
            Entry.Space.ROLE,
            0,
            "clerk",
            ROLE,
            Entry.Kind.ROLE,
            new StoredObject.Role(true, true, null, -1, List.of(), Map.of())));
    changes.add(
        create(
            Entry.Space.SCHEMA,
            0,
            "shop",
            SCHEMA,
            Entry.Kind.SCHEMA,
            new StoredObject.Schema(Access.ownedBy(ROLE), null)));
    Definition.TableColumn column =
        new Definition.TableColumn(
            1,
            "id",
            SqlType.INT8,
            true,
            StoredTree.of(Parser.parseExpression("0")),
            Definition.Identity.NONE,
            null);
    for (int i = 0; i < TABLES; i++) {
      long id = SCHEMA + 1 + 2L * i;
      String name = "sales_" + i;
      Definition table =
          new Definition.Table(
              List.of(column),
              new Definition.Key(name + "_key", List.of(1)),
              List.of(),
              List.of(),
              2);
      changes.add(
          create(
              Entry.Space.RELATION,
              SCHEMA,
              name,
              id,
              Entry.Kind.TABLE,
              new StoredObject.Rel(table, Access.ownedBy(ROLE), Map.of(0, "Sales"), List.of())));
      changes.add(
          create(
              Entry.Space.RELATION,
              SCHEMA,
              name + "_key",
              id + 1,
              Entry.Kind.INDEX,
              new StoredObject.Index(
                  id,
                  StoredObject.IndexKind.PRIMARY_KEY,
                  IndexShape.ofColumns(List.of("id")).map(_ -> ColumnId.own(1)),
                  List.of("id"))));
    }
    return Entries.EMPTY.with(changes);
  }

  private static EntryChange create(
      Entry.Space space, long parent, String name, long id, Entry.Kind kind, StoredObject object) {
    return new EntryChange.Create(
        new Entry(new Entry.Name(space, parent, name), id, kind, 0, object.toBytes()),
        turntable.catalog.api.Engine.A);
  }

  private static <T> T stub(Class<T> type, Map<String, Object> answers) {
    return type.cast(
        java.lang.reflect.Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                method.getName().equals("setting")
                    ? (arguments[0].equals("intervalstyle") ? "postgres" : "UTC")
                    : answers.get(method.getName())));
  }
}
