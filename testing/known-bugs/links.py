"""Nodes whose links can be cut or delayed."""
import asyncio, contextlib, functools, itertools, multiprocessing, os, re, signal, subprocess, time
from rig import HOST, Session, SqlError, until

MOST, now = 26, time.monotonic


def network(ports, cut, delay):
    """Node i advertises ports[i] + 2, which leads to its own port. While cut[a * MOST + b], the connections that a opens to b stand still, as
    behind a firewall that drops their packets, and attempts to connect are lost. delay[...] is their latency in ms."""

    async def pump(source, target, link, data=None):
        queue = asyncio.Queue(1024)

        async def read(data):
            with contextlib.suppress(OSError):
                while data := data or await source.read(1 << 18):
                    data = await queue.put((now() + delay[link] / 1000, data))
            await queue.put((0, b""))

        reader = asyncio.create_task(read(data))
        try:
            while True:
                due, data = await queue.get()
                while cut[link] or now() < due:
                    await asyncio.sleep(0.02 if cut[link] else due - now())
                    data = b"" if cut[link] and reader.done() else data  # The sender has given this connection up.
                if not data:
                    return
                target.write(data)
                await target.drain()
        except OSError:
            pass
        finally:
            reader.cancel()

    async def serve(node, near_in, near_out):
        far_out = None
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            size = await near_in.readexactly(2)
            greeting = await near_in.readexactly(int.from_bytes(size, "big"))
            origin = int(re.findall(rb"node(\d\d)", greeting)[0])  # It names the caller first.
            if cut[origin * MOST + node]:
                await asyncio.sleep(0.9)  # The caller's own limit for an attempt.
            else:
                far_in, far_out = await asyncio.open_connection(HOST, ports[node] + 1)
                pumps = [asyncio.create_task(pump(near_in, far_out, origin * MOST + node, size + greeting)), asyncio.create_task(pump(far_in, near_out, origin * MOST + node))]
                await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
                [task.cancel() for task in pumps]
        [end.close() for end in (near_out, far_out) if end]

    async def listen():
        servers = [await asyncio.start_server(functools.partial(serve, node), HOST, ports[node] + 2) for node in range(MOST)]
        await servers[0].serve_forever()

    asyncio.run(listen())


class Nodes:
    """Processes node00, node01, ... with these roles and further options, each behind a proxy."""

    def __init__(self, rig, roles, options=lambda node: (), shards=24):
        self.rig, self.roles, self.options, self.shards, self.processes = rig, roles, options, shards, {}
        self.ports = [base + 3 * i for base in (rig.free_block(), rig.free_block()) for i in range(MOST // 2)]
        self.cuts, self.delays = multiprocessing.RawArray("b", MOST * MOST), multiprocessing.RawArray("i", MOST * MOST)
        proxy = multiprocessing.get_context("fork").Process(target=network, args=(self.ports, self.cuts, self.delays), daemon=True)
        proxy.start()
        rig.cleanups.append(proxy.kill)
        self.environment = dict(os.environ, TIDEMARK_BUILD=subprocess.check_output(["bin/tidemark", "build"], text=True).strip(), TIDEMARK_JAVA_OPTS="-XX:TieredStopAtLevel=1")

    def having(self, role):
        return [node for node, roles in enumerate(self.roles) if role in roles]

    def start(self, node, *more):
        port, first = self.ports[node], ",".join(f"node{i:02}={HOST}:{self.ports[i] + 2}" for i in self.having("coordinator"))
        self.processes[node] = self.rig.spawn(f"node{node:02}", [
            "bin/tidemark", "node", f"--name=node{node:02}", "--cluster-id=test", f"--data-dir={self.rig.folder}/node{node:02}", f"--coordinators={first}",
            f"--roles={self.roles[node]}", f"--sql={port}", f"--listen={port + 1}", f"--advertise={HOST}:{port + 2}", f"--machine=m{node:02}", "--lanes=1",
            "--memory=" + ("512m" if self.roles[node] == "worker" else "1g"), f"--shards={self.shards}", f"--workers={len(self.having('worker'))}", "--no-warm-up",
            *self.options(node), *more], env=self.environment)

    def kill(self, node, how=signal.SIGKILL):
        self.processes[node].send_signal(how)
        self.processes[node].wait()

    def up(self):
        for node, roles in enumerate(self.roles):
            self.start(node, *["--create-cluster"] * ("coordinator" in roles))
        if not until(lambda: self.ask("SELECT count(*) FROM tidemark.nodes WHERE state = 'up'") == [str(len(self.roles))], 120):
            raise OSError("the cluster did not start")
        return self

    def session(self, node=None, timeout=60):
        return Session(self.ports[self.having("gateway")[-1] if node is None else node], timeout=timeout)

    def ask(self, sql, node=None, timeout=5):
        """Returns the rows, or None after any error."""
        with contextlib.suppress(OSError, SqlError):
            session = self.session(node, timeout)
            with session.sock:
                return session.query(sql)

    def leader(self):
        return int(until(lambda: self.ask("SELECT name FROM tidemark.nodes WHERE is_leader"), 20)[0][4:])

    def cut(self, some, others):
        for a, b in itertools.product(some, others):
            self.cuts[a * MOST + b] = self.cuts[b * MOST + a] = a != b

    def deafen(self, node):
        """Nobody can reach its port, but its own connections work."""
        for other in range(MOST):
            self.cuts[other * MOST + node] = other != node

    def heal(self):
        self.cuts[:] = [0] * (MOST * MOST)
