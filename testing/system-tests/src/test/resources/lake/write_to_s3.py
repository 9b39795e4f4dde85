"""PyIceberg and PyArrow write the ids 0 to 299,999 to S3, as a table and as a folder. It prints where the table's metadata is."""
import os
import sys

endpoint, key_id, secret, scratch = sys.argv[1:]
assert endpoint.startswith("http://127.0.0.1:")
os.environ |= {"AWS_EC2_METADATA_DISABLED": "true", "PYICEBERG_HOME": scratch}

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog

ids = range(300_000)
rows = pa.table({"id": ids, "note": [f"note {i * i}" for i in ids], "region": [["a b+c", "100%", "ž"][i % 3] for i in ids]})
s3 = pyarrow.fs.S3FileSystem(access_key=key_id, secret_key=secret, region="us-east-1", endpoint_override=endpoint)
pq.write_to_dataset(rows, "tests/folder", partition_cols=["region"], filesystem=s3, write_page_index=True)
settings = {"endpoint": endpoint, "region": "us-east-1", "access-key-id": key_id, "secret-access-key": secret}
catalog = SqlCatalog(
    "local", uri=f"sqlite:///{scratch}/catalog.db", warehouse="s3://tests/lake", **{f"s3.{k}": v for k, v in settings.items()}
)
catalog.create_namespace("lake")
table = catalog.create_table("lake.t", rows.schema)
table.update_spec().add_identity("region").commit()
table.append(rows)
print(table.metadata_location)
