#!/usr/bin/env python3
"""sum.py FOLDER: sums up the measured seconds of a run of run.py. Times are milliseconds."""
import bisect, glob, json, re, sys, traceback
from collections import Counter, defaultdict
from statistics import mean

folder = sys.argv[1]
rows = [(f[0], file, int(f[1]), *map(int, f[2:])) for file in glob.glob(folder + '/*.trace')
        for f in (line.split() for line in open(file) if line.endswith('\n'))]
ticks = {r[3]: r[5] for r in rows if r[0] == 'tick'}
T0, T1 = ticks[0], ticks[max(ticks)]
lag = {r[3]: r[4] for r in rows if r[0] == 'lag'}
# A row is kind, node, thread, epoch, detail, then time, CPU time and queued time at its start and end.
rows = sorted((r for r in rows if T0 - 2e9 < r[5] < T1 + 2e9), key=lambda r: r[5])
of, kinds = defaultdict(list), defaultdict(list)
for r in rows:
    of[r[0], r[3]].append(r)
    kinds[r[0]].append(r)
close = {r[3]: r[5] for r in kinds['close']}
epochs = [e for e in close if T0 <= close[e] < T1 - 3e8]
nodes = sorted({r[1] for r in kinds['barrier']})
stages = sorted(k for k in kinds if k.startswith('stage'))
def q(v, p): v = sorted(v); return v[min(len(v) - 1, max(0, -int(-p * len(v) // 1) - 1))]
def ms(*v): return '/'.join(f'{x / 1e6:.2f}' if abs(x) < 3e6 else f'{x / 1e6:.1f}' for x in v)
def at(r): return r[8] if len(r) > 8 else r[5]
def on(kind, e, n, detail=None): return [at(r) for r in of[kind, e] if r[1] == n and detail in (None, r[4])]
# The leader applies a commit twice, first to its draft of the state.
def first(kind, e, n): return (max if kind == 'commit' else min)(next(t for k in range(9) if (t := on(kind, e + k, n))))
def firsts(kind, e): return [first(kind, e, n) for n in nodes if any(on(kind, e + k, n) for k in range(9))]
def seen(e): return next(t for k in range(9) if (t := of['seen', e + k]))[0][5]
def shares(c): return ' '.join(f'{k} {100 * v / sum(c.values()):.0f}' for k, v in c.most_common() if v > sum(c.values()) / 250)
total = {e: seen(e) - close[e] for e in epochs}
slow = [e for e in epochs if total[e] >= q(total.values(), .9)]
usual = [e for e in epochs if e not in slow]
def part(f):
    try: f()
    except Exception: print(traceback.format_exc()[-300:])

@part
def bench():
    for line in open(folder + '/bench.txt'):
        if re.match('machine|events|freshness|latency|cpu|disk|audit|result', line): print(re.sub(' +', ' ', line.strip())[:110])
    lengths = [close[e] - close[e - 1] for e in epochs]
    print(len(nodes), 'nodes', len({r[1:3] for r in kinds['flush']}), 'lanes', len(epochs), 'epochs; p50/90/99: length',
          ms(*(q(lengths, p) for p in (.5, .9, .99))), 'to seen', ms(*(q(total.values(), p) for p in (.5, .9, .99))),
          'oldest unread at barrier', ms(*(q([lag[e] * 1e6 - total[e] for e in epochs if e in lag], p) for p in (.5, .9, .99))),
          'delta MB', round(mean(sum(r[4] for r in of['ship', e]) for e in epochs) / 1e6, 2))

@part
def phases():
    print('PHASE units half/90/last: median epoch | slowest tenth')
    units = {k: lambda e, k=k: [at(r) for r in of[k, e]] for k in ['barrier', 'flush']}
    units['exchange'] = lambda e: [r[5] for r in of['begin', e] if r[4] == 1]
    units.update({k: lambda e, k=k: [at(r) for r in of[k, e]] for k in [*stages, 'seal', 'apply']})
    units.update({k: lambda e, k=k: firsts(k, e) for k in ['durable', 'propose', 'commit', 'heard', 'served']})
    units['seen'] = lambda e: [seen(e)]
    for k, f in units.items():
        v = {e: u for e in epochs if (u := f(e))}
        if v: print(k, q(map(len, v.values()), .5), ' | '.join(
            ms(*(q([q(v[e], p) - close[e] for e in es if e in v] or [0], .5) for p in (.5, .9, 1))) for es in (epochs, slow)))

def chain(e, n):
    """Cuts a node's time from the barrier to visibility into pieces that follow each other."""
    out, now = [], close[e]
    def to(name, t):
        nonlocal now
        if t > now: out.append((name, now, t)); now = t
    to('msg-barrier', first('barrier', e, n))
    to('run0', max(on('end', e, n, 0)))
    for s in sorted(r[4] for r in of['begin', e] if r[1] == n):
        begin = on('begin', e, n, s)[0]
        if s == 1: to('prev-epoch', min(begin, max(on('end', e - 1, n))))
        to(f'peers{s}', min(begin, max([r[5] for r in of['end', e] if r[1] != n and r[4] < s and r[5] < begin] or [0])))
        to(f'msg{s}', begin)
        to(f'run{s}', on('end', e, n, s)[0])
    got = max(on('got', e, n))
    to('peers-seal', min(got, max(r[5] for r in of['ship', e] if r[1] != n)))
    to('msg-deltas', got)
    to('apply', first('whole', e, n))
    to('disk', first('durable', e, n))
    proposed = of['propose', e][0][5]
    to('peers-disk', min(proposed, max(firsts('durable', e))))
    to('msg-report', proposed)
    to('raft', min(firsts('commit', e)))
    to('notes', min(seen(e), first('heard', e, n)))
    to('poll', seen(e))
    return out

lanes = defaultdict(list)
for r in rows:
    if r[0] in ('read', 'flush', 'seal', 'apply', *stages): lanes[r[1], r[2]].append(r)
def lane_time(n, a, b, c):
    """Adds what a node's lanes did between two instants, as the mean over its lanes."""
    own = [v for k, v in lanes.items() if k[0] == n]
    for v in own:
        i, used = max(1, bisect.bisect(v, a, key=lambda r: r[5]) - 1), 0
        while i < len(v) and v[i - 1][8] < b:
            r, p = v[i], v[i - 1]
            cpu, queued = r[6] - p[9], r[7] - p[10]
            for name, s, t, cpu, queued in (('other', max(p[8], r[5] - cpu - queued), r[5], cpu, queued),
                                            (r[0][:5].replace('flush', 'read'), r[5], r[8], r[9] - r[6], r[10] - r[7])):
                f = max(0, min(t, b) - max(s, a)) / max(1, t - s)
                c[name] += f * cpu / len(own); c['NOCPU'] += f * queued / len(own); used += f * (cpu + queued)
            i += 1
        c['ASLEEP'] += (b - a - used) / len(own)

@part
def chains():
    print('CHAIN mean ms, usual/slowest tenth')
    sums, doing = [Counter(), Counter()], defaultdict(Counter)
    for e in epochs:
        for n in nodes:
            for name, a, b in chain(e, n):
                sums[e in slow][name] += (b - a) / len(nodes) / len(slow if e in slow else usual)
                if e not in slow and name.startswith(('run', 'apply', 'peers1', 'peers2')): lane_time(n, a, b, doing[name])
            if e in slow: lane_time(n, close[e], q(map(at, of['apply', e]), .9), doing['slow to 90% applied'])
            else: lane_time(n, close[e], q(map(at, of['apply', e]), .9), doing['usual to 90% applied'])
    print('; '.join(f'{k} {ms(sums[0][k], sums[1][k])}' for k in {**sums[0], **sums[1]}))
    print('LANES %')
    for n in nodes: lane_time(n, T0, T1, doing['always'])
    for k, c in doing.items(): print(k + ':', shares(c))

@part
def last():
    print('LAST mean cpu/queued/wall of all; of the last; commonest last shard, node')
    for k in [*stages, 'seal', 'apply']:
        every = [r for e in epochs for r in of[k, e]]
        ends = [max(of[k, e], key=at) for e in epochs if of[k, e]]
        print(k, *(ms(*(mean(r[i + 3] - r[i] for r in v) for i in (6, 7, 5))) for v in (every, ends)),
              *(f'{100 * Counter(r[i] for r in ends).most_common(1)[0][1] // len(ends)}%' for i in (4, 1)))
    a, b = Counter(), Counter()
    for e in epochs:
        order = sorted(nodes, key=lambda n: max(on('end', e, n, 1)))
        for c, n in ((a, order[0]), (b, order[-1])):
            s, t = on('begin', e, n, 1)[0], on('end', e, n, 1)[0]
            c['start'] += s - close[e]; lane_time(n, s, t, c)
    for name, c in (('first', a), ('last', b)): print(name, 'node of stage1:', *(f'{k} {ms(v / len(epochs))}' for k, v in sorted(c.items())))
    for k in ('logwrite', 'fsync'):
        v = [r for r in kinds[k] if T0 < r[5] < T1]
        print(k, len(v), 'p50/90/99/max', ms(*(q([r[8] - r[5] for r in v], p) for p in (.5, .9, .99, 1))),
              'mean cpu/queued/wall', ms(*(mean(r[i + 3] - r[i] for r in v) for i in (6, 7, 5))))

samples = [s for s in map(json.loads, open(folder + '/threads')) if T0 <= s[0] <= T1]
steps = []
for (s, a), (t, b) in zip(samples, samples[1:]):
    c = Counter()
    for tid, (name, cpu, queued) in b.items():
        old = a.get(tid, (name, cpu, queued))
        c[name] += cpu - old[1]; c[name + '?'] += queued - old[2]
    steps.append((s, t, c))
def cores(spans):
    c, length = Counter(), 0
    for a, b in spans:
        for s, t, used in steps:
            if (f := min(t, b) - max(s, a)) > 0:
                length += f
                for k, v in used.items(): c[k] += v * f / (t - s)
    return Counter({k: v / length for k, v in c.items()})
def busy(c): return f'{sum(v for k, v in c.items() if k[-1] != "?"):.2f}'

@part
def threads():
    every, worst = cores([(T0, T1)]), cores([(close[e], seen(e)) for e in slow])
    print('THREADS cores, queued, cores in slow epochs', busy(every), busy(worst))
    print('; '.join(f'{k} {v:.2f} {every[k + "?"]:.2f} {worst[k]:.2f}' for k, v in every.most_common() if k[-1] != '?' and max(v, worst[k]) > .012))

@part
def queries():
    asks, serves = ({n: [r[5] for r in kinds[k] if r[1] == n] for n in nodes} for k in ('ask', 'served'))
    v = []
    for r in kinds['query']:
        if T0 < r[5] < T1:
            asked = min(r[4], asks[r[1]][min(len(asks[r[1]]) - 1, bisect.bisect(asks[r[1]], r[5]))])
            served = max(asked, serves[r[1]][bisect.bisect(serves[r[1]], r[4]) - 1])
            v.append((r[8] - r[5], asked - r[5], served - asked, r[4] - served, r[8] - r[4], r[9] - r[6], r[10] - r[7], r[5]))
    c = [(r[7] - r[5], r[6] - r[5], r[7] - r[6], r[5]) for r in kinds['client'] if T0 < r[5] < T1]
    print('rounds/s a node', round(sum(T0 < t < T1 for n in nodes for t in asks[n]) / len(nodes) / (T1 - T0) * 1e9))
    for name, v in (('GATEWAY all/till round/round/wake/read/loop cpu/loop queued', v), ('CLIENT all/unsent/sent', c)):
        v.sort(); n = len(v)
        print(name, n, 'p50/90/99', ms(*(q([x[0] for x in v], p) for p in (.5, .9, .99))))
        for label, w in (('to90', v[:n * 9 // 10]), ('top1', v[n * 99 // 100:])):
            print(label, ms(*(mean(x[i] for x in w) for i in range(len(w[0]) - 1))))
    top = v[n * 99 // 100:]
    worst = cores([(x[-1], x[-1] + x[0]) for x in top])
    print('cores at top1', busy(worst), *(f'{k} {x:.2f}' for k, x in worst.most_common(12)))
    print('top1 by second', Counter(int((x[-1] - T0) / 1e9) for x in top).most_common(5), 'of', len(top))
