package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.client.HawserClient;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.collections.ObjectVersions;
import dev.hawser.client.collections.StoredMatch;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.KeyTypeCheck;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Hit;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Reference;
import dev.hawser.kernel.values.Values;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.json.JsonEntry;
import dev.hawser.server.json.TypedJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers the requests that read entries. Each answer is of one moment, which has every commit that was confirmed before the request. */
record Reads(HawserClient hawser, HttpRoom.Claim claim) {
    /** What a name or a match takes in the heap, beyond its own bytes. */
    static final int BYTES_PER_ITEM = 128;

    static final TypedJson VALUES = new TypedJson(Reference::generation);

    static final int MAX_WHOLE_BYTES = 8 << 20;

    private static final int MOMENTS_VERSION = 11;

    CompletableFuture<Answer> entry(Arguments query) {
        query.only("share", "collection", "kind", "key", "keyJson");
        String share = query.text("share");
        Key key = keyOf(query, query.typed("key"));
        return fetch(share, Selection.of(key), EntryScan.Moment.NOW).thenApply(fetched -> {
            requireKeyType(share, fetched.extract());
            byte[] object = pagesOf(fetched).get(key);
            return object == null
                    ? new Answer(
                            404,
                            Answer.object()
                                    .put("error", "There is no such entry.")
                                    .putNull("version"))
                    : Answer.ok(toJson(share, key, object));
        });
    }

    CompletableFuture<Answer> entries(Arguments query) {
        query.only(
                "share",
                "collection",
                "kind",
                "from",
                "fromJson",
                "to",
                "toJson",
                "limit",
                "backwards",
                "next",
                "whole");
        String share = query.text("share");
        CollectionKey list = CollectionKey.of(query.text("collection"), CollectionKind.LIST);
        String kind = query.choice("kind", "map", "set", "counter", "queue", "list");
        if (kind.equals("list")) {
            query.only("share", "collection", "kind", "whole");
            return whole(share, Selection.of(list.range()), false)
                    .thenApplyAsync(pages -> page(share, entriesIn(pages), null), claim);
        }
        String limit = query.text("limit", "1000");
        TypedJson.require(limit.matches("[1-9][0-9]{0,8}"), "\"limit\" must be a number from 1 to 999999999");
        boolean backwards = query.choice("backwards", "false", "true").equals("true");
        EntryScan.Next next = query.has("next") ? EntryScan.Next.parse(query.text("next")) : null;
        KeyRange range = rangeOf(query, list.namesakes(), backwards, next);
        boolean isTyped = query.typed("from") != null || query.typed("to") != null;
        var scan = new EntryScan(
                keysOf(list.name(), kind),
                Integer.parseInt(limit),
                backwards,
                (selection, moment) -> fetch(share, selection, moment).thenApply(fetched -> {
                    if (isTyped) {
                        requireKeyType(share, fetched.extract());
                    }
                    return new EntryScan.Found(fetched.generation(), fetched.extract());
                }));
        KeyRange all = scan.narrow(range);
        if (query.choice("whole", "false", "true").equals("true") && all != null) {
            TypedJson.require(!query.has("limit") && next == null, "\"whole\" takes no \"limit\" and no \"next\"");
            return whole(share, Selection.of(all), isTyped)
                    .thenApplyAsync(pages -> page(share, scan.entriesIn(pages), null), claim);
        }
        EntryScan.History history =
                (extract, moment) -> new PastRange(hawser.feeds(), claim, share, moment, extract, backwards).find();
        return (next == null || next.moment().equals(EntryScan.Moment.NOW)
                        ? scan.firstPage(range)
                        : scan.page(range, next.moment(), history))
                .thenApply(found -> page(share, found.entries(), found.next()));
    }

    private static KeyRanges keysOf(String name, String kind) {
        CollectionKey collection = CollectionKey.of(
                name,
                switch (kind) {
                    case "map" -> CollectionKind.STRING_MAP;
                    case "set" -> CollectionKind.STRING_SET;
                    case "counter" -> CollectionKind.COUNTER;
                    default -> CollectionKind.QUEUE;
                });
        return KeyRanges.of(collection.rangesOfOtherTypes()).union(KeyRanges.of(List.of(collection.range())));
    }

    CompletableFuture<Answer> find(Arguments query) {
        JsonNode value = query.only("index", "value", "valueJson").typed("value");
        if (value == null) {
            throw new IllegalArgumentException("\"value\" is missing");
        }
        String index = query.text("index");
        byte[] holder = Fields.of("", TypedJson.toValue(value));
        var shares = new NamedShares();
        shares.addReferencesIn(holder);
        return shares.findAll(hawser)
                .thenApply(found -> Objects.requireNonNull(Fields.find(shares.withGenerations(holder), "")))
                .thenCompose(sought -> hawser.findEncodedAsync(index, Values.copy(sought)))
                .thenApply(matches -> {
                    List<Hit> hits = matches.stream()
                            .map(match -> ((StoredMatch) match).hit())
                            .toList();
                    claim.hold(hits.stream()
                            .mapToLong(hit -> hit.key().length() + hit.object().length() + BYTES_PER_ITEM)
                            .sum());
                    return Answer.listing(
                            "entries", hits, hit -> toJson(hit.share(), hit.key(), Values.copy(hit.object())));
                });
    }

