"""What the scripts on archives and Parquet files share: a small writer of Parquet, and MinIO."""
import contextlib, hashlib, hmac, http.client, os, socket, struct, time
from pathlib import Path

from rig import HOST, until, varint

CONTROL = bool(os.environ.get("CONTROL"))
KEY, SECRET = "somekey", "somesecret"


def unsigned(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + unsigned(number >> 7)


class Long(int):
    """Thrift's i64. A plain int is its i32."""


def thrift(value):
    """Returns the type and the bytes, in the compact protocol. A struct is {field number: value}."""
    if isinstance(value, int):
        return 6 if isinstance(value, Long) else 5, varint(value)
    if isinstance(value, (str, bytes)):
        data = value.encode() if isinstance(value, str) else value
        return 8, unsigned(len(data)) + data
    if isinstance(value, list):
        items = [thrift(item) for item in value]
        head = bytes([min(len(items), 15) << 4 | items[0][0]]) + (unsigned(len(items)) if len(items) >= 15 else b"")
        return 9, head + b"".join(data for _, data in items)
    out, last = [], 0
    for number, (kind, data) in sorted((number, thrift(field)) for number, field in value.items()):
        out.append(bytes([number - last << 4 | kind]) + data)
        last = number
    return 12, b"".join(out) + b"\0"


def parquet(path, *groups, codec=0, pack=lambda page: page):
    """Writes a plain file, with statistics. A group is {column: values}, which are all int or all str. A column `ts` holds microseconds."""
    body, written = bytearray(b"PAR1"), []
    kinds = {name: 6 if isinstance(values[0], str) else 2 for name, values in groups[0].items()}
    for group in groups:
        chunks, start = [], len(body)
        for name, values in group.items():
            texts = kinds[name] == 6
            page = b"".join(struct.pack("<i", len(v.encode())) + v.encode() for v in values) if texts else struct.pack(f"<{len(values)}q", *values)
            packed, at = pack(page), len(body)
            header = thrift({1: 0, 2: len(page), 3: len(packed), 5: {1: len(values), 2: 0, 3: 3, 4: 3}})[1]
            body += header + packed
            bounds = {} if texts else {5: struct.pack("<q", max(values)), 6: struct.pack("<q", min(values))}
            chunks.append({2: Long(at), 3: {1: kinds[name], 2: [0, 3], 3: [name], 4: codec, 5: Long(len(values)), 6: Long(len(header) + len(page)),
                                            7: Long(len(header) + len(packed)), 9: Long(at), 12: {3: Long(0), **bounds}}})
        written.append({1: chunks, 2: Long(len(body) - start), 3: Long(len(values))})
    schema = [{4: "schema", 5: len(kinds)}] + [{1: kind, 3: 0, 4: name, **({6: 0} if kind == 6 else {6: 10} if name == "ts" else {})} for name, kind in kinds.items()]
    footer = thrift({1: 1, 2: schema, 3: Long(sum(group[3] for group in written)), 4: written, 6: "a script", 7: [{1: {}}] * len(kinds)})[1]
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = path.with_name("." + path.name)
    draft.write_bytes(body + footer + struct.pack("<i", len(footer)) + b"PAR1")
    draft.rename(path)


def files_source(name, columns, folder, **options):
    url = folder if isinstance(folder, str) else f"file://{folder}/"
    options = {"connector": "files", "format": "parquet", "url": url, **options}
    return f"CREATE SOURCE {name} ({columns}) WITH (" + ", ".join(f"{key} = '{value}'" for key, value in options.items()) + ")"


def refused(sql, *statements):
    """Runs them, and returns the first refusal with 55000, or None."""
    for statement in statements:
        if error := sql.refusal(statement):
            if error.code != "55000":
                raise error
            return error


def expect(sql, query, rows, seconds=30):
    """A step of the set-up."""
    if not until(lambda: sql.read(query) == rows, seconds):
        raise OSError(f"{query} gives {sql.read(query)}, and not {rows}")


def await_archive(sql, source, ends, seconds=90):
    """Waits until each partition is archived up to its end."""
    query = f"SELECT next_offset FROM tidemark.archive_offsets WHERE source = '{source}' ORDER BY partition_id"
    expect(sql, query, [str(end) for end in ends], seconds)


def start_minio(rig, *buckets):
    """Returns its port and its process."""
    port = next(rig.spare_ports)
    for bucket in buckets:
        (rig.folder / "s3" / bucket).mkdir(parents=True)
    return port, run_minio(rig, port)


def run_minio(rig, port):
    process = rig.spawn("minio", [Path.home() / ".cache/tidemark/s3/bin/minio", "server", rig.folder / "s3", "--address", f"{HOST}:{port}"],
                        env={**os.environ, "MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_BROWSER": "off", "MINIO_UPDATE": "off"})

    def is_ready():
        with contextlib.suppress(OSError), socket.create_connection((HOST, port), timeout=5) as sock:
            sock.sendall(b"GET /minio/health/cluster HTTP/1.0\r\nHost: localhost\r\n\r\n")
            return b" 200 " in sock.recv(100)

    if not until(is_ready, 60):
        raise OSError("MinIO does not start")
    return process


def s3_options(port, prefix=""):
    return {f"{prefix}endpoint": f"http://{HOST}:{port}", f"{prefix}access_key_id": KEY, f"{prefix}secret_access_key": SECRET}


def s3_send(method, port, path, data=b""):
    """Sends a request for /BUCKET/KEY."""
    now, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(data).hexdigest()
    headers = {"host": f"{HOST}:{port}", "x-amz-content-sha256": digest, "x-amz-date": now}
    scope, key = f"{now[:8]}/us-east-1/s3/aws4_request", ("AWS4" + SECRET).encode()
    request = "\n".join([method, path, "", *(f"{name}:{value}" for name, value in headers.items()), "", ";".join(headers), digest])
    for part in *scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}":
        key = hmac.digest(key, part.encode(), "sha256")
    headers["Authorization"] = f"AWS4-HMAC-SHA256 Credential={KEY}/{scope}, SignedHeaders={';'.join(headers)}, Signature={key.hex()}"
    server = http.client.HTTPConnection(HOST, port, timeout=60)
    server.request(method, path, data, headers)
    if (answer := server.getresponse()).status >= 300:
        raise OSError(f"MinIO refuses {path}: {answer.read()}")
