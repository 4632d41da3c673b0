#!/usr/bin/env python3
"""A source on Redpanda begins within a transaction, and the broker loses an unread event. A front before Kafka imitates both.

Right: the source stops.
Wrong: the lost offset passes for the fence of that transaction.
"""
import contextlib
import re
import socket
import struct
import threading

from rig import HOST, Short, bar, batch, crc32c, exactly, string, until

FETCH, RECORDS_AT, TOPIC = b"\0\1", 68, string("orders")
METADATA, CLUSTER_ID = b"\0\3", re.compile(rb"\x17[\w-]{22}")


def start_front(rig, change):
    """Stands before the broker, and passes its answers through change(request, answer). Returns its address."""
    server, broker = socket.create_server((HOST, port := next(rig.spare_ports))), rig.base + 30
    address = lambda port: HOST.encode() + struct.pack(">i", port)
    receive = lambda sock: exactly(sock, struct.unpack(">i", exactly(sock, 4))[0])
    send = lambda sock, data: sock.sendall(struct.pack(">i", len(data)) + data)

    def serve():
        near = server.accept()[0]
        threading.Thread(target=serve, daemon=True).start()
        with contextlib.suppress(OSError), near, socket.create_connection((HOST, broker)) as far:
            while True:
                send(far, request := receive(near))
                send(near, change(request, receive(far).replace(address(broker), address(port))))

    threading.Thread(target=serve, daemon=True).start()
    return f"{HOST}:{port}"


def as_redpanda(request, answer):
    """Rewrites an answer to a fetch, in version 13 or later, of one partition with no aborted transactions."""
    if not request.startswith(FETCH) or len(answer) <= RECORDS_AT:
        return CLUSTER_ID.sub(b"\x17redpanda.0000000000000", answer) if request.startswith(METADATA) else answer
    at = next(i for i in range(RECORDS_AT, len(answer)) if answer[i] < 128) + 1
    end, batches = at - 1 + sum((byte & 127) << 7 * i for i, byte in enumerate(answer[RECORDS_AT:at])), []
    while at < end:
        batches.append(answer[at:(at := at + 12 + struct.unpack_from(">i", answer, at + 8)[0])])
    size = len(served := b"".join(packed for packed in batches if b"hidden" not in packed)) + 1
    return answer[:RECORDS_AT] + bytes([size & 127 | 128, size >> 7]) + served + answer[at:]


def begin(kafka, name, value):
    """Writes a fence and an event, and returns what commits them."""
    def insist(api, version, body, code_at):
        if done := until(lambda: (answer := kafka.call(api, version, string(name) + body)).startswith(b"\0\0", code_at) and answer, 30):
            return done
        raise OSError(f"the broker refuses request {api}")

    insist(10, 1, b"\1", 4)
    kafka.send("orders", None, b"hidden")
    producer, plain = insist(22, 0, struct.pack(">i", 60000), 4)[6:16], batch([(None, value)])
    insist(24, 0, producer + struct.pack(">i", 1) + TOPIC + struct.pack(">ii", 1, 0), 16 + len(TOPIC))
    checked = struct.pack(">h", 16) + plain[23:43] + producer + struct.pack(">i", 0) + plain[57:]
    packed = plain[:17] + struct.pack(">I", crc32c(checked)) + checked
    insist(0, 3, struct.pack(">hii", -1, 30000, 1) + TOPIC + struct.pack(">iii", 1, 0, len(packed)) + packed, 12 + len(TOPIC))
    return lambda: insist(26, 0, producer + b"\1", 4)


def check(rig):
    rig.start_broker()
    sql, kafka = rig.cluster().up("--nodes", 1).session(), rig.producer()
    kafka.create("orders")
    commit_first = begin(kafka, "first", b'{"amount":1}')
    sql.query(rig.source("orders", "amount integer", brokers=start_front(rig, as_redpanda), start_at="latest"))
    sql.query("CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM orders")
    commit_second = begin(kafka, "second", b'{"amount":10}')
    kafka.send("orders", b"hidden", b'{"amount":100}')
    commit_second()
    commit_first()
    if not until(lambda: sql.read("SELECT state FROM tidemark.sources") == ["stopped"], 10):
        raise Short(f"the view has {sql.read('TABLE total')} of 110, and the source runs")
    return sql.complaint("orders")


bar(check)
