package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.SharedCounter;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.collections.ObjectVersions;
import dev.hawser.client.collections.StoredCounter;
import dev.hawser.client.raw.KeyTypeCheck;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.client.transaction.TransactionIds;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.json.JsonEntry;
import dev.hawser.server.json.TypedJson;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One transaction that is given as conditions and writes. All of it is checked before anything is sent. */
final class CommitRequest {
    private static final int MAX_CONDITIONS = 10_000;
    private static final int MAX_WRITES = 10_000;

    /** What each copy of a write takes beyond its value. */
    private static final int BYTES_PER_WRITE = 160;

    private static final int MAX_KNOWS_CHARS = 64 << 10;

    private static final Map<String, Write.Where> PLACES = Map.of(
            "append", Write.Where.LAST,
            "insertBefore", Write.Where.BEFORE,
            "insertAfter", Write.Where.AFTER,
            "moveBefore", Write.Where.BEFORE,
            "moveAfter", Write.Where.AFTER);

    private final TransactionId id;
    private final TransactionOptions options;
    private final NextTry nextTry;
    private final List<Consumer<CommitRun>> steps = new ArrayList<>();
    private final Conditions conditions = new Conditions();
    private final List<JsonEntry> written = new ArrayList<>();
    private final IdentityHashMap<JsonEntry, byte[]> objects = new IdentityHashMap<>();
    private final List<Consumer<Removals>> effects = new ArrayList<>();
    private final Map<String, FieldNames> knowsByText = new HashMap<>();
    private int knowsChars;
    private final NamedShares shares = new NamedShares();
    private volatile @Nullable CommitRun lastRun;

    CommitRequest(Arguments body, NextTry nextTry) {
        this.nextTry = nextTry;
        body.only("id", "label", "if", "writes");
        TypedJson.require(
                body.has("id"),
                "a commit needs an \"id\", so that it is made once even if a library resends it. GET /v1/id gives one");
        id = TransactionId.parse(body.text("id"));
        TypedJson.require(TransactionIds.isWellFormed(id), "no commit can have this \"id\". GET /v1/id gives one");
        options = TransactionOptions.labelled(body.text("label", ""))
                .untilDurable()
                .withId(id);
        List<Arguments> required = body.list("if", MAX_CONDITIONS);
        addAll("if", required, this::addCondition);
        List<Arguments> writes = body.list("writes", MAX_WRITES);
        TypedJson.require(
                !writes.isEmpty() || !required.isEmpty(),
                "\"writes\" must have at least one write, unless \"if\" has a condition");
        addAll("writes", writes, this::addWrite);
    }

    CompletableFuture<Answer> run(
            HawserClient hawser, UnusedIds ids, HttpRoom.Claim claim, Function<ToGateway.AskTurn, HeldTurn> turns) {
        // Writes can take more room than their text. They count as the largest body at most, which must fit beside
        // small requests.
        long bytes = written.stream()
                        .mapToLong(entry -> entry.object().length + BYTES_PER_WRITE)
                        .sum()
                + (long) BYTES_PER_WRITE * conditions.count();
        claim.hold(Math.max(claim.heldBytes(), HttpApi.COPIES_OF_A_BODY * Math.min(bytes, HttpApi.MAX_BODY_BYTES)));
        return shares.findAll(hawser)
                .thenComposeAsync(
                        found -> {
                            written.forEach(entry -> objects.put(entry, shares.withGenerations(entry.object())));
                            var removals = new Removals();
                            effects.forEach(effect -> effect.accept(removals));
                            ids.handTo(hawser, id);
                            return hawser.runAsync(options, tx -> takeSteps(tx, removals));
                        },
                        claim)
                .whenComplete((outcome, failure) -> ids.endTurn(id))
                .handle((outcome, failure) -> new CommitAnswer(hawser, id).to(outcome, lastRun, failure))
                .thenCompose(answer -> answer)
                .thenCompose(answer -> nextTry.addTo(answer, id, hawser, ids, turns));
    }

    private void takeSteps(Transaction tx, Removals removals) {
        var run = new CommitRun(tx, shares);
        lastRun = run;
        try {
            steps.forEach(step -> step.accept(run));
            conditions.check(run);
            // A script whose condition is false must hear that what it read is stale, and not that it lacks a newer
            // field.
            if (!run.isDoomed()) {
                removals.check(run::share, run.taken);
                run.check();
            }
        } finally {
            run.end();
        }
    }

    private static void addAll(String name, List<Arguments> parts, Consumer<Arguments> add) {
        for (int i = 0; i < parts.size(); i++) {
            try {
                add.accept(parts.get(i));
            } catch (IllegalArgumentException flaw) {
                throw new IllegalArgumentException(name + "[" + i + "]: " + flaw.getMessage(), flaw);
            }
        }
    }

