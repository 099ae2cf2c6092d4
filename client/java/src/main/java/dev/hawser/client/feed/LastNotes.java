package dev.hawser.client.feed;

import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.KeyNames;
import dev.hawser.client.raw.Notes;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@linkplain KeyNames notes on keys} of deleted shares, which the history has in the record of each deletion. It reads ahead of one
 * reader, and keeps what it passes, so that many deleted shares cost one pass.
 */
final class LastNotes {
    private static final int FIRST_VERSION = 12;
    private static final int MAX_SHARES = 16_384;

    private final Feeds feeds;
    private final String pattern;
    private final Map<Integer, Pages> ofDeleted = new HashMap<>();

    /** The notes that have gone from shares whose deletion has yet to come. */
    private final Map<Integer, Pages> gone = new HashMap<>();

    private HistoryPosition through = HistoryPosition.START;
    private int sought;

    /** The present of some time ago, and whether the sought share's deletion had ended by then. */
    private long lateTime;

    private boolean isUnlisted;

    LastNotes(Feeds feeds, String pattern) {
        this.feeds = feeds;
        this.pattern = pattern;
    }

    /** Takes a share that was deleted after the position. If it returns null, the time is up, and the next call goes on with the search. */
    @Nullable
    Pages find(ListedShare share, HistoryPosition after, long untilMicros) {
        if (share.id() != sought && !ofDeleted.containsKey(share.id())) {
            if (ofDeleted.size() >= MAX_SHARES || !through.isAfter(after)) {
                forget();
                through = after;
            }
            sought = share.id();
            lateTime = 0;
            isUnlisted = false;
        }
        while (!ofDeleted.containsKey(share.id())) {
            if (!feeds.speaks().test(FIRST_VERSION) || !mayComeYet(share) || !readPage()) {
                return Pages.EMPTY;
            } else if (feeds.loop().nowMicros() >= untilMicros) {
                break;
            }
        }
        return ofDeleted.get(share.id());
    }

    /** A share that a fault has taken leaves no record. One whose deletion waits for a commit in doubt is still listed. */
    private boolean mayComeYet(ListedShare share) {
        if (!through.covers(lateTime)) {
            return true;
        } else if (isUnlisted) {
            return false;
        }
        List<ListedShare> listed = present(share.name(), 0).shares();
        lateTime = present(share.name(), ToGateway.AskPresent.TIMES_ONLY).latest();
        isUnlisted = listed.stream().noneMatch(other -> other.id() == share.id());
        return true;
    }

    private ToProcess.Present present(String share, long knownVersion) {
        return feeds.waiter().await(() -> feeds.present(share, knownVersion));
    }

    /** Returns false at a gap, of which the reader is told when it gets there. */
    private boolean readPage() {
        HistoryPosition after = through;
        ToProcess reply = feeds.waiter()
                .await(() -> feeds.asker()
                        .ask(
                                number -> new ToGateway.ReadFeed(
                                        number, pattern, after, HistoryPage.MAX_BYTES, Notes.OF_KEYS, ""),
                                ToProcess.class));
        if (!(reply instanceof ToProcess.FeedPage found)) {
            return false;
        }
        for (HistoryRecord record : HistoryRecord.readAll(found.page().records())) {
            for (HistoryRecord.Changes next = record.changes(); next.advance(); ) {
                take(next);
            }
        }
        through = found.page().through();
        return true;
    }

    private void take(HistoryRecord.Changes next) {
        if (next.deletesShare()) {
            Pages notes = Objects.requireNonNullElse(gone.remove(next.share()), Pages.EMPTY);
            if (next.share() == sought || ofDeleted.size() < MAX_SHARES) {
                ofDeleted.put(next.share(), notes);
            }
        } else if (KeyNames.KEYS.contains(next.key()) && next.change() instanceof Change.Delete) {
            var note = new Change.Put(next.key(), Objects.requireNonNull(next.before()));
            gone.put(next.share(), gone.getOrDefault(next.share(), Pages.EMPTY).with(List.of(note)));
        }
    }

    void forget() {
        ofDeleted.clear();
        gone.clear();
        through = HistoryPosition.START;
        sought = 0;
    }
}
