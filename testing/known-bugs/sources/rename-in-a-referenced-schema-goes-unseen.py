#!/usr/bin/env python3
"""Bill refers to Money, which has a subject of its own. Money's field is renamed while Bill's subject fails or trails for 3 s. It is NULL for good.

Bill's own text is the same in both versions. Right: the source stops. CONTROL=1 has a registry without faults.
"""
import json, re, time
from decoderlib import CONTROL, SUBJECTS, Bench, Subjects, record
from rig import bar, framed, parts

BILL, MONEY, FAULTS = record("Bill", price="Money"), [record("Money", cents="long"), record("Money", amount="long")], {}


class Referring(Subjects):
    def answer(self, tag, path):
        if found := re.match(r"/subjects/money/versions/(\d)", path):
            return 200, {"id": 100 + int(found[1]), "version": int(found[1]), "schema": json.dumps(MONEY[int(found[1]) - 1])}
        fault = FAULTS.get(tag) if path.startswith("/subjects") else None
        if fault == "fails":
            return 500, {"error_code": 50001}
        status, body = super().answer(tag, path.replace("latest", "1") if fault else path)
        if isinstance(body, dict) and "schema" in body:
            body["references"] = [{"name": "Money", "subject": "money", "version": body["version"]}]
        return status, body[:1] if fault and isinstance(body, list) else body


def check(rig):
    bench = Bench(rig, Referring)

    def trial(name):
        SUBJECTS[name] = [BILL]
        bench.send(name, (1, framed(1, BILL, {"price": {"cents": 1}}, MONEY[0])))
        bench.create(name, "price jsonb", f"SELECT sum((price ->> 'cents')::int) FROM {name}")
        FAULTS[name], SUBJECTS[name] = not CONTROL and name, [BILL, BILL]
        bench.send(name, (2, framed(2, BILL, {"price": {"amount": 10}}, MONEY[1]))), time.sleep(3), FAULTS.clear(), time.sleep(3)
        return bench.stops_or_gives(name, ["11"])

    return parts({name: lambda name=name: trial(name) for name in ("fails", "trails")})


bar(check)
