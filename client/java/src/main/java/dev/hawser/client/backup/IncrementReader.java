package dev.hawser.client.backup;

import dev.hawser.client.feed.Feeds;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one increment after another. Whenever it has caught up, it asks for the present. That tells of new shares, and makes idle groups
 * log their time, which they would otherwise do only once a second.
 */
public final class IncrementReader {
    private record Answered(long askedAtMicros, ToProcess.Present present, boolean hasList) {}

    private final Feeds feeds;
    private final String pattern;

    /** The answers whose times the history has yet to reach. */
    private final Deque<Answered> ahead = new ArrayDeque<>();

    private HistoryPosition position;
    private long version;
    private long reachedVersion;
    private long caughtUpAt;
    private @Nullable Set<Integer> listed;
    private ToProcess.@Nullable Present reachedList;

    public IncrementReader(Feeds feeds, String pattern, HistoryPosition after) {
        this.feeds = feeds;
        this.pattern = pattern;
        position = after;
    }

    /** If so, the caller should rest a moment before the next call, which costs every group an entry in its log. */
    public boolean isCaughtUp() {
        return position.wholeTime() >= caughtUpAt;
    }

    /** Returns the version of the directory as of the last increment, or 0 if that is not yet known. */
    public long reachedVersion() {
        return reachedVersion;
    }

    /** Returns the last answer with a list of shares whose time the last increment has reached, unless an earlier one had. */
    public Optional<ToProcess.Present> reachedList() {
        return Optional.ofNullable(reachedList);
    }

    /** It may be called again once its future has completed, also if that has failed. */
    public CompletableFuture<Increment> next() {
        if (!isCaughtUp()) {
            return readPage();
        }
        return feeds.present(pattern, version).thenCompose(present -> {
            ahead.add(new Answered(present.timeOfDayMicros(), present, present.version() != version));
            version = present.version();
            caughtUpAt = present.earliest();
            return readPage();
        });
    }

    private CompletableFuture<Increment> readPage() {
        return feeds.page(pattern, position).thenApply(this::take);
    }

    private Increment take(HistoryPage page) {
        position = page.through();
        long wholeAtMicros = 0;
        reachedList = null;
        while (!ahead.isEmpty() && ahead.element().present.latest() <= position.wholeTime()) {
            Answered reached = ahead.remove();
            wholeAtMicros = reached.askedAtMicros;
            reachedVersion = reached.present.version();
            reachedList = reached.hasList ? reached.present : reachedList;
        }
        List<ListedShare> list = reachedList == null ? null : reachedList.openShares();
        List<ListedShare> shares = new ArrayList<>(page.shares());
        Set<Integer> gone = new TreeSet<>();
        boolean listsAll = list != null && listed == null;
        if (list != null) {
            gone = Objects.requireNonNullElse(listed, gone);
            listed = new TreeSet<>();
            for (ListedShare share : list) {
                listed.add(share.id());
                if (!gone.remove(share.id())) {
                    shares.add(share);
                }
            }
        }
        return new Increment(position, wholeAtMicros, shares, listsAll, List.copyOf(gone), page.records());
    }
}