    private void addCondition(Arguments condition) {
        if (condition.has("lease")) {
            JsonNode token = condition.members().remove("lease");
            HeldLease lease = HeldLease.of(token, JsonEntry.ofPlace(condition.members()));
            shares.add(lease.share());
            steps.add(lease::require);
            return;
        } else if (condition.text("kind", "map").equals("queue")) {
            var queue = QueueCondition.of(condition);
            shares.add(queue.share());
            steps.add(queue::check);
            nextTry.noteRead(queue.share(), queue.keys());
            return;
        }
        JsonNode version = condition.members().path("version");
        // Some generated clients leave a null out.
        TypedJson.require(
                condition.members().path("absent").booleanValue()
                        ? !version.isTextual()
                        : version.isTextual() || version.isNull(),
                "\"version\" must be that of a read. For an entry that must be absent, give null, or \"absent\": true");
        JsonEntry place = JsonEntry.ofPlace(condition.members().without(List.of("version", "absent")));
        shares.add(place.share());
        nextTry.noteRead(place.share(), Objects.requireNonNull(place.key()));
        conditions.add(place, version.textValue());
    }

    private void addWrite(Arguments write) {
        // Some generated clients send a null for each member that is not set.
        write.members()
                .properties()
                .removeIf(
                        member -> member.getValue().isNull() && !member.getKey().equals("value"));
        String operation = switch (write.text("kind", "map")) {
            case "counter" -> write.choice("op", "put", "add", "delete");
            case "queue" -> write.choice("op", "append", "take", "discard");
            case "list" ->
                write.choice(
                        "op",
                        "put",
                        "overwrite",
                        "update",
                        "append",
                        "insertBefore",
                        "insertAfter",
                        "moveBefore",
                        "moveAfter",
                        "delete",
                        "discard");
            case "set" -> write.choice("op", "put", "delete");
            default -> write.choice("op", "put", "overwrite", "update", "acquire", "delete", "discard");
        };
        write.members().remove("op");
        FieldNames knows = knowsOf(write.members().remove("knows"));
        boolean hasNoValue = operation.matches("update|take|move.*|delete|discard")
                || write.text("kind", "map").equals("set");
        if (hasNoValue && write.members().path("value").isNull()) {
            write.members().remove("value");
        }
        if (operation.equals("update")) {
            addUpdate(write, knows);
        } else if (operation.startsWith("move")) {
            String anchor = write.take("anchor");
            JsonEntry entry = note(JsonEntry.ofPlace(write.members()));
            Write place = placing(entry, operation, anchor);
            add(entry, share -> share.write(place));
        } else if (write.text("kind", "map").equals("counter") && !operation.equals("delete")) {
            addToCounter(write, operation.equals("add"));
        } else if (write.text("kind", "map").equals("queue") && !operation.equals("append")) {
            addTake(write, operation.equals("take") ? knows : null);
        } else {
            addObject(write, operation, knows);
        }
    }

    private void addObject(Arguments write, String operation, FieldNames knows) {
        boolean deletes = operation.equals("delete") || operation.equals("discard");
        boolean acquires = operation.equals("acquire");
        String anchor = operation.startsWith("insert") ? write.take("anchor") : "";
        JsonNode token = acquires ? write.members().remove("lease") : null;
        JsonNode ttl = acquires ? write.members().remove("ttlMillis") : null;
        JsonEntry entry = note(deletes ? JsonEntry.ofPlace(write.members()) : JsonEntry.of(write.members()));
        CollectionKey collection = Objects.requireNonNull(entry.collection());
        Key key = Objects.requireNonNull(entry.key());
        if (acquires) {
            HeldLease lease = HeldLease.of(token, entry);
            long ttlMillis = ttl != null && ttl.isInt() ? ttl.intValue() : 0;
            TypedJson.require(
                    LeaseNote.MIN_TTL_MILLIS <= ttlMillis && ttlMillis <= LeaseNote.MAX_TTL_MILLIS,
                    "\"ttlMillis\" must be from 2000 to 86400000");
            steps.add(run -> lease.acquire(run, ttlMillis));
        }
        if (collection.kind() == CollectionKind.LIST) {
            Write place = deletes
                    ? new Write.Unplace(collection.prefix(), elementOf(collection, key))
                    : PLACES.containsKey(operation) ? placing(entry, operation, anchor) : null;
            add(entry, share -> order(share, key, place));
        }
        if (collection.kind() == CollectionKind.QUEUE) {
            effects.add(removals -> removals.addToQueue(objectOf(entry)));
        } else if (PLACES.containsKey(operation)) {
            effects.add(removals -> removals.addToList(entry.share(), key, objectOf(entry)));
        } else if (collection.kind() != CollectionKind.COUNTER
                && !collection.kind().isSet()) {
            boolean drops = operation.equals("overwrite") || operation.equals("discard");
            effects.add(removals ->
                    removals.add(entry.share(), key, deletes ? null : objectOf(entry), drops ? null : knows));
        }
        add(
                entry,
                share -> share.write(
                        deletes
                                ? new Change.Delete(key)
                                : collection.kind() == CollectionKind.QUEUE
                                        ? new Write.Append(key, objectOf(entry))
                                        : new Change.Put(key, objectOf(entry))));
    }

