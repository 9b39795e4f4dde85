"""Prints what SQLAlchemy and pandas learn about the shop schema."""
import pandas
import sqlalchemy

engine = sqlalchemy.create_engine("postgresql+psycopg2://")
inspector = sqlalchemy.inspect(engine)
print("shop" in inspector.get_schema_names())
print(sorted(inspector.get_view_names("shop")), sorted(inspector.get_sequence_names("shop")))
for table in sorted(inspector.get_table_names("shop")):
    for part in ("columns", "pk_constraint", "foreign_keys", "indexes", "unique_constraints", "table_comment"):
        print(table, part, getattr(inspector, "get_" + part)(table, "shop"))
    # SQLAlchemy asks for checks in no order.
    print(sorted(map(str, inspector.get_check_constraints(table, "shop"))))

print(pandas.read_sql_table("customers", engine, schema="shop").to_csv())
frame = pandas.DataFrame({"n": [1, 2], "x": [0.5, None], "day": pandas.to_datetime(["2024-01-01", None])})
for _ in range(2):
    frame.to_sql("frame", engine, schema="shop", if_exists="replace")
print(pandas.read_sql_table("frame", engine, schema="shop").sort_values("n").to_csv())
sqlalchemy.Table("frame", sqlalchemy.MetaData(schema="shop"), autoload_with=engine).drop(engine)
