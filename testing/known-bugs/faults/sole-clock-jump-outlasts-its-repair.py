"""The only node starts again with its clock an hour ahead for 3 s, and now() is then refused for that hour. It needs libfaketime (Debian's `faketime`).

Right: now() is right again once the clock is. CONTROL=1 leaves the clock alone.
"""
import glob, os, time
from rig import Short, bar


def check(rig):
    def shift(seconds):
        (rig.folder / "next").write_text(f"{seconds:+d}\n")
        (rig.folder / "next").rename(rig.folder / "clock")

    shift(0)
    cluster = rig.cluster()
    cluster.environment = dict(
        os.environ, LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME_TIMESTAMP_FILE=str(rig.folder / "clock"),
        FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")
    cluster.up("--nodes", 1, "--shards", 4, "--no-warm-up").session().read("CREATE TABLE visits (id bigint)")
    cluster.down()
    shift(0 if os.environ.get("CONTROL") else 3600)
    sql = cluster.up("--no-warm-up").session()
    time.sleep(3)
    shift(0)
    time.sleep(5)
    if refusal := sql.refusal("SELECT now()"):
        raise Short(f"the clock is right, and yet: {refusal}")
    ahead = float(sql.read("SELECT extract(epoch FROM now())")[0]) - time.time()
    if ahead > 60:
        raise Short(f"now() is {ahead:.0f} s ahead of the clock")
    return "now() is right"


bar(check)
