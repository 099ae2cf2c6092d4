package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.collections.ObjectVersions;
import dev.hawser.client.raw.KeyTypeCheck;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.client.transaction.TransactionIds;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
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
import org.jspecify.annotations.Nullable;

/** One transaction that is given as conditions and writes. All of it is checked before anything is sent. */
final class CommitRequest {
    /** Each takes a round trip. */
    private static final int MAX_CONDITIONS = 100;

    private static final int MAX_WRITES = 10_000;

    /** What each copy of a write takes beyond its value. */
    private static final int BYTES_PER_WRITE = 160;

    private static final int MAX_KNOWS_CHARS = 64 << 10;

    private record Step(String share, Consumer<ShareWriter> action) {}

    private final TransactionId id;
    private final TransactionOptions options;
    private final List<Step> steps = new ArrayList<>();
    private final List<JsonEntry> written = new ArrayList<>();
    private final IdentityHashMap<JsonEntry, byte[]> objects = new IdentityHashMap<>();
    private final List<Consumer<Removals>> effects = new ArrayList<>();
    private final Map<String, FieldNames> knowsByText = new HashMap<>();
    private int knowsChars;
    private final NamedShares shares = new NamedShares();

    CommitRequest(Arguments body) {
        body.only("id", "label", "if", "writes");
        TypedJson.require(
                body.has("id"),
                "a commit needs an \"id\", so that it is made once even if a library resends it. GET /v1/id gives one");
        id = TransactionId.parse(body.text("id"));
        TypedJson.require(TransactionIds.isWellFormed(id), "no commit can have this \"id\". GET /v1/id gives one");
        options = TransactionOptions.labelled(body.text("label", ""))
                .untilDurable()
                .withId(id);
        addAll("if", body.list("if", MAX_CONDITIONS), this::addCondition);
        List<Arguments> writes = body.list("writes", MAX_WRITES);
        TypedJson.require(!writes.isEmpty(), "\"writes\" must have at least one write");
        addAll("writes", writes, this::addWrite);
    }

    CompletableFuture<Answer> run(HawserClient hawser, UnusedIds ids, HttpRoom.Claim claim) {
        // Writes can take more room than their text. They count as the largest body at most, which must fit beside
        // small requests.
        long bytes = written.stream()
                .mapToLong(entry -> entry.object().length + BYTES_PER_WRITE)
                .sum();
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
                .handle(new CommitAnswer(hawser, id)::to)
                .thenCompose(answer -> answer);
    }

    private void takeSteps(Transaction tx, Removals removals) {
        boolean isDoomed = false;
        for (Step step : steps) {
            ShareWriter share = Raw.writer(tx, shares.get(step.share()));
            step.action().accept(share);
            isDoomed |= share.hasFalseGuard();
        }
        // A script whose condition is false must hear that what it read is stale, and not that it lacks a newer field.
        if (!isDoomed) {
            removals.check(name -> Raw.writer(tx, shares.get(name)));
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
        JsonNode version = condition.members().path("version");
        // Some generated clients leave a null out.
        TypedJson.require(
                condition.members().path("absent").booleanValue()
                        ? !version.isTextual()
                        : version.isTextual() || version.isNull(),
                "\"version\" must be that of a read. For an entry that must be absent, give null, or \"absent\": true");
        JsonEntry place = JsonEntry.ofPlace(condition.members().without(List.of("version", "absent")));
        CollectionKey collection = place.collection();
        add(place, share -> {
            if (collection != null) {
                new KeyTypeCheck(collection).toRead(share);
            }
            ObjectVersions.require(share, Objects.requireNonNull(place.key()), version.textValue());
        });
    }

    private void addWrite(Arguments write) {
        String operation = switch (write.text("kind", "map")) {
            case "counter" -> write.choice("op", "put", "add", "delete");
            case "queue" -> write.choice("op", "append");
            case "list" -> write.choice("op", "put", "overwrite", "append", "delete", "discard");
            case "set" -> write.choice("op", "put", "delete");
            default -> write.choice("op", "put", "overwrite", "delete", "discard");
        };
        write.members().remove("op");
        FieldNames knows = knowsOf(write.members().remove("knows"));
        boolean deletes = operation.equals("delete") || operation.equals("discard");
        JsonEntry entry = deletes ? JsonEntry.ofPlace(write.members()) : JsonEntry.of(write.members());
        CollectionKey collection = entry.collection();
        if (collection == null) {
            throw new IllegalArgumentException("\"collection\" is missing");
        }
        shares.addReferencesIn(entry.object());
        written.add(entry);
        Key key = Objects.requireNonNull(entry.key());
        add(entry, new KeyTypeCheck(collection)::toWrite);
        if (collection.kind() == CollectionKind.LIST) {
            add(entry, share -> order(share, deletes ? "delete" : operation, collection, key));
        }
        if (collection.kind() == CollectionKind.QUEUE) {
            effects.add(removals -> removals.addToQueue(objectOf(entry)));
        } else if (operation.equals("append")) {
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
                        switch (operation) {
                            case "delete", "discard" -> new Change.Delete(key);
                            case "add" -> new Change.Add(key, Counter.valueOf(entry.object()));
                            default ->
                                collection.kind() == CollectionKind.QUEUE
                                        ? new Write.Append(key, objectOf(entry))
                                        : new Change.Put(key, objectOf(entry));
                        }));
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

    /** Keeps a list's order in step with its values: only an element that is there can be replaced, and only one that is not appended. */
    private static void order(ShareWriter share, String operation, CollectionKey list, Key key) {
        Key element =
                Key.wrap(Arrays.copyOfRange(key.bytes(), list.entries().from().length(), key.length()));
        if (operation.equals("delete")) {
            share.write(new Write.Unplace(list.prefix(), element));
            return;
        }
        boolean mustBeThere = !operation.equals("append");
        List<Write> earlier = share.writesTo(key);
        if (earlier.isEmpty()) {
            share.guard(new Guard.Presence(key, mustBeThere));
        } else if (mustBeThere == (earlier.get(earlier.size() - 1) instanceof Change.Delete)) {
            share.failGuard(key);
        }
        if (operation.equals("append")) {
            share.write(new Write.Place(list.prefix(), element, Write.Where.LAST, Key.EMPTY, false));
        }
    }

    private byte[] objectOf(JsonEntry entry) {
        return Objects.requireNonNull(objects.get(entry));
    }

    private void add(JsonEntry entry, Consumer<ShareWriter> step) {
        shares.add(entry.share());
        steps.add(new Step(entry.share(), step));
    }
}
