package dev.hawser.client.feed;

import dev.hawser.HawserException;
import dev.hawser.NoSuchShareException;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.view.PastSnapshot;
import dev.hawser.client.view.View;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.ToProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;

/**
 * Makes a snapshot of the past from copies of the present. Each key that has changed since gets the object that its first later change
 * found. The copies can also be a little older than the moment, and are then rolled forward.
 */
public final class Rewind {
    private final long time;
    private final String pattern;
    private final HawserClient hawser;
    private final Executor worker;
    private final Map<Integer, Rewound> byId = new TreeMap<>();

    /** The names of shares that may have existed at the moment, and of which there is no copy. */
    private final Set<String> deleted = new ConcurrentSkipListSet<>();

    private record Rewound(ShareCopy copy, Map<Key, Change> changes) {}

    private Rewind(long time, String pattern, HawserClient hawser, Executor worker) {
        this.time = time;
        this.pattern = pattern;
        this.hawser = hawser;
        this.worker = worker;
    }

    public static CompletableFuture<Snapshot> to(long time, String pattern, HawserClient hawser, Executor worker) {
        if (time < 0) {
            throw new IllegalArgumentException("A cluster time is not negative, unlike " + time + ".");
        }
        var rewind = new Rewind(time, pattern, hawser, worker);
        return hawser.feeds().present(pattern, 0).thenCompose(rewind::open).thenComposeAsync(rewind::rewind, worker);
    }

    private CompletableFuture<List<Share>> open(ToProcess.Present present) {
        if (time - present.latest() > Feeds.MAX_CLOCK_ERROR_MICROS) {
            throw new HawserException(
                    "The cluster time %d lies in the future, as it is now %d. For a time of day, pass an Instant."
                            .formatted(time, present.latest()));
        }
        return open(present.shares().stream().map(ListedShare::name).toList());
    }

    private CompletableFuture<List<Share>> open(List<String> names) {
        return hawser.openAsync(names).exceptionallyCompose(failure -> {
            if (!(failure instanceof NoSuchShareException)) {
                return CompletableFuture.failedFuture(failure);
            }
            // Unlike the first list, this one leaves out shares that are being deleted.
            return hawser.listAsync(pattern.split("\\*", -1)[0]).thenCompose(listed -> {
                Set<String> staying = new HashSet<>(listed);
                names.stream().filter(name -> !staying.contains(name)).forEach(deleted::add);
                return open(names.stream().filter(staying::contains).toList());
            });
        });
    }

    private CompletableFuture<Snapshot> rewind(List<Share> opened) {
        var view = (View) hawser.snapshot();
        opened.forEach(Share::close);
        for (Share share : opened) {
            if (share.isDeleted() && !view.holds(share.name())) {
                deleted.add(share.name());
            } else {
                var rewound = new Rewound(view.reader(share.name()), new TreeMap<>());
                byId.put(view.handle(share.name()).id(), rewound);
            }
        }
        HistoryPosition start = HistoryPosition.after(byId.isEmpty() ? time : Math.min(time, view.time()));
        return hawser.feeds().present(pattern, 0).thenCompose(present -> read(start, present.latest()));
    }

    private CompletableFuture<Snapshot> read(HistoryPosition after, long present) {
        if (after.wholeTime() >= present) {
            return CompletableFuture.supplyAsync(() -> finish(present), worker);
        }
        return hawser.feeds()
                .page(pattern, after)
                .thenComposeAsync(
                        page -> {
                            HistoryRecord.readAll(page.records()).forEach(record -> take(record, page));
                            return read(page.through(), present);
                        },
                        worker);
    }

    private void take(HistoryRecord record, HistoryPage page) {
        boolean isLater = record.position().time() > time;
        for (HistoryRecord.Changes next = record.changes(); next.advance(); ) {
            Rewound share = byId.get(next.share());
            if (share == null) {
                if (isLater && next.deletesShare()) {
                    deleted.add(ListedShare.of(
                                    next.share(),
                                    Objects.requireNonNull(page.names().get(next.share())))
                            .name());
                }
            } else if (!next.deletesShare()) {
                Change change = next.change();
                byte[] object = isLater ? next.before() : change.applyTo(next.before());
                Change result = object == null ? new Change.Delete(change.key()) : new Change.Put(change.key(), object);
                share.changes.merge(change.key(), result, (first, second) -> isLater ? first : second);
            } else if (!isLater) {
                byId.remove(next.share());
            }
        }
    }

    private Snapshot finish(long present) {
        Map<String, ShareCopy> copies = new TreeMap<>();
        for (Rewound share : byId.values()) {
            ShareCopy copy = share.copy;
            copies.put(
                    copy.name(),
                    ShareCopy.of(
                            copy.name(), copy.generation(), copy.pages().with(List.copyOf(share.changes.values()))));
        }
        if (copies.isEmpty() && deleted.isEmpty() && !pattern.contains("*")) {
            throw new NoSuchShareException(pattern);
        }
        copies.keySet().removeAll(deleted);
        Loop loop = hawser.feeds().loop();
        long reached = Math.min(time, present);
        return new PastSnapshot(reached, copies, List.copyOf(deleted), loop, loop.nowMicros() - (present - reached));
    }
}
