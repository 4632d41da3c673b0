"""What the scripts on sinks share: a read_committed consumer, and a few short cuts."""
import gzip, struct, time
from rig import string, until, varint_at


def records(producer, topic, partition=0, offset=0):
    """Returns a partition's committed records as (epoch, key, value), as a read_committed consumer sees them."""
    name, out = string(topic), []
    while True:
        answer = producer.call(1, 4, struct.pack(">iiiibi", -1, 0, 0, 32 << 20, 1, 1) + name + struct.pack(">iiqi", 1, partition, offset, 32 << 20))
        code, _, stable, count = struct.unpack_from(">hqqi", answer, 12 + len(name) + 4)
        if code in (3, 6):
            time.sleep(0.2)
            continue
        if code:
            raise OSError(f"the broker refuses a fetch: error {code}")
        at = 38 + len(name)
        pending = sorted((struct.unpack_from(">qq", answer, at + 16 * i)[::-1] for i in range(max(count, 0))))
        data, at, aborting = answer[at + 16 * max(count, 0) + 4:], 0, set()
        while at + 61 <= len(data):
            base, size, _, _, _, attributes, last, _, _, writer, _, _, count = struct.unpack_from(">qiibIhiqqqhii", data, at)
            if at + 12 + size > len(data):
                break
            body, at = data[at + 61:at + 12 + size], at + 12 + size
            while pending and pending[0][0] <= base + last:
                aborting.add(pending.pop(0)[1])
            offset = base + last + 1
            if attributes & 32:
                aborting.discard(writer)
            elif not (attributes & 16 and writer in aborting):
                body, p = gzip.decompress(body) if attributes & 7 == 1 else body, 0
                for _ in range(count):
                    p = varint_at(body, varint_at(body, varint_at(body, p)[1] + 1)[1])[1]
                    key, p = sized_at(body, p)
                    value, p = sized_at(body, p)
                    headers, p = varint_at(body, p)
                    epoch = None
                    for _ in range(headers):
                        epoch, p = sized_at(body, sized_at(body, p)[1])
                    out.append((epoch and int(epoch), key, value))
        if offset >= stable or not data:
            return out


def sized_at(data, at):
    size, at = varint_at(data, at)
    return (None, at) if size < 0 else (data[at:at + size], at + size)


def upserted(found):
    """Applies records by their keys' bytes, as compaction and Kafka Streams do."""
    rows = {}
    for _, key, value in found:
        rows[key] = value
    return {key: value for key, value in rows.items() if value is not None}


def sink(rig, name, relation, **options):
    """Returns the statement that makes a sink to the topic of the same name."""
    options = {"connector": "kafka", "brokers": rig.brokers, "topic": name, "format": "json", "envelope": "upsert", **options}
    return f"CREATE SINK {name} FROM {relation} WITH (" + ", ".join(f"{key} = '{value}'" for key, value in options.items()) + ")"


def status(session, name):
    return session.read(f"SELECT state, sent_epoch, backlog_bytes, error FROM tidemark.sinks WHERE name = '{name}'")[0]


def drained(session, name, seconds=40):
    """Waits until a sink has sent all that is committed by now, and says whether it has."""
    epoch = int(session.read("SELECT current_epoch()")[0])
    return until(lambda: int(status(session, name).split(" | ")[1]) >= epoch, seconds)