    private static void requireKeyType(String share, Extract extract) {
        CollectionKey asked = CollectionKey.owning(extract.range().from());
        if (asked != null) {
            new KeyTypeCheck(asked).require(share, extract.sample());
        }
    }

    /** Only a bound tells the type of the keys. Without one, the range has all collections of the name. */
    private static @Nullable KeyRange rangeOf(
            Arguments query, KeyRange namesakes, boolean backwards, EntryScan.@Nullable Next resumed) {
        Key from = boundOf(query, "from");
        Key to = boundOf(query, "to");
        Key bound = from != null ? from : to;
        KeyRange all = bound == null
                ? namesakes
                : Objects.requireNonNull(CollectionKey.owning(bound)).range();
        TypedJson.require(to == null || all.contains(to), "\"from\" and \"to\" must be of one type");
        from = from == null ? all.from() : from;
        to = to == null ? all.to() : to;
        if (resumed != null) {
            Key next = resumed.key();
            TypedJson.require(from.compareTo(next) <= 0 && next.compareTo(to) <= 0, "\"next\" is from another request");
            from = backwards ? from : next;
            to = backwards ? next : to;
        }
        return from.compareTo(to) < 0 ? new KeyRange(from, to) : null;
    }

    private static @Nullable Key boundOf(Arguments query, String name) {
        JsonNode bound = query.typed(name);
        return bound == null ? null : keyOf(query, bound);
    }

    private static Key keyOf(Arguments query, @Nullable JsonNode key) {
        ObjectNode place = query.members().deepCopy().retain("share", "collection", "kind");
        return Objects.requireNonNull(
                JsonEntry.ofPlace(key == null ? place : place.set("key", key)).key());
    }

    /** Asks for all extracts together until they hold at one time. A list is always read so, as its order and its values lie apart. */
    private CompletableFuture<Pages> whole(String name, Selection whole, boolean isTyped) {
        return fetch(name, whole, EntryScan.Moment.NOW).thenCompose(first -> {
            if (isTyped) {
                requireKeyType(name, first.extract());
            }
            if (whole.after(first.extract().range()) == null) {
                return CompletableFuture.completedFuture(pagesOf(first));
            }
            var share = new ShareIdentity(name, first.generation());
            return hawser.newFetch(context -> {
                        ShareReader reader = Raw.reader(context, share);
                        reader.load(whole);
                        return reader.pages();
                    })
                    .limitedBy(bytes -> {
                        TypedJson.require(bytes <= MAX_WHOLE_BYTES, "more than 8 MiB cannot be read whole over HTTP");
                        claim.hold(bytes + Extract.FULL_BYTES);
                    })
                    .start(claim);
        });
    }

    private CompletableFuture<ToProcess.Fetched> fetch(String share, Selection selection, EntryScan.Moment moment) {
        return hawser.feeds()
                .fetcher()
                .fetch(share, moment.generation(), moment.time(), true, selection)
                .thenCompose(fetched -> {
                    claim.hold(fetched.extract().objects().length());
                    return CompletableFuture.supplyAsync(() -> fetched, claim);
                });
    }

    private static Pages pagesOf(ToProcess.Fetched fetched) {
        return Pages.EMPTY.with(fetched.extract().objects());
    }

    private static List<EntryScan.Entry> entriesIn(Pages pages) {
        List<EntryScan.Entry> entries = new ArrayList<>();
        InOrder.visit(
                pages, KeyRange.ORDINARY, (key, object) -> entries.add(new EntryScan.Entry(key, Slice.of(object))));
        return entries;
    }

    private static ObjectNode toJson(String share, Key key, byte[] object) {
        return JsonEntry.toJson(share, key, object, VALUES).put("version", ObjectVersions.of(object));
    }

    private Answer page(String share, List<EntryScan.Entry> entries, EntryScan.@Nullable Next next) {
        claim.hold(entries.stream()
                .mapToLong(entry -> entry.key().length() + entry.object().length() + BYTES_PER_ITEM)
                .sum());
        Answer page =
                Answer.listing("entries", entries, entry -> toJson(share, entry.key(), Values.copy(entry.object())));
        // Until the switch, the next page may be asked of a gateway that knows no moments.
        boolean keepsMoments = hawser.feeds().speaks().test(MOMENTS_VERSION);
        page.body()
                .put(
                        "next",
                        next == null
                                ? null
                                : (keepsMoments ? next : new EntryScan.Next(next.key(), EntryScan.Moment.NOW))
                                        .toString());
        return page;
    }
}
