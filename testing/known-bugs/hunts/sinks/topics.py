"""What the hunts on sinks share."""
import json, threading, time
from rig import SqlError
from sinklib import records, upserted


def attempt(sql, text):
    began = time.monotonic()
    try:
        result = sql.query(text)
    except (SqlError, OSError) as error:
        result = error
    print(f"  {text[:110]} -> {result!r} ({time.monotonic() - began:.1f} s)", flush=True)
    return result


def line(row):
    return " | ".join("NULL" if value is None else str(value) for value in row.values())


def held(kafka, topic):
    return sorted(line(json.loads(value, parse_float=str)) for value in upserted(records(kafka, topic)).values())


def appended(kafka, topic):
    return sorted(line(json.loads(value, parse_float=str)) for _, _, value in records(kafka, topic))


def replayed(kafka, topic):
    """Returns the rows of a topic in Debezium's envelope, and the records whose `before` or epoch is amiss."""
    rows, epochs, faults = {}, {}, []
    for epoch, key, value in records(kafka, topic):
        change = json.loads(value, parse_float=str)
        if change["before"] != rows.get(key) or epoch <= epochs.get(key, -1):
            faults.append((epoch, epochs.get(key), rows.get(key), change))
        rows[key], epochs[key] = change["after"], epoch
    return sorted(line(row) for row in rows.values() if row), faults


def compare(name, topic, rows):
    rows = sorted(rows)
    print("holds:" if topic == rows else "BROKE:", name, len(topic), len(rows), sorted(set(topic) - set(rows))[:4], sorted(set(rows) - set(topic))[:4], flush=True)


def side_by_side(probes):
    def run(probe):
        try:
            probe()
        except Exception as error:
            print("FAILED:", probe.__name__, repr(error), flush=True)
    threads = [threading.Thread(target=run, args=[probe]) for probe in probes]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
