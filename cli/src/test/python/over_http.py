"""Uses a secured cluster over HTTP, mostly with the standard library alone. HttpTest starts the cluster."""
import http.client
import json
import os
import random
import ssl
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any, Iterator
from urllib.parse import urlencode

from hawser import Hawser, Map, Refused

TLS = ssl.create_default_context(cafile=os.environ["AUTHORITY"])
GATEWAYS = os.environ["GATEWAYS"].split(",")
WRITER = os.environ["WRITER"]
READER = os.environ["READER"]
Json = dict[str, Any]


class Gateway:
    def __init__(self) -> None:
        self.connection = http.client.HTTPSConnection(random.choice(GATEWAYS), context=TLS, timeout=60)
        self.headers = {"Authorization": "Bearer " + WRITER}

    def close(self) -> None:
        self.connection.close()

    def send(self, path: str, body: bytes | None = None) -> http.client.HTTPResponse:
        self.connection.request("GET" if body is None else "POST", "/v1/" + path, body, self.headers)
        return self.connection.getresponse()

    def ask(self, path: str, body: bytes | None = None) -> Json:
        response = self.send(path, body)
        return {"status": response.status, **json.load(response)}

    def get(self, path: str, **query: Any) -> Json:
        return self.ask(path + "?" + urlencode(query))

    def post(self, path: str, **body: Any) -> Json:
        return self.ask(path, json.dumps(body).encode())

    def commit(self, *writes: Json, only_if: Any = (), **more: Any) -> Json:
        return self.post("commit", writes=writes, **{"if": only_if, "id": self.get("id")["id"], **more})

    def entries(self, **query: Any) -> Iterator[Json]:
        while True:
            page = self.get("entries", **query)
            yield from page["entries"]
            if page["next"] is None:
                return
            query["next"] = page["next"]

    def events(self, path: str = "feed", **query: Any) -> Iterator[Json]:
        for line in self.send(path + "?" + urlencode(query)):
            if line.startswith(b"data: "):
                yield json.loads(line[6:])


