"""Runs against a cluster of three servers, which PythonTest starts. It kills and restarts one when it is asked to."""
import http.client
import os
import random
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any, Callable
from unittest import mock
from uuid import uuid4

from hawser import (
    Aborted, Counter, Hawser, HawserError, KeyOccupied, List, Map, OutcomeUnknown, Queue, Refused, Set, Snapshot,
    Transaction, Unavailable,
)
from hawser._gateways import Gateways
from hawser._live import _events

GATEWAYS = os.environ["GATEWAYS"]


def order(command: str) -> None:
    print("\n=", command, flush=True)
    input()


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.prefix = self.id().rsplit(".test_")[-1]
        self.hawser = self.connect()
        self.yard, self.berth = self.prefix + "/yard", self.prefix + "/berth"
        self.hawser.create(self.yard)
        self.hawser.create(self.berth)
        self.slots = Map(self.yard, "slots")

    def connect(self, watch: str = "", addresses: str = GATEWAYS) -> Hawser:
        hawser = Hawser(addresses, watch or self.prefix + "/*", deadline=60)
        self.addCleanup(hawser.close)
        return hawser

    def each(self, count: int, step: Callable[[Transaction, int], object]) -> None:
        self.hawser.transact(lambda tx: [step(tx, i) for i in range(count)])

    def test_values(self) -> None:
        value = {
            "whole": 5.0, "large": 2**60, "fee": Decimal("12.50"), "id": uuid4(), "seal": b"\0\xff", "none": None,
            "eta": datetime(2027, 1, 8, 13, 5, 0, 7, timezone.utc),
            "fine": {"$instant": "2027-01-08T13:05:00.000000001Z"},
            "far": [float("-inf"), 1e300], "text": "Ø\n\ndata: \U0001f6a2", "odd": {"$record": {"$float": "text"}},
        }
        self.hawser.transact(lambda tx: self.slots.put(tx, ("A", 7), value))
        now = self.connect().snapshot()

        self.assertEqual(self.slots.items(now), {("A", 7): value})
        self.slots.get(now, ("A", 7))["far"].clear()
        self.assertEqual(self.slots.get(now, ("A", 7)), value)
        self.assertRaises(TypeError, self.slots.get, now, "A")
        self.assertRaisesRegex(HawserError, "not watched", Map("other", "slots").get, now, "A")
        for bad in ({1: 2}, {"eta": datetime.now()}, {"tags": {1}}):
            with self.assertRaises((TypeError, ValueError)):
                self.hawser.transact(lambda tx: self.slots.put(tx, ("B", 1), bad))

    def test_tuples_of_several_forms_are_listed_in_the_stored_order(self) -> None:
        keys: list[Any] = [("A",), ("A", "7"), ("A", uuid4()), ("A", -1), ("A", 7), (1, "A")]
        self.each(len(keys), lambda tx, i: self.slots.put(tx, keys[i], i))
        self.assertEqual(list(self.slots.items(self.hawser.snapshot())), keys)

    def test_a_field_of_a_sealed_type_is_known_only_under_its_own_record(self) -> None:
        lift: dict[str, Any] = {"$type": "Lift", "crane": "QC1"}
        pause = {"$type": "Pause", "minutes": 5}
        jobs = Map(self.yard, "slots", knows=["minutes", {"$type": [{"Lift": ["crane"]}, {"Pause": ["minutes"]}]}])
        self.each(2, lambda tx, i: jobs.put(tx, i, [{**lift, "minutes": 5}, pause][i]))

        self.assertRaisesRegex(Refused, "Lift.minutes", self.hawser.transact, lambda tx: jobs.put(tx, 0, lift))
        self.hawser.transact(lambda tx: jobs.put(tx, 1, lift))
        self.assertEqual(jobs.items(self.hawser.snapshot()), {0: {**lift, "minutes": 5}, 1: lift})

    def test_an_update_changes_no_record_of_a_sealed_type_that_knows_lacks(self) -> None:
        lift, repair = {"$type": "Lift", "crane": "QC1", "tries": 0}, {"$type": "Repair", "crane": 7, "tries": 0}
        jobs = Map(self.yard, "slots", knows=[{"$type": [{"Lift": ["crane", "tries"]}]}])
        self.each(2, lambda tx, i: jobs.put(tx, i, [lift, repair][i]))

        def update(key: int, **parts: Any) -> None:
            self.hawser.transact(lambda tx: jobs.update(tx, key, **parts))

        changes: list[dict[str, Any]] = [{"set": {"crane": "QC2"}}, {"add": {"tries": 1}}]
        for parts in changes:
            update(0, **parts)
            self.assertRaisesRegex(Refused, "Repair", update, 1, **parts)
        update(1, only_if={"$type": "Repair"}, add={"tries": 5})

        self.assertEqual(
            jobs.items(self.hawser.snapshot()), {0: {**lift, "crane": "QC2", "tries": 1}, 1: {**repair, "tries": 5}}
        )

    def test_mistakes(self) -> None:
        self.each(2, lambda tx, i: self.slots.put(tx, "AB"[i], {"kg": 1, "seal": "x"}))
        bodies: list[tuple[type[Exception], Callable[[Any], object]]] = [
            (Refused, lambda tx: self.slots.put(tx, "A", {"kg": 2})),
            (Refused, lambda tx: Map("nowhere", "slots").put(tx, "A", 1)),
            (KeyOccupied, lambda tx: self.slots.move(tx, "A", self.slots, "B")),
            (Aborted, lambda tx: self.slots.update(tx, "A", add={"kg": -2}, at_least={"kg": 2})),
            (Aborted, lambda tx: Counter(self.yard, "free", min=0).add(tx, -1)),
            (HawserError, self.slots.items),
            (TypeError, lambda tx: (self.slots.get(tx, key) for key in "AB")),
        ]
        for error, body in bodies:
            self.assertRaises(error, self.hawser.transact, body)
        self.assertEqual(self.slots.items(self.connect().snapshot()), dict.fromkeys("AB", {"kg": 1, "seal": "x"}))
        self.assertRaises(Unavailable, Hawser, GATEWAYS.split(",")[0], "x", token="needs TLS", deadline=0.5)
        self.assertRaises(ValueError, Hawser, "http://" + GATEWAYS, "x")
        self.assertRaises(Refused, Hawser, GATEWAYS, "")

    def test_a_stale_copy_neither_commits_nor_raises(self) -> None:
        other = self.connect()
        runs = []

        def body(tx: Transaction) -> int:
            runs.append(self.slots.get(tx, "A"))
            if len(runs) < 3:
                other.transact(lambda theirs: self.slots.put(theirs, "A", len(runs)))
            self.slots.put(tx, "B", runs[-1] + 1)
            return runs[-1]

        self.assertEqual((self.hawser.transact(body), runs), (2, [None, 1, 2]))
        self.assertEqual(self.slots.get(self.hawser.snapshot(), "B"), 3)

    def test_a_list_follows_a_model(self) -> None:
        dice, stops, model = random.Random(1), List(self.yard, "stops"), ["first"]
        self.hawser.transact(lambda tx: stops.append(tx, "first", 0))
        for turn in range(60):
            anchor, new = dice.choice(model), f"s{turn}"
            old, after = dice.choice([key for key in model if key != anchor] or [new]), dice.randrange(2)
            if old == new or dice.randrange(2):
                self.hawser.transact(lambda tx: (stops.insert_before, stops.insert_after)[after](tx, anchor, new, 0))
            else:
                self.hawser.transact(lambda tx: (stops.move_before, stops.move_after)[after](tx, old, anchor))
                model.remove(new := old)
            model.insert(model.index(anchor) + after, new)
            if turn % 9 == 8:
                gone = model.pop(0)
                self.hawser.transact(lambda tx: stops.delete(tx, gone))
            self.assertEqual(list(stops.items(self.hawser.snapshot())), model)
        # So many at one place leave no room between the neighbours.
        self.each(200, lambda tx, i: stops.insert_after(tx, model[0], f"n{i}", i))
        model[1:1] = [f"n{i}" for i in reversed(range(200))]
        for hawser in (self.hawser, self.connect()):
            self.assertEqual(list(stops.items(hawser.snapshot())), model)

    def test_each_job_is_taken_once(self) -> None:
        jobs, done = Queue(self.yard, "jobs"), Set(self.berth, "done")
        self.each(40, jobs.append)

        def take(tx: Transaction) -> Any:
            if (job := jobs.poll(tx)) is not None:
                done.add(tx, job)
            return job

        def work(hawser: Hawser) -> list[int]:
            return list(iter(lambda: hawser.transact(take), None))

        with ThreadPoolExecutor(4) as threads:
            taken = [job for some in threads.map(work, [self.connect() for _ in range(4)]) for job in some]
        self.assertEqual(sorted(taken), list(range(40)))
        self.assertEqual(done.values(self.hawser.wait_for(lambda now: not jobs.values(now))), list(range(40)))

    def test_a_long_queue_is_taken_in_order(self) -> None:
        jobs = Queue(self.yard, "jobs")
        self.each(5000, jobs.append)
        for first in (0, 50):
            taken = self.hawser.transact(lambda tx: [jobs.poll(tx) for _ in range(50)])
            self.assertEqual(taken, list(range(first, first + 50)))

    def test_a_copy_is_whole_though_moves_go_on_while_it_is_scanned(self) -> None:
        maps, dice, stop = [self.slots, Map(self.berth, "slots")], random.Random(2), threading.Event()
        self.each(1500, lambda tx, i: maps[i % 2].put(tx, i, f"{i:1000}"))

        def move_some(tx: Transaction) -> None:
            for key in dice.sample(range(1500), dice.choice([1, 300])):
                maps[0].move(tx, key, maps[1], key) or maps[1].move(tx, key, maps[0], key)

        def move() -> None:
            while not stop.is_set():
                self.hawser.transact(move_some)

        after, shown = Snapshot._after, []

        def note(earlier: Snapshot, entries: Any, cluster_time: int) -> Snapshot:
            shown.append(after(earlier, entries, cluster_time))
            return shown[-1]

        with mock.patch.object(Snapshot, "_after", note), ThreadPoolExecutor(2) as threads:
            moving = [threads.submit(move) for _ in range(2)]
            try:
                for _ in range(8):
                    with self.connect() as hawser:
                        first = hawser.snapshot().time
                        hawser.wait_for(lambda now: now.time > first, 60)
            finally:
                stop.set()
            for mover in moving:
                mover.result()
        for now in (now for now in shown if now._pattern.startswith(self.prefix)):
            self.assertEqual(sorted(key for slots in maps for key in slots.items(now)), list(range(1500)))

    def test_a_slow_reader_is_told_of_no_moment_within_its_scan_or_within_a_commit(self) -> None:
        def put(*keys: str, size: int = 1) -> None:
            self.each(len(keys), lambda tx, i: self.slots.put(tx, keys[i], "x" * size))

        def watch(query: str = "") -> Any:
            link = http.client.HTTPConnection(GATEWAYS.split(",")[0], timeout=60)
            self.addCleanup(link.close)
            link.request("GET", f"/v1/watch?pattern={self.yard}{query}")
            return _events(link.getresponse())

        def until_whole(events: Any) -> str:
            while True:
                position, event = next(events)
                copy.update({entry["key"]: entry["version"] for entry in event["entries"]})
                if position:
                    return str(position)

        # The link cannot hold so much, so the scan stands still between "a" and "z".
        for i in range(8):
            put(*(f"m{i}{j}" for j in range(3)), size=1_000_000)
        put("z")
        copy: dict[str, str | None] = {}
        events = watch()
        next(events)
        for key in "bcd":
            put(key, size=200_000)
        self.hawser.transact(lambda tx: self.slots.move(tx, "z", self.slots, "a"))
        position = until_whole(events)
        self.assertEqual([key for key in "az" if copy.get(key)], ["a"])

        put("small")
        put(*(f"large{i}" for i in range(500)), size=1000)
        events = watch("&after=" + position)
        while (count := sum(key.startswith("large") for key in copy)) == 0:
            until_whole(events)
        self.assertEqual(count, 500)

    def test_a_deleted_share_leaves_the_copy(self) -> None:
        self.hawser.transact(lambda tx: self.slots.put(tx, "A", 1))
        before = self.hawser.snapshot()
        order("delete " + self.yard)
        self.hawser.create(self.yard)
        self.hawser.transact(lambda tx: self.slots.put(tx, "B", 2))

        self.assertEqual([self.slots.items(now) for now in (before, self.hawser.snapshot())], [{"A": 1}, {"B": 2}])

    def test_a_download_that_keeps_breaking_off_is_given_up(self) -> None:
        self.hawser.transact(lambda tx: self.slots.put(tx, "A", 1))
        self.hawser.close()
        downloads = []

        def stall(response: Any) -> Any:
            """So it goes while a later share is closed, or if the cluster keeps no history."""
            downloads.append(response)
            events = _events(response)
            yield next(events)
            if len(downloads) <= breaks:
                raise TimeoutError("timed out")
            yield from events

        with mock.patch("hawser._live._events", stall):
            breaks = sys.maxsize
            self.assertRaisesRegex(Unavailable, "hawser status", Hawser, GATEWAYS, self.yard, deadline=8)
            breaks = len(downloads) + 1
            self.assertEqual(self.slots.items(self.connect().snapshot()), {"A": 1})

    def test_an_answer_that_is_lost_is_resolved(self) -> None:
        moves, send = Counter(self.yard, "moves"), Gateways.send
        losses = {"commit": 1}

        def lose(gateways: Gateways, link: http.client.HTTPConnection, path: str, *body: Any, **headers: Any) -> Any:
            response = send(gateways, link, path, *body, **headers)
            if losses.get(path):
                losses[path] -= 1
                raise ConnectionResetError()
            return response

        with mock.patch.object(Gateways, "send", lose):
            self.hawser.transact(lambda tx: moves.add(tx, 1))
            losses.update(commit=999, resolve=999)
            with self.assertRaises(OutcomeUnknown) as unknown:
                self.hawser.transact(lambda tx: moves.add(tx, 10), deadline=15)
        self.assertTrue(self.hawser.resolve(unknown.exception.id))
        self.assertEqual(moves.get(self.connect().snapshot()), 11)

    def test_no_commit_is_lost_or_doubled_while_servers_are_killed(self) -> None:
        maps, stop = [self.slots, Map(self.berth, "slots")], threading.Event()

        def step(tx: Transaction) -> None:
            counts = [slots.get(tx, "n") or 0 for slots in maps]
            self.assertEqual(counts[0], counts[1])
            for slots in maps:
                slots.put(tx, "n", counts[0] + 1)

        def count(hawser: Hawser) -> int:
            commits = 0
            while not stop.is_set():
                hawser.transact(step)
                commits += 1
            return commits

        with ThreadPoolExecutor(3) as threads:
            counts = threads.map(count, [self.connect() for _ in range(3)])
            try:
                for server in "123":
                    order("kill " + server)
                    before = self.slots.get(self.hawser.snapshot(), "n") or 0
                    self.hawser.wait_for(lambda now: (self.slots.get(now, "n") or 0) > before + 10, 60)
                    order("start " + server)
            finally:
                stop.set()
            total = sum(counts)
        self.assertEqual(self.hawser.transact(lambda tx: self.slots.get(tx, "n")), total)

    def test_leases(self) -> None:
        other = self.connect()
        with self.hawser.lease(self.slots, "QC1", ttl=300) as first, other.lease(self.slots, "QC1", ttl=8) as second:
            acquired = [first.try_acquire("a"), second.try_acquire("b"), first.try_acquire("c")]
            self.assertEqual(acquired, [True, False, True])
            self.each(2, lambda tx, i: self.slots.put(tx, "QC1", "d") if i else first.require(tx))
            self.hawser.transact(first.require)
            self.assertRaises(Aborted, other.transact, second.require)
            first.close()
            other.wait_for(lambda now: not self.slots.get(now, "QC1"), 60)

            self.assertTrue(second.try_acquire("b"))
            time.sleep(16)
            other.transact(second.require)
            other.close()
            self.hawser.wait_for(lambda now: not self.slots.get(now, "QC1"), 60)

    def test_the_example_optimiser(self) -> None:
        yard, quay = Map("port/yard", "slots"), Map("port/quay", "slots")
        for slots in (yard, quay):
            self.hawser.create(slots.share)
        self.each(2500, lambda tx, i: yard.put(tx, f"Y{i}", {"number": f"MSKU{i}", "weightKg": i * 7 % 2500}))
        planner = self.connect("port/*")
        example = Path(__file__).parents[3] / "examples/optimiser/optimiser.py"

        self.assertIn(b"2000 containers", subprocess.check_output([sys.executable, example, GATEWAYS]))
        now = planner.wait_for(quay.items, 60)
        self.assertEqual([box["weightKg"] for box in quay.items(now).values()], list(range(2499, 499, -1)))
        self.assertEqual(len(yard.items(now)), 500)


unittest.main()
