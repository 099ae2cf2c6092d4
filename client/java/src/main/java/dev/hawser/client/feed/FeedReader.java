package dev.hawser.client.feed;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedCommit;
import dev.hawser.NotRetainedException;
import dev.hawser.Snapshot;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks for page after page, and puts each commit together from its records, which may lie in several pages. */
public final class FeedReader implements Feed {
    private static final long QUIET_MICROS = Micros.ofSeconds(1);

    /** Verdicts and frames wait behind a page, so pages grow only while they arrive quickly. */
    private static final int LEAST_PAGE_BYTES = 16 << 10;

    private static final long QUICK_MICROS = Micros.ofMillis(400);

    private final Feeds feeds;
    private final ConsumerEntry consumer;
    private final Positions positions;
    private final KeyNotes keyNotes;
    private final long presentAtOpening;
    private HistoryPosition delivered;
    private HistoryPosition received;

    /** The commit within which the last page ended. */
    private @Nullable RecordedCommit unfinished;

    private @Nullable CompletableFuture<ToProcess> asked;

    /** Whether the position is a bare time, which a rollback could give another meaning. */
    private boolean isUnnamed;

    private volatile int pageBytes = LEAST_PAGE_BYTES;

    /** What a search wants, as {@link ToGateway.ReadFeed} has it. */
    private String collection = "";

    private String key = "";

    private NamedCollections shown = NamedCollections.DEFAULT;

    FeedReader(Feeds feeds, ToProcess.Consumers opened) {
        this.feeds = feeds;
        consumer = opened.consumers().get(0);
        keyNotes = new KeyNotes(feeds, consumer.pattern());
        positions = new Positions(opened.history());
        presentAtOpening = opened.time();
        delivered = consumer.position();
        received = delivered;
    }

    @Override
    public FeedReader only(String... collections) {
        shown = new NamedCollections(List.of(collections));
        if (unfinished != null) {
            shown.narrow(unfinished);
        }
        return this;
    }

    NamedCollections shown() {
        return shown;
    }

    FeedReader searchingFor(String collection, String key) {
        this.collection = collection;
        this.key = key;
        return this;
    }

    @Override
    public FeedBatch next() {
        long untilMicros = feeds.loop().nowMicros() + QUIET_MICROS;
        boolean wasCaughtUp = delivered.covers(presentAtOpening);
        while (true) {
            ToProcess reply = feeds.waiter().await(() -> askForPage(pageBytes));
            if (unfinished == null) {
                keyNotes.forgetIfFull();
            }
            if (reply instanceof ToProcess.FeedPage found && !keyNotes.fetchFor(found.page(), received, untilMicros)) {
                return new FeedBatch(List.of(), position(), wasCaughtUp);
            }
            FeedBatch all = take(reply);
            var batch = new FeedBatch(
                    all.commits().stream()
                            .filter(commit -> !shown.skips(commit))
                            .toList(),
                    all.position(),
                    all.isCaughtUp());
            if (!received.isEndOfTime()) {
                // The page was full. The next one travels while the application works on this.
                var unused = askForPage(pageBytes);
            }
            if (!batch.commits().isEmpty()
                    || batch.isCaughtUp() != wasCaughtUp
                    || feeds.loop().nowMicros() >= untilMicros) {
                return batch;
            }
        }
    }

    /** Is the half of {@link #next} that waits. The reply must be given to {@link #take}. */
    public CompletableFuture<ToProcess> askForPage(int maxBytes) {
        if (asked == null || asked.isCompletedExceptionally()) {
            HistoryPosition after = received;
            long startMicros = feeds.loop().nowMicros();
            asked = feeds.asker()
                    .ask(
                            number -> feeds.speaks().test(ToGateway.ReadFeed.SEARCH_VERSION)
                                    ? new ToGateway.ReadFeed(
                                            number, consumer.pattern(), after, maxBytes, collection, key)
                                    : new ToGateway.ReadFeed(number, consumer.pattern(), after, maxBytes),
                            ToProcess.class)
                    .whenComplete((reply, failure) -> {
                        boolean isQuick = feeds.loop().nowMicros() - startMicros < QUICK_MICROS;
                        pageBytes = isQuick
                                ? Math.min(HistoryPage.MAX_BYTES, 2 * maxBytes)
                                : Math.max(LEAST_PAGE_BYTES, maxBytes / 4);
                    });
        }
        return asked;
    }

