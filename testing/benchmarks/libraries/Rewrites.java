import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.jdbc.JavaTypeFactoryImpl;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.rel2sql.RelToSqlConverter;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.schema.SchemaPlus;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.dialect.SparkSqlDialect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.apache.calcite.tools.Frameworks;
import turntable.rewrite.Rewriter;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;

interface Rewrite {
  Object of(String sql) throws Exception;
}

/** Keeps the compiler from dropping a rewrite as unused. */
volatile Object last;

/** Arguments: SCHEMA_FILE QUERY_FILE. Times parsing, resolving and printing each query as Spark SQL. */
void main(String[] arguments) throws Exception {
  Map<String, Relation> tables = new HashMap<>();
  SchemaPlus schema = Frameworks.createRootSchema(false);
  for (var statement : Parser.parse(Files.readString(Path.of(arguments[0])))) {
    var create = (SchemaChange.CreateTable) statement.tree();
    String name = create.header().name().name();
    List<Definition.TableColumn> columns = columns(create);
    var key = new Definition.Key(name + "_pkey", List.of(1));
    var table = new Definition.Table(columns, key, List.of(), List.of(), columns.size() + 1);
    tables.put(name, new Relation(tables.size() + 1, "public", name, table));
    schema.add(name, calciteTable(columns));
  }
  String[] queries = Files.readString(Path.of(arguments[1])).strip().split(";");
  time("turntable", queries, turntable(tables));
  time("calcite", queries, calcite(schema));
}

List<Definition.TableColumn> columns(SchemaChange.CreateTable create) {
  List<Definition.TableColumn> columns = new ArrayList<>();
  for (var column : create.columns()) {
    columns.add(
        new Definition.TableColumn(
            columns.size() + 1, column.name(), Binder.resolveType(column.type()),
            columns.isEmpty(), null, Definition.Identity.NONE, null));
  }
  return columns;
}

AbstractTable calciteTable(List<Definition.TableColumn> columns) {
  return new AbstractTable() {
    @Override
    public RelDataType getRowType(RelDataTypeFactory types) {
      RelDataTypeFactory.Builder row = types.builder();
      for (var column : columns) {
        switch (column.type().kind()) {
          case INT4 -> row.add(column.name(), SqlTypeName.INTEGER);
          case INT8 -> row.add(column.name(), SqlTypeName.BIGINT);
          case NUMERIC -> row.add(column.name(), SqlTypeName.DECIMAL, 15, 2);
          case DATE -> row.add(column.name(), SqlTypeName.DATE);
          default -> row.add(column.name(), SqlTypeName.VARCHAR);
        }
        row.nullable(true);
      }
      return row.build();
    }
  };
}

Rewrite turntable(Map<String, Relation> tables) {
  Namespace namespace =
      new Namespace() {
        @Override
        public Relation find(String schema, String name) {
          return schema.equals("public") ? tables.get(name) : null;
        }

        @Override
        public List<String> searchPath() {
          return List.of("pg_catalog", "public");
        }
      };
  return sql ->
      Rewriter.rewrite(
          Binder.bind((Statement.Plannable) Parser.parseStatement(sql), namespace, List.of()),
          ZoneOffset.UTC);
}

/** Keeps all that can be kept between statements, which Calcite's simpler Planner does not. */
Rewrite calcite(SchemaPlus schema) {
  var types = new JavaTypeFactoryImpl();
  var catalog =
      new CalciteCatalogReader(CalciteSchema.from(schema), List.of(), types, CalciteConnectionConfig.DEFAULT);
  var parsing = SqlParser.config().withUnquotedCasing(Casing.TO_LOWER);
  var validating = SqlValidator.Config.DEFAULT.withIdentifierExpansion(true).withConformance(SqlConformanceEnum.LENIENT);
  var cluster = RelOptCluster.create(new HepPlanner(HepProgram.builder().build()), new RexBuilder(types));
  return sql -> {
    cluster.invalidateMetadataQuery();
    var validator = SqlValidatorUtil.newValidator(SqlStdOperatorTable.instance(), catalog, types, validating);
    var converter =
        new SqlToRelConverter(
            null, validator, catalog, cluster, StandardConvertletTable.INSTANCE, SqlToRelConverter.config());
    var plan = converter.convertQuery(SqlParser.create(sql, parsing).parseQuery(), true, true).project();
    return new RelToSqlConverter(SparkSqlDialect.DEFAULT)
        .visitRoot(plan).asStatement().toSqlString(SparkSqlDialect.DEFAULT).getSql();
  };
}

void time(String name, String[] queries, Rewrite rewrite) throws Exception {
  StringBuilder line = new StringBuilder(name + ", us each:");
  for (String query : queries) {
    microsEach(rewrite, query, Duration.ofSeconds(8));
    line.append(" %.0f".formatted(microsEach(rewrite, query, Duration.ofSeconds(2))));
  }
  IO.println(line);
}

double microsEach(Rewrite rewrite, String query, Duration period) throws Exception {
  long from = System.nanoTime();
  int count = 0;
  for (; System.nanoTime() - from < period.toNanos(); count++) {
    last = rewrite.of(query);
  }
  return (System.nanoTime() - from) / 1e3 / count;
}
