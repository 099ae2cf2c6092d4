package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.UnavailableException;
import dev.hawser.client.HawserClient;
import dev.hawser.client.collections.ObjectVersions;
import dev.hawser.client.feed.LiveScan;
import dev.hawser.client.raw.Notes;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.ListOrder;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.json.JsonEntry;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends a {@link LiveScan} as server-sent events. It takes a step only when the last has been written, so a slow reader costs one page. */
final class WatchStream {
    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final HexFormat HEX = HexFormat.of();

    private final Caller caller;
    private final LiveScan scan;
    private final CompletableFuture<Answer> refusal = new CompletableFuture<>();
    private final HawserClient hawser;
    private final Freshness freshness;
    private volatile boolean isDismissed;
    private volatile CompletableFuture<String> step = new CompletableFuture<>();
    private boolean hasBegun;
    private long lastEventNanos;

    /** Whether the reader has not been told a time that covers all that it has. */
    private boolean owesTime = true;

    WatchStream(Caller caller, LiveScan scan, HawserClient hawser) {
        this.caller = caller;
        this.scan = scan;
        this.hawser = hawser;
        freshness = new Freshness(scan::present, caller.head().arrivedNanos());
    }

    /** Fails if the first step does. Otherwise the stream is the whole answer, and the future never completes. */
    CompletableFuture<Answer> start() {
        caller.onDismissal().set(this::onDismissal);
        step();
        return refusal;
    }

    /** The step would go on asking until its deadline, while the caller could go on elsewhere or with its next token. */
    private void onDismissal() {
        isDismissed = true;
        step.completeExceptionally(
                new UnavailableException("The gateway has ended the session, or its token has expired."));
    }

    private void step() {
        freshness.askIfDue();
        step = scan.next(caller.claim(), caller.claim()::hold)
                .thenApplyAsync(this::textOf, caller.claim())
                .whenComplete((text, failure) -> caller.claim().hold(0))
                .copy();
        if (isDismissed) {
            onDismissal();
        }
        var unused = step.whenComplete((text, failure) -> {
            if (failure == null) {
                send(text);
            } else if (hasBegun) {
                caller.endEvents(Answer.ofFailure(failure));
            } else {
                refusal.completeExceptionally(failure);
            }
        });
    }

    private void send(String text) {
        if (!hasBegun) {
            hasBegun = true;
            caller.beginEvents(
                    hawser.feeds().speaks().test(Head.CLUSTER_VERSION) ? HEX.toHexDigits(hawser.cluster()) : null);
        }
        caller.send(text).addListener(written -> {
            if (written.isSuccess()) {
                step();
            } else {
                caller.channel().close();
            }
        });
    }

    private String textOf(List<LiveScan.Lot> lots) {
        var text = new StringBuilder();
        for (LiveScan.Lot lot : lots) {
            String entries = lot.items().stream()
                    .map(WatchStream::toJson)
                    .filter(Objects::nonNull)
                    .map(JsonNode::toString)
                    .collect(Collectors.joining(","));
            LiveScan.Whole whole = lot.whole();
            boolean isDue = owesTime || System.nanoTime() - lastEventNanos > QUIET_NANOS;
            if (whole != null && (isDue || !lot.items().isEmpty())) {
                long fresh = freshness.millisAt(whole.time());
                text.append("id: %s\ndata: {\"time\":%s,%s\"entries\":[%s]}\n\n"
                        .formatted(
                                whole.position(),
                                whole.time(),
                                fresh < 0 ? "" : "\"freshMillis\":" + fresh + ",",
                                entries));
                // Other commits may have the time of the last, and so the time that was told may lie just before it.
                owesTime = !lot.items().isEmpty();
                lastEventNanos = System.nanoTime();
            } else if (!entries.isEmpty()) {
                text.append("data: {\"entries\":[").append(entries).append("]}\n\n");
                owesTime = true;
            }
        }
        return text.toString();
    }

    /** Returns null for an object that Hawser keeps for itself. */
    private static @Nullable ObjectNode toJson(LiveScan.Item item) {
        Key key = item.key();
        byte[] object = item.object();
        ObjectNode line = Answer.object().put("share", item.share());
        if (key == null) {
            return line.put("kind", "share").putNull("version");
        }
        CollectionKey owner = CollectionKey.owning(key);
        if (owner == null || Notes.areIn(owner.name()) || LeaseNote.KEYS.contains(key)) {
            return null;
        }
        if (owner.kind() == CollectionKind.LIST && !owner.entries().contains(key)) {
            Key first = new ListOrder(owner.prefix()).keyOf(Key.EMPTY);
            if (!KeyRange.withPrefix(first).contains(key)) {
                return null;
            }
            line.put("collection", owner.name())
                    .put("kind", "listOrder")
                    .put("key", Values.text(new Slice(key.bytes(), first.length(), key.length() - first.length())))
                    .put("value", HEX.toHexDigits(Counter.valueOf(object)));
        } else {
            byte[] standIn = owner.kind() == CollectionKind.COUNTER ? Counter.holding(0) : Fields.NONE;
            line = JsonEntry.toJson(item.share(), key, object == null ? standIn : object, Reads.VALUES);
            if (owner.kind() == CollectionKind.QUEUE) {
                line.put("key", owner.textOf(key));
            }
        }
        if (object == null) {
            line.remove("value");
        }
        return line.put("version", ObjectVersions.of(object));
    }
}