    public FeedBatch take(ToProcess reply) {
        asked = null;
        if (reply instanceof ToProcess.NotRetained lost) {
            String oldest = positions.format(HistoryPosition.after(lost.wholeAfter()));
            throw new NotRetainedException(
                    ("The consumer '%s' would miss commits, which are no longer retained or were lost in a recovery or a restore. Copy the shares"
                                    + " afresh, or accept the gap and go on after position %s.")
                            .formatted(consumer.name(), oldest),
                    oldest);
        }
        isUnnamed = false;
        HistoryPage page = ((ToProcess.FeedPage) reply).page();
        List<FeedCommit> commits = new ArrayList<>();
        for (HistoryRecord record : HistoryRecord.readAll(page.records())) {
            if (unfinished != null && record.position().isAfter(unfinished.end())) {
                finish(unfinished, commits);
            }
            if (unfinished == null) {
                unfinished = new RecordedCommit(positions, record);
                shown.narrow(unfinished);
            }
            unfinished.add(record, page.names());
        }
        received = page.through();
        if (unfinished != null && !unfinished.end().isAfter(received)) {
            finish(unfinished, commits);
        }
        if (received.equals(received.endOfCommit())) {
            delivered = received;
        }
        return new FeedBatch(Collections.unmodifiableList(commits), position(), delivered.covers(presentAtOpening));
    }

    @Nullable
    RecordedCommit unfinished() {
        return unfinished;
    }

    private void finish(RecordedCommit commit, List<FeedCommit> commits) {
        commit.takeNotesFrom(keyNotes);
        commits.add(commit);
        delivered = commit.end();
        unfinished = null;
    }

    @Override
    public void acknowledge(String position) {
        feeds.waiter().await(() -> acknowledgeAsync(position));
    }

    public CompletableFuture<ToProcess.Consumers> acknowledgeAsync(String position) {
        return keep(parse(position));
    }

    public long serial() {
        return consumer.serial();
    }

    public CompletableFuture<ToProcess.Consumers> acknowledgeThrough(long time) {
        return keep(HistoryPosition.after(time));
    }

    private CompletableFuture<ToProcess.Consumers> keep(HistoryPosition position) {
        return feeds.ask(number -> new ToGateway.KeepPosition(number, consumer.name(), consumer.serial(), position));
    }

    @Override
    public String position() {
        return isUnnamed ? feeds.waiter().await(this::namedPosition) : positions.format(delivered);
    }

    /** Returns the position so that it names the last commit before it. */
    public CompletableFuture<String> namedPosition() {
        HistoryPosition bare = delivered;
        return feeds.asker()
                .ask(number -> new ToGateway.ReadFeed(number, consumer.pattern(), bare, 0), ToProcess.class)
                .thenApply(reply -> reply instanceof ToProcess.FeedPage empty
                                && empty.page().through().unnamed().equals(bare)
                        ? empty.page().through()
                        : bare)
                .thenApply(positions::format);
    }

    @Override
    public void seek(String position) {
        seek(parse(position));
    }

    /** A consumer that has come with a restore stays where it is, so that its next read names the start of the new history. */
    public HistoryPosition parse(String position) {
        return consumer.position().equals(HistoryPosition.BEFORE_RESTORE) && positions.isForeign(position)
                ? consumer.position()
                : positions.parse(position);
    }

    private void seek(HistoryPosition position) {
        isUnnamed = false;
        delivered = position;
        received = position;
        unfinished = null;
        asked = null;
        keyNotes.forget();
    }

    @Override
    public void seekAfter(Snapshot snapshot) {
        if (!(Objects.requireNonNull(snapshot) instanceof RawSnapshot raw && raw.origin() == feeds.origin())) {
            throw new IllegalArgumentException(
                    "The snapshot is of another connection, whose times may mean other commits. Take it from the feed's own.");
        }
        seek(HistoryPosition.after(snapshot.time()));
        isUnnamed = true;
    }
}
