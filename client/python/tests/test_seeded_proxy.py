"""A seeded proxy drops, delays, repeats and replaces requests and answers, and the token function fails at random.

The feed is the model. SEEDS says how many seeds are run, and FIRST_SEED with which it begins.
"""
import itertools
import os
import random
import ssl
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

from hawser import Aborted, Counter, Hawser, Map, OutcomeUnknown, Queue, Refused, Transaction, Unavailable
from proxy import NoTls, Proxy, Reply, Request, ask, events, page

GATEWAY = os.environ["GATEWAYS"].split(",")[0]
CALLS = 20
PATIENCE = 120
STATUSES = [200, 201, 302, 400, 401, 403, 404, 409, 410, 413, 421, 429, 500, 502, 504, 508, 520]
BODIES: list[object] = [
    None, None, [], {}, {"error": "Forbidden"}, {"message": "no route"}, {"id": "7"}, {"held": False},
    {"outcome": "committed", "time": 1}, {"outcome": "nothingWritten"}, {"outcome": "refused", "error": "no"},
]


class Run:
    def __init__(self, seed: int) -> None:
        self.dice, self.share = random.Random(seed), f"seeded/{seed}"
        self.proxy = Proxy(GATEWAY)
        self.is_faulty = False
        self.earlier: list[Reply] = []
        self.late: list[threading.Timer] = []
        self.jobs, self.state = Queue(self.share, "jobs"), Map(self.share, "state")
        self.calls = Counter(self.share, "calls")

    def token(self) -> str:
        if self.is_faulty and self.dice.random() < 0.2:
            raise RuntimeError("The identity provider is down.")
        return "token"

    def rule(self, request: Request) -> Reply | None:
        dice = self.dice
        fate = dice.choice(["lost", "late", "twice", "answered"]) if self.is_faulty and dice.random() < 0.35 else ""
        if fate == "late" and request.name != "watch":
            self.late.append(late := threading.Timer(dice.random(), self.proxy.pass_on, [request]))
            late.start()
        if fate == "twice" and request.name != "watch":
            self.proxy.pass_on(request)
        if fate not in ("lost", "late"):
            reply = self.proxy.pass_on(request)
            if not isinstance(reply.pieces, list):
                return reply._replace(pieces=itertools.islice(reply.pieces, dice.randrange(40))) if fate else reply
            self.earlier.append(reply)
            if fate != "answered":
                return reply
        other = dice.choice(self.earlier)
        return dice.choice([
            None, page(dice.choice(STATUSES), dice.choice(BODIES)), page(dice.choice(STATUSES), dice.choice(BODIES)),
            other, other._replace(headers={"Content-Type": "application/json"}),
        ])

    def body(self, tx: Transaction, call: int) -> None:
        self.calls.add(tx, 1)
        self.state.put(tx, f"call {call}", True)
        if call % 3 == 0:
            self.jobs.append(tx, call)
        elif call % 3 == 1:
            self.jobs.poll(tx)
        else:
            self.state.put(tx, "sum", (self.state.get(tx, "sum") or 0) + call)

    def play(self, test: unittest.TestCase) -> None:
        ask(GATEWAY, "shares", share=self.share)
        ask(GATEWAY, "consumers", consumer=self.share, pattern=self.share, start="now")
        self.proxy.rule = self.rule
        tls = NoTls(ssl.PROTOCOL_TLS_CLIENT)
        with Hawser(self.proxy.address, self.share, token=self.token, tls=tls, deadline=PATIENCE) as hawser:
            lease = hawser.lease(self.state, "holder", ttl=3600)
            test.assertTrue(lease.try_acquire("me"))
            self.is_faulty = True
            told = {call: self.call(test, hawser, call) for call in range(CALLS)}
            lease.close()
            fates = {call: hawser.resolve(end) if isinstance(end, str) else end for call, end in told.items()}
            self.is_faulty = False
            for late in self.late.copy():
                late.join()
            hawser.transact(lambda tx: self.state.put(tx, "end", True), label="end")
            now = hawser.snapshot()
        self.proxy.close()

        commits = events(GATEWAY, "feed", consumer=self.share, pattern=self.share)
        labels = itertools.takewhile(lambda label: label != "end", (commit.get("label", "") for commit in commits))
        committed = sorted(int(label) for label in labels if label.isdigit())
        test.assertEqual(committed, [call for call in fates if fates[call]])
        test.assertEqual(self.calls.get(now), len(committed))
        test.assertEqual(self.state.get(now, "sum") or 0, sum(call for call in committed if call % 3 == 2))
        test.assertIsNone(self.state.get(now, "holder"))
        ask(GATEWAY, "remove-consumer", consumer=self.share)

    def call(self, test: unittest.TestCase, hawser: Hawser, call: int) -> bool | str:
        """Returns whether the call has committed, or its id."""
        if self.dice.random() < 0.4:
            self.proxy.cut_streams()
        before = hawser.snapshot()
        try:
            hawser.transact(lambda tx: self.body(tx, call), label=str(call), deadline=self.dice.choice([0.3, PATIENCE]))
        except OutcomeUnknown as unknown:
            return unknown.id
        except (Aborted, Refused, Unavailable):
            return False
        finally:
            test.assertGreaterEqual(hawser.snapshot().time, before.time)
        test.assertTrue(self.state.get(hawser.snapshot(), f"call {call}"))
        return True


class SeededProxyTest(unittest.TestCase):
    def test_each_call_is_told_what_the_feed_shows(self) -> None:
        first = int(os.environ.get("FIRST_SEED", 1))
        with ThreadPoolExecutor(6) as threads:
            seeds = range(first, first + int(os.environ.get("SEEDS", 6)))
            runs = {seed: threads.submit(Run(seed).play, self) for seed in seeds}
        for seed, run in runs.items():
            with self.subTest(seed=seed):
                run.result()


unittest.main()
