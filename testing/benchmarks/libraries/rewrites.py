"""Times SQLGlot from PostgreSQL to Spark SQL, with types resolved: rewrites.py SCHEMA_FILE QUERY_FILE"""

import pathlib
import sys
import timeit

import sqlglot
from sqlglot import exp
from sqlglot.optimizer.annotate_types import annotate_types
from sqlglot.optimizer.qualify import qualify
from sqlglot.schema import MappingSchema

tables, queries = (pathlib.Path(name).read_text() for name in sys.argv[1:])
schema = MappingSchema(
    {
        create.find(exp.Table).name: {column.name: column.kind for column in create.find_all(exp.ColumnDef)}
        for create in sqlglot.parse(tables, "postgres")
    },
    dialect="postgres",
)


def untyped(sql):
    return sqlglot.transpile(sql, "postgres", "spark")


def typed(sql):
    tree = qualify(sqlglot.parse_one(sql, "postgres"), schema=schema, dialect="postgres")
    return annotate_types(tree, schema).sql("spark")


for rewrite in untyped, typed:
    seconds = [min(timeit.repeat(lambda: rewrite(sql), number=50)) / 50 for sql in queries.split(";")[:-1]]
    print(f"sqlglot {sqlglot.__version__} {rewrite.__name__}, us each:", *(round(each * 1e6) for each in seconds))