class OverHttp(unittest.TestCase):
    def setUp(self) -> None:
        self.hawser = Gateway()
        self.addCleanup(self.hawser.close)
        self.share = "yard/" + self.id().rsplit(".test_")[-1]
        self.assertEqual(self.hawser.post("shares", share=self.share)["status"], 201)

    def at(self, collection: str = "slots", **more: Any) -> Json:
        return {"share": self.share, "collection": collection, **more}

    def write(self, *writes: Json, **more: Any) -> None:
        answer = self.hawser.commit(*writes, **more)
        self.assertEqual(answer.get("outcome"), "committed", answer)

    def test_types(self) -> None:
        value = {"number": "Ø & ;+1", "arrived": {"$instant": "2027-01-08T13:05:00Z"}, "tons": {"$decimal": "12.50"}}
        self.write(self.at(key="A 1;+ø", value=value), self.at("links", key=7, value={"$ref": self.at(key="A 1;+ø")}))
        self.assertEqual(self.hawser.get("entry", **self.at(key="A 1;+ø"))["value"], value)
        self.assertEqual(self.hawser.get("entry", **self.at("links", keyJson=7))["key"], 7)
        found = self.hawser.get("find", index="numbers", value=value["number"])["entries"]
        self.assertEqual([entry["key"] for entry in found], ["A 1;+ø"])
        twice = self.hawser.commit(self.at(key="B", value=value))
        self.assertEqual((twice["status"], twice["reason"]), (409, "DUPLICATE"))
        self.assertEqual(self.hawser.get("shares", prefix="yard/ty")["shares"], [self.share])

    def test_collections(self) -> None:
        stops = self.at("stops", kind="list")
        self.write(
            *({**stops, "op": "append", "key": key, "value": 1} for key in "cab"),
            *(self.at("moves", kind="counter", op="add", value=amount) for amount in (5, -2)),
            *(self.at("events", kind="queue", value=text) for text in "zy"),
            self.at("cranes", kind="set", key=["QC", 1]),
        )
        self.write({**stops, "op": "delete", "key": "a"}, {**stops, "key": "c", "value": 2})
        self.assertEqual(self.hawser.commit({**stops, "key": "a", "value": 3})["status"], 409)
        self.assertEqual([(e["key"], e["value"]) for e in self.hawser.entries(**stops)], [("c", 2), ("b", 1)])
        self.assertEqual(self.hawser.get("entry", **self.at("moves", kind="counter"))["value"], 3)
        self.assertEqual([e["value"] for e in self.hawser.entries(**self.at("events", kind="queue"))], ["z", "y"])
        self.assertEqual([e["key"] for e in self.hawser.entries(**self.at("cranes", kind="set"))], [["QC", 1]])

    def test_pages(self) -> None:
        self.write(*(self.at(key=key, value="x" * 1000) for key in range(500)))
        self.write(*(self.at("rows", kind="list", op="append", key=str(key), value="x" * 1000) for key in range(500)))

        def keys(**query: Any) -> list[int]:
            return [int(entry["key"]) for entry in self.hawser.entries(**self.at(**query))]

        self.assertEqual(keys(), list(range(500)))
        self.assertEqual(keys(fromJson=9, toJson=30, limit=4, backwards="true"), list(range(29, 8, -1)))
        self.assertEqual(keys(fromJson=9, toJson=9), [])
        self.assertEqual(keys(collection="rows", kind="list"), list(range(500)))
        self.assertEqual(keys(whole="true", backwards="true", toJson=400), list(range(399, -1, -1)))
        self.assertEqual(len(self.hawser.get("entries", **self.at(whole="true"))["entries"]), 500)

    def test_pages_of_one_moment(self) -> None:
        """See journal/bugs/http-pages-show-a-container-twice.md."""
        self.write(*(self.at(key=key, value=key) for key in "BCD"))
        for backwards, seen, unseen, others in (("false", "B", "E", "CD"), ("true", "E", "A", "DC")):
            query = self.at(limit=1, backwards=backwards)
            page = self.hawser.get("entries", **query)
            self.write(self.at(key=seen, op="delete"), self.at(key=unseen, value="B"))
            rest = self.hawser.get("entries", **{**query, "limit": 9}, next=page["next"])
            self.assertEqual(([entry["key"] for entry in rest["entries"]], rest["next"]), (list(others), None))

        page = self.hawser.get("entries", **self.at(limit=1))
        self.write(self.at(key="A", value="changed"), self.at("other", key="Z", value=1))
        with closing(Gateway()) as other:
            self.assertEqual([entry["key"] for entry in other.entries(**self.at(next=page["next"]))], ["C", "D"])

    def test_pages_of_entries_that_have_gone(self) -> None:
        """More has gone than fits into a page, by its limit or by its size."""
        for backwards, limit in (("false", 7), ("true", 7), ("false", 1000), ("true", 1000)):
            then = [(key, f"{key:1000}") for key in range(0, 1000, 2)]
            self.write(*(self.at(key=key, value=value) for key, value in then))
            listing = self.hawser.entries(**self.at(limit=limit, backwards=backwards))
            first = next(listing)
            self.write(*(self.at(key=key, value="later") for key in range(0, 1000, 5)))
            self.write(*(self.at(key=key, op="delete") for key in range(1000) if key % 50 != 5))
            found = [(entry["key"], entry["value"]) for entry in (first, *listing)]
            self.assertEqual([(int(key), value) for key, value in found], then[::-1] if backwards == "true" else then)
            self.write(*(self.at(key=key, op="delete") for key in range(5, 1000, 50)))

    def test_pages_of_a_listing_that_is_too_old(self) -> None:
        self.write(*(self.at(key=key, value=key) for key in "AB"))
        page = self.hawser.get("entries", **self.at(limit=1))
        for turn in range(40):
            self.write(self.at("other", key="large", value=f"{turn:500000}"))
        self.write(self.at(key="B", op="delete"))
        rest = self.hawser.get("entries", **self.at(next=page["next"]))
        self.assertEqual(rest["status"], 409, rest)

    def test_wrong_type_of_key(self) -> None:
        self.write(self.at(key=7, value=1))
        for answer in (
            self.hawser.get("entry", **self.at(key="7")),
            self.hawser.get("entries", **self.at(to="9")),
            self.hawser.commit(self.at(key="7", value=2), only_if=[self.at(key="7", version=None)]),
            self.hawser.commit(self.at("other", key="7", value=2), only_if=[self.at(key="7", version=None)]),
            self.hawser.commit(self.at(key="7", value=2)),
            self.hawser.commit(self.at(key="7", op="update", add={"kg": 1})),
            self.hawser.commit(self.at(key="7", op="delete")),
        ):
            self.assertEqual(answer["status"], 400, answer)
            self.assertIn("slots/7", answer["error"])
        self.assertEqual(self.hawser.get("entry", **self.at(keyJson=8))["status"], 404)
        self.assertEqual([entry["key"] for entry in self.hawser.entries(**self.at(limit=1))], [7])

    def test_one_commit_with_two_types_of_key(self) -> None:
        self.assertEqual(self.hawser.commit(self.at(key=7, value=1), self.at(key="7", value=2))["status"], 400)

    def test_kinds_with_one_name(self) -> None:
        self.write(
            *(self.at(key=["A", row], value=row) for row in (1, 2)),
            *(self.at(kind="set", key=tag) for tag in "ab"),
            *(self.at(kind="queue", value=job) for job in "ab"),
            self.at(kind="counter", value=1),
            self.at(kind="list", op="append", key="j", value=1),
        )
        for kind, count in (("map", 2), ("set", 2), ("queue", 2), ("counter", 1)):
            for limit, backwards in ((1, "false"), (1, "true"), (100, "false")):
                entries = self.hawser.entries(**self.at(kind=kind, limit=limit, backwards=backwards))
                self.assertEqual([entry["kind"] for entry in entries], [kind] * count)

    def test_conditions(self) -> None:
        def count(times: int) -> None:
            with closing(Gateway()) as hawser:
                while times:
                    seen = hawser.get("entry", **self.at(key="n"))
                    condition = self.at(key="n", version=seen["version"])
                    answer = hawser.commit(self.at(key="n", value=seen.get("value", 0) + 1), only_if=[condition])
                    self.assertIn(answer["status"], (200, 409), answer)
                    times -= answer["status"] == 200

        with ThreadPoolExecutor(4) as threads:
            list(threads.map(count, [10] * 4))
        self.assertEqual(self.hawser.get("entry", **self.at(key="n"))["value"], 40)

    def test_as_many_conditions_as_writes(self) -> None:
        keys = range(10_000)
        absent = [self.at(key=key, absent=True) for key in keys]
        self.write(*(self.at(key=key, value=0) for key in keys), only_if=absent)
        version = self.hawser.get("entry", **self.at(keyJson=0))["version"]
        unchanged = [self.at(key=key, version=version) for key in keys]
        self.write(only_if=unchanged)
        for change in (self.at(key=9_999, value=1), self.at(key=9_999, op="delete"), self.at(key=5, value=1)):
            self.write(change)
            for count in (0, 1):
                answer = self.hawser.commit(*[self.at("other", key="A", value=1)] * count, only_if=unchanged)
                self.assertEqual((answer["outcome"], "staleAt" in answer), ("aborted", True), answer)
        self.assertEqual(self.hawser.commit(only_if=absent)["status"], 409)

    def test_updates(self) -> None:
        crane = self.at(key="QC1", op="update")
        self.write(self.at(key="QC1", value={"lifts": 0, "state": "idle", "name": "a"}), self.at(key="plain", value=1))

        def lift(_: int) -> int:
            with closing(Gateway()) as hawser:
                return int(hawser.commit({**crane, "add": {"lifts": 1}, "returning": ["lifts"]})["values"][0]["lifts"])

        with ThreadPoolExecutor(4) as threads:
            self.assertEqual(sorted(threads.map(lift, range(20))), list(range(1, 21)))
        guards = {"onlyIf": {"state": "idle", "fault": None}, "atLeast": {"lifts": 20}, "atMost": {"lifts": 20}}
        first = {**crane, **guards, "set": {"state": "busy"}, "max": {"lifts": 30}, "returning": ["lifts"]}
        answer = self.hawser.commit(first, {**crane, "min": {"lifts": 25}, "returning": ["lifts"]})
        self.assertEqual(answer["values"], [{"lifts": 30}, {"lifts": 25}])
        self.assertEqual(self.hawser.post("resolve", id=answer["id"])["values"], answer["values"])
        failures: list[tuple[int, Json]] = [
            (409, {**crane, "onlyIf": {"state": "idle"}}),
            (409, {**crane, "atMost": {"lifts": 24}}),
            (409, {**crane, "key": "absent", "set": {"a": 1}}),
            (409, {**crane, "key": "plain", "set": {"a": 1}}),
            (400, {**crane, "add": {"name": 1}}),
            (400, {**crane, "add": {"missing": 1}}),
            (400, {**crane, "add": {"lifts": 2**63 - 1}}),
        ]
        for status, write in failures:
            for count in (0, 1):
                answer = self.hawser.commit(*[{**crane, "set": {"name": "b"}}] * count, write)
                self.assertEqual((answer["status"], answer.get("staleAt")), (status, None), (write, answer))
        stored = self.hawser.get("entry", **self.at(key="QC1"))["value"]
        self.assertEqual(stored, {"lifts": 25, "state": "busy", "name": "a"})

    def test_an_update_drops_no_unknown_field(self) -> None:
        keys = range(500)
        self.write(*(self.at(key=key, value={"lid": {"colour": "red", "lock": key}}) for key in keys))
        updates = [self.at(key=key, op="update", set={"lid": None}) for key in keys]
        self.assertEqual(self.hawser.commit(*updates)["knows"], [{"lid": ["colour", "lock"]}])
        self.write(*({**update, "knows": [{"lid": ["colour", "lock"]}]} for update in updates))

    def test_an_update_stores_what_a_put_would_under_any_name(self) -> None:
        """See journal/bugs/an-http-update-stores-null-for-a-field-named-value.md."""
        values: list[Any] = [[1, "a"], {"of": [2]}, {"$decimal": "1.50"}, {"$set": [1]}, 0.5]
        cases = [(name, value) for name in ("key", "value", "knows", "set") for value in values]
        for i, (name, value) in enumerate(cases):
            for key, fields in ((2 * i, {name: value}), (2 * i + 1, {"in": {name: value}})):
                update = self.at(key=key, op="update")
                self.write(self.at(key=key, value={"n": 0}))
                self.assertEqual(self.hawser.commit({**update, "onlyIf": fields, "set": {"n": 1}})["status"], 409)
                self.write({**update, "set": fields})
                self.write({**update, "onlyIf": fields, "set": {"n": 2}})
                self.assertEqual(self.hawser.get("entry", **self.at(keyJson=key))["value"], {"n": 2, **fields})
        self.write(self.at(key=-1, value={"value": {"$decimal": "1.50"}}))
        self.write(self.at(key=-1, op="update", add={"value": {"$decimal": "0.25"}}))
        self.assertEqual(self.hawser.get("entry", **self.at(keyJson=-1))["value"], {"value": {"$decimal": "1.75"}})

    def test_a_guard_takes_a_reference_as_a_put_does(self) -> None:
        """See journal/bugs/an-http-guard-on-a-reference-is-always-false.md."""
        one, other = ({"$ref": self.at("cranes", key=name)} for name in ("QC1", "QC2"))
        for key, (right, wrong) in enumerate(((one, other), ([one], [other]), ({"in": one}, {"in": other}))):
            update = self.at(key=key, op="update", set={"n": 1})
            self.write(self.at(key=key, value={"crane": right}))
            self.assertEqual(self.hawser.commit({**update, "onlyIf": {"crane": wrong}})["status"], 409)
            self.write({**update, "onlyIf": {"crane": right}})

    def test_a_records_type_is_changed_only_by_a_put_that_knows_it(self) -> None:
        """See journal/bugs/an-update-changes-a-records-type.md and an-http-put-replaces-an-unknown-member.md."""
        lift, update = {"$type": "Lift", "crane": "QC1"}, self.at(key="a", op="update")
        self.write(self.at(key="a", value={"crane": "QC1"}), self.at(key="b", value={"$type": "Idle"}))
        self.write({**update, "onlyIf": {"$type": None}, "set": {"$type": "Lift"}})
        self.write({**update, "onlyIf": {"$type": "Lift"}, "set": lift})
        for guard in ({}, {"$type": "Lift"}, {"crane": "QC1"}):
            for name in ("Pause", None):
                self.assertEqual(self.hawser.commit({**update, "onlyIf": guard, "set": {"$type": name}})["status"], 400)
        self.assertEqual(self.hawser.commit(self.at(key="b", value=lift))["knows"], [{"$type": ["Idle"]}])
        self.assertEqual([entry["value"] for entry in self.hawser.entries(**self.at())], [lift, {"$type": "Idle"}])
        self.write(self.at(key="b", value=lift, knows=[{"$type": ["Idle"]}]))

    def test_a_number_that_no_float_holds_is_refused_wherever_it_is(self) -> None:
        """See journal/bugs/http-rounds-a-long-fraction.md."""
        self.write(self.at(key="a", value={"sum": 0.5}))
        places: list[Json] = [{"value": "?"}, {"value": {"sum": ["?"]}}]
        places += [{"op": "update", part: {"sum": "?"}} for part in ("set", "add", "max", "onlyIf", "atLeast")]
        for place in places:
            body = json.dumps({"id": self.hawser.get("id")["id"], "writes": [self.at(key="a", **place)]})
            answer = self.hawser.ask("commit", body.replace('"?"', "12345678901234567.89").encode())
            self.assertEqual(answer["status"], 400, place)
            self.assertIn('{"$decimal": "12345678901234567.89"}', answer["error"])

    def test_takes_and_bounds(self) -> None:
        jobs, free = self.at("jobs", kind="queue"), self.at("free", kind="counter", op="add", bounds={"min": 0})
        self.write({**jobs, "value": {"lift": 1}}, {**jobs, "value": "b"}, {**free, "value": 1})
        first, second = ({**jobs, "op": "take", "version": job["version"]} for job in self.hawser.entries(**jobs))
        self.assertIn("staleAt", self.hawser.commit(second))
        self.assertEqual(self.hawser.commit(first)["knows"], ["lift"])
        first["knows"] = ["lift"]
        self.assertEqual(self.hawser.commit(first, {**free, "value": -1}, {**free, "value": -1})["status"], 409)
        self.write(first, second, {**free, "value": -1, "key": None})
        self.assertEqual(self.hawser.commit(second)["status"], 409)

    def test_watch(self) -> None:
        self.write(self.at(key="A", value=1), self.at(key="B", value=2, op="acquire", lease="a" * 16, ttlMillis=60_000))
        self.assertTrue(self.hawser.post("lease", **self.at(key="B", lease="a" * 16))["held"])
        self.assertFalse(self.hawser.post("lease", **self.at(key="B", lease="b" * 16))["held"])
        stored = list(self.hawser.entries(**self.at()))
        with closing(Gateway()) as reader:
            stream = reader.send("watch?" + urlencode({"pattern": self.share}))
            self.assertEqual(stream.headers["X-Accel-Buffering"], "no")
            self.assertEqual(json.loads(stream.readline()[6:]), {"entries": stored})
            position = next(line for line in stream if line.startswith(b"id: "))[4:].strip()
        self.write(self.at(key="A", op="delete"), self.at("moves", kind="counter", op="add", value=3))
        with closing(Gateway()) as reader:
            event = next(one for one in reader.events("watch", pattern=self.share, after=position) if one["entries"])
        self.assertEqual(event["entries"][0], self.at(kind="map", key="A", version=None))
        self.assertEqual(event["entries"][1:], list(self.hawser.entries(**self.at("moves", kind="counter"))))

    def test_ids(self) -> None:
        add = self.at("moves", kind="counter", op="add", value=1)
        with closing(Gateway()) as other:
            used, unused = other.get("id")["id"], other.get("id")["id"]
            self.write(add, id=used)
            self.assertEqual(other.commit(add, id=used)["outcome"], "used")
        self.assertEqual(self.hawser.commit(add, id=used)["first"]["outcome"], "committed")
        self.assertEqual(self.hawser.post("resolve", id=used)["outcome"], "committed")
        self.assertEqual(self.hawser.post("resolve", id=unused)["outcome"], "nothingWritten")
        self.assertEqual(self.hawser.commit(add, id=unused)["first"]["outcome"], "nothingWritten")
        self.assertEqual(self.hawser.get("entry", **self.at("moves", kind="counter"))["value"], 1)

    def test_feed(self) -> None:
        consumer = {"consumer": "billing", "pattern": self.share}
        self.assertIn("POST /v1/consumers", self.hawser.get("feed", **consumer)["error"])
        self.assertEqual([self.hawser.post("consumers", **consumer)["status"] for _ in range(2)], [201, 409])
        self.write(self.at(key="A", value="one\n\ndata: two"), label="first")
        with closing(Gateway()) as reader:
            with closing(Gateway()) as proxy:
                self.assertEqual(proxy.send("feed?" + urlencode(consumer)).headers["X-Accel-Buffering"], "no")
            events = reader.events(**consumer)
            first = next(events)
            self.write(self.at(key="A", op="delete"), label="second")
            second = next(events)
        self.assertEqual(second["changes"][0]["before"], "one\n\ndata: two")
        self.write(self.at(key="B", value=1), label="third")
        self.assertEqual(self.hawser.post("acknowledge", **consumer, position=first["position"])["status"], 200)
        with closing(Gateway()) as reader:
            self.assertEqual(next(reader.events(**consumer))["label"], "second")
        with closing(Gateway()) as reader:
            reader.headers["Last-Event-ID"] = second["position"]
            self.assertEqual(next(reader.events(**consumer))["label"], "third")

        for _ in range(2):
            self.assertEqual(self.hawser.post("remove-consumer", consumer="billing")["status"], 200)
        self.assertEqual(self.hawser.post("acknowledge", **consumer, position=first["position"])["status"], 404)
        self.assertEqual(self.hawser.get("feed", **consumer)["status"], 404)

    def test_late_requests_spare_a_later_consumer(self) -> None:
        named = {"consumer": "late"}
        consumer = {**named, "pattern": self.share}

        def first_event() -> Json:
            with closing(Gateway()) as reader:
                return next(reader.events(**consumer))

        first = self.hawser.post("consumers", **consumer)["serial"]
        self.write(self.at(key="A", value=1), label="old")
        old = {**consumer, "position": first_event()["position"]}
        self.assertEqual(self.hawser.post("remove-consumer", **named)["status"], 200)
        second = self.hawser.post("consumers", **consumer)["serial"]

        serials: list[Json] = [{}, {"serial": first}]
        late = [
            self.hawser.post(path, **body, **serial)
            for serial in serials for path, body in (("acknowledge", old), ("remove-consumer", named))
        ]
        self.assertEqual([answer["status"] for answer in late], [409, 409, 404, 200])
        self.assertEqual((late[0]["serial"], first_event()["label"]), (second, "old"))

        self.assertEqual(self.hawser.post("acknowledge", **old, serial=second)["status"], 200)
        for label in ("new", "newer"):
            self.write(self.at(key="A", value=label), label=label)
        self.assertEqual(self.hawser.post("acknowledge", **consumer, position=first_event()["position"])["status"], 200)
        self.assertEqual(first_event()["label"], "newer")
        self.hawser.post("remove-consumer", **named, serial=second)
        self.assertEqual(self.hawser.get("feed", **consumer)["status"], 404)

    def test_an_acquire_gives_just_the_lease_that_it_asks_for(self) -> None:
        def acquire(key: str, digit: str, ttl: int) -> None:
            self.write(self.at(key=key, op="acquire", value=1, lease=digit * 16, ttlMillis=ttl))

        def tell(key: str, digit: str, end: bool = False) -> Any:
            return self.hawser.post("lease", **self.at(key=key, lease=digit * 16), end=end)["held"]

        for key in ("again", "ended", "beside"):
            acquire(key, "a", 600_000)
        self.assertEqual([tell(key, "a", end=True) for key in ("again", "ended")], [False, False])
        self.assertEqual(tell("beside", "b", end=True), False)
        acquire("again", "a", 600_000)
        for key, digit, ttls in (("longer", "b", (2000, 600_000)), ("shorter", "c", (600_000, 4000))):
            for ttl in ttls:
                acquire(key, digit, ttl)
        until = time.monotonic() + 60
        while self.hawser.get("entry", **self.at(key="shorter"))["status"] == 200 and time.monotonic() < until:
            time.sleep(0.1)
        self.assertEqual([entry["key"] for entry in self.hawser.entries(**self.at())], ["again", "beside", "longer"])

    def test_a_listing_goes_on_from_a_page_of_an_old_gateway(self) -> None:
        self.write(*(self.at(key=key, value=1) for key in "AB"))
        old = self.hawser.get("entries", **self.at(limit=1))["next"].partition("-")[0]
        self.assertEqual([entry["key"] for entry in self.hawser.entries(**self.at(next=old))], ["B"])

    def test_methods_and_addresses(self) -> None:
        for method, target, status, allowed in [
            ("HEAD", "/v1/id", 200, None), ("HEAD", "/v1/watch?pattern=" + self.share, 200, None),
            ("PUT", "/v1/shares", 405, "GET, HEAD, POST"), ("GET", "https://gateway:7400/v1/id", 200, None),
        ]:
            with self.subTest(target), closing(Gateway()) as other:
                other.connection.request(method, target, headers={**other.headers, "Hawser-Request": "7"})
                response = other.connection.getresponse()
                got = response.status, response.headers["Allow"], response.headers["Hawser-Request"]
                self.assertEqual((*got, not response.read()), (status, allowed, "7", method == "HEAD"))

    def test_rights(self) -> None:
        self.hawser.headers["Authorization"] = "Bearer " + READER
        self.assertEqual(self.hawser.commit(self.at(key="A", value=1))["status"], 403)
        self.assertEqual(self.hawser.get("entries", **self.at())["status"], 200)
        self.assertEqual(self.hawser.get("entries", share="payroll", collection="wages")["status"], 403)
        for header in ("Cookie", "Authorization"):
            self.hawser.headers = {header: "Bearer " + READER[:-8]}
            self.assertEqual(self.hawser.get("entries", **self.at())["status"], 401)

    def test_the_package(self) -> None:
        slots, addresses = Map(self.share, "slots"), ",".join(GATEWAYS)
        with Hawser(addresses, self.share, token=lambda: READER, tls=TLS, deadline=60) as reader:
            with Hawser(addresses, self.share, token=WRITER, tls=TLS, deadline=60) as writer:
                writer.transact(lambda tx: slots.put(tx, "A", 1))
            self.assertEqual(slots.items(reader.wait_for(slots.items, 60)), {"A": 1})
            self.assertEqual(reader.transact(lambda tx: slots.get(tx, "A")), 1)
            self.assertRaises(Refused, reader.transact, lambda tx: slots.put(tx, "A", 2))
        for token in ("NARROW", "EXPIRED", "REVOKED"):
            self.assertRaises(Refused, Hawser, addresses, self.share, token=os.environ[token], tls=TLS, deadline=60)

    def test_a_refused_token_is_told_why(self) -> None:
        with closing(Gateway()) as other:
            other.headers["Authorization"] = "Bearer " + os.environ["REVOKED"]
            self.assertRegex(other.get("shares")["error"], r"^the token has been revoked\. Send")

    def test_tokens(self) -> None:
        """Every route, against a token that is narrow, expired or revoked. A new route needs a row."""
        commit_id = self.hawser.get("id")["id"]
        self.write(self.at(key="A", value="secret"), id=commit_id)
        consumer = {"consumer": "payroll", "pattern": self.share}
        self.hawser.post("consumers", **consumer)
        with closing(Gateway()) as reader:
            position = next(reader.events(**consumer))["position"]
        self.write(self.at(key="B", value={"number": "secret"}))
        # The arguments, and what a token gets that has no right to the share.
        table: dict[str, tuple[Json, Json]] = {
            "get shares": ({}, {"status": 200, "shares": []}),
            "post shares": ({"share": self.share + "/new"}, {"status": 403}),
            "get entry": (self.at(key="A"), {"status": 403}),
            "get entries": (self.at(), {"status": 403}),
            "get find": ({"index": "numbers", "value": "secret"}, {"status": 200, "entries": []}),
            "get id": ({}, {"status": 200}),
            "post commit": ({"id": commit_id, "writes": [self.at(key="A", op="delete")]}, {"status": 403}),
            "post resolve": ({"id": commit_id}, {"status": 403}),
            "post consumers": ({**consumer, "consumer": "spy"}, {"status": 403}),
            # It is not told of consumers that it may not read, and removes nothing.
            "post remove-consumer": ({"consumer": "payroll"}, {"status": 200}),
            "get watch": ({"pattern": self.share}, {"status": 403}),
            "post lease": (self.at(key="A", lease="0123456789abcdef", end=True), {"status": 403}),
            "get feed": (consumer, {"status": 403}),
            "post acknowledge": ({**consumer, "position": position}, {"status": 403}),
        }
        paths = self.hawser.ask("openapi.json")["paths"]
        routes = [f"{method} {path.removeprefix('/v1/')}" for path in paths for method in paths[path]]
        self.assertCountEqual(table, routes)
        for route, (arguments, narrow) in table.items():
            for token, expected in [("NARROW", narrow), ("EXPIRED", {"status": 401}), ("REVOKED", {"status": 401})]:
                with self.subTest(route=route, token=token), closing(Gateway()) as other:
                    other.headers["Authorization"] = "Bearer " + os.environ[token]
                    method, path = route.split()
                    answer = getattr(other, method)(path, **arguments)
                    self.assertEqual({name: answer.get(name) for name in expected}, expected, answer)
        self.assertEqual(len(self.hawser.get("find", **table["get find"][0])["entries"]), 1)
        self.assertEqual(self.hawser.get("entry", **self.at(key="A"))["value"], "secret")
        self.assertEqual(self.hawser.get("shares", prefix=self.share)["shares"], [self.share])
        with closing(Gateway()) as reader:
            self.assertEqual(next(reader.events(**consumer))["position"], position)

    def test_flaws(self) -> None:
        good = self.at(key="A", value=1)
        self.hawser.post("consumers", consumer="audit", pattern=self.share)
        for answer, status, text in [
            (self.hawser.commit(good, self.at(key="B")), 400, 'writes[1]: "value" is missing'),
            (self.hawser.commit(good, only_if=[self.at(key="A")]), 400, '"version"'),
            (self.hawser.commit(good, iff=[]), 400, '"iff" does not belong'),
            (self.hawser.commit({**good, "knows": "number"}), 400, '"knows" must be a list'),
            (self.hawser.commit({**good, "knows": ["n" * 70_000]}), 400, "64 KiB"),
            (self.hawser.commit(), 400, "at least one"),
            (self.hawser.commit(self.at(key="A", op="update", set=7)), 400, '"set" must give'),
            (self.hawser.commit(self.at(key="A", op="update", add={"kg": "7"})), 400, "only numbers"),
            (self.hawser.commit(self.at(key="A", op="update", set={"kg": 1}, add={"kg": 1})), 400, "both"),
            (self.hawser.commit(self.at(key="A", op="update", add=dict.fromkeys("abcdefghijklmnopq", 1))), 400, "16"),
            (self.hawser.commit(self.at(key="A", op="update", value={})), 400, '"value" does not belong'),
            (self.hawser.commit(self.at(kind="queue", op="take")), 400, '"version"'),
            (self.hawser.commit(self.at(kind="list", key="A", op="moveAfter")), 400, '"anchor"'),
            (self.hawser.commit(self.at(kind="counter", value=1, bounds={"min": 1, "max": 0})), 400, "above"),
            (self.hawser.commit({**good, "op": "acquire", "lease": "mine"}), 400, "hexadecimal"),
            (self.hawser.commit({**good, "op": "acquire", "lease": "0" * 16}), 400, "ttlMillis"),
            (self.hawser.commit(good, only_if=[self.at(key="A", absent=True)] * 10_001), 400, "10000"),
            (self.hawser.get("watch", pattern=self.share, after="7"), 400, "position"),
            (self.hawser.commit(good, id="7"), 400, "id"),
            (self.hawser.commit(good, {**good, "share": "yard/none"}), 404, "yard/none"),
            (self.hawser.ask("commit", b'{"writes": [], "writes": []}'), 400, "Duplicate"),
            (self.hawser.ask("commit", b"[" * 100_000), 400, "not JSON"),
            (self.hawser.ask("commit", b""), 400, "JSON object"),
            (self.hawser.ask("entry?share=%zz"), 400, "hex"),
            (self.hawser.get("entry", share="x" * 9000, collection="slots", key="A"), 400, "name"),
            (self.hawser.get("entries", **self.at(limit=0)), 400, '"limit"'),
            (self.hawser.get("entries", **self.at(next="00")), 400, '"next"'),
            (self.hawser.get("feed", consumer="audit", pattern=self.share, after="7"), 400, "position"),
            (self.hawser.get("feed", consumer="audit", pattern=self.share, start="now"), 400, "POST /v1/consumers"),
            (self.hawser.get("commit"), 405, "openapi.json"),
            (self.hawser.get("commits"), 404, "openapi.json"),
            (self.hawser.commit(good, only_if=[self.at(kind="queue", versions=[None, "a"])]), 400, '"versions"'),
        ]:
            with self.subTest(text):
                self.assertEqual(answer["status"], status, answer)
                self.assertIn(text, answer["error"])
        self.assertEqual(list(self.hawser.entries(**self.at())), [])
        body = json.dumps({"id": self.hawser.get("id")["id"], "writes": [good]})
        self.assertEqual(self.hawser.ask("commit", body.encode("utf-16"))["status"], 200)
        self.hawser.headers["Content-Length"] = str(5 << 20)
        self.assertEqual(self.hawser.send("commit", b"").status, 413)

    def test_description(self) -> None:
        for path, methods in self.hawser.get("openapi.json")["paths"].items():
            for method in methods:
                answer = getattr(self.hawser, method)(path.removeprefix("/v1/"))
                self.assertIn(answer["status"], (200, 400), path)


unittest.main()
