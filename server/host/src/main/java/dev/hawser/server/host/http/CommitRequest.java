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
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One transaction that is given as conditions and writes. All of it is checked before anything is sent. */
final class CommitRequest {
    /** Each takes a round trip. */
    private static final int MAX_CONDITIONS = 100;

    private static final int MAX_WRITES = 10_000;

    /** What each copy of a write takes beyond its value. */
    private static final int BYTES_PER_WRITE = 160;

    private record Step(String share, BiConsumer<ShareWriter, GuardedPuts> action) {}

    private final TransactionOptions options;
    private final List<Step> steps = new ArrayList<>();
    private final List<JsonEntry> written = new ArrayList<>();
    private final IdentityHashMap<JsonEntry, byte[]> objects = new IdentityHashMap<>();
    private final NamedShares shares = new NamedShares();

    CommitRequest(Arguments body) {
        body.only("id", "label", "if", "writes");
        TransactionOptions labelled =
                TransactionOptions.labelled(body.text("label", "")).untilDurable();
        options = body.has("id") ? labelled.withId(TransactionId.parse(body.text("id"))) : labelled;
        addAll("if", body.list("if", MAX_CONDITIONS), this::addCondition);
        List<Arguments> writes = body.list("writes", MAX_WRITES);
        TypedJson.require(!writes.isEmpty(), "\"writes\" must have at least one write");
        addAll("writes", writes, this::addWrite);
    }

    CompletableFuture<Answer> run(HawserClient hawser, HttpRoom.Claim claim) {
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
                            var puts = new GuardedPuts(
                                    written.stream().map(this::objectOf).toList());
                            return hawser.runAsync(options, tx -> takeSteps(tx, puts));
                        },
                        claim)
                .thenApply(Answer::of);
    }

    private void takeSteps(Transaction tx, GuardedPuts puts) {
        puts.startRun();
        for (Step step : steps) {
            ShareWriter share = Raw.writer(tx, shares.get(step.share()));
            step.action().accept(share, puts);
            if (share.hasFalseGuard()) {
                puts.onFalseGuard();
            }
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
        TypedJson.require(
                version.isTextual() || version.isNull(),
                "\"version\" must be that of a read, or null for an entry that must be absent");
        JsonEntry place = JsonEntry.ofPlace(condition.members().without("version"));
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
            case "list" -> write.choice("op", "put", "overwrite", "append", "delete");
            case "set" -> write.choice("op", "put", "delete");
            default -> write.choice("op", "put", "overwrite", "delete");
        };
        write.members().remove("op");
        JsonEntry entry =
                operation.equals("delete") ? JsonEntry.ofPlace(write.members()) : JsonEntry.of(write.members());
        CollectionKey collection = entry.collection();
        if (collection == null) {
            throw new IllegalArgumentException("\"collection\" is missing");
        }
        shares.addReferencesIn(entry.object());
        written.add(entry);
        Key key = Objects.requireNonNull(entry.key());
        add(entry, new KeyTypeCheck(collection)::toWrite);
        if (collection.kind() == CollectionKind.LIST) {
            add(entry, share -> order(share, operation, collection, key));
        }
        if (operation.equals("put")
                && collection.kind() != CollectionKind.COUNTER
                && !collection.kind().isSet()) {
            steps.add(new Step(entry.share(), (share, puts) -> puts.put(share, key, objectOf(entry))));
            return;
        }
        add(
                entry,
                share -> share.write(
                        switch (operation) {
                            case "delete" -> new Change.Delete(key);
                            case "add" -> new Change.Add(key, Counter.valueOf(entry.object()));
                            default ->
                                collection.kind() == CollectionKind.QUEUE
                                        ? new Write.Append(key, objectOf(entry))
                                        : new Change.Put(key, objectOf(entry));
                        }));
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
        steps.add(new Step(entry.share(), (share, puts) -> step.accept(share)));
    }
}
