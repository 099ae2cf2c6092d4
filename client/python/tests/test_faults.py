"""One story for each fault of proxies, links, lookups and processes. PythonTest starts the clusters."""
import contextlib
import functools
import itertools
import json
import math
import os
import pickle
import socket
import ssl
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterable, Iterator
from unittest import mock

from hawser import (
    Counter, Hawser, HawserError, Map, OutcomeUnknown, Queue, Refused, Snapshot, Transaction, Unavailable,
)
from proxy import NoTls, Proxy, Reply, Request, ask, page

GATEWAY, OTHER_CLUSTER = os.environ["GATEWAYS"], os.environ["OTHER_CLUSTER"]
PATIENCE = 120


def await_that(condition: Callable[[], object]) -> None:
    until = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < until, "It has not come true."
        time.sleep(0.05)


class FaultsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.share = self.id().rsplit(".test_")[-1]
        ask(GATEWAY, "shares", share=self.share)
        self.slots, self.jobs = Map(self.share, "slots"), Queue(self.share, "jobs")
        self.proxy = self.new_proxy()
        self.direct = self.connect(GATEWAY)

    def new_proxy(self) -> Proxy:
        proxy = Proxy(GATEWAY)
        self.addCleanup(proxy.close)
        return proxy

    def connect(self, addresses: str = "", watch: str = "", deadline: float = PATIENCE, **more: Any) -> Hawser:
        hawser = Hawser(addresses or self.proxy.address, watch or self.share, deadline=deadline, **more)
        self.addCleanup(hawser.close)
        return hawser

    def put(self, hawser: Hawser, key: str, value: Any = 1, **more: Any) -> None:
        hawser.transact(lambda tx: self.slots.put(tx, key, value), **more)

    def stored(self, key: str) -> Any:
        return self.direct.transact(lambda tx: self.slots.get(tx, key))

    def fail_first(self, name: str, *replies: Reply | None, passes: bool = False) -> list[Reply | None]:
        left = list(replies)

        def rule(request: Request) -> Reply | None:
            if request.name != name or not left:
                return self.proxy.pass_on(request)
            if passes:
                self.proxy.pass_on(request)
            return left.pop()

        self.proxy.rule = rule
        return left

    def test_a_forked_process_is_refused_and_spoils_nothing(self) -> None:
        lease = self.direct.lease(self.slots, "holder", ttl=600)
        lease.try_acquire("parent")
        if not (child := os.fork()):
            try:
                for call in (self.direct.snapshot, lambda: self.direct.create("x"), lambda: lease.try_acquire("child")):
                    self.assertRaisesRegex(HawserError, "fork", call)
                lease.close()
                self.direct.close()
                os._exit(0)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertEqual(self.stored("holder"), "parent")

    def test_a_pickled_snapshot_keeps_its_keys(self) -> None:
        for i in range(20):
            self.put(self.direct, f"A{i}", i)
        program = (
            "import pickle, sys, hawser; now = pickle.load(sys.stdin.buffer);"
            f"print(sum(hawser.Map('{self.share}', 'slots').get(now, f'A{{i}}') == i for i in range(20)))"
        )
        pickled = pickle.dumps(self.direct.snapshot())
        self.assertEqual(int(subprocess.check_output([sys.executable, "-B", "-c", program], input=pickled)), 20)

    def test_an_error_page_is_no_refusal(self) -> None:
        hawser, moves = self.connect(), Counter(self.share, "moves")
        replies = [page(302), page(404), page(520), page(403, {"error": "Forbidden"})]
        for reply in replies:
            self.fail_first("commit", reply, passes=True)
            hawser.transact(lambda tx: moves.add(tx, 1))
        self.assertEqual(moves.get(hawser.snapshot()), len(replies))

    def test_the_copy_outlives_error_pages_and_refused_tokens(self) -> None:
        hawser = self.connect()

        def rule(request: Request) -> Reply:
            own = page(401, {"error": "Expired JWT"})
            own.headers["Hawser-Request"] = request.headers.get("Hawser-Request", "")
            return left.pop() or own if left else self.proxy.pass_on(request)

        left = 2 * [page(302), page(404), page(400, {"error": "Bad"}), page(403, {"error": "Forbidden"}), None]
        self.proxy.rule = rule
        self.proxy.cut_streams()
        await_that(lambda: hawser.snapshot() and not left)
        self.put(self.direct, "A")
        hawser.wait_for(self.slots.items, PATIENCE)

    def test_another_cluster_ends_the_connection_and_gets_no_commit(self) -> None:
        hawser = self.connect()
        ask(OTHER_CLUSTER, "shares", share=self.share)
        self.proxy.gateway = OTHER_CLUSTER
        self.assertRaises(HawserError, self.put, hawser, "A", deadline=2)
        self.assertEqual(self.slots.items(self.connect(OTHER_CLUSTER).snapshot()), {})
        self.proxy.cut_streams()
        self.assertRaisesRegex(Refused, "not the cluster", hawser.wait_for, lambda now: False, PATIENCE)

    def test_no_commit_slips_into_another_cluster_behind_a_proxy_that_drops_tags(self) -> None:
        self.proxy.rule = lambda request: self.without(self.proxy.pass_on(request), "hawser-request")
        hawser = self.connect()
        ask(OTHER_CLUSTER, "shares", share=self.share)
        self.proxy.gateway = OTHER_CLUSTER
        self.assertRaises(HawserError, self.put, hawser, "A", deadline=2)
        self.assertEqual(self.slots.items(self.connect(OTHER_CLUSTER).snapshot()), {})

    def test_no_new_copy_comes_from_another_cluster_if_no_gateway_has_named_its_own(self) -> None:
        def rule(request: Request) -> Reply:
            if "after=" in request.target:
                return page(410, {"error": "The history is gone."})
            return self.without(self.proxy.pass_on(request), "hawser-cluster")

        self.proxy.rule = rule
        self.put(self.direct, "A")
        hawser = self.connect()
        self.proxy.gateway = OTHER_CLUSTER
        self.proxy.cut_streams()
        with self.assertRaisesRegex(Refused, "another cluster"):
            hawser.wait_for(lambda now: not self.slots.items(now), PATIENCE)

    def test_another_cluster_of_the_last_release_ends_the_connection_too(self) -> None:
        """See journal/bugs/python-waits-for-good-after-a-restore-into-the-last-release.md."""
        def as_the_last_release(request: Request) -> Reply:
            headers = {name: text for name, text in request.headers.items() if not name.startswith("Hawser-")}
            return self.without(self.proxy.pass_on(request._replace(headers=headers)), "hawser-cluster")

        for first in (self.proxy.pass_on, as_the_last_release):
            self.proxy.gateway, self.proxy.rule = GATEWAY, first
            hawser = self.connect()
            self.proxy.gateway, self.proxy.rule = OTHER_CLUSTER, as_the_last_release
            self.proxy.cut_streams()
            self.assertRaisesRegex(Refused, "another cluster", hawser.wait_for, lambda now: False, PATIENCE)

    @staticmethod
    def without(reply: Reply, header: str) -> Reply:
        return reply._replace(headers={name: text for name, text in reply.headers.items() if name.lower() != header})

    def test_a_copy_that_lags_tells_its_age_and_no_call_returns_without_its_commit(self) -> None:
        is_lagging, backlog = threading.Event(), threading.Semaphore(0)

        def held_back(lines: Iterable[bytes]) -> Iterator[bytes]:
            for line in lines:
                while is_lagging.is_set() and (b'"B"' in line or b'"A"' in line and not backlog.acquire(timeout=0.1)):
                    time.sleep(0.05)
                yield line

        def rule(request: Request) -> Reply:
            reply = self.proxy.pass_on(request)
            return reply._replace(pieces=held_back(reply.pieces)) if request.name == "watch" else reply

        self.proxy.rule = rule
        hawser, began = self.connect(), time.monotonic()
        hawser.wait_for(lambda now: now.age < time.monotonic() - began, PATIENCE)
        is_lagging.set()
        self.addCleanup(is_lagging.clear)
        self.put(self.direct, "A")
        self.put(self.direct, "B")
        confirmed = time.monotonic()
        time.sleep(1)
        backlog.release()
        time.sleep(0.2)
        now = hawser.snapshot()
        self.assertIsNone(self.slots.get(now, "B"))
        self.assertLess(time.monotonic() - confirmed, now.age)
        for deadline in itertools.count(1):
            with self.assertRaises((OutcomeUnknown, Unavailable)) as raised:
                self.put(hawser, "C", deadline=deadline)
            if isinstance(raised.exception, OutcomeUnknown) and hawser.resolve(raised.exception.id):
                break

    def test_a_body_that_outlasts_its_deadline_gets_its_result(self) -> None:
        self.direct.transact(lambda tx: self.jobs.append(tx, "lift"))

        def take_slowly(tx: Transaction) -> Any:
            time.sleep(0.3)
            return self.jobs.poll(tx)

        def late(lines: Iterable[bytes]) -> Iterator[bytes]:
            for line in lines:
                time.sleep(0.5 if is_late.is_set() and line.startswith(b"data") else 0)
                yield line

        def rule(request: Request) -> Reply:
            reply = self.proxy.pass_on(request)
            return reply._replace(pieces=late(reply.pieces)) if request.name == "watch" else reply

        is_late, self.proxy.rule = threading.Event(), rule
        hawser = self.connect()
        is_late.set()
        with mock.patch.object(hawser, "_commit", lambda request, id, turn, *ends: Hawser._commit(
                hawser, request, id, turn, *2 * [time.monotonic() + PATIENCE])):
            self.assertEqual(hawser.transact(take_slowly, deadline=0.1), "lift")

    def test_a_commit_that_the_copy_lacks_gives_its_result_with_the_error(self) -> None:
        self.direct.transact(lambda tx: self.jobs.append(tx, "lift"))
        hawser = self.connect()
        self.proxy.rule = lambda request: page(502) if request.name == "watch" else self.proxy.pass_on(request)
        self.proxy.cut_streams()
        await_that(lambda: hawser.snapshot().silence > 2)
        latest = hawser.snapshot()
        with mock.patch.object(hawser._live, "wait", lambda condition, until: condition(latest) and latest):
            with self.assertRaises(OutcomeUnknown) as raised:
                hawser.transact(self.jobs.poll)
            self.assertEqual(getattr(raised.exception, "result"), "lift")
            self.assertTrue(hawser.lease(self.slots, "A").try_acquire("mine"))

    def test_another_cluster_ends_the_connection_though_an_address_is_gone(self) -> None:
        gone = self.new_proxy()
        hawser = self.connect(f"{self.proxy.address},{gone.address}")
        gone.rule, self.proxy.gateway = lambda request: None, OTHER_CLUSTER
        gone.cut_streams()
        self.proxy.cut_streams()
        self.assertRaisesRegex(Refused, "not the cluster", hawser.wait_for, lambda now: False, PATIENCE)

    def test_a_fixed_token_that_is_refused_ends_the_connection(self) -> None:
        hawser = self.connect(token="fixed", tls=NoTls(ssl.PROTOCOL_TLS_CLIENT))

        def rule(request: Request) -> Reply:
            own = page(401, {"error": "Expired JWT"})
            own.headers["Hawser-Request"] = request.headers["Hawser-Request"]
            return own

        self.proxy.rule = rule
        self.proxy.cut_streams()
        self.assertRaisesRegex(Refused, "Expired", hawser.wait_for, lambda now: False, PATIENCE)

    def test_a_body_that_a_proxy_finds_too_large_is_sent_once(self) -> None:
        hawser, left = self.connect(), self.fail_first("commit", page(413), page(413))
        self.assertRaisesRegex(Refused, "413", self.put, hawser, "A")
        self.assertEqual(len(left), 1)

    def test_a_poll_is_a_checked_read(self) -> None:
        hawser = self.connect()

        def race(rival: Callable[[Transaction], object], body: Callable[[Transaction], Any]) -> Any:
            pending = [rival]

            def overtaken(tx: Transaction) -> Any:
                if pending:
                    self.direct.transact(pending.pop())
                return body(tx)

            return hawser.transact(overtaken)

        def append(*jobs: Any) -> Callable[[Transaction], object]:
            return lambda tx: list(map(functools.partial(self.jobs.append, tx), jobs))

        def check(tx: Transaction) -> Any:
            if (job := self.jobs.poll(tx)) == "bad":
                raise ValueError(job)
            return job

        def poll_all(tx: Transaction) -> list[Any]:
            return list(iter(lambda: self.jobs.poll(tx), None))

        self.assertEqual(race(append("first"), self.jobs.poll), "first")
        hawser.transact(append("bad", "good", "bad"))
        self.assertEqual(race(self.jobs.poll, check), "good")
        self.assertRaises(ValueError, hawser.transact, check)
        self.assertEqual(race(append("last"), poll_all), ["bad", "last"])
        own = hawser.transact(lambda tx: (append("a", "b")(tx), self.jobs.poll(tx))[1])
        self.assertEqual((own, self.jobs.values(hawser.snapshot())), ("a", ["b"]))
        hawser.transact(append(*range(199)))
        self.assertEqual(len(hawser.transact(poll_all)), 200)

    def test_a_slow_body_gets_its_turn_on_a_hot_key(self) -> None:
        """Each run waits until a rival has overwritten what it has read, unless the rival is held off."""
        hawser, stop, counts = self.connect(), threading.Event(), itertools.count()

        def rewrite() -> None:
            while not stop.is_set():
                self.put(self.direct, "hot", next(counts))

        def body(tx: Transaction) -> None:
            read = self.slots.get(tx, "hot")
            with contextlib.suppress(TimeoutError):
                self.direct.wait_for(lambda now: self.slots.get(now, "hot") != read, 0.2)
            self.slots.put(tx, "hot", -1)

        with ThreadPoolExecutor() as threads:
            rivals = [threads.submit(rewrite) for _ in range(3)]
            try:
                hawser.wait_for(self.slots.items, PATIENCE)
                hawser.transact(body)
            finally:
                stop.set()
            for rival in rivals:
                rival.result()

    def test_a_gateway_of_the_last_release_serves_every_call(self) -> None:
        def rule(request: Request) -> Reply:
            if b'"versions"' in (request.body or b""):
                return page(400, {"error": 'if[0]: "version" must be that of a read. For an entry that must be absent'})
            reply = self.proxy.pass_on(request)
            return reply._replace(headers={name: v for name, v in reply.headers.items() if "Hawser" not in name})

        self.proxy.rule = rule
        hawser = self.connect()
        self.assertIsNone(hawser.transact(self.jobs.poll))
        hawser.transact(lambda tx: self.slots.put(tx, "A", self.jobs.poll(tx) or "none"))
        with hawser.lease(self.slots, "B") as lease:
            self.assertTrue(lease.try_acquire(1))
        self.assertEqual([self.stored(key) for key in "AB"], ["none", None])

    def test_no_snapshot_has_a_part_of_an_import(self) -> None:
        boxes, after, sizes = Map(self.share + "/new", "boxes"), Snapshot._after, set()

        def note(earlier: Snapshot, entries: Any, cluster_time: int) -> Snapshot:
            later = after(earlier, entries, cluster_time)
            sizes.add(len(boxes.items(later)) if boxes.share in later.shares else 0)
            return later

        with mock.patch.object(Snapshot, "_after", note):
            hawser = self.connect(watch=self.share + "/*")
            print("\n= import", boxes.share, flush=True)
            input()
            hawser.wait_for(lambda now: boxes.get(now, 29), PATIENCE)
        self.assertEqual(sizes, {0, 30})

    def test_a_token_function_may_fail_or_hang(self) -> None:
        is_well, words = threading.Event(), []
        tokens = itertools.chain(["token"], [RuntimeError()] * 3, itertools.repeat(is_well))
        self.addCleanup(is_well.set)

        def token() -> str:
            if isinstance(given := next(tokens), Exception):
                raise given
            return given if isinstance(given, str) else str(is_well.wait())

        def rule(request: Request) -> Reply:
            words.append(request.name)
            return self.proxy.pass_on(request)

        self.proxy.rule = rule
        hawser = self.connect(token=token, tls=NoTls(ssl.PROTOCOL_TLS_CLIENT))
        hawser.lease(self.slots, "holder", ttl=2)
        self.proxy.cut_streams()
        await_that(lambda: words.count("lease") > 5 and words.count("watch") > 1)
        self.put(hawser, "A")

    def test_a_name_lookup_that_hangs_holds_nothing_up(self) -> None:
        is_well, look_up, hanging = threading.Event(), socket.getaddrinfo, ["dead"]
        self.addCleanup(is_well.set)

        def slowly(host: str, *others: Any) -> Any:
            if host in hanging and not is_well.wait(2 * PATIENCE):
                raise AssertionError("The lookup was waited for.")
            return look_up("127.0.0.1", *others)

        with mock.patch("socket.getaddrinfo", slowly), mock.patch("random.shuffle", list.sort):
            port = self.proxy.server_port
            self.put(self.connect(f"dead:{port},localhost:{port}"), "A")
            hawser = self.connect(f"localhost:{port}")
            hanging.append("localhost")
            self.assertRaises(Unavailable, self.put, hawser, "B", deadline=1)

    def test_a_frozen_gateway_is_left_without_a_timeout(self) -> None:
        proxies, thaw = sorted([self.proxy, self.new_proxy()], key=lambda proxy: proxy.address), threading.Event()
        self.addCleanup(thaw.set)

        def rule(request: Request) -> Reply:
            thaw.wait()
            reply = proxies[0].pass_on(request)
            return reply._replace(pieces=(line for line in reply.pieces if thaw.wait()))

        endless = mock.patch("socket.socket.settimeout")
        for use in (lambda hawser: self.put(hawser, "A"), lambda hawser: hawser.wait_for(self.slots.items, PATIENCE)):
            thaw.set()
            proxies[0].rule = rule
            with endless, mock.patch("random.shuffle", list.sort):
                self.direct.transact(lambda tx: self.slots.delete(tx, "A"))
                hawser = self.connect(",".join(proxy.address for proxy in proxies))
                thaw.clear()
                self.put(self.direct, "A")
                ThreadPoolExecutor().submit(use, hawser).result(PATIENCE)

    def test_a_deadline_may_be_endless(self) -> None:
        hawser = self.connect(deadline=math.inf)
        self.fail_first("id", None, None, None)
        self.put(hawser, "A")
        self.assertRaises(ValueError, self.put, hawser, "A", deadline=math.nan)

    def test_a_slow_upload_is_not_begun_again(self) -> None:
        hawser, commits = self.connect(), []

        def rule(request: Request) -> Reply:
            if request.name == "commit":
                commits.append(json.loads(request.body or b"")["id"])
                time.sleep(14)
            return self.proxy.pass_on(request)

        self.proxy.rule = rule
        self.put(hawser, "A", "x" * 500_000)
        self.assertEqual(len(commits), 1)

    def test_a_lease_is_closed_only_if_a_gateway_has_heard_it(self) -> None:
        hawser = self.connect()
        first, second = (hawser.lease(self.slots, key, ttl=3600) for key in "AB")
        self.assertEqual([first.try_acquire(1), second.try_acquire(1)], [True, True])
        self.fail_first("lease", None, page(200))
        first.close()
        self.assertEqual([self.stored(key) for key in "AB"], [None, 1])

        self.proxy.rule = lambda request: page(200)
        with mock.patch.object(hawser, "_deadline", 0.5):
            self.assertRaises(Unavailable, second.close)
        self.proxy.rule = self.proxy.pass_on

    def test_closing_a_connection_ends_its_leases(self) -> None:
        with self.connect() as hawser:
            self.assertTrue(hawser.lease(self.slots, "A", ttl=3600).try_acquire(1))
        self.assertIsNone(self.stored("A"))


unittest.main()
