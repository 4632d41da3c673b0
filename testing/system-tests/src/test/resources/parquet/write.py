"""Writes this folder's files with pyarrow 25. All but _brotli.parquet have the same rows."""

import datetime
import decimal
import pathlib

import pyarrow as pa
import pyarrow.parquet as pq

ROWS = range(150)
START = datetime.datetime(2026, 3, 1, tzinfo=datetime.UTC)


def column(value, kind):
    return pa.array([None if i % 7 == 3 else value(i) for i in ROWS], kind)


def moment(i):
    return START + datetime.timedelta(days=-400 * i, microseconds=1001 * i)


TABLE = pa.table(
    {
        "id": pa.array(ROWS, pa.int64()),
        "small": column(lambda i: i - 70, pa.int8()),
        "large": column(lambda i: 2**64 - 1 - i, pa.uint64()),
        "flag": column(lambda i: i % 3 == 0, pa.bool_()),
        "ratio": column(lambda i: i / 8, pa.float64()),
        "single": column(lambda i: i / 4, pa.float32()),
        "price": column(lambda i: decimal.Decimal(i * 101 - 5000) / 100, pa.decimal128(12, 2)),
        "Buyer Name": column(lambda i: "é" * (i % 4) + str(i % 11), pa.string()),
        "ts": column(moment, pa.timestamp("us", "UTC")),
        "day": column(lambda i: moment(i).date(), pa.date32()),
        "tags": column(lambda i: [None if n == 1 else n for n in range(i % 4)], pa.list_(pa.int32())),
        "doc": column(
            lambda i: {"a": i, "b": [{"c": str(n)} for n in range(i % 3)]},
            pa.struct([("a", pa.int32()), ("b", pa.list_(pa.struct([("c", pa.string())])))]),
        ),
    }
)
SMALL_PAGES = {"data_page_size": 100, "write_batch_size": 20, "row_group_size": 100}
DELTAS = {
    "id": "DELTA_BINARY_PACKED",
    "small": "DELTA_BINARY_PACKED",
    "flag": "RLE",
    "ratio": "BYTE_STREAM_SPLIT",
    "single": "BYTE_STREAM_SPLIT",
    "price": "BYTE_STREAM_SPLIT",
    "ts": "BYTE_STREAM_SPLIT",
    "Buyer Name": "DELTA_BYTE_ARRAY",
    "doc.b.list.element.c": "DELTA_LENGTH_BYTE_ARRAY",
}
WAYS = {
    "default": {},
    "spark": {
        "use_deprecated_int96_timestamps": True,
        "store_decimal_as_integer": True,
        "write_page_checksum": True,
        "compression": "gzip",
        "version": "1.0",
    },
    "plain": {"use_dictionary": False, "compression": "none", **SMALL_PAGES},
    "outgrown": {"dictionary_pagesize_limit": 50, "compression": "lz4", **SMALL_PAGES},
    "second": {"data_page_version": "2.0", "compression": "zstd", **SMALL_PAGES},
    "deltas": {"data_page_version": "2.0", "use_dictionary": False, "column_encoding": DELTAS},
}

HERE = pathlib.Path(__file__).parent
for name, options in WAYS.items():
    (HERE / f"way={name}").mkdir(exist_ok=True)
    pq.write_table(TABLE, HERE / f"way={name}" / "0.parquet", store_schema=False, **options)
pq.write_table(TABLE.select(["id"]), HERE / "_brotli.parquet", compression="brotli")