    private void addUpdate(Arguments write, FieldNames knows) {
        var update = new FieldUpdate(write);
        JsonEntry place = JsonEntry.ofPlace(write.members().without(FieldUpdate.MEMBERS));
        JsonEntry entry = note(new JsonEntry(place.share(), place.collection(), place.key(), update.patch));
        Key key = Objects.requireNonNull(entry.key());
        shares.addReferencesIn(update.onlyIf);
        steps.add(run -> update.write(
                run, run.share(entry.share()), key, objectOf(entry), shares.withGenerations(update.onlyIf), knows));
    }

    private void addToCounter(Arguments write, boolean adds) {
        Arguments bounds = Arguments.of(
                        Objects.requireNonNullElse(write.members().remove("bounds"), Answer.object()))
                .only("min", "max");
        long min = bounds.has("min") ? TypedJson.toLong(bounds.members().get("min")) : Long.MIN_VALUE;
        long max = bounds.has("max") ? TypedJson.toLong(bounds.members().get("max")) : Long.MAX_VALUE;
        TypedJson.require(min <= max, "a counter's \"min\" is above its \"max\"");
        JsonEntry entry = note(JsonEntry.of(write.members()));
        long value = Counter.valueOf(entry.object());
        steps.add(run -> {
            SharedCounter counter =
                    new StoredCounter(shares.get(entry.share()), write.text("collection")).bounded(min, max);
            if (adds) {
                counter.add(run.tx, value);
            } else {
                counter.set(run.tx, value);
            }
        });
    }

    /** Its caller names the version, and so has the value even if the answer is lost. Without names, it drops whatever that is. */
    private void addTake(Arguments write, @Nullable FieldNames knows) {
        String version = write.only("share", "collection", "kind", "version").take("version");
        String name = write.text("share");
        var first = new Selection(
                CollectionKey.of(write.text("collection"), CollectionKind.QUEUE).range(), 1, false);
        shares.add(name);
        nextTry.noteRead(name, first.range());
        nextTry.noteWrite(name, first.range());
        steps.add(run -> {
            ShareWriter share = run.share(name);
            run.countRead(share);
            Map.Entry<Key, byte[]> head =
                    share.select(first).stream().findFirst().orElse(null);
            // What this commit has appended is not in the queue yet.
            if (head == null || !version.equals(ObjectVersions.of(share.base().get(head.getKey())))) {
                run.failAsStale(share, first.range().from());
                return;
            }
            share.write(new Change.Delete(head.getKey()));
            if (knows != null) {
                run.taken.add(new Removals.Taken(name, head.getKey(), knows));
            }
        });
    }

    /** Does what every write of an entry needs. */
    private JsonEntry note(JsonEntry entry) {
        CollectionKey collection = entry.collection();
        if (collection == null) {
            throw new IllegalArgumentException("\"collection\" is missing");
        }
        shares.addReferencesIn(entry.object());
        written.add(entry);
        nextTry.noteWrite(
                entry.share(),
                collection.kind() == CollectionKind.QUEUE ? collection.range() : Objects.requireNonNull(entry.key()));
        add(entry, new KeyTypeCheck(collection)::toWrite);
        return entry;
    }

    /** The writes of a large commit mostly have the same text, which is read once. */
    private FieldNames knowsOf(@Nullable JsonNode knows) {
        return knows == null || knows.isNull()
                ? FieldNames.NONE
                : knowsByText.computeIfAbsent(knows.toString(), text -> {
                    knowsChars += text.length();
                    TypedJson.require(
                            knowsChars <= MAX_KNOWS_CHARS,
                            "the different \"knows\" of a commit may take 64 KiB together");
                    return FieldNames.parse(text);
                });
    }

    /** Keeps a list's order in step with its values: only an element that is there can be replaced, and only one that is not added. */
    private static void order(ShareWriter share, Key key, @Nullable Write place) {
        boolean mustBeThere = place == null;
        List<Write> earlier = share.writesTo(key);
        if (place instanceof Write.Unplace) {
            share.write(place);
            return;
        } else if (earlier.isEmpty()) {
            share.guard(new Guard.Presence(key, mustBeThere));
        } else if (mustBeThere == (earlier.get(earlier.size() - 1) instanceof Change.Delete)) {
            share.failGuard(key);
        }
        if (place != null) {
            share.write(place);
        }
    }

    private static Write placing(JsonEntry entry, String operation, String anchor) {
        CollectionKey list = Objects.requireNonNull(entry.collection());
        return new Write.Place(
                list.prefix(),
                elementOf(list, Objects.requireNonNull(entry.key())),
                Objects.requireNonNull(PLACES.get(operation)),
                elementOf(list, list.keyOf(anchor)),
                operation.startsWith("move"));
    }

    private static Key elementOf(CollectionKey list, Key key) {
        return Key.wrap(Arrays.copyOfRange(key.bytes(), list.entries().from().length(), key.length()));
    }

    private byte[] objectOf(JsonEntry entry) {
        return Objects.requireNonNull(objects.get(entry));
    }

    private void add(JsonEntry entry, Consumer<ShareWriter> step) {
        shares.add(entry.share());
        steps.add(run -> step.accept(run.share(entry.share())));
    }
}
